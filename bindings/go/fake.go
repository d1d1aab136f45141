package spanclock

// #include <spanclock/spanclock.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"strings"
	"time"
	"unsafe"
)

// A FakeClock is for tests. It needs no agent, and moves only when it is told to. Give its Clock to
// the code under test.
type FakeClock struct{ *Clock }

// OpenFake starts one with that center and half-width.
func OpenFake(t Time, halfWidth time.Duration) (*FakeClock, error) {
	var handle *C.spanclock
	if err := toError(C.spanclock_open_fake(C.int64_t(t), C.int64_t(halfWidth), &handle)); err != nil {
		return nil, err
	}
	return adoptFake(handle)
}

func adoptFake(handle *C.spanclock) (*FakeClock, error) {
	clock, err := adopt(handle, true)
	if err != nil {
		return nil, err
	}
	return &FakeClock{clock}, nil
}

// Set moves it to t, which may be earlier.
func (f *FakeClock) Set(t Time) error {
	return f.locked(func(clock *C.spanclock) C.int { return C.spanclock_fake_set(clock, C.int64_t(t)) })
}

// Advance moves it forward.
func (f *FakeClock) Advance(by time.Duration) error {
	return f.locked(func(clock *C.spanclock) C.int { return C.spanclock_fake_advance(clock, C.int64_t(by)) })
}

// Widen sets the half-width, so it narrows too.
func (f *FakeClock) Widen(halfWidth time.Duration) error {
	return f.locked(func(clock *C.spanclock) C.int { return C.spanclock_fake_widen(clock, C.int64_t(halfWidth)) })
}

// Refuse makes reads give err, until that is 0.
func (f *FakeClock) Refuse(err Error) error {
	return f.locked(func(clock *C.spanclock) C.int { return C.spanclock_fake_refuse(clock, C.int(err)) })
}

// BeginEra changes the timescale, and leaves the time as it is.
func (f *FakeClock) BeginEra() error {
	return f.locked(func(clock *C.spanclock) C.int { return C.spanclock_fake_begin_era(clock) })
}

// AddScope gives the same host's clock in a region or a site, whose time is offset ahead of the
// cluster's. Close it too.
func (f *FakeClock) AddScope(scope Scope, name string, offset, halfWidth time.Duration) (*FakeClock, error) {
	if strings.Contains(name, "\x00") || scope < Cluster || scope > Site {
		return nil, ErrArgument
	}
	text := C.CString(name)
	defer C.free(unsafe.Pointer(text))
	var handle *C.spanclock
	err := f.locked(func(clock *C.spanclock) C.int {
		return C.spanclock_fake_add_scope(clock, C.int(scope), text, C.int64_t(offset), C.int64_t(halfWidth), &handle)
	})
	if err != nil {
		return nil, err
	}
	return adoptFake(handle)
}

// waitOnFake joins no group. Those round times up, and a test may move its clock only just past.
func (c *Clock) waitOnFake(ctx context.Context, t Time) error {
	for l := &c.waits.lanes[0]; ; {
		err := error(ErrClosed)
		l.Lock()
		if !c.isClosed() {
			err = toError(C.spanclock_wait_past(c.handle, C.int64_t(t), 0))
		}
		l.Unlock()
		if err != ErrTimeout {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
}

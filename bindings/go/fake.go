package spanclock

// #include <spanclock/spanclock.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"runtime"
	"strings"
	"time"
	"unsafe"
)

// A FakeClock is for tests. It needs no agent, and moves only when it is told to. Give its Clock to
// the code under test.
type FakeClock struct{ *Clock }

// OpenFake starts one with that center and half-width.
func OpenFake(t Time, halfWidth time.Duration) (*FakeClock, error) {
	clock := &Clock{fake: true}
	if err := toError(C.spanclock_open_fake(C.int64_t(t), C.int64_t(halfWidth), &clock.handle)); err != nil {
		return nil, err
	}
	return &FakeClock{clock}, nil
}

// Set moves it to t, which may be earlier.
func (f *FakeClock) Set(t Time) error {
	defer runtime.KeepAlive(f.Clock)
	return toError(C.spanclock_fake_set(f.open(), C.int64_t(t)))
}

// Advance moves it forward.
func (f *FakeClock) Advance(by time.Duration) error {
	defer runtime.KeepAlive(f.Clock)
	return toError(C.spanclock_fake_advance(f.open(), C.int64_t(by)))
}

// Widen sets the half-width, so it narrows too.
func (f *FakeClock) Widen(halfWidth time.Duration) error {
	defer runtime.KeepAlive(f.Clock)
	return toError(C.spanclock_fake_widen(f.open(), C.int64_t(halfWidth)))
}

// Refuse makes reads give err, until that is 0.
func (f *FakeClock) Refuse(err Error) error {
	defer runtime.KeepAlive(f.Clock)
	return toError(C.spanclock_fake_refuse(f.open(), C.int(err)))
}

// BeginEra changes the timescale, and leaves the time as it is.
func (f *FakeClock) BeginEra() error {
	defer runtime.KeepAlive(f.Clock)
	return toError(C.spanclock_fake_begin_era(f.open()))
}

// AddScope gives the same host's clock in a region or a site, whose time is offset ahead of the
// cluster's. Close it too.
func (f *FakeClock) AddScope(scope Scope, name string, offset, halfWidth time.Duration) (*FakeClock, error) {
	if strings.Contains(name, "\x00") || scope < Cluster || scope > Site {
		return nil, ErrArgument
	}
	text := C.CString(name)
	defer C.free(unsafe.Pointer(text))
	clock := &Clock{fake: true}
	code := C.spanclock_fake_add_scope(f.open(), C.int(scope), text, C.int64_t(offset), C.int64_t(halfWidth), &clock.handle)
	runtime.KeepAlive(f.Clock)
	if err := toError(code); err != nil {
		return nil, err
	}
	return &FakeClock{clock}, nil
}

// waitOnFake joins no group. Those round times up, and a test may move its clock only just past.
func (c *Clock) waitOnFake(ctx context.Context, t Time) error {
	for l := &c.waits.lanes[0]; ; {
		err := error(ErrClosed)
		l.Lock()
		if !c.closed.Load() {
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

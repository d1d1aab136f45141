package spanclock

// #include <spanclock/spanclock.h>
// #include <stdlib.h>
import "C"

import (
	"fmt"
	"strings"
	"sync"
	"time"
	"unsafe"
)

const (
	// A call holds a thread while it is in C, and Go ends a program that has 10,000.
	mostRemoteCalls = 256
	// A call comes back from C this often, to see whether the clock was closed. The library takes as
	// long to blame a key's file.
	remoteSlice = 3 * time.Second
	// Each look of a commit wait costs the servers two requests.
	afterRefusal = 50 * time.Millisecond
	// A new era, or narrower servers, may bring the end of a commit wait forward.
	longestSleep = time.Second
)

// A RemoteClock asks the servers at every read, and so needs no agent and trusts no local clock.
// Any number of goroutines may share one. At most 256 of them hold a thread.
type RemoteClock struct {
	handle  *C.spanclock_remote
	calls   chan struct{} // has a value for each call that is in C
	closed  chan struct{}
	closing sync.Once
}

// OpenRemote takes an agent's configuration file, or "" for the environment, or else
// /etc/spanclock/agent.toml.
func OpenRemote(config string) (*RemoteClock, error) { return OpenRemoteScope(config, "cluster") }

// OpenRemoteScope takes a scope as OpenScope does.
func OpenRemoteScope(config, scope string) (*RemoteClock, error) {
	if strings.Contains(config+scope, "\x00") {
		return nil, ErrArgument
	}
	path, name := toPath(config), C.CString(scope)
	defer C.free(unsafe.Pointer(path))
	defer C.free(unsafe.Pointer(name))
	var handle *C.spanclock_remote
	var reason [512]C.char
	err := toError(C.spanclock_remote_open_scope(path, name, &handle, &reason[0], C.uint64_t(len(reason))))
	if err == ErrConfig {
		return nil, fmt.Errorf("%w: %s", err, C.GoString(&reason[0]))
	}
	if err != nil {
		return nil, err
	}
	return &RemoteClock{handle: handle, calls: make(chan struct{}, mostRemoteCalls), closed: make(chan struct{})}, nil
}

// Now takes a round trip to the servers, and gives ErrTimeout if they don't answer in time.
func (r *RemoteClock) Now(timeout time.Duration) (Span, error) {
	reading, err := r.Read(timeout)
	return reading.Span, err
}

// Read is as Now, with the span's timescale.
func (r *RemoteClock) Read(timeout time.Duration) (Reading, error) {
	return ask(r, timeout, func(slice C.int64_t) (Reading, error) {
		var reading C.spanclock_reading
		err := toError(C.spanclock_remote_read(r.handle, slice, &reading))
		return toReading(reading), err
	})
}

// NextID stamps an event, above this clock's earlier IDs in any goroutine.
func (r *RemoteClock) NextID(timeout time.Duration) (ID, error) {
	token, err := r.NextToken(timeout)
	return token.ID, err
}

// WaitPast is commit wait: it returns once t is certainly past, or gives ErrTimeout. It holds no
// thread between its reads.
func (r *RemoteClock) WaitPast(t Time, timeout time.Duration) error {
	left := countdown(timeout)
	span, err := r.Now(left())
	for err == ErrTooWide || err == nil && span.Earliest <= t {
		sleep := afterRefusal
		if err == nil {
			sleep = shorter(time.Duration(t-span.Earliest), longestSleep)
		}
		if r.sleep(shorter(sleep, left())) && left() == 0 {
			return ErrTimeout
		}
		if span, err = r.Now(left()); err == ErrArgument {
			return ErrClosed
		}
	}
	return err
}

// Close ends the calls under way with ErrClosed. Later calls give ErrArgument.
func (r *RemoteClock) Close() error {
	r.closing.Do(func() {
		if r.handle == nil {
			return
		}
		close(r.closed)
		free := func(places int) {
			for ; places > 0; places-- {
				r.calls <- struct{}{}
			}
			C.spanclock_remote_close(r.handle)
		}
		// Whoever holds every place is alone in C.
		for places := mostRemoteCalls; places > 0; places-- {
			select {
			case r.calls <- struct{}{}:
			default:
				go free(places)
				return
			}
		}
		free(0)
	})
	return nil
}

func (r *RemoteClock) isClosed() bool {
	select {
	case <-r.closed:
		return true
	default:
		return r.handle == nil
	}
}

// sleep reports false if Close has cut it short.
func (r *RemoteClock) sleep(length time.Duration) bool {
	timer := time.NewTimer(length)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-r.closed:
		return false
	}
}

// enter takes a place among the calls in C.
func (r *RemoteClock) enter(timeout time.Duration) error {
	select {
	case r.calls <- struct{}{}:
		return nil
	default:
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case r.calls <- struct{}{}:
		return nil
	case <-timer.C:
		return ErrTimeout
	case <-r.closed:
		return ErrClosed
	}
}

// ask makes a call of the library on another goroutine, since nothing can end one early.
func ask[T any](r *RemoteClock, timeout time.Duration, call func(slice C.int64_t) (T, error)) (T, error) {
	var none T
	if r.isClosed() {
		return none, ErrArgument
	}
	left := countdown(timeout)
	if err := r.enter(left()); err != nil {
		return none, err
	}
	var result T
	ended := make(chan error, 1)
	go func() {
		var err error
		for again := true; again; again = err == ErrTimeout && left() > 0 && !r.isClosed() {
			result, err = call(C.int64_t(shorter(left(), remoteSlice)))
		}
		<-r.calls
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-r.closed:
		return none, ErrClosed
	}
}

// countdown gives a function for what is left of a timeout. A negative one has run out.
func countdown(timeout time.Duration) func() time.Duration {
	began := time.Now()
	return func() time.Duration { return timeout - shorter(time.Since(began), timeout) }
}

func shorter(a, b time.Duration) time.Duration {
	if a < b {
		return a
	}
	return b
}

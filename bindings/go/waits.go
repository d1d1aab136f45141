package spanclock

/*
#include <spanclock/spanclock.h>

enum { ALREADY_PAST = -1 };

// Handles go in as numbers, which cgo need not check.
static int push(uintptr_t clock, uintptr_t queue, int64_t time_ns, uint64_t tag) {
  int64_t left = 0;
  if (spanclock_until_past((spanclock *)clock, time_ns, &left) == SPANCLOCK_OK && left == 0)
    return ALREADY_PAST;
  return spanclock_queue_push((spanclock_queue *)queue, time_ns, tag);
}
static int take_tags(uintptr_t queue, uint64_t *tags, size_t most, size_t *count) {
  return spanclock_queue_take((spanclock_queue *)queue, tags, most, -1, count);
}
*/
import "C"

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// waits is a spanclock_queue whose tags stand for groups of goroutines. A steady flow of waits
// allocates nothing, because each collection would scan the stacks of all that wait.
type waits struct {
	lanes     [laneCount]lane
	opening   sync.Mutex
	queue     *C.spanclock_queue // nil before the first wait
	releasing sync.WaitGroup
	failures  atomic.Uint64 // how often an error has ended all waits
}

func (w *waits) number() C.uintptr_t { return C.uintptr_t(uintptr(unsafe.Pointer(w.queue))) }

const (
	laneCount = 64
	// After a batch, a taker queues for a processor behind those that it woke. The other takes the
	// next batch meanwhile.
	takers = 2
	// Times are rounded up to a step of 16 µs, which is less than the queue's shortest sleep, so that
	// goroutines can share a group.
	step = 1 << 14
)

// A lane has the groups that one of the runtime's processors made. Threads that shared a channel
// or a lock would spend most of their time on it.
type lane struct {
	sync.Mutex // also keeps the clock and the queue open
	// By tag, which is the group's time with the lane's number in its low bits. Those are all ones
	// in the time itself. So a tag that the queue gives is past, whichever group has it by then.
	groups map[C.uint64_t]*group
	_      [112]byte // x86 fetches cache lines in pairs
}

// laneNumbers mostly gives each processor the same number again, as a sync.Pool does with any item.
var laneNumbers = sync.Pool{New: func() any { return Time(lastLane.Add(1) % laneCount) }}
var lastLane atomic.Uint32

// A group is goroutines that share a channel and a place in the queue.
type group struct {
	members int           // fixed once it has left its lane
	past    chan struct{} // gets a value for each member, or is closed after an error
	err     error
	wakeAll func() // g.wakeAndYield, which `go` would allocate anew each time
}

var spareGroups sync.Pool

func newGroup() *group {
	g, _ := spareGroups.Get().(*group)
	if g == nil {
		g = &group{past: make(chan struct{}, math.MaxInt32)} // empty values take no room
		g.wakeAll = g.wakeAndYield
	}
	return g
}

func (g *group) wake() {
	for ; g.members > 0; g.members-- {
		g.past <- struct{}{}
	}
	if len(g.past) == 0 { // or else a member has yet to come for its value
		spareGroups.Put(g)
	}
}

// The runtime wakes another thread to share the members' work. Linux may queue that behind this
// one for milliseconds, though other CPUs are idle, and until it has run the runtime wakes no more.
func yieldCPU() { syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }

func (g *group) wakeAndYield() {
	g.wake()
	yieldCPU()
}

// WaitReady waits until a read succeeds, or the context ends.
func (c *Clock) WaitReady(ctx context.Context) error { return c.WaitPast(ctx, math.MinInt64) }

// WaitPast is commit wait: it returns nil once t is certainly past. It rides out refusals until
// the context ends. All of a clock's waits share two threads.
func (c *Clock) WaitPast(ctx context.Context, t Time) error {
	if c.fake {
		return c.waitOnFake(ctx, t)
	}
	g, tag, err := c.join(t)
	if g == nil {
		return err
	}
	var isPast bool
	if done := ctx.Done(); done == nil { // which spares the select
		_, isPast = <-g.past
	} else {
		select {
		case _, isPast = <-g.past:
		case <-done:
			if c.waits.leave(g, tag) {
				return ctx.Err()
			}
			_, isPast = <-g.past
		}
	}
	if isPast {
		return nil
	}
	return g.err
}

// join gives no group if t is past already, or on an error.
func (c *Clock) join(t Time) (*group, C.uint64_t, error) {
	own := laneNumbers.Get()
	laneNumbers.Put(own)
	l := &c.waits.lanes[own.(Time)]
	l.Lock()
	defer l.Unlock()
	if c.isClosed() {
		return nil, 0, ErrArgument
	}
	if l.groups == nil {
		if err := c.openQueue(); err != nil {
			return nil, 0, err
		}
		l.groups = map[C.uint64_t]*group{}
	}
	if len(l.groups) > 0 { // one that is alone waits no longer than it must
		t |= step - 1
	}
	t |= laneCount - 1
	tag := C.uint64_t(t&^(laneCount-1) | own.(Time))
	g := l.groups[tag]
	if g == nil {
		code := C.push(C.uintptr_t(c.shared), c.waits.number(), C.int64_t(t), tag)
		if code == C.ALREADY_PAST {
			return nil, 0, nil
		}
		if err := toError(code); err != nil {
			return nil, 0, err
		}
		g = newGroup()
		l.groups[tag] = g
	}
	g.members++
	return g, tag, nil
}

func (c *Clock) openQueue() error {
	w := &c.waits
	w.opening.Lock()
	defer w.opening.Unlock()
	if w.queue == nil {
		var queue *C.spanclock_queue
		if err := toError(C.spanclock_queue_open(c.handle, &queue)); err != nil {
			return err
		}
		w.queue = queue
		w.releasing.Add(takers)
		for i := 0; i < takers; i++ {
			go w.release()
		}
	}
	return nil
}

// leave reports false if it is too late, and the member's result is on its way.
func (w *waits) leave(g *group, tag C.uint64_t) bool {
	l := &w.lanes[tag%laneCount]
	l.Lock()
	defer l.Unlock()
	if l.groups[tag] != g {
		return false
	}
	if g.members--; g.members == 0 {
		delete(l.groups, tag)
		C.spanclock_queue_cancel(w.queue, tag)
	}
	return true
}

// release runs until the queue is shut down.
func (w *waits) release() {
	defer w.releasing.Done()
	var tags [1024]C.uint64_t
	var count C.size_t
	for err := error(nil); err != ErrClosed; {
		failures := w.failures.Load()
		err = toError(C.take_tags(w.number(), &tags[0], C.size_t(len(tags)), &count))
		for _, tag := range tags[:count] {
			w.wake(tag)
		}
		if err != nil {
			w.failAll(err, failures)
		}
		if count > 2 { // a lone waiter would only be later
			yieldCPU()
		}
		// Or else those that were woken would wait for another thread to take them from this one.
		runtime.Gosched()
	}
}

func (w *waits) wake(tag C.uint64_t) {
	const few = 4 // waking more than this costs more than having another goroutine do it
	l := &w.lanes[tag%laneCount]
	l.Lock()
	g := l.groups[tag]
	delete(l.groups, tag)
	l.Unlock()
	if g != nil && g.members > few {
		go g.wakeAll()
	} else if g != nil {
		g.wake()
	}
}

func (w *waits) lockAll() (unlock func()) {
	for i := range w.lanes {
		w.lanes[i].Lock()
	}
	return func() {
		for i := range w.lanes {
			w.lanes[i].Unlock()
		}
	}
}

// failAll spares the waits that begin after one has got the error. So it drops an error that
// may be older than the other taker's: if that one lasts, the next take gives it again.
func (w *waits) failAll(err error, failuresBefore uint64) {
	defer w.lockAll()()
	if err != ErrClosed && w.failures.Load() != failuresBefore {
		return
	}
	defer w.failures.Add(1)
	for i := range w.lanes {
		l := &w.lanes[i]
		for tag, g := range l.groups {
			delete(l.groups, tag)
			C.spanclock_queue_cancel(w.queue, tag)
			g.err = err
			close(g.past)
		}
	}
}

// end fails the waits that are left, once no more can begin.
func (w *waits) end() {
	C.spanclock_queue_shutdown(w.queue)
	w.releasing.Wait()
	C.spanclock_queue_close(w.queue)
	w.queue = nil
}

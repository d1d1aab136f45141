package spanclock

// #include <spanclock/spanclock.h>
import "C"

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
)

// waits is a spanclock_queue whose tags stand for groups of goroutines.
type waits struct {
	recent    [256]atomic.Pointer[group] // by step, so that joining one takes no lock
	releasing sync.WaitGroup

	mutex   sync.Mutex         // keeps the clock and the queue open
	queue   *C.spanclock_queue // nil before the first wait, and after an error
	groups  map[C.uint64_t]*group
	lastTag C.uint64_t
}

// Waits whose times lie in one step of 33 µs, which is about the queue's shortest sleep, end
// together.
const step = 1 << 15

// A group is goroutines that share a channel and a place in the queue. One of each for every
// goroutine would cost more than all the rest of its wait.
type group struct {
	time    Time
	tag     C.uint64_t
	members atomic.Int32 // none may join unless this is positive
	ended   chan struct{}
	err     error
}

// membersIn is 0 unless g is a group of that step.
func (g *group) membersIn(stepEnd Time) int32 {
	if g == nil || g.time|(step-1) != stepEnd {
		return 0
	}
	return g.members.Load()
}

func (g *group) end(err error) {
	g.members.Store(math.MinInt32 / 2)
	g.err = err
	close(g.ended)
}

// groupFor gives a group whose time is at least t, and reports whether it is new.
func (w *waits) groupFor(t Time) (*group, bool) {
	stepEnd := t | (step - 1)
	number, places := uint64(t)/step, uint64(len(w.recent))
	place := &w.recent[number%places]
	for {
		old := place.Load()
		if members := old.membersIn(stepEnd); members > 0 && t <= old.time {
			if old.members.CompareAndSwap(members, members+1) {
				return old, false
			}
			continue
		}
		time := t // one that is alone waits no longer than it must
		if old.membersIn(stepEnd) > 0 || w.recent[(number-1)%places].Load().membersIn(stepEnd-step) > 0 {
			time = stepEnd
		}
		fresh := &group{time: time, ended: make(chan struct{})}
		fresh.members.Store(1)
		if place.CompareAndSwap(old, fresh) {
			return fresh, true
		}
	}
}

// WaitReady waits until a read succeeds, or the context ends.
func (c *Clock) WaitReady(ctx context.Context) error { return c.WaitPast(ctx, math.MinInt64) }

// WaitPast is commit wait: it returns nil once t is certainly past. It rides out refusals until
// the context ends. All of a clock's waits share one thread.
func (c *Clock) WaitPast(ctx context.Context, t Time) error {
	g, isNew := c.waits.groupFor(t)
	if isNew {
		if queued, err := c.push(g); !queued {
			g.end(err)
			return err
		}
	}
	if ctx.Done() == nil { // which spares the select
		<-g.ended
		return g.err
	}
	select {
	case <-g.ended:
		return g.err
	case <-ctx.Done():
		c.waits.leave(g)
		return ctx.Err()
	}
}

// push reports whether g is now in the queue. If not, and there is no error, its time is past.
func (c *Clock) push(g *group) (bool, error) {
	w := &c.waits
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if left, err := c.UntilPast(g.time); err == ErrArgument || err == nil && left == 0 {
		return false, err
	}
	if w.queue == nil {
		var queue *C.spanclock_queue
		if err := toError(C.spanclock_queue_open(c.handle, &queue)); err != nil {
			return false, err
		}
		w.queue, w.groups = queue, map[C.uint64_t]*group{}
		w.releasing.Add(1)
		go w.release(queue)
	}
	w.lastTag++
	g.tag = w.lastTag
	if err := toError(C.spanclock_queue_push(w.queue, C.int64_t(g.time), g.tag)); err != nil {
		return false, err
	}
	w.groups[g.tag] = g
	return true, nil
}

func (w *waits) leave(g *group) {
	if g.members.Add(-1) == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.groups, g.tag)
		C.spanclock_queue_cancel(w.queue, g.tag)
	}
}

// release runs until the queue gives an error, with which it ends the waits that are left.
func (w *waits) release(queue *C.spanclock_queue) {
	const few = 4 // waking more than this costs more than having another goroutine do it
	defer w.releasing.Done()
	var tags [1024]C.uint64_t
	var count C.size_t
	var err error
	for err == nil {
		err = toError(C.spanclock_queue_take(queue, &tags[0], C.size_t(len(tags)), -1, &count))
		for _, tag := range tags[:count] {
			w.mutex.Lock()
			g := w.groups[tag]
			delete(w.groups, tag)
			w.mutex.Unlock()
			if g != nil && g.members.Load() > few {
				go g.end(nil)
			} else if g != nil {
				g.end(nil)
			}
		}
		// Or else those that were woken would wait for another thread to take them from this one.
		runtime.Gosched()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, g := range w.groups {
		g.end(err)
	}
	w.queue, w.groups = nil, nil
	C.spanclock_queue_close(queue)
}

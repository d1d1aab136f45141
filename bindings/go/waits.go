package spanclock

/*
#include <spanclock/spanclock.h>

// Numbers for pointers, as in spanclock.go.
enum { already_past = -1 };
static int push_unless_past(uintptr_t clock, uintptr_t queue, int64_t time_ns, uint64_t tag) {
  int64_t left = 0;
  if (spanclock_until_past((spanclock *)clock, time_ns, &left) == 0 && left == 0) return already_past;
  return spanclock_queue_push((spanclock_queue *)queue, time_ns, tag);
}
*/
import "C"

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"
)

// waits is a spanclock_queue whose tags stand for goroutines. Any shard's lock keeps the queue and
// the clock open, and changing either takes all the locks.
type waits struct {
	queue     *C.spanclock_queue // nil before the first wait, and after an error
	releasing sync.WaitGroup
	shards    [32]shard
	tags      atomic.Uint64
}

type shard struct {
	sync.Mutex
	waiting map[uint64]chan error
	_       [112]byte // keeps shards off each other's cache lines
}

var channels = sync.Pool{New: func() any { return make(chan error, 1) }}

func (w *waits) shardOf(tag uint64) *shard { return &w.shards[tag%uint64(len(w.shards))] }

func (w *waits) lockAll() {
	for i := range w.shards {
		w.shards[i].Lock()
	}
}

func (w *waits) unlockAll() {
	for i := range w.shards {
		w.shards[i].Unlock()
	}
}

// WaitReady waits until a read succeeds, or the context ends.
func (c *Clock) WaitReady(ctx context.Context) error { return c.WaitPast(ctx, math.MinInt64) }

// WaitPast is commit wait: it returns nil once t is certainly past. It rides out refusals until
// the context ends. All of a clock's waits share one thread, which wakes them in the order of their
// times.
func (c *Clock) WaitPast(ctx context.Context, t Time) error {
	tag := c.waits.tags.Add(1)
	ended, err := c.push(t, tag)
	if ended == nil {
		return err
	}
	defer channels.Put(ended)
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		if c.waits.cancel(tag) {
			return ctx.Err()
		}
		return <-ended
	}
}

// push gives no channel if the wait is already over.
func (c *Clock) push(t Time, tag uint64) (chan error, error) {
	shard := c.waits.shardOf(tag)
	shard.Lock()
	for c.waits.queue == nil || c.handle == nil {
		shard.Unlock()
		if err := c.openQueue(); err != nil {
			return nil, err
		}
		shard.Lock()
	}
	defer shard.Unlock()
	queue := C.uintptr_t(uintptr(unsafe.Pointer(c.waits.queue)))
	switch code := C.push_unless_past(c.number(), queue, C.int64_t(t), C.uint64_t(tag)); code {
	case C.already_past:
		return nil, nil
	case C.SPANCLOCK_OK:
		ended := channels.Get().(chan error)
		shard.waiting[tag] = ended
		return ended, nil
	default:
		return nil, Error(code)
	}
}

// cancel reports whether the wait was still in the queue.
func (w *waits) cancel(tag uint64) bool {
	shard := w.shardOf(tag)
	shard.Lock()
	defer shard.Unlock()
	_, waiting := shard.waiting[tag]
	if waiting {
		delete(shard.waiting, tag)
		C.spanclock_queue_cancel(w.queue, C.uint64_t(tag))
	}
	return waiting
}

func (c *Clock) openQueue() error {
	w := &c.waits
	w.lockAll()
	defer w.unlockAll()
	if w.queue != nil && c.handle != nil {
		return nil
	}
	var queue *C.spanclock_queue
	if err := toError(C.spanclock_queue_open(c.handle, &queue)); err != nil {
		return err
	}
	w.queue = queue
	for i := range w.shards {
		w.shards[i].waiting = map[uint64]chan error{}
	}
	w.releasing.Add(1)
	go w.release(queue)
	return nil
}

// release runs until the queue gives an error, with which it ends the waits that are left.
func (w *waits) release(queue *C.spanclock_queue) {
	defer w.releasing.Done()
	var tags [1024]C.uint64_t
	var count C.size_t
	var err error
	for err == nil {
		err = toError(C.spanclock_queue_take(queue, &tags[0], C.size_t(len(tags)), -1, &count))
		for _, tag := range tags[:count] {
			shard := w.shardOf(uint64(tag))
			shard.Lock()
			ended := shard.waiting[uint64(tag)]
			delete(shard.waiting, uint64(tag))
			shard.Unlock()
			if ended != nil {
				ended <- nil
			}
		}
	}
	w.lockAll()
	defer w.unlockAll()
	for i := range w.shards {
		for _, ended := range w.shards[i].waiting {
			ended <- err
		}
		w.shards[i].waiting = nil
	}
	w.queue = nil
	C.spanclock_queue_close(queue)
}

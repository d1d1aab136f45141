package spanclock

// #include <spanclock/spanclock.h>
import "C"

import (
	"math"
	"sort"
	"sync"
	"sync/atomic"
)

// A Writer gives IDs, and a watermark below all that are in flight or yet to come. Any number of
// goroutines may share one.
type Writer struct {
	// This follows the library's writer.cc, which has the argument. It is in Go because a second
	// call into C would double the cost of an ID.
	clock  *Clock
	closed atomic.Bool
	floor  atomic.Int64
	// By ID.Unique, which each thread keeps for a while.
	lanes [laneCount]inFlight
}

// inFlight is a sorted list of IDs. One that ends out of turn only gets a mark, until those are
// over half of the list.
type inFlight struct {
	_ [80]byte // x86 fetches cache lines in pairs
	sync.Mutex
	entries []entry
	first   int // that has not ended
	count   int // of those that have not ended
}

type entry struct {
	ID
	ended bool
}

func (f *inFlight) placeOf(id ID) int {
	rest := f.entries[f.first:]
	return f.first + sort.Search(len(rest), func(i int) bool { return !rest[i].Less(id) })
}

func (f *inFlight) add(id ID) {
	if f.count == 0 || f.entries[len(f.entries)-1].Less(id) {
		f.entries = append(f.entries, entry{ID: id})
	} else {
		at := f.placeOf(id)
		f.entries = append(f.entries[:at+1], f.entries[at:]...)
		f.entries[at] = entry{ID: id}
	}
	f.count++
}

func (f *inFlight) remove(id ID) bool {
	at := f.first
	if f.count == 0 || f.entries[at].ID != id {
		if at = f.placeOf(id); at == len(f.entries) || f.entries[at] != (entry{ID: id}) {
			return false
		}
	}
	f.entries[at].ended = true
	if f.count--; 2*f.count < len(f.entries) {
		kept := f.entries[:0]
		for i := f.first; len(kept) < f.count; i++ {
			if !f.entries[i].ended {
				kept = append(kept, f.entries[i])
			}
		}
		f.entries, f.first = f.entries[:f.count], 0
		return true
	}
	for f.entries[f.first].ended {
		f.first++
	}
	return true
}

// NewWriter opens one. Once it or the clock is closed, its calls give ErrArgument.
func (c *Clock) NewWriter() (*Writer, error) {
	if c.isClosed() {
		return nil, ErrArgument
	}
	w := &Writer{clock: c}
	w.floor.Store(math.MinInt64)
	return w, nil
}

func (w *Writer) isClosed() bool { return w.closed.Load() || w.clock.isClosed() }

// Begin gives an ID that holds the watermark back until it is ended, and its span. A goroutine's
// IDs rise if it passes the Time of its last as after, which may otherwise be 0.
func (w *Writer) Begin(after Time) (ID, Span, error) {
	for !w.isClosed() {
		ids := Sequence{w.clock, after}
		if floor := Time(w.floor.Load()); floor > after {
			ids.last = floor
		}
		id, span, err := ids.NextSpan()
		if err != nil {
			return ID{}, Span{}, err
		}
		lane := &w.lanes[id.Unique%laneCount]
		lane.Lock()
		if lane.count == C.SPANCLOCK_LARGEST_QUEUE {
			lane.Unlock()
			return ID{}, Span{}, ErrFull
		}
		if id.Time > Time(w.floor.Load()) { // or else a watermark has passed it meanwhile
			lane.add(id)
			lane.Unlock()
			return id, span, nil
		}
		lane.Unlock()
	}
	return ID{}, Span{}, ErrArgument
}

// End says that the event is ahead of any later watermark on its way, or will never be sent.
func (w *Writer) End(id ID) error {
	lane := &w.lanes[id.Unique%laneCount]
	lane.Lock()
	found := !w.isClosed() && lane.remove(id)
	lane.Unlock()
	if !found {
		return ErrArgument
	}
	return nil
}

// Watermark never falls, and is certainly past.
func (w *Writer) Watermark() (Time, error) {
	if w.isClosed() {
		return 0, ErrArgument
	}
	span, err := w.clock.Now()
	if err != nil {
		return 0, err
	}
	mark := Time(w.floor.Load())
	for ; mark < span.Earliest-1; mark = Time(w.floor.Load()) {
		w.floor.CompareAndSwap(int64(mark), int64(span.Earliest-1))
	}
	for i := range w.lanes {
		lane := &w.lanes[i]
		lane.Lock()
		if lane.count > 0 && lane.entries[lane.first].Time <= mark {
			mark = lane.entries[lane.first].Time - 1
		}
		lane.Unlock()
	}
	return mark, nil
}

// Close is safe beside other calls.
func (w *Writer) Close() error {
	w.closed.Store(true)
	return nil
}

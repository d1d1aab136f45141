package spanclock

/*
#include <spanclock/spanclock.h>

// By value, as in spanclock.go.
typedef struct { spanclock_id id; spanclock_span span; int error; } begun;
static begun begin_id(uintptr_t writer, int64_t after_ns) {
  begun b = {0};
  b.error = spanclock_writer_begin((spanclock_writer *)writer, after_ns, &b.id, &b.span);
  return b;
}
*/
import "C"

import "unsafe"

// A Writer gives IDs, and a watermark below all that are in flight or yet to come. Any number of
// goroutines may share one.
type Writer struct {
	handle *C.spanclock_writer
	clock  *Clock
}

// NewWriter opens one. Once it or the clock is closed, its calls give ErrArgument.
func (c *Clock) NewWriter() (*Writer, error) {
	var handle *C.spanclock_writer
	if err := toError(C.spanclock_writer_open(c.handle, &handle)); err != nil {
		return nil, err
	}
	return &Writer{handle, c}, nil
}

func (w *Writer) ifOpen() *C.spanclock_writer {
	if w.clock.handle == nil {
		return nil
	}
	return w.handle
}

// Begin gives an ID that holds the watermark back until it is ended, and its span. A goroutine's
// IDs rise if it passes the Time of its last as after, which may otherwise be 0.
func (w *Writer) Begin(after Time) (ID, Span, error) {
	b := C.begin_id(C.uintptr_t(uintptr(unsafe.Pointer(w.ifOpen()))), C.int64_t(after))
	return toID(b.id), toSpan(b.span), toError(b.error)
}

// End says that the event is ahead of any later watermark on its way, or will never be sent.
func (w *Writer) End(id ID) error { return toError(C.spanclock_writer_end(w.ifOpen(), id.toC())) }

// Watermark never falls, and is certainly past.
func (w *Writer) Watermark() (Time, error) {
	var mark C.int64_t
	err := toError(C.spanclock_writer_watermark(w.ifOpen(), &mark))
	return Time(mark), err
}

// Close must not run beside another call.
func (w *Writer) Close() error {
	C.spanclock_writer_close(w.handle)
	w.handle = nil
	return nil
}

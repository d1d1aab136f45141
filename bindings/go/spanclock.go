// Package spanclock reads time intervals that prove which event came first. It needs cgo.
//
//	clock, err := spanclock.Open("")
//	ids := clock.NewSequence()
//	id, err := ids.Next()
//	err = clock.WaitPast(ctx, id.Time) // every later id, on any host, is above it
package spanclock

/*
#cgo LDFLAGS: -L${SRCDIR} -lspanclock
#include <spanclock/spanclock.h>
#include "calls.h"
#include <stdlib.h>

// The result comes back by value, because cgo moves to the heap whatever it is given a pointer to.
typedef struct { spanclock_span span; int error; } reading;
static reading take(uintptr_t *clock, _Bool monotonic) {
  reading r = {0};
  spanclock *handle = spanclock_go_enter(clock);
  r.error = spanclock_go_leave((monotonic ? spanclock_now_monotonic : spanclock_now)(handle, &r.span));
  return r;
}
typedef struct { int64_t ns; int error; } remainder_of_wait;
static remainder_of_wait until_past(uintptr_t *clock, int64_t time_ns) {
  remainder_of_wait r = {0};
  r.error = spanclock_go_leave(spanclock_until_past(spanclock_go_enter(clock), time_ns, &r.ns));
  return r;
}
static int doubtful(uintptr_t *clock, spanclock_doubt *doubt) {
  return spanclock_go_leave(spanclock_doubtful(spanclock_go_enter(clock), doubt));
}
*/
import "C"

import (
	"strings"
	"time"
	"unsafe"
)

// Time is cluster time, in nanoseconds since the Unix epoch.
type Time int64

// Date is for display. Cluster time is no promise about UTC.
func (t Time) Date() time.Time { return time.Unix(0, int64(t)) }

// A Span contains cluster time.
type Span struct {
	Earliest Time `json:"earliest_ns"`
	Latest   Time `json:"latest_ns"`
}

// Center is the middle of the span.
func (s Span) Center() Time { return s.Earliest + (s.Latest-s.Earliest)/2 }

// HalfWidth is how far cluster time may be from the center.
func (s Span) HalfWidth() time.Duration { return time.Duration(s.Latest - s.Center()) }

// Before reports whether s was provably read before other. If neither is, the order is uncertain.
func (s Span) Before(other Span) bool { return s.Latest < other.Earliest }

// After reports whether s was provably read after other.
func (s Span) After(other Span) bool { return other.Before(s) }

// An Error is a spanclock_error. Test for one with errors.Is.
type Error int

// These are explained in spanclock.h.
const (
	ErrNotSynced  Error = C.SPANCLOCK_ERR_NOT_SYNCED
	ErrTooWide    Error = C.SPANCLOCK_ERR_TOO_WIDE
	ErrClockBreak Error = C.SPANCLOCK_ERR_CLOCK_BREAK
	ErrTimeout    Error = C.SPANCLOCK_ERR_TIMEOUT
	ErrNoPage     Error = C.SPANCLOCK_ERR_NO_PAGE
	ErrPermission Error = C.SPANCLOCK_ERR_PERMISSION
	ErrBadPage    Error = C.SPANCLOCK_ERR_BAD_PAGE
	ErrVersion    Error = C.SPANCLOCK_ERR_VERSION
	ErrNoClock    Error = C.SPANCLOCK_ERR_NO_CLOCK
	ErrArgument   Error = C.SPANCLOCK_ERR_ARGUMENT
	ErrSystem     Error = C.SPANCLOCK_ERR_SYSTEM
	ErrConfig     Error = C.SPANCLOCK_ERR_CONFIG

	ErrNoScope      Error = C.SPANCLOCK_ERR_NO_SCOPE
	ErrLeftScope    Error = C.SPANCLOCK_ERR_LEFT_SCOPE
	ErrOtherCluster Error = C.SPANCLOCK_ERR_OTHER_CLUSTER
	ErrNoUTC        Error = C.SPANCLOCK_ERR_NO_UTC
	ErrFull         Error = C.SPANCLOCK_ERR_FULL
	ErrClosed       Error = C.SPANCLOCK_ERR_CLOSED

	ErrBadToken     Error = C.SPANCLOCK_ERR_BAD_TOKEN
	ErrForeignToken Error = C.SPANCLOCK_ERR_FOREIGN_TOKEN
	ErrFutureToken  Error = C.SPANCLOCK_ERR_FUTURE_TOKEN
	ErrNoConversion Error = C.SPANCLOCK_ERR_NO_CONVERSION
)

func (e Error) Error() string { return "spanclock: " + C.GoString(C.spanclock_strerror(C.int(e))) }

func toError(code C.int) error {
	if code == C.SPANCLOCK_OK {
		return nil
	}
	return Error(code)
}

func toSpan(span C.spanclock_span) Span { return Span{Time(span.earliest_ns), Time(span.latest_ns)} }

// toPath gives nil for the default. The caller frees the result.
func toPath(path string) *C.char {
	if path == "" {
		return nil
	}
	return C.CString(path)
}

// A Clock reads the local agent's page. Any number of goroutines may share one.
type Clock struct {
	handle *C.spanclock // open while a lane is locked, unless the clock is closed
	shared uintptr      // the same for calls that take no lock, until Close clears it
	waits  waits
	fake   bool
}

// Open takes "" for $SPANCLOCK_PAGE, or else /run/spanclock/page. The page may come later.
func Open(page string) (*Clock, error) { return OpenScope(page, "cluster") }

// OpenScope takes "cluster", "site", or the name of this host's region. Every call on the clock
// then works in that scope.
func OpenScope(page, scope string) (*Clock, error) {
	if strings.Contains(page+scope, "\x00") {
		return nil, ErrArgument
	}
	path, name := toPath(page), C.CString(scope)
	defer C.free(unsafe.Pointer(path))
	defer C.free(unsafe.Pointer(name))
	var handle *C.spanclock
	if err := toError(C.spanclock_open_scope(path, name, &handle)); err != nil {
		return nil, err
	}
	return adopt(handle, false)
}

// Now takes no lock, and never waits for the agent.
func (c *Clock) Now() (Span, error) { return c.read(false) }

// NowMonotonic is as Now, but the center never goes back between such reads of this clock.
func (c *Clock) NowMonotonic() (Span, error) { return c.read(true) }

func (c *Clock) read(monotonic bool) (Span, error) {
	read := C.take(c.entry(), C._Bool(monotonic))
	return toSpan(read.span), toError(read.error)
}

// UntilPast gives zero if t is certainly past, or else how long to sleep before asking again.
func (c *Clock) UntilPast(t Time) (time.Duration, error) {
	left := C.until_past(c.entry(), C.int64_t(t))
	return time.Duration(left.ns), toError(left.error)
}

// SetLimit makes this clock refuse past a half-width, as well as past the cluster's limit.
func (c *Clock) SetLimit(halfWidth time.Duration) error {
	return c.locked(func(clock *C.spanclock) C.int { return C.spanclock_set_limit(clock, C.int64_t(halfWidth)) })
}

// Doubtful gives the latest window in which this host's reads may have been wrong, and how many
// such windows there have been.
func (c *Clock) Doubtful() (window Span, count uint64, err error) {
	var doubt C.spanclock_doubt
	err = toError(C.doubtful(c.entry(), &doubt))
	return toSpan(doubt.window), uint64(doubt.count), err
}

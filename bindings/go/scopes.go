package spanclock

/*
#include <spanclock/spanclock.h>
#include "calls.h"

// By value, as in spanclock.go.
typedef struct { spanclock_reading one; int error; } one_reading;
static one_reading read_one(uintptr_t *clock) {
  one_reading r = {0};
  r.error = spanclock_go_leave(spanclock_read(spanclock_go_enter(clock), &r.one));
  return r;
}
typedef struct { spanclock_reading all[SPANCLOCK_SCOPES]; int error; } all_readings;
static all_readings read_all(uintptr_t *clock) {
  all_readings r = {0};
  r.error = spanclock_go_leave(spanclock_read_all(spanclock_go_enter(clock), r.all));
  return r;
}
*/
import "C"

// A Scope is a kind of set of sites with a timescale of its own.
type Scope int

// From the widest to the narrowest.
const (
	Cluster Scope = C.SPANCLOCK_SCOPE_CLUSTER
	Region  Scope = C.SPANCLOCK_SCOPE_REGION
	Site    Scope = C.SPANCLOCK_SCOPE_SITE
)

// A Timescale says whose time a stamp is. Two stamps can be compared only if theirs are equal.
type Timescale struct {
	Cluster uint64
	Era     uint64
	Scope   Scope
	ScopeID uint64
}

func (t Timescale) String() string {
	numbers := C.spanclock_timescale{C.uint64_t(t.Cluster), C.uint64_t(t.Era), C.uint64_t(t.Scope), C.uint64_t(t.ScopeID)}
	var text [C.SPANCLOCK_NAME_SIZE]C.char
	if C.spanclock_timescale_to_text(&numbers, &text[0]) != C.SPANCLOCK_OK {
		return "invalid timescale"
	}
	return C.GoString(&text[0])
}

// A Reading is a span with its timescale.
type Reading struct {
	Span      Span
	Timescale Timescale
}

// Before reports whether r was provably read before other, which takes the same timescale.
func (r Reading) Before(other Reading) bool {
	return r.Timescale == other.Timescale && r.Span.Before(other.Span)
}

func toReading(reading C.spanclock_reading) Reading {
	t := reading.timescale
	return Reading{toSpan(reading.span), Timescale{uint64(t.cluster), uint64(t.era), Scope(t.scope), uint64(t.scope_id)}}
}

// Read is as Now, with the span's timescale.
func (c *Clock) Read() (Reading, error) {
	read := C.read_one(c.entry())
	return toReading(read.one), toError(read.error)
}

// ReadAll gives a reading in each of the host's scopes that has a span, the widest first.
func (c *Clock) ReadAll() ([]Reading, error) {
	// This much is inlined, so the slice can live on the caller's stack.
	return c.appendAll(make([]Reading, 0, C.SPANCLOCK_SCOPES))
}

func (c *Clock) appendAll(readings []Reading) ([]Reading, error) {
	read := C.read_all(c.entry())
	if err := toError(read.error); err != nil {
		return nil, err
	}
	for _, reading := range &read.all {
		if reading.timescale.scope_id != 0 {
			readings = append(readings, toReading(reading))
		}
	}
	return readings, nil
}

// ScopeName gives the name of this host's site or region.
func (c *Clock) ScopeName(scope Scope) (string, error) {
	var name [C.SPANCLOCK_NAME_SIZE]C.char
	err := c.locked(func(clock *C.spanclock) C.int { return C.spanclock_scope_name(clock, C.int(scope), &name[0]) })
	return C.GoString(&name[0]), err
}

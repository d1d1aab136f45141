package spanclock

// #include <spanclock/spanclock.h>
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
	var reading C.spanclock_reading
	err := toError(C.spanclock_read(c.handle, &reading))
	return toReading(reading), err
}

// ReadAll gives a reading in each of the host's scopes that has a span, the widest first.
func (c *Clock) ReadAll() (readings []Reading, err error) {
	var all [C.SPANCLOCK_SCOPES]C.spanclock_reading
	err = toError(C.spanclock_read_all(c.handle, &all[0]))
	for _, reading := range all {
		if reading.timescale.scope_id != 0 {
			readings = append(readings, toReading(reading))
		}
	}
	return readings, err
}

// ScopeName gives the name of this host's site or region.
func (c *Clock) ScopeName(scope Scope) (string, error) {
	var name [C.SPANCLOCK_NAME_SIZE]C.char
	err := toError(C.spanclock_scope_name(c.handle, C.int(scope), &name[0]))
	return C.GoString(&name[0]), err
}

package spanclock

/*
#include <spanclock/spanclock.h>
#include "calls.h"

// By value, as in spanclock.go.
typedef struct { spanclock_id id; spanclock_span span; int error; } drawn;
static drawn draw(uintptr_t *clock, int64_t after_ns) {
  drawn d = {0};
  d.error = spanclock_go_leave(spanclock_next_id_span_after(spanclock_go_enter(clock), after_ns, &d.id, &d.span));
  return d;
}
static int draw_many(uintptr_t *clock, int64_t after_ns, spanclock_id *ids, uint64_t count) {
  return spanclock_go_leave(spanclock_next_ids_after(spanclock_go_enter(clock), after_ns, ids, count));
}
*/
import "C"

import "unsafe"

// An ID is a unique stamp. IDs, their texts and their UUIDs all sort alike. In JSON it is text.
type ID struct {
	Time   Time
	Unique uint64
}

func (id ID) toC() C.spanclock_id { return C.spanclock_id{C.int64_t(id.Time), C.uint64_t(id.Unique)} }

func toID(id C.spanclock_id) ID { return ID{Time(id.time_ns), uint64(id.unique)} }

// Less reports whether id sorts before other.
func (id ID) Less(other ID) bool {
	return id.Time < other.Time || id.Time == other.Time && id.Unique < other.Unique
}

// MarshalText gives ErrArgument for numbers that no ID has.
func (id ID) MarshalText() ([]byte, error) {
	text := make([]byte, C.SPANCLOCK_ID_TEXT_SIZE)
	if err := toError(C.spanclock_id_to_text(id.toC(), (*C.char)(unsafe.Pointer(&text[0])))); err != nil {
		return nil, err
	}
	return text[:len(text)-1], nil
}

// UnmarshalText gives ErrArgument for anything but an ID's text.
func (id *ID) UnmarshalText(text []byte) error {
	var terminated [C.SPANCLOCK_ID_TEXT_SIZE]byte
	if copy(terminated[:], text) != len(terminated)-1 {
		return ErrArgument
	}
	var parsed C.spanclock_id
	err := toError(C.spanclock_id_from_text((*C.char)(unsafe.Pointer(&terminated)), &parsed))
	if err == nil {
		*id = toID(parsed)
	}
	return err
}

func (id ID) String() string {
	text, err := id.MarshalText()
	if err != nil {
		return "invalid ID"
	}
	return string(text)
}

// UUID gives one of version 7, which loses nothing.
func (id ID) UUID() (uuid [16]byte, err error) {
	err = toError(C.spanclock_id_to_uuid(id.toC(), (*C.uint8_t)(&uuid[0])))
	return uuid, err
}

// IDFromUUID is the inverse of ID.UUID.
func IDFromUUID(uuid [16]byte) (ID, error) {
	var id C.spanclock_id
	err := toError(C.spanclock_id_from_uuid((*C.uint8_t)(&uuid[0]), &id))
	return toID(id), err
}

// A Sequence gives rising IDs, on whichever threads its goroutine runs. It is cheap, and for one
// goroutine at a time. No two sequences give the same ID.
type Sequence struct {
	clock *Clock
	last  Time
}

// NewSequence starts one.
func (c *Clock) NewSequence() *Sequence { return &Sequence{clock: c} }

// Next stamps an event. All IDs that are taken after commit wait on its Time are higher.
func (s *Sequence) Next() (ID, error) {
	id, _, err := s.NextSpan()
	return id, err
}

// NextSpan also gives the span that was read for the ID. Only spans prove which event came first.
func (s *Sequence) NextSpan() (ID, Span, error) {
	drawn := C.draw(s.clock.entry(), C.int64_t(s.last))
	if err := toError(drawn.error); err != nil {
		return ID{}, Span{}, err
	}
	s.last = Time(drawn.id.time_ns)
	return toID(drawn.id), toSpan(drawn.span), nil
}

// Fill stamps up to 1<<24 events from one read. The IDs share one Time.
func (s *Sequence) Fill(ids []ID) error {
	if len(ids) == 0 {
		return nil
	}
	first := (*C.spanclock_id)(unsafe.Pointer(&ids[0]))
	err := toError(C.draw_many(s.clock.entry(), C.int64_t(s.last), first, C.uint64_t(len(ids))))
	if err == nil {
		s.last = ids[0].Time
	}
	return err
}

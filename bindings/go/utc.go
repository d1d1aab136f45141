package spanclock

/*
#include <spanclock/spanclock.h>
#include "calls.h"

// By value, as in spanclock.go.
typedef struct { spanclock_utc utc; int error; } utc_reading;
static utc_reading take_utc(uintptr_t *clock) {
  utc_reading r = {0};
  r.error = spanclock_go_leave(spanclock_now_utc(spanclock_go_enter(clock), &r.utc));
  return r;
}
*/
import "C"

import "time"

// A UTC contains UTC. It is no stamp, and proves no order.
type UTC struct {
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
}

// HalfWidth is how far UTC may be from the middle.
func (u UTC) HalfWidth() time.Duration { return (u.Latest.Sub(u.Earliest) + 1) / 2 }

func toUTC(utc C.spanclock_utc, code C.int) (UTC, error) {
	if err := toError(code); err != nil {
		return UTC{}, err
	}
	return UTC{time.Unix(0, int64(utc.earliest_ns)).UTC(), time.Unix(0, int64(utc.latest_ns)).UTC()}, nil
}

// NowUTC gives ErrNoUTC unless most of the cluster's references have lately agreed.
func (c *Clock) NowUTC() (UTC, error) {
	read := C.take_utc(c.entry())
	return toUTC(read.utc, read.error)
}

// NowUTC is as Now, for UTC.
func (r *RemoteClock) NowUTC(timeout time.Duration) (UTC, error) {
	return ask(r, timeout, func(slice C.int64_t) (UTC, error) {
		var utc C.spanclock_utc
		code := C.spanclock_remote_now_utc(r.handle, slice, &utc)
		return toUTC(utc, code)
	})
}

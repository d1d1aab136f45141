#pragma once

// Unique, rising ids. Threads share nothing that they write, so none slows another.
//
// A thread's ids rise because it remembers its last time. They differ from all other threads' by
// a random number, which a copy of the process must not go on using. So the number is drawn anew
// after a fork, at each tick of the coarse clock, and at each new slot. A restore that the
// hypervisor announces refuses reads until there is a new slot. Where a fork can't be noticed, each
// id draws its own number.

#include "library/reader/process_mark.h"
#include "library/reader/reader.h"
#include "library/reader/thread_state.h"

namespace sc {

// All that a UUID has room for beside the nanoseconds.
inline constexpr int kUniqueBits = 54;

uint64_t draw_unique();
// This thread's, for ids from any kind of handle.
IdStream& stream_of(const spanclock_timescale& timescale);
[[gnu::noinline]] int renew(IdStream& stream, uint64_t scope_key, uint64_t edition);
[[gnu::noinline]] int next_fake_id(Reader& reader, Span span, ClusterTime after, spanclock_id& out);

// Whether `time` is further ahead than the `latest` of any span that is within `limit()`.
[[gnu::always_inline]] inline bool leads_too_far(ClusterTime time, const Span& span,
                                                 const auto& limit) {
  // No healthy span is wider, so only a lead beyond this is worth a look at the limit.
  constexpr Duration kUsualLead = 2 * kPromisedHalfWidth;

  return time - span.latest > kUsualLead && (time - span.earliest) / 2 >= limit();
}

// The time for an id that must be above `floor`. False if that would lead the span too far.
[[gnu::always_inline]] inline bool time_above(const Reader& reader, const Span& span,
                                              ClusterTime floor, ClusterTime& time) {
  time = span.latest;
  if (time <= floor) [[unlikely]] {
    if (leads_too_far(floor, span, [&] { return reader.limit(); })) return false;
    time = floor + 1ns;
  }
  return true;
}

// An id whose time is above `after`, and the span that was read for it. The SPANCLOCK_LARGEST_BATCH
// numbers from its `unique` up are the caller's too.
[[gnu::always_inline]] inline int next_id(Reader& reader, ClusterTime after, spanclock_id& out,
                                          Span& span) {
  uint64_t edition = 0;
  if (const int error = reader.read(span, edition); error != SPANCLOCK_OK) [[unlikely]]
    return error;
  IdStream& stream = thread_state().id_streams[reader.scope()];
  if (stream.drawn_at != edition + process_mark() || stream.scope_key != reader.scope_key())
      [[unlikely]] {
    if (reader.fake() != nullptr) {
      spanclock_id id{};  // apart from the result, which can then stay in registers
      const int error = next_fake_id(reader, span, after, id);
      if (error == SPANCLOCK_OK) out = {id.time_ns, id.unique};
      return error;
    }
    if (const int error = renew(stream, reader.scope_key(), edition); error != SPANCLOCK_OK)
      return error;
  }
  ClusterTime time;
  if (!time_above(reader, span, std::max(stream.last, after), time)) return SPANCLOCK_ERR_TOO_WIDE;
  stream.last = time;
  out = {time.time_since_epoch().count(), stream.unique};
  return SPANCLOCK_OK;
}

}  // namespace sc

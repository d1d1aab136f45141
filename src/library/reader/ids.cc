#include "library/reader/ids.h"

#include <algorithm>

#include "common/base/check.h"
#include "platform/os/entropy.h"
#include "platform/os/no_cancel.h"

namespace sc {
namespace {

void turn_to(IdStream& stream, uint64_t scope_key) {
  if (scope_key == stream.scope_key) return;
  LastTimes& last_times = thread_state().last_times;
  const ClusterTime last = last_times.take(scope_key);
  if (stream.scope_key != 0) last_times.keep(stream.scope_key, stream.last);
  stream = {.scope_key = scope_key, .last = last};
}

}  // namespace

// The kernel's own generator is copied too, unless the hypervisor tells it of the restore.
uint64_t draw_unique() {
  return (random_u64() ^ cycles()) % ((uint64_t{1} << kUniqueBits) - SPANCLOCK_LARGEST_BATCH);
}

IdStream& stream_of(const spanclock_timescale& timescale) {
  const auto scope = static_cast<Scope>(timescale.scope);
  ScopesRecord scopes{.cluster = timescale.cluster};
  scopes.ids[scope] = timescale.scope_id;
  IdStream& stream = thread_state().id_streams[scope];
  turn_to(stream, scopes.key(scope));
  return stream;
}

int renew(IdStream& stream, uint64_t scope_key, uint64_t edition) try {
  const ChecksThrow in_library;
  const NoCancel in_a_read;
  turn_to(stream, scope_key);
  const uint64_t mark = mark_process();
  stream.unique = draw_unique();
  stream.drawn_at = mark != 0 ? edition + mark : ~edition;  // the latter matches no later read
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

int next_fake_id(Reader& reader, Span span, ClusterTime after, spanclock_id& out) try {
  const ChecksThrow in_library;
  const NoCancel in_a_read;
  std::atomic<ClusterTime>& last_id = reader.fake()->last_id();
  for (ClusterTime last = last_id;;) {
    // Another thread may have taken `last` since `span` was read, so a newer span judges the lead.
    Span newer;
    if (const int error = reader.read(newer); error != SPANCLOCK_OK) return error;
    ClusterTime time;
    if (!time_above(reader, newer, std::max({last, after, span.latest - 1ns}), time))
      return SPANCLOCK_ERR_TOO_WIDE;
    if (!last_id.compare_exchange_weak(last, time)) continue;
    out = {time.time_since_epoch().count(), draw_unique()};
    return SPANCLOCK_OK;
  }
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

}  // namespace sc

#include "library/reader/remote_stamps.h"

#include <thread>

#include "library/reader/c_types.h"
#include "library/reader/ids.h"
#include "library/reader/waits.h"

namespace sc {

int RemoteIds::next(const ReadRemotely& read, const std::optional<Token>& after, Duration timeout,
                    spanclock_id& id, Token& token) {
  ClusterTime last = last_;  // before the read, whose span judges its lead
  spanclock_reading reading{};
  Duration limit{};
  if (const int error = read(timeout, reading, limit); error != SPANCLOCK_OK) return error;
  if (const int error = after ? after->check_against(reading, limit) : SPANCLOCK_OK;
      error != SPANCLOCK_OK)
    return error;
  const Span span = span_of(reading.span);
  ClusterTime& threads_last = stream_of(reading.timescale).last;
  const ClusterTime floor =
      std::max({last, threads_last, after ? after->time : last, span.latest - 1ns});
  if (leads_too_far(floor, span, [&] { return limit; })) return SPANCLOCK_ERR_TOO_WIDE;
  token = {floor + 1ns, reading.timescale};
  threads_last = token.time;
  id = {token.time.time_since_epoch().count(), draw_unique()};
  while (last < token.time && !last_.compare_exchange_weak(last, token.time)) {
  }
  return SPANCLOCK_OK;
}

int wait_past(const ReadRemotely& read, ClusterTime time, Duration timeout) {
  // Each look costs the servers two requests.
  constexpr Duration kAfterRefusal = 50ms;
  // A new era, or narrower servers, may bring the end forward.
  constexpr Duration kLongestSleep = 1s;

  const Deadline deadline(timeout);
  do {
    spanclock_reading reading{};
    Duration limit{};
    const int error = read(std::max(deadline.left(), 0ns), reading, limit);
    if (error != SPANCLOCK_OK && error != SPANCLOCK_ERR_TOO_WIDE) return error;
    const ClusterTime earliest = span_of(reading.span).earliest;
    if (error == SPANCLOCK_OK && earliest > time) return SPANCLOCK_OK;
    const Duration sleep =
        error == SPANCLOCK_OK ? std::min(time, earliest + kLongestSleep) - earliest : kAfterRefusal;
    std::this_thread::sleep_for(std::min(sleep, deadline.left()));
  } while (deadline.left() > 0ns);
  return SPANCLOCK_ERR_TIMEOUT;
}

}  // namespace sc

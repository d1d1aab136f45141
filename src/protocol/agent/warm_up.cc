#include "protocol/agent/warm_up.h"

#include <algorithm>

namespace sc {
namespace {

// The hold ends after the first of these times; the second, while queues spoil the span; or the
// third, while they would break the promised width and servers are draining them.
constexpr Duration kWarmUp = 300ms;
constexpr Duration kQueuedWarmUp = 1500ms;
constexpr Duration kPacedWarmUp = 8s;
// A narrower scope may take this much longer, but no more than kQueuedWarmUp in all. The rest of
// the promised 3 s is for the servers to come back, and for the host to find them.
constexpr Duration kScopesWarmUp = 1s;
constexpr Duration kLongestLocalHop = kPromisedHalfWidth / 4;  // more is taken for a queue
constexpr Duration kShortHop = 10 * kReadMargin;               // needs no second look

}  // namespace

void WarmUp::review(const Look& span, const Finder& finder, Schedule& schedule, LocalTime now) {
  if (!since_) return;
  const Pool& pool = finder.active();
  const auto& [half_width, hop, mark, drift] = span;
  // Another site's servers may be wide for now, and the host's own only held up by queues.
  const bool stopgap =
      finder.is_away() && !finder.home().empty() && half_width - hop > kPromisedHalfWidth;
  const auto is_a_queue = [&](Duration way) {
    return way - pool.path().unloaded() / 2 > kLongestLocalHop / 2 || stopgap ||
           (!finder.is_away() && way > kLongestLocalHop);
  };
  const bool queued = is_a_queue(hop);
  const bool past_promise =
      half_width + (hop > kLongestLocalHop ? kLongestLocalHop : 0ns) > kPromisedHalfWidth;
  // Silence is no sign that the queues are gone, and one quick reply doesn't mend the span.
  // Nor is the want of a pace, since servers don't see one on the host's own machine.
  const bool even = path_is_regular(pool, schedule, drift);
  const bool unsteady = !finder.is_away() && hop > kPromisedHalfWidth / 2 &&
                        pool.usual_trip() > kLongestLocalHop && !even;
  const bool draining = past_promise && (pool.pace() > 0ns || unsteady ||
                                         (queued && pool.good(finder.ballot()) < pool.needed()));
  // A full queue delays all packets alike, so equal round trips don't show that there is none.
  const bool regular = even && !(queued && half_width > kPromisedHalfWidth);
  const bool met = !queued && hop <= std::max(mark + drift, kShortHop);
  // With a floor, the narrowest site may be the last to answer. A short hop is not worth the wait.
  // Until the chosen site has answered, the span is another's, and `hop` says nothing of it.
  const bool choosing = (finder.is_choosing() && hop > kShortHop) ||
                        (finder.is_away() && pool.good(finder.ballot()) < pool.needed());
  // The first answers may have come with the news of which servers are the anchors.
  const bool settled =
      (regular || met) && !draining && !choosing && !pool.has_untried_betters(finder.ballot());
  // The hop also has what the servers' pins differ by. No quicker exchange mends that, so only the
  // packets' own delay earns the longer hold.
  const Duration if_queued =
      queued && is_a_queue(pool.longest_way() + drift) ? kQueuedWarmUp : kWarmUp;
  if (settled || now - *since_ >= (draining ? kPacedWarmUp : if_queued)) {
    scopes_warm_at_ = std::min(now + kScopesWarmUp, *since_ + kQueuedWarmUp);
    since_.reset();
  } else if (!draining) {
    schedule.hurry(*since_ + kQueuedWarmUp);
  }
}

}  // namespace sc

#include "protocol/utc/reference.h"

#include <utility>
#include <vector>

namespace sc {
namespace {

// chronyd gives up on a source after so many polls, but goes on calling itself synchronized.
constexpr int kPollsUntilLost = 8;
constexpr Duration kLongestPoll = 1024s;
// Smaller moves are a time daemon's daily work, and widen the reference without a warning.
constexpr Duration kNotableMove = 1ms;

}  // namespace

ReferenceWording wording(ReferenceState state) {
  switch (state) {
    case ReferenceState::good:
      return {"good"};
    case ReferenceState::silent:
      return {"silent",
              "its chronyd doesn't answer; check `chronyd` in server.toml, and `cmdport`"};
    case ReferenceState::unsynchronized:
      return {"unsynchronized", "its chronyd is not synchronized; see `chronyc sources`"};
    case ReferenceState::no_source:
      return {"no_source",
              "its chronyd follows its own clock or Spanclock; give it a source of UTC"};
    case ReferenceState::no_time:
      return {"no_time", "the server has no span to compare with UTC"};
    case ReferenceState::outvoted:
      return {"outvoted", "the other references contradict it; check its chronyd's sources"};
    case ReferenceState::leap_doubt:
      return {"leap_doubt",
              "its chronyd announces no leap second, and the leap list doesn't rule one out, so it "
              "may be smearing; update tzdata, or use sources that don't smear"};
    case ReferenceState::clock_moved:
      return {"clock_moved",
              "its wall clock was moved behind its chronyd, or missed a leap second, so it is wide "
              "for 16 of chronyd's polls; a lower `maxpoll` shortens that"};
    case ReferenceState::none:
      break;
  }
  return {"none", "it has no chronyd to ask; set `chronyd` in its server.toml"};
}

// Once its sources are lost, chronyd's bound grows at about 1 ppm. From then on we assume of its
// oscillator only what we assume of any.
//
// chronyd reports the time between its updates, which is its poll only if no answer was lost.
Duration Reference::holdover(const Tracking& tracking, UtcTime now, uint32_t oscillator_ppm) const {
  std::vector<Duration> intervals(intervals_.begin(), intervals_.end());
  const auto median = intervals.begin() + (std::ssize(intervals) - 1) / 2;
  std::ranges::nth_element(intervals, median);
  const Duration poll =
      std::clamp<Duration>(std::min(*median, tracking.interval), 1s, kLongestPoll);
  const Duration overdue = std::max(now - tracking.updated - kPollsUntilLost * poll, 0ns);
  return overdue / 1'000'000 * oscillator_ppm;
}

ReferenceReading Reference::read(const Tracking& tracking, OscillatorId oscillator,
                                 const WallReading& asked, const WallReading& heard,
                                 uint32_t oscillator_ppm) {
  const UtcTime now{heard.wall + tracking.correction};
  const bool is_update = std::exchange(updated_, tracking.updated) != tracking.updated;
  if (is_update) intervals_.push_back(tracking.interval);
  if (intervals_.size() > WallMoves::kUpdatesKept) intervals_.pop_front();

  if (tracking.leap != 0s) {
    const UtcTime midnight = std::chrono::ceil<std::chrono::days>(now - 1min);
    if (std::exchange(announced_, midnight) != midnight) leap_due_ = tracking.leap;
  }
  const bool leaping = announced_ && abs(now - *announced_) <= UtcOffset::kLeapTakes;
  if (!leaping) {
    if (announced_ && now > *announced_) moves_.on_leap(std::exchange(leap_due_, 0s));
    moves_.on_reply(tracking, is_update, heard);
  }
  const auto suspect = leaps_.may_be_smeared(now);
  const bool doubt = suspect && suspect != announced_;

  // Since chronyd answered, the wall clock may have been stepped, or slewed by up to a tenth.
  const Duration took = std::max(heard.counter - asked.counter, 0ns);
  const Duration meanwhile =
      abs(heard.wall - asked.wall - took) + took / 8 + asked.blur + 2 * heard.blur;
  const Duration moved = moves_.unaccounted();
  const Duration bound = tracking.bound + meanwhile + moved +
                         holdover(tracking, now, oscillator_ppm) + (doubt || leaping ? 1s : 0s);

  ReferenceState state = ReferenceState::good;
  if (moved > std::max(tracking.bound, kNotableMove)) state = ReferenceState::clock_moved;
  if (doubt) state = ReferenceState::leap_doubt;
  return {{oscillator, heard.counter},
          UtcSpan{now, now}.padded(bound),
          tracking.leap != 0s || leaping || doubt,
          state,
          leaps_.expires() < now + 30 * 24h};
}

}  // namespace sc

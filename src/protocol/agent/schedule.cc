#include "protocol/agent/schedule.h"

#include <algorithm>
#include <array>
#include <utility>

namespace sc {
namespace {

// A cold host may be one of a crowd that no server can answer. Its first gaps cover a lost packet
// or a dead seed, the next scatter a small crowd, and the last goes on for good.
struct Gap {
  Duration longest{};
  double spread = 0;
};
constexpr std::array kColdGaps{Gap{24ms, 0.5},   Gap{48ms, 0.5},   Gap{600ms, 0.75},
                               Gap{600ms, 0.75}, Gap{600ms, 0.75}, Gap{600ms, 0.75},
                               Gap{2s, 0.2}};
constexpr Duration kVettingGap = 100ms;
constexpr double kSilentGap = 0.3;  // of a period

// While requests are in vain, a host may send so many a period. A paced host pays for all of them,
// and may always send so many a pace. While it has its time, it may spend what it saved in so many.
constexpr double kAllowance = 1.15 * kRequestsPerPeriod;
constexpr double kPacedAllowance = 1.5 * kRequestsPerPeriod;
constexpr double kCredit = 1.5;
constexpr double kPacedCredit = 4;

constexpr double kEarliest = 0.125;  // of a period
constexpr int kMostRetries = 3;      // whose gaps double from that to the whole
// A host also waits so many round trips for each request, or twice as many at a start. Queues
// lengthen those, so hosts that are all too wide at once slow down before any server tells them to.
constexpr int kTripsPerRequest = 12;
// Gaps vary by so much, or hosts that met the same queue would return together.
constexpr double kSpread = 0.03;
constexpr double kPacedSpread = 0.2;

bool got_time(Phase phase) {
  return phase == Phase::warming || phase == Phase::steady || phase == Phase::probation;
}

bool is_silent(Phase phase) { return phase == Phase::silent || phase == Phase::lost; }

// A host that can't read yet has its own back-off.
bool pays(Phase phase) { return phase != Phase::cold && phase != Phase::warming; }

}  // namespace

LocalTime Schedule::next(bool open) const {
  return std::min({open ? kNever : next_, due_by_, began_ + kLongestSilence});
}

void Schedule::begin(LocalTime now, double draw) {
  if (got_time(last_.phase) || last_.phase == Phase::waiting) served_ = began_;
  // An early round takes a whole place in the timetable.
  waited_ = std::min(std::max(now - served_, scaled(pace_, 1 - kPacedSpread / 2)), kLongestSilence);
  if (last_.phase == Phase::steady) {
    const Duration hop = last_.hop;
    usual_hop_ += (hop - usual_hop_) / (usual_hop_ > 0ns ? 4 : 1);
    best_hop_ = best_hop_ == 0ns ? hop : std::min(hop, best_hop_ + (hop - best_hop_) / 16);
    in_step_ = false;
  }
  // Hosts that thaw together are late together.
  in_step_ |= now - next_ > Settings{}.host_poll || jumped_ >= began_;
  streak_ = last_.phase == std::exchange(before_, last_.phase) ? std::min(streak_ + 1, 16) : 0;
  paid_until_ =
      last_.missed || pace_ > 0ns
          ? owed_until_
          : std::min(paid_until_ + scaled(now - began_, kRequestsPerPeriod / kAllowance), now);
  retries_ = retrying_ ? std::min(retries_ + 1, kMostRetries) : 0;
  earlier_period_ = period_;
  began_ = now;
  due_by_ = kNever;
  draw_ = static_cast<float>(draw);
}

void Schedule::end(const Round& round, Conditions conditions, LocalTime now) {
  last_ = round;
  pace_ = conditions.pace;
  period_ = conditions.period();
  // Hosts that all took up a longer period at once would leave a hole, and then come as a wave. So
  // each first takes one that is drawn from between the old and the new.
  // Those that met a long queue have a draw of their own, and the queue needs the hole.
  if (pace_ > 0ns && period_ > earlier_period_ && !met_a_long_queue(conditions))
    conditions.pace = earlier_period_ + scaled(period_ - earlier_period_, draw_);
  next_ = began_ + wanted_gap(conditions);
  owed_until_ = debt(conditions);
  // A paced host whose hop calls for a retry gets it whatever it owes. Only half of the rounds that
  // set the mark can end above it. For other hosts, a run of retries doubles the gaps until the
  // debt counts again.
  LocalTime allowed = owed_until_;
  const bool may_retry = pace_ > 0ns && (round.phase == Phase::steady || hurries(conditions));
  if (may_retry) allowed = std::min(allowed, began_ + scaled(period_, kEarliest * (1 << retries_)));
  retrying_ = may_retry && !conditions.moves_mark && next_ - began_ < period_ / 2;
  next_ = std::max(next_, allowed);
  if (is_silent(round.phase) && !is_silent(before_))
    next_ = std::min(next_, began_ + scaled(kLongestFirstRetry, 1 - kPacedSpread * draw_));
  next_ = std::max(next_, now);
}

// When the last round will have been paid for.
LocalTime Schedule::debt(const Conditions& conditions) const {
  const Duration period = conditions.period();
  const auto after = [this](Duration per, double allowance, double credit) {
    const Duration saved = got_time(last_.phase) && pays(last_.phase) ? scaled(per, credit) : 0ns;
    return std::max(paid_until_, began_ - saved) + scaled(per, last_.requests / allowance);
  };
  const Duration longest = std::max(period, kLongestRetry);
  if (pace_ == 0ns || last_.phase == Phase::vetting) {
    if (!last_.missed || !pays(last_.phase)) return paid_until_;
    return std::min(after(period, kAllowance, kCredit), began_ + longest);
  }
  // Servers make up for early rounds with a longer pace, as far as the longest silence lets them.
  const double room =
      last_.missed ? 0 : 1.0 * kRequestsPerPeriod * kLongestSilence / conditions.pace;
  return std::min(after(conditions.pace, std::max(kPacedAllowance, room), kPacedCredit),
                  began_ + scaled(longest, 1 - kPacedSpread * draw_));
}

Duration Schedule::wanted_gap(const Conditions& conditions) const {
  const Duration period = conditions.period();
  const auto up_to = [this](Duration gap, double early) { return scaled(gap, 1 - early * draw_); };
  switch (last_.phase) {
    case Phase::cold: {
      const size_t earlier = before_ == Phase::cold ? streak_ + 1U : 0;
      const auto [longest, spread] = kColdGaps.at(std::min(earlier, kColdGaps.size() - 1));
      return std::max(up_to(std::max(longest, conditions.pace), spread), conditions.timeout);
    }
    case Phase::vetting:
      return std::max(kVettingGap, up_to(scaled(conditions.pace, kSilentGap), 0.5));
    case Phase::waiting:
      return up_to(period, 0.25);
    case Phase::warming:
      // On a quiet path, a second look at once tells whether the first was late.
      if (before_ != Phase::warming && !conditions.jittery() && conditions.pace == 0ns) return 0ns;
      return steady_gap(conditions);
    case Phase::steady:
      return in_step_ && conditions.pace == 0ns
                 ? std::max(up_to(steady_gap(conditions), 1), conditions.timeout)
                 : steady_gap(conditions);
    case Phase::probation:
      // Each answer replaces the span, so one that comes before that has aged widens it.
      return up_to(period, before_ == Phase::probation ? kSpread : 0.5);
    case Phase::silent:
      return up_to(std::min(scaled(period, kSilentGap), kLongestFirstRetry), 0.5);
    case Phase::lost:
      return up_to(std::max(period, kLongestRetry), kSpread);
  }
  return period;
}

// The least gap that the last round's trips call for.
Duration Schedule::rest(const Conditions& conditions) const {
  return (last_.phase == Phase::warming ? 2 : 1) * kTripsPerRequest * std::min(last_.requests, 2) *
         conditions.round_trip;
}

bool Schedule::met_a_long_queue(const Conditions& conditions) const {
  return conditions.pace > 0ns && got_time(last_.phase) &&
         rest(conditions) > conditions.period() / 2;
}

// A span that is held back is of no use yet, so only a queue is a reason to wait.
bool Schedule::hurries(const Conditions& conditions) const {
  return last_.phase == Phase::warming &&
         (conditions.pace == 0ns || last_.hop <= tolerated_hop(conditions));
}

// The rule for steady running: a host returns after a period, or as soon as drift would take its
// hop past what it tolerates. It never comes late. See journal/one-schedule.md.
Duration Schedule::steady_gap(const Conditions& conditions) const {
  const Duration period = conditions.period();
  // Hosts that met a long queue came together. If they all waited a period, they would meet again.
  if (met_a_long_queue(conditions)) {
    const Duration longest = std::min(period * 3 / 2, kLongestSilence);
    return longest - scaled(longest * 2 / 3, draw_);
  }
  const Duration room = hurries(conditions) ? 0ns : tolerated_hop(conditions) - last_.hop;
  const double share = std::clamp(1.0 * room / (conditions.drift + 1ns), kEarliest, 1.0);
  const Duration gap = std::clamp(rest(conditions), scaled(period, share), period);
  if (conditions.pace > 0ns) return scaled(gap, 1 + kPacedSpread * (draw_ - 0.5));
  return scaled(gap, 1 + kSpread * (last_.missed ? 1 : draw_));
}

// Only luck can beat a host's best hop, so without that it doesn't try. Nor does it let a site of
// slower hosts make it much wider while servers have room. Less than a read's margin is worth no
// request.
Duration Schedule::tolerated_hop(const Conditions& conditions) const {
  // A paced host has few hops to go by, and all of them may have met a queue.
  const bool paced = conditions.pace > 0ns;
  const Duration own = best_hop_ > 0ns ? best_hop_ : last_.hop;
  const Duration best = std::max(paced ? 0ns : own, conditions.least_hop);
  const Duration most =
      paced ? kLargestDuration : best + conditions.drift / 4 + conditions.luck / 2;
  const Duration mark = std::clamp(conditions.mark > 0ns ? conditions.mark : usual_hop_,
                                   best - conditions.luck, most);
  return mark + conditions.drift + kReadMargin;
}

void Schedule::on_jump(LocalTime now, Duration period) {
  const bool again = std::chrono::abs(now - jumped_) < period;
  if (!again) jumped_ = now;
  next_ = std::clamp(std::max(next_, began_ + period), now, now + (again ? period : 0ns));
}

void Schedule::on_new_counter(LocalTime now) {
  began_ = served_ = std::clamp(began_, now - kLongestSilence, now);
  paid_until_ = owed_until_ = std::min(paid_until_, now);
  due_by_ = kNever;
}

}  // namespace sc

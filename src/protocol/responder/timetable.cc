#include "protocol/responder/timetable.h"

#include <algorithm>
#include <cmath>

namespace sc {
namespace {

constexpr double kThreadsShare = 0.7;
// The network's queue grows steeply beyond the second share. The first leaves room for the hosts of
// two servers in five that die, who go on asking for a period before a longer pace reaches them.
constexpr double kNetworksShare = 0.36;
constexpr double kNetworksUtmost = 0.65;
// That room is spent before the pace passes this. A longer one would leave hosts no time to spread
// their rounds within the longest silence.
constexpr Duration kLongestRoomyPace = kLongestSilence * 4 / 5;
constexpr double kSaturated = 0.9;
// The share of rounds that end under the mark: while hosts are paced; while no period has room for
// them all; and otherwise, less so much for each share of their requests that they leave unused.
constexpr double kUnderIfPaced = 0.5;
constexpr double kUnderIfOverfull = 0.85;
constexpr double kUnderAtFullShare = 0.7;
constexpr double kUnderPerSurplus = 20;
// A hop that is further under the mark shows that a fault has ended, and not a lucky exchange.
constexpr Duration kMostLuck = 1ms;
// Hosts may ask more often than the cluster's poll, as they do while a server wants their time. So
// a long poll must leave room for a pace.
constexpr Duration kLongestUnpaced = Settings{}.host_poll;

void approach(double& mean, double value, double weight) {
  mean += (value - mean) * std::min(weight, 1.0);
}

}  // namespace

void Timetable::on_request(const HostRequest& request, bool local) {
  if (request.host == 0) {
    ++seen_.others;
    return;
  }
  // A sender that doesn't say is taken to keep to any pace of up to 2 s.
  const Duration kept = std::min<Duration>(period_, 2s);
  const Attendance said = request.attendance.value_or(
      Attendance{.waited_us = static_cast<uint32_t>(kept / kRequestsPerPeriod / 1us),
                 .last_asked_ms = static_cast<uint16_t>(kept / 1ms)});
  // Hosts that return from an outage are no more for having waited long.
  const Duration waited = std::min<Duration>(said.waited_us * 1us, period_ * 5 / 4);
  seen_.waits += waited;
  ++(waited > 0ns ? seen_.agents : seen_.others);
  if (!local) return;
  if (said.last_lost) {
    network_.on_report(said.last_asked_ms * 1ms, std::nullopt);
  } else if (request.round_trip_us > 0) {
    network_.on_report(said.last_asked_ms * 1ms, request.round_trip_us * 1us);
  }
  // A host says 1 ns if it has yet to measure the servers that it judged its hop by.
  if (request.aim_ns <= 1) return;
  approach(surplus_, 1 - 1.0 * kRequestsPerPeriod * waited / period_,
           1 / std::max(8 * hosts_, 64.0));
  const Duration hop{request.aim_ns};
  // Hosts don't pay back the requests that a fault called for. That would keep the mark high, and
  // them wide, for many seconds after it.
  if (pace() == 0ns && hop < mark_ / 2 && mark_ - hop > kMostLuck)
    surplus_ = std::min(surplus_, 0.0);
  move_mark(hop);
}

// A running quantile of the hops that rounds end with. It takes several periods to move, so it
// doesn't chase a queue. Without a pace, which quantile it is holds hosts to their share.
void Timetable::move_mark(Duration hop) {
  double under = std::clamp(kUnderAtFullShare + kUnderPerSurplus * surplus_, 0.05, 0.95);
  if (pace() > 0ns) under = pace() > kLongestSilence ? kUnderIfOverfull : kUnderIfPaced;
  if (mark_ == 0ns) mark_ = hop;
  mark_ += scaled(mark_, (hop > mark_ ? under : under - 1) / std::max(hosts_, 32.0));
  // After a fault or the rush of a start, it may be far too high. But a few hosts that are very
  // near must not pull down the mark of a paced crowd, which takes many periods to raise it again.
  const bool far_under = hop < (pace() > 0ns || surplus_ > 0 ? mark_ / 2 : mark_ * 3 / 4);
  approach(far_under_, far_under ? 1 : 0,
           pace() > 0ns ? 1 / std::clamp(hosts_ / 32, 1.0, 32.0) : 1);
  if (far_under && far_under_ > 0.25) mark_ -= scaled(mark_, 1 / std::clamp(hosts_, 3.0, 64.0));
}

// The period at which the hosts would fill this share of the network, or the thread's share.
Duration Timetable::period_to_fill(double share) const {
  const double cost = busy_ / std::max(agents_rate_ + others_rate_, 1.0);
  const double budget = 1 / std::max({cost / kThreadsShare, 1 / (capacity() * share), 1e-9});
  // Each of the others takes a host's place. But a flood must not take more than half of them.
  const double left = std::max(budget - others_rate_, budget / 2);
  return std::min(scaled(1s, kRequestsPerPeriod * hosts_ / left), kSlowestPace);
}

void Timetable::on_load(double busy, Duration over, Duration poll) {
  const double seconds = 1.0 * over / 1s;
  const auto rate = [seconds](size_t count) { return static_cast<double>(count) / seconds; };
  const double arrivals = rate(seen_.agents + seen_.others);
  network_.on_load(arrivals, busy > kSaturated, over, period_);
  approach(busy_, std::clamp(busy, 0.0, 1.0), 3 * seconds);
  approach(agents_rate_, rate(seen_.agents), 3 * seconds);
  approach(others_rate_, rate(seen_.others), 3 * seconds);
  // The count follows a clear rise within half a period, and all else over one and a half.
  const double counted = 1.0 * seen_.waits / over;
  const double noise = 3 / std::sqrt(static_cast<double>(seen_.agents + 1));
  approach(hosts_, counted, 1.0 * over / period_ / (counted > hosts_ * (1 + noise) ? 0.5 : 1.5));
  seen_ = {};

  const Duration fills = std::min(period_to_fill(kNetworksShare),
                                  std::max(period_to_fill(kNetworksUtmost), kLongestRoomyPace));
  need_ = fills > std::min(poll, kLongestUnpaced) ? fills : 0ns;
  period_ = std::min(std::max(poll, pace()), kLongestSilence);

  // Early rounds lengthen a queue, which brings more of them, and a longer pace takes a period to
  // act. So the mark rises at once as the network's second half fills. When that is full, the mark
  // is higher by the drift over a period, and few hosts come early.
  const double load = arrivals / capacity();
  relief_ = scaled(period_ / kTimePerDrift, load > kSaturated ? 1 : std::max(load - 0.5, 0.0));
}

}  // namespace sc

#include "server/gauge.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/planted.h"

namespace sc {
namespace {

// A new peer knows nothing of the time before, so it judges only once those that do have had their
// turn.
constexpr uint8_t kExchangesOfAJudge = 4;
constexpr int kRoundsRemembered = 4;

}  // namespace

void Gauge::Peer::add(const Lead& lead, Duration parted) {
  exchanges = std::min<uint8_t>(exchanges + 1, kExchangesOfAJudge);
  newest = lead;
  shown = {std::min(std::max(shown.least, lead.least), lead.most - least_round_trip),
           std::max(std::min(shown.most, lead.most), lead.least + least_round_trip)};
  in_step = {std::max(in_step.least, lead.least), std::min(in_step.most, lead.most)};
  sound = {std::max(sound.least - parted, lead.least), std::min(sound.most + parted, lead.most)};
}

bool Gauge::Peer::judges(LocalTime from) const {
  return asked >= from && exchanges == kExchangesOfAJudge;
}

Movement Gauge::Peer::between(const Lead& before, const Lead& after) const {
  return {after.least - before.most + least_round_trip,
          before.least - after.most + least_round_trip};
}

std::optional<Slip> Gauge::add(const Link& exchange, Duration least_round_trip, Duration period,
                               const Rates& rates) {
  const LocalTime asked = exchange.out.sent;
  const Lead lead{asked - exchange.out.received, exchange.back.received - exchange.back.sent};
  const LocalTime known = complete_.value_or(asked);
  std::erase_if(peers_,
                [&](const Peer& peer) { return known - peer.asked > kRoundsRemembered * period; });
  auto peer = std::ranges::find(peers_, exchange.peer, &Peer::oscillator);
  if (peer == peers_.end()) {
    peer = peers_.insert(peer, {exchange.peer, asked, least_round_trip, 0, lead, lead, lead, lead});
  }
  if (asked < peer->asked) return Slip{};  // overtaken
  peer->least_round_trip = least_round_trip;
  peer->add(lead, rates.parting(asked - std::exchange(peer->asked, asked)));

  // This reaches back to the round before, whose peers may be about to answer again.
  const LocalTime from = asked - period * 7 / 4;
  const Movement moved = planted("slow-slip-ignored")
                             ? Movement{}
                             : least_of_judges(from, &Peer::moved).value_or(Movement{});
  const Movement leapt = planted("small-leap-ignored") ? Movement{} : seconded_leap(from);
  // What is left of a microsecond falls due later.
  const int64_t gained = slip_.gained_us + std::max(moved.ahead, leapt.ahead) / 1us;
  const int64_t lost = slip_.lost_us + std::max(moved.behind, leapt.behind) / 1us;
  if (std::max(gained, lost) > std::numeric_limits<uint32_t>::max()) return std::nullopt;
  const Slip total{static_cast<uint32_t>(gained), static_cast<uint32_t>(lost)};
  const Slip more = total.since(slip_);
  slip_ = total;
  for (Peer& each : peers_) {
    for (Lead* expected : {&each.in_step, &each.sound}) {
      *expected = {expected->least - more.lost(), expected->most + more.gained()};
    }
  }
  forgive(period / 4);
  if (const auto at_most = least_of_judges(from, &Peer::at_most)) {
    hidden_ = std::max(at_most->ahead, at_most->behind);
    LocalTime oldest = asked;
    for (const Peer& each : peers_) {
      if (each.judges(from)) oldest = std::min(oldest, each.asked);
    }
    complete_ = std::max(known, oldest);
  }
  return more;
}

// If this counter is wrong then every peer's is right, so the one that it moved least against
// counts.
std::optional<Movement> Gauge::least_of_judges(LocalTime from,
                                               Movement (Peer::*measure)() const) const {
  std::optional<Movement> least;
  for (const Peer& peer : peers_) {
    if (!peer.judges(from)) continue;
    const Movement moved = (peer.*measure)();
    least =
        least ? Movement{std::min(least->ahead, moved.ahead), std::min(least->behind, moved.behind)}
              : moved;
  }
  return least;
}

// Two peers are enough to corroborate an instant, so a leap can't wait for the third. Never
// negative.
Movement Gauge::seconded_leap(LocalTime from) const {
  Movement first;
  Movement second;
  for (const Peer& peer : peers_) {
    if (peer.asked < from) continue;
    const Movement leapt = peer.leapt();
    second = {std::max(second.ahead, std::min(first.ahead, leapt.ahead)),
              std::max(second.behind, std::min(first.behind, leapt.behind))};
    first = {std::max(first.ahead, leapt.ahead), std::max(first.behind, leapt.behind)};
  }
  return second;
}

// Or all that this counter ever gained on a slow peer would fall due when a fast one leaves.
void Gauge::forgive(Duration same_round) {
  for (const Peer& judge : peers_) {
    if (judge.exchanges < kExchangesOfAJudge) continue;
    const Movement at_most = judge.at_most();
    for (Peer& peer : peers_) {
      if (std::chrono::abs(peer.asked - judge.asked) > same_round) continue;
      const Movement moved = peer.moved();
      peer.in_step.most += std::max(moved.ahead - at_most.ahead, 0ns);
      peer.in_step.least -= std::max(moved.behind - at_most.behind, 0ns);
    }
  }
}

Movement Gauge::leap(OscillatorId peer) const {
  const auto found = std::ranges::find(peers_, peer, &Peer::oscillator);
  if (found == peers_.end() || planted("small-leap-ignored")) return {};
  const Movement leapt = found->leapt();
  return {std::max(leapt.ahead, 0ns), std::max(leapt.behind, 0ns)};
}

}  // namespace sc

#include "protocol/cluster/floor_trial.h"

#include <algorithm>
#include <utility>

#include "common/time/span.h"

namespace sc {
namespace {

// A mark counts for one, since jitter can fake it. It counts for more if it is exact: as large both
// ways, and as in the reply before.
constexpr int kExactMark = 8;
constexpr int kLeadToRestore = 3 * kExactMark;
constexpr int kLeadToLose = -8;
constexpr int kMostBlanks = 32;
// If jitter is spread evenly, about one beat in 100,000 stands out so far by luck.
constexpr int kOddsAgainstLuck = 26;

// The least by which the one message was quicker than the other, on the counters at its ends.
Duration gain(const Crossing& quicker, const Crossing& slower, const Rates& rates) {
  return quicker.least_gap(slower.sent, slower.received, rates);
}

// A beat within the margin of a read is too small to leave a mark.
bool shows(Duration beat, Duration gain) { return beat < kReadMargin || gain > beat / 2; }

}  // namespace

FloorTrial FloorTrial::lost() {
  FloorTrial trial;
  trial.state_ = State::lost;
  return trial;
}

bool FloorTrial::verdict_near() const {
  return state_ == State::on_trial && !std::ranges::all_of(witnesses_, &Witness::came_late);
}

void FloorTrial::add(ServerId server, const Link& exchange, Duration floor, Duration short_by,
                     const Rates& rates) {
  if (state_ == State::lost) return;
  if (short_by > 0ns) state_ = State::on_trial;
  short_by_ = std::max(short_by_, short_by);
  const Witness first{server, exchange, exchange, exchange.back, state_ == State::on_trial};
  auto witness = std::ranges::find(witnesses_, server, &Witness::server);
  if (witness == witnesses_.end()) witness = witnesses_.insert(witness, first);
  if (witness->before.peer != exchange.peer) *witness = first;
  witness->last = exchange;
  if (state_ == State::upheld) {
    if (witness->before.contradicts(exchange, rates)) *witness = first;
    witness->before.absorb(exchange, rates);
    witness->latest = exchange.back;
    return;
  }
  ++blanks_;
  if (short_by > 0ns) {
    weigh_beat(*witness, exchange, short_by, rates);
    for (Witness& each : witnesses_) each.since.reset();
    beaten_ = exchange.back.received;
    later_ = {};
    blanks_ = 0;
  } else if (exchange.out.sent >= beaten_ || exchange.back.received < beaten_) {
    // One that was under way at the beat may have left before the loss.
    weigh(*witness, exchange, floor, rates);
  }
  if (exchange.out.sent >= witness->latest.received) witness->latest = exchange.back;
  if (lead_ >= kLeadToRestore && beat_stands_out()) {
    excuse();
  } else if (lead_ <= kLeadToLose || blanks_ == kMostBlanks) {
    *this = lost();
  }
}

void FloorTrial::weigh_beat(Witness& witness, const Link& exchange, Duration short_by,
                            const Rates& rates) {
  const bool quicker = shows(short_by_, gain(exchange.back, witness.before.back, rates));
  const bool slower = shows(short_by_, gain(witness.before.out, exchange.out, rates));
  // One loss of time explains only the exchanges that were under way.
  const bool overlaps = exchange.out.sent < witness.latest.received;
  const bool lost_more = shows(short_by, gain(exchange.back, witness.latest, rates));
  if (quicker && slower && lost_more) {
    lead_ = 0;  // the counter runs slow
  } else if (quicker && !overlaps && !lost_more) {
    lead_ = kLeadToLose;  // the way back has stayed quick
  } else {
    lead_ = std::min(lead_, 0) - (quicker ? 0 : 1);
  }
}

void FloorTrial::weigh(Witness& witness, const Link& exchange, Duration floor, const Rates& rates) {
  if (!witness.since) witness.since = exchange;
  witness.since->absorb(exchange, rates);
  // Jitter seldom spares both ways of one exchange, but soon spares each way of some.
  if (const Duration short_by =
          short_of_floor(witness.since->round_trip(rates), floor, kReadFloorTolerance);
      short_by > 0ns) {
    witness.since = exchange;
    weigh_beat(witness, exchange, short_by, rates);
    return;
  }
  ++later_.count;
  later_.sum += std::min<Duration>(exchange.round_trip(rates) - 2 * floor, 1s);
  later_.least = std::min(later_.least, witness.since->round_trip(rates) - 2 * floor);
  if (witness.came_late) return;
  const Duration quicker = gain(exchange.back, witness.before.back, rates);
  const Duration slower = gain(witness.before.out, exchange.out, rates);
  if (shows(short_by_, quicker) && shows(short_by_, slower)) {
    const Duration jitter =
        std::max({std::chrono::abs(quicker - slower), gain(exchange.back, witness.latest, rates),
                  gain(witness.latest, exchange.back, rates)});
    lead_ += short_by_ < kReadMargin || jitter < short_by_ / 8 ? kExactMark : 1;
    blanks_ = 0;
  }
}

// The least of n round trips lies about an nth of their jitter above the least that there can be.
// The beat must lie much further below it, or the path itself may be that quick.
bool FloorTrial::beat_stands_out() const {
  const Duration jitter = later_.sum / later_.count - later_.least;
  return short_by_ < kReadMargin ||
         later_.least + short_by_ >= kOddsAgainstLuck * jitter / later_.count;
}

// The next fault may come at once, so each link starts again from its last exchange.
void FloorTrial::excuse() {
  if (state_ == State::lost) return;
  FloorTrial next;
  for (const Witness& witness : witnesses_)
    next.witnesses_.push_back({witness.server, witness.last, witness.last, witness.last.back});
  *this = std::move(next);
}

}  // namespace sc

#include "protocol/cluster/floor_trial.h"

#include <algorithm>
#include <utility>

#include "common/time/span.h"

namespace sc {
namespace {

// Luck can fake the mark in one exchange, and a late packet can hide it.
constexpr int kLeadToRestore = 3;
constexpr int kLeadToLose = -8;
constexpr int kLongestTrial = 32;  // exchanges after the last beat

}  // namespace

FloorTrial FloorTrial::lost() {
  FloorTrial trial;
  trial.state_ = State::lost;
  return trial;
}

void FloorTrial::add(ServerId server, const Link& exchange, Duration short_by, const Rates& rates) {
  if (state_ == State::lost) return;
  if (short_by > 0ns) state_ = State::on_trial;
  short_by_ = std::max(short_by_, short_by);
  const Witness first{server, exchange, exchange, exchange.back, state_ == State::on_trial};
  auto witness = std::ranges::find(witnesses_, server, &Witness::server);
  if (witness == witnesses_.end()) witness = witnesses_.insert(witness, first);
  if (witness->before.peer != exchange.peer) *witness = first;
  witness->last = exchange;
  if (state_ == State::on_trial) {
    weigh(*witness, exchange, short_by, rates);
  } else if (witness->before.contradicts(exchange, rates)) {
    *witness = first;
  } else {
    witness->before.absorb(exchange, rates);
    witness->latest = exchange.back;
  }
}

void FloorTrial::weigh(Witness& witness, const Link& exchange, Duration short_by,
                       const Rates& rates) {
  // A beat within the margin of a read is too small to leave a mark.
  const auto shows = [&](Duration beat, const Crossing& quicker, const Crossing& slower) {
    return beat < kReadMargin || quicker.least_gap(slower.sent, slower.received, rates) > beat / 2;
  };
  const bool quicker = shows(short_by_, exchange.back, witness.before.back);
  const bool marked = quicker && shows(short_by_, witness.before.out, exchange.out);
  // One loss of time explains only the exchanges that were under way.
  const bool overlaps = exchange.out.sent < witness.latest.received;
  const bool lost_more = shows(short_by, exchange.back, witness.latest);
  witness.beat_it |= short_by > 0ns;
  if (short_by == 0ns) {
    // Any other's `before` may already be from after the loss.
    const bool would_show = witness.beat_it && !witness.came_late;
    lead_ += marked ? 1 : -int{would_show};
  } else if (marked && lost_more) {
    lead_ = 0;  // the counter runs slow
  } else if (quicker && !overlaps && !lost_more) {
    lead_ = kLeadToLose;  // the way back has stayed quick
  } else {
    lead_ = std::min(lead_, 0) - (quicker ? 0 : 1);
  }
  if (!overlaps) witness.latest = exchange.back;
  since_beat_ = short_by > 0ns ? 0 : since_beat_ + 1;
  if (lead_ == kLeadToRestore) {
    excuse();
  } else if (lead_ == kLeadToLose || since_beat_ == kLongestTrial) {
    *this = lost();
  }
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

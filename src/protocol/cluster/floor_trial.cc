#include "protocol/cluster/floor_trial.h"

#include <algorithm>

#include "common/time/span.h"

namespace sc {
namespace {

// Luck can fake the mark in one exchange, and a late packet can hide it.
constexpr int kLeadToRestore = 3;
constexpr int kLeadToLose = -8;
constexpr int kLongestTrial = 32;

}  // namespace

FloorTrial FloorTrial::lost() {
  FloorTrial trial;
  trial.state_ = State::lost;
  return trial;
}

// None comes if the servers whose exchanges beat it are no longer asked.
bool FloorTrial::verdict_near() const {
  return state_ == State::on_trial && since_beat_ < kLongestTrial;
}

void FloorTrial::add(ServerId server, const Link& exchange, Duration short_by, const Rates& rates) {
  if (state_ == State::lost) return;
  auto witness = std::ranges::find(witnesses_, server, &Witness::server);
  if (witness == witnesses_.end())
    witness = witnesses_.insert(witness, {server, exchange, 0ns, exchange.back});
  if (short_by > 0ns) state_ = State::on_trial;
  since_beat_ = short_by > 0ns ? 0 : std::min(since_beat_ + 1, kLongestTrial);
  witness->short_by = std::max(witness->short_by, short_by);
  if (witness->short_by > 0ns) {
    weigh(*witness, exchange, short_by > 0ns, rates);
    return;
  }
  witness->latest = exchange.back;
  if (witness->before.peer != exchange.peer || witness->before.contradicts(exchange, rates)) {
    witness->before = exchange;
  } else if (state_ == State::upheld) {
    witness->before.absorb(exchange, rates);
  }
}

void FloorTrial::weigh(Witness& witness, const Link& exchange, bool beaten, const Rates& rates) {
  // A beat within the margin of a read is too small to leave a mark.
  const auto shows = [&](const Crossing& quicker, const Crossing& slower) {
    return witness.short_by < kReadMargin ||
           quicker.least_gap(slower.sent, slower.received, rates) > witness.short_by / 2;
  };
  const bool quicker = shows(exchange.back, witness.before.back);
  const bool marked = quicker && shows(witness.before.out, exchange.out);
  // One loss of time explains only the exchanges that were under way, whose requests left before
  // it.
  const bool overlaps = exchange.out.sent < witness.latest.received;
  const bool lost_more = shows(exchange.back, witness.latest);
  if (!beaten) {
    lead_ += marked ? 1 : -1;
  } else if (marked && lost_more) {
    lead_ = 0;  // the counter runs slow
  } else {
    lead_ = std::min(lead_, 0) - (quicker && (overlaps || lost_more) ? 0 : 1);
  }
  if (!overlaps) witness.latest = exchange.back;
  if (lead_ == kLeadToLose) {
    *this = lost();
  } else if (lead_ == kLeadToRestore) {
    excuse();
  }
}

void FloorTrial::excuse() {
  if (state_ != State::lost) *this = {};
}

}  // namespace sc

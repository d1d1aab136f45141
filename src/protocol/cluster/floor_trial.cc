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
  if (witness == witnesses_.end()) witness = witnesses_.insert(witness, {server, exchange});
  if (short_by > 0ns) state_ = State::on_trial;
  since_beat_ = short_by > 0ns ? 0 : std::min(since_beat_ + 1, kLongestTrial);
  witness->short_by = std::max(witness->short_by, short_by);
  if (witness->short_by > 0ns) {
    weigh(*witness, exchange, short_by > 0ns, rates);
  } else if (witness->before.peer != exchange.peer ||
             witness->before.contradicts(exchange, rates)) {
    witness->before = exchange;
  } else if (state_ == State::upheld) {
    witness->before.absorb(exchange, rates);
  }
}

void FloorTrial::weigh(const Witness& witness, const Link& exchange, bool beaten,
                       const Rates& rates) {
  const auto& [peer, out, back] = witness.before;
  // Both hold whatever the drift.
  const Duration quicker = exchange.back.least_gap(back.sent, back.received, rates);
  const Duration slower = out.least_gap(exchange.out.sent, exchange.out.received, rates);
  // A beat within the margin of a read is too small to leave a mark. The request of an exchange
  // that lost time left before the loss.
  const bool marked = witness.short_by < kReadMargin ||
                      (quicker > witness.short_by / 2 && (beaten || slower > witness.short_by / 2));
  if (!marked) --lead_;
  if (marked && !beaten) ++lead_;
  if (beaten) lead_ = std::min(lead_, 0);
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

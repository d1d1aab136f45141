#include "protocol/server/roll_call.h"

namespace sc {

void RollCall::note(const std::optional<quorum::Roll>& roll, bool steers, bool counted,
                    const Instant& now) {
  if (!roll || roll->epoch != epoch_ || now.oscillator != oscillator_) {
    beats_.clear();
    since_.reset();
  }
  if (!roll) return;
  epoch_ = roll->epoch;
  oscillator_ = now.oscillator;
  if (!beats_.empty() && beats_.back().number >= roll->beat) return;
  while (beats_.size() > 1 && beats_[1].number <= roll->answered) beats_.pop_front();
  Beat beat{roll->beat, now.ticks};
  since_.reset();
  if (!beats_.empty() && beats_.front().number <= roll->answered) {
    since_ = beats_.front().sent_after;
    if (counted) beat.sent_after = beats_.front().seen;
  }
  if (steers) beat.sent_after = now.ticks;
  beats_.push_back(beat);
}

}  // namespace sc

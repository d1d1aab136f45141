#include "protocol/recovery/decision.h"

#include <algorithm>

#include "protocol/recovery/remedies.h"
#include "protocol/recovery/saved_horizon.h"

namespace sc {
namespace {

// The carried time is an upper edge that has widened. That lies at most this far above the time.
Duration carried_excess(const Era& era) { return 3 * era.refuse; }

// The date leaves that excess out, so it takes this long to pass a read that has ended.
Duration settling(const Era& era) { return carried_excess(era) + era.refuse; }

// No span can be read after this, with 2% for the fastest counter within the limits, and the date
// has passed the last read.
Duration wait_after(const Era& era, Duration hold) {
  return (era.readable_for() + hold) / 50 * 51 + settling(era);
}

// How far an era that the disks missed may have led the date. A steerer of 0.4.0 leads it by a
// whole wait, and can have run only if the disks are from below the level.
Duration unknown_lead(const Era& era, const Settings& settings) {
  return settings.feature_level < kDatedErasLevel
             ? wait_after(era, kLongestHold) + SavedHorizon::kFarthestAhead
             : 0ns;
}

// Where a new era stands, and what each way to it still lacks.
class Outlook {
 public:
  Outlook(const Frame& last, const Settings& settings, const Stall& stall)
      : stall_(&stall),
        // Disks that hold no era may be old copies, so one with the cluster's settings is assumed.
        era_(stall.era.id != 0 ? stall.era : settings.era(0)),
        hold_(std::max(last.hold, hold_for(era_, settings))),
        ahead_(std::clamp(last.saved_horizon - last.horizon, 0ns, SavedHorizon::kFarthestAhead)),
        lead_(unknown_lead(era_, settings)),
        newest_(std::max({last.horizon, stall.basis, stall.hosts.basis})),
        date_(stall.carried ? std::max(stall.wall, *stall.carried - carried_excess(era_))
                            : stall.wall) {
    const ClusterTime steered = std::max(last.saved_horizon, newest_);
    if (steered != ClusterTime{}) bound_ = beyond_reads(era_, steered);
  }

  ClusterTime date() const { return date_; }
  ClusterTime bound() const { return bound_; }

  // The saved horizon ran ahead of the frames. That is waited out too, until the date passes the
  // bound. A wall clock that is behind never does, so the counters end it as well.
  Duration left_unattended() const {
    const Duration left = wait_after(era_, hold_) + lead_ - stall_->waited;
    return std::max(left, std::min(bound_ - date_, left + ahead_));
  }

  // `vouched` after the word that no host survived.
  Duration left_on_word(Duration vouched) const {
    return std::max(settling(era_) + lead_ - vouched, bound_ - date_);
  }
  Duration left_on_trust(Duration vouched) const { return settling(era_) - vouched; }

  bool word_is_enough() const { return left_on_word(settling(era_)) <= 0ns; }

  // Whether the wall clocks can have measured the outage.
  bool can_trust_walls() const {
    const bool era_missed = stall_->era.id == 0 || stall_->hosts.era > stall_->era.id;
    if (!stall_->most_carry || (era_missed && lead_ > 0ns)) return false;
    // When the count began, the date must have been past every frame. A horizon lies ahead of the
    // time by its holds and its width, and the date behind it by the excess.
    const ClusterTime began = date_ - stall_->waited / 51 * 50;
    return began + 2 * (hold_ + carried_excess(era_)) >= newest_;
  }

 private:
  const Stall* stall_;
  Era era_;
  Duration hold_;
  Duration ahead_;
  Duration lead_;
  ClusterTime newest_;  // the horizon of the newest frame that anyone has shown
  ClusterTime date_;
  ClusterTime bound_;
};

struct Way {
  Duration left;
  ClusterTime start;
};

Way quickest_way(const Outlook& outlook, const Stall& stall) {
  const ClusterTime above_all = std::max(outlook.date(), outlook.bound());
  const Duration unattended = outlook.left_unattended();
  if (!stall.vouched) return {unattended, above_all};
  if (stall.word == Word::never_ran) return {0ns, outlook.bound()};
  if (stall.word == Word::hosts_gone_no_backups) return {0ns, above_all};
  if (stall.word == Word::hosts_gone_walls_right && outlook.can_trust_walls())
    return {outlook.left_on_trust(*stall.vouched), outlook.date()};
  return {std::min(unattended, outlook.left_on_word(*stall.vouched)), above_all};
}

// The weakest word that would begin an era at once.
Word word_needed(const Outlook& outlook) {
  if (outlook.word_is_enough()) return Word::hosts_gone;
  return outlook.can_trust_walls() ? Word::hosts_gone_walls_right : Word::none;
}

}  // namespace

Step decide(const Frame& last, const Settings& settings, const Stall& stall) {
  // Each server drops its era when a host shows it a later one, but no longer once a frame has
  // come. So the hosts get time to reach them all.
  const bool hosts_on_their_way =
      stall.frames_lost && stall.waited < kHostsReturnIn && stall.hosts.era > stall.era.id;
  if (stall.has_time) return hosts_on_their_way ? Step{Listen{}} : GoOn{};
  if (stall.hosts.fed) return wait_for_other_steerer(*stall.hosts.fed, stall.waited);

  const Outlook outlook(last, settings, stall);
  const auto [left, start] = quickest_way(outlook, stall);
  if (left > 0ns) {
    const EraAdvice advice{
        word_needed(outlook), stall.silent, settings.feature_level < kDatedErasLevel,
        stall.drifted && stall.frames_lost && stall.word == Word::none, stall.word};
    const auto wait = wait_in(stall.cause, stall.waited, left, advice);
    return wait ? Step{*wait} : Listen{};
  }
  if (stall.wall_in_dispute && stall.word != Word::never_ran)
    return wait_for_walls(*stall.wall_in_dispute, stall.waited);
  return hosts_on_their_way ? Step{Listen{}} : BeginEra{start};
}

uint32_t seconds_to_era(const Step& step) {
  const Wait* wait = std::get_if<Wait>(&step);
  if (wait && wait->left) return std::chrono::ceil<std::chrono::seconds>(*wait->left).count();
  return std::holds_alternative<BeginEra>(step) ? 1 : 0;
}

}  // namespace sc

#include "protocol/recovery/decision.h"

#include <algorithm>

#include "protocol/recovery/remedies.h"
#include "protocol/recovery/saved_horizon.h"

namespace sc {
namespace {

constexpr Duration kBehindWorthTelling = 2s;

// The carried time is an upper edge that has widened. That lies at most this far above the time.
Duration carried_excess(const Era& era) { return 3 * era.refuse; }

// The date leaves that excess out, so it takes this long to pass a read that has ended.
Duration settling(const Era& era) { return carried_excess(era) + era.refuse + scopes_spread(era); }

// No span can be read after this, with 2% for the fastest counter within the limits, and the date
// has passed the last read.
Duration wait_after(const Era& era, Duration hold) {
  return (permit_length(era) + hold + era.readable_for()) / 50 * 51 + settling(era);
}

// How far stamps may have led the date, where the disks hold an era but not its lead.
Duration unknown_lead(const Era& era, const EraFloor& floor) {
  const bool unrecorded = floor.era.id != 0 && !floor.lead;
  return unrecorded ? wait_after(era, kLongestHold) + SavedHorizon::kFarthestAhead : 0ns;
}

bool era_was_missed(const Stall& stall) {
  return stall.era.id == 0 || stall.hosts.era > stall.era.id;
}

// Each era that a release before 0.5.0 began led the date further. Disks from below kDatedErasLevel
// may have missed any number of those, so no wait makes up for them.
bool disks_need_vouching(const Settings& settings, const Stall& stall) {
  return settings.feature_level < kDatedErasLevel &&
         (!vouches_for_disks(stall.word) ||
          (stall.word == Word::hosts_gone_walls_right && era_was_missed(stall)));
}

// While nobody steers, the time follows the oscillators, and it may resume with what they gained on
// the date. Disks of this age may have missed such a stop, as long as an operator's word can
// bridge.
Duration gain_over(Duration age, const Era& era) {
  return std::clamp<Duration>(age, 0ns, 2 * kLongestDownFor) / 1'000'000 * era.oscillator_ppm;
}

// How far frames may have gone, if a host that ran until they stopped has stored this one. 0 if the
// disks, which allow for frames up to `steered`, leave nothing to add.
ClusterTime missed_horizon(ClusterTime stored, ClusterTime steered) {
  const ClusterTime horizon = stored + LastEra::kRenewal;
  return stored != ClusterTime{} && horizon > steered ? horizon : ClusterTime{};
}

// One host's file may be corrupt, and must not stop every era for good. But silence disproves
// nothing. So the file stops counting only once its host no longer shows it, and an operator
// vouches for the wall clocks that contradict it.
NewestStored credited_files(const Stall& stall) {
  NewestStored stored = stall.stored;
  if (stored.lone() && stored.withdrawn && stall.word == Word::hosts_gone_walls_right)
    stored.by_one = stored.by_two;
  return stored;
}

// Where a new era stands, and what each way to it still lacks.
class Outlook {
 public:
  Outlook(const Frame& last, const Settings& settings, const Stall& stall)
      : stall_(&stall),
        // Disks that hold no era may be old copies, so one with the cluster's settings is assumed.
        era_(stall.era.id != 0 ? stall.era : settings.era(0)) {
    EraFloor floor = stall.floor;
    if (floor.era.id != 0 && floor.era.readable_for() > era_.readable_for()) era_ = floor.era;
    floor.raise({{}, last.horizon, last.saved_horizon, last.hold});
    hold_ = std::max(floor.hold, hold_for(era_, settings));
    ahead_ = std::clamp(floor.saved_horizon - floor.horizon, 0ns, SavedHorizon::kFarthestAhead);
    lead_ = unknown_lead(era_, floor);
    newest_ = std::max({floor.horizon, stall.basis, stall.hosts.basis});
    date_ = std::max(stall.wall, stall.carried.value_or(stall.wall) - carried_excess(era_));
    date_missed_era(stall.clocks);
    const ClusterTime steered = std::max(floor.saved_horizon, newest_);
    if (steered != ClusterTime{}) bound_ = beyond_reads(era_, steered);
    cover_missed_frames(credited_files(stall), steered);
    if (floor.horizon != ClusterTime{}) gain_ = gain_over(date_ - floor.horizon, era_);
    if (stall.other_date) doubt_ = std::max(*stall.other_date - carried_excess(era_) - date_, 0ns);
    heed(stall.clocks, std::max(stall.lead.value_or(floor.lead.value_or(0ns)), 0ns));
  }

  ClusterTime date() const { return date_; }
  ClusterTime bound() const { return bound_; }
  ClusterTime bound_with_hosts() const { return std::max(bound_, beyond_stored_); }

  // The saved horizon ran ahead of the frames. That is waited out too, until the date passes the
  // bound. A wall clock that is behind never does, so the counters end it as well.
  Duration left_unattended() const {
    const Duration left = wait_after(era_, hold_) + lead_ - unsteered();
    return std::max({left + gain_ + doubt_ + behind_, std::min(bound_ - date_, left + ahead_),
                     left_by_hosts()});
  }

  // `vouched` after the word that no host survived. That says nothing of the servers' wall clocks,
  // so it counts only beside another.
  Duration left_on_word(Duration vouched) const {
    if (!borne_out()) return Duration::max();
    return std::max(left_on_trust(vouched - lead_ - behind_), bound_ - date_);
  }
  Duration left_on_trust(Duration vouched) const {
    return left_without_backups(vouched - gain_ - doubt_);
  }
  Duration left_without_backups(Duration vouched) const {
    return std::max(settling(era_) - vouched, last_read_ - date_);
  }

  // The command that gives the word brings a clock of its own.
  bool word_is_enough() const {
    return lead_ == 0ns && bound_ <= date_ && (borne_out() || !stall_->vouched);
  }
  // How far the servers' wall clocks are behind the others, if that is worth telling.
  Duration walls_behind() const { return behind_ > kBehindWorthTelling ? behind_ : 0ns; }

  // The file that holds the era back, if it is one host's alone and contradicts the date.
  std::optional<LoneFile> lone_file() const {
    const NewestStored stored = credited_files(*stall_);
    const Duration ahead = stored.by_one - date_;
    if (!stored.lone() || beyond_stored_ <= bound_ || ahead <= hold_ + kBehindWorthTelling)
      return std::nullopt;
    return LoneFile{stored.from, ahead};
  }

  // Whether the wall clocks can have measured the outage.
  bool can_trust_walls() const {
    return stall_->most_carry && !(era_was_missed(*stall_) && lead_ > 0ns) &&
           date_was_past(newest_);
  }

 private:
  // When the count began, a true date was past every frame. A horizon lies ahead of the time by its
  // holds and its width, and the date behind it by the excess.
  bool date_was_past(ClusterTime horizon) const {
    const ClusterTime began = date_ - stall_->waited / 51 * 50;
    return began + 2 * (hold_ + carried_excess(era_)) >= horizon;
  }

  // Hosts whose clocks have become fast since must give no lead. That is waited for instead. Clocks
  // that were slow then feign one too, so a lead that no server's clock can give needs a frame to
  // show.
  void date_missed_era(const OtherClocks& others) {
    const ClusterTime missed = others.missed - std::max(others.usual - stall_->wall, 0ns);
    if (missed <= date_ + kFurthestWallLead || !date_was_past(others.stored.by_one))
      date_ = std::max(date_, missed);
  }

  // The disks may be old copies, so the hosts' files bound the reads too, and the era waits for the
  // date to pass that bound. One host is enough for that. It takes two to begin the era at the
  // bound instead, and a date that is below their frames even once its lag is waited out.
  void cover_missed_frames(const NewestStored& stored, ClusterTime steered) {
    const ClusterTime horizon = missed_horizon(stored.by_one, steered);
    if (horizon == ClusterTime{}) return;
    beyond_stored_ = beyond_reads(era_, horizon);
    // An agent looks at its file once in a round.
    last_read_ =
        std::clamp(stored.read + LastEra::kRenewal + kLongestSilence, horizon, beyond_stored_);
    if (stored.by_two > steered) {
      newest_ = stored.by_two;
      if (date_was_past(newest_ - std::max(stall_->clocks.usual - stall_->wall, 0ns))) return;
    }
    // The files of hosts that ran to the end are up to one renewal apart.
    const ClusterTime borne_out = std::min(stored.by_one, stored.by_two + LastEra::kRenewal);
    if (stored.by_two == ClusterTime{} || missed_horizon(borne_out, steered) == ClusterTime{})
      return;
    bound_ = beyond_reads(era_, missed_horizon(borne_out, steered));
    ahead_ = std::max(ahead_, LastEra::kRenewal);
  }

  Duration left_by_hosts() const { return beyond_stored_ > bound_ ? beyond_stored_ - date_ : 0ns; }

  // An operator may know of more than the servers have counted. That stands as far as most servers'
  // clocks bear it out, unless the era can go on, or someone can still read. A server that holds a
  // span or has had frames has not rebooted, and may have steered within the word.
  Duration unsteered() const {
    const Watch& hosts = stall_->hosts;
    if (!stall_->frames_lost || stall_->drifted || stall_->basis != ClusterTime{} ||
        !hosts.listened || hosts.had_frames || hosts.keeps_time || !hosts.readers.empty())
      return stall_->waited;
    return std::max(stall_->waited,
                    std::min(stall_->down_for, date_ - stall_->wall_excess - newest_));
  }

  bool borne_out() const { return stall_->clocks.usual >= stall_->wall - 2 * kFurthestWallLead; }

  // Servers' wall clocks that are behind the others pass the last read so much later. Waiting for
  // that leaves no lead if the others are the wrong ones. But a date that is below a known frame
  // has surely gone back, so hosts that outvote a wrong one may stand in for it.
  void heed(const OtherClocks& others, Duration lead) {
    const bool stand_in = date_ < newest_ && others.agreed != ClusterTime{};
    if (stand_in) bound_ = std::max(bound_, others.agreed + lead);
    const ClusterTime reached = std::max(others.usual, others.reached_by_many);
    // A lead is carried by the clocks of the servers that recorded it, which may be the slow ones.
    const Duration lag =
        std::max(reached - stall_->wall, reached + lead - carried_excess(era_) - date_);
    // A bound that stands still is of use only if it was above the others when the last read ended.
    const Duration short_by = reached + lead - bound_;
    const Duration since_reads = stall_->waited - wait_after(era_, hold_) - lead_ - gain_;
    const bool bound_serves = stand_in || short_by <= std::max(since_reads, 0ns);
    behind_ = std::max((bound_serves ? std::min(lag, short_by) : lag) - doubt_, 0ns);
  }

  const Stall* stall_;
  Era era_;
  Duration hold_{};
  Duration ahead_{};
  // By the hosts' files, where those go further than the disks.
  ClusterTime last_read_;      // above the reads of the hosts that were heard. No word skips this
  ClusterTime beyond_stored_;  // above all reads
  // How far the date may be below the last read, for each of four reasons.
  Duration lead_{};
  Duration gain_{};
  Duration doubt_{};
  Duration behind_{};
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
  const Way at_once{0ns, std::max(outlook.date(), outlook.bound_with_hosts())};
  if (stall.word == Word::hosts_gone_undated) return at_once;
  if (stall.word == Word::hosts_gone_no_backups) {
    if (!outlook.can_trust_walls()) return at_once;
    return {outlook.left_without_backups(*stall.vouched), outlook.date()};
  }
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
  const bool old_disks = disks_need_vouching(settings, stall);
  if (left > 0ns || old_disks) {
    const EraAdvice advice{
        .needed = old_disks ? Word::hosts_gone_walls_right : word_needed(outlook),
        .silent = stall.silent,
        .old_disks = old_disks,
        .era_missed = era_was_missed(stall),
        .may_go_on = stall.drifted && stall.frames_lost && stall.word == Word::none,
        .given = stall.word,
        .walls_behind = outlook.walls_behind(),
        .lone_file = outlook.lone_file()};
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

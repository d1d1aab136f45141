#include "protocol/recovery/decision.h"

#include <algorithm>

#include "protocol/recovery/objections.h"
#include "protocol/recovery/remedies.h"
#include "protocol/recovery/saved_horizon.h"

namespace sc {
namespace {

constexpr Duration kForEver = Duration::max();
// `status` leaves out an objection that costs less than the first, and names a command to end one
// that costs more than the second.
constexpr Duration kWorthTelling = 2s;
constexpr Duration kWorthEnding = 1min;

// How far a read, in any scope, can be above the cluster's time.
Duration read_excess(const Era& era) { return era.refuse + scopes_spread(era); }

// The date leaves out the carried excess, so it takes this long to pass a read that has ended.
Duration settling(const Era& era) { return carried_excess(era) + read_excess(era); }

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

// While nobody steers, the time follows the oscillators, and it may resume with what they gained on
// the date. Disks of this age may have missed such a stop, as long as an operator's word can
// bridge.
Duration gain_over(Duration age, const Era& era) {
  return std::clamp<Duration>(age, 0ns, 2 * kLongestDownFor) / 1'000'000 * era.oscillator_ppm;
}

// One way to a new era.
struct Way {
  Duration wait{};  // without any objection
  ClusterTime date;
  ClusterTime bound;  // the era begins at the later of the two
  std::vector<Objection> objections;
  BeginEra::Link link = BeginEra::Link::none;

  // For how long this objection holds the era back, from now.
  Duration left_by(const Objection& objection) const {
    if (!objection.until) return kForEver;
    return *objection.until <= bound ? 0ns : *objection.until - date;
  }
  Duration left() const {
    Duration left = wait;
    for (const Objection& objection : objections) left = std::max(left, left_by(objection));
    return left;
  }
  std::vector<std::string> objections_costing(Duration cost) const {
    std::vector<std::string> reasons;
    for (const Objection& objection : objections) {
      if (left_by(objection) > std::max(wait, 0ns) + cost) reasons.push_back(objection.why);
    }
    return reasons;
  }
};

// What the servers' own disks and wall clocks say, and the ways to an era from there.
class Outlook {
 public:
  Outlook(const Frame& last, const Settings& settings, const Stall& stall)
      : stall_(&stall), feature_level_(settings.feature_level) {
    EraFloor floor = stall.floor;
    // Disks that hold no era may be old copies, so one with the cluster's settings is assumed.
    Era era = stall.era.id != 0 ? stall.era : settings.era(0);
    if (floor.era.id != 0 && floor.era.readable_for() > era.readable_for()) era = floor.era;
    floor.raise({{}, last.horizon, last.saved_horizon, last.hold});
    newest_ = std::max({floor.horizon, stall.basis, stall.hosts.basis});
    own_ = {.era = era,
            .hold = std::max(floor.hold, hold_for(era, settings)),
            .date = std::max(stall.wall, stall.carried.value_or(stall.wall) - carried_excess(era)),
            .lead = std::max(stall.lead.value_or(floor.lead.value_or(0ns)), 0ns),
            .steered = std::max(floor.saved_horizon, newest_)};
    const auto stored =
        stall.clocks.proven_frame(std::max(own_.known(), stall.not_before.value_or(own_.date)));
    if (stored > own_.steered) newest_ = *stored;
    if (own_.steered != ClusterTime{}) bound_ = beyond_reads(era, own_.steered);
    saved_ahead_ =
        std::clamp(floor.saved_horizon - floor.horizon, 0ns, SavedHorizon::kFarthestAhead);
    unknown_lead_ = unknown_lead(era, floor);
    if (floor.horizon != ClusterTime{}) gain_ = gain_over(own_.date - floor.horizon, era);
  }

  Way quickest_way() const {
    Way waiting = unattended();
    if (!stall_->vouched) return waiting;
    const Word word = stall_->word;
    const Duration settles_in = settling(own_.era) - *stall_->vouched;
    if (word == Word::never_ran) return {.bound = bound_};
    if (stall_->not_before && !name_is_refuted()) {
      return {.wait = settles_in,
              .date = own_.date,
              .bound = *stall_->not_before + read_excess(own_.era),
              .link = BeginEra::Link::named_time};
    }
    if (word == Word::hosts_gone_no_backups && can_trust_walls())
      return relying_on(word, settles_in);
    if (word == Word::hosts_gone_no_backups || word == Word::hosts_gone_undated) {
      const auto files = hosts_stored_later_frames(*stall_, own_);
      const bool credible = files && stall_->clocks.stored.by_one <=
                                         stall_->clocks.files_credible_until(own_.known());
      return {0ns, own_.date, std::max(bound_, credible ? *files->until : bound_)};
    }
    if (word == Word::hosts_gone_walls_right && can_trust_walls()) {
      Way way = relying_on(word, settles_in + gain_);
      way.link = BeginEra::Link::wall_clocks;
      return way;
    }
    const Way on_word = without_hosts(settles_in);
    return borne_out() && on_word.left() < waiting.left() ? on_word : waiting;
  }

  // The weakest word that would begin an era soon, or Word::none if that takes a named time.
  Word word_needed() const {
    if (feature_level_ < kDatedErasLevel)
      return stall_->era_was_missed() ? Word::none : Word::hosts_gone_walls_right;
    if (!objections_to_word().empty()) return Word::none;
    // The command that gives the word brings a clock of its own.
    if (unknown_lead_ == 0ns && bound_ <= own_.date && (borne_out() || !stall_->vouched))
      return Word::hosts_gone;
    return can_trust_walls() ? Word::hosts_gone_walls_right : Word::none;
  }

  // Those that would make the word that no host survived of little use.
  std::vector<std::string> objections_to_word() const {
    return without_hosts(0ns).objections_costing(kWorthEnding);
  }

  // Only a committed frame proves an operator wrong. Clocks, a lone file and files
  // that no clock comes near may be wrong themselves.
  bool name_is_refuted() const { return stall_->not_before && *stall_->not_before < newest_; }

 private:
  Way relying_on(Word word, Duration reads_end_in) const {
    Proposal proposal = own_;
    proposal.word = word;
    proposal.reads_end_in = reads_end_in;
    return {.wait = reads_end_in,
            .date = own_.date,
            .objections = objections_to(proposal, *stall_, feature_level_)};
  }

  Way unattended() const {
    const Duration count = wait_after(own_.era, own_.hold) + unknown_lead_ - unsteered();
    Way way = relying_on(Word::none, count + gain_);
    // The saved horizon ran ahead of the frames. That is waited out too, until the date passes the
    // bound. A wall clock that is behind never does, so the counters end it as well.
    way.wait = std::max(way.wait, std::min(bound_ - own_.date, count + saved_ahead_));
    way.bound = std::max(bound_, stall_->not_before.value_or(bound_));
    if (own_.date + std::max(way.wait, 0ns) >= newest_) return way;
    // Wall clocks that are still behind a committed frame after the wait give no date. They may
    // take years to pass an objection, so here alone the hosts stand in for an operator.
    way.wait = std::max(way.wait, count + saved_ahead_);
    for (const Objection& objection : way.objections) {
      way.date = std::max(way.date, objection.agreed_date);
      way.bound = std::max(way.bound, objection.agreed_bound);
    }
    return way;
  }

  // The word that no host survived says nothing of the wall clocks, so they must pass the bound.
  Way without_hosts(Duration settles_in) const {
    Way way = relying_on(Word::hosts_gone, settles_in + gain_ + unknown_lead_);
    way.wait = std::max(way.wait, bound_ - own_.date);
    return way;
  }

  // Whether the wall clocks can have measured the outage.
  bool can_trust_walls() const {
    return stall_->most_carry && !(stall_->era_was_missed() && unknown_lead_ > 0ns) &&
           own_.date_was_past(newest_, stall_->surely_waited());
  }

  // Whether some other clock agrees with the servers', roughly.
  bool borne_out() const { return stall_->clocks.usual >= stall_->wall - 2 * kFurthestWallLead; }

  // An operator may know of more than the servers have counted. That stands as far as most servers'
  // clocks bear it out, unless the era can go on, or someone can still read. A server that holds a
  // span or has had frames has not rebooted, and may have steered within the word.
  Duration unsteered() const {
    const Watch& hosts = stall_->hosts;
    if (!stall_->frames_lost || stall_->drifted || stall_->basis != ClusterTime{} ||
        !hosts.listened || hosts.had_frames || hosts.keeps_time || !hosts.readers.empty() ||
        hosts.once_read)
      return stall_->waited;
    return std::max(stall_->waited,
                    std::min(stall_->down_for, own_.date - stall_->wall_excess - newest_));
  }

  const Stall* stall_;
  uint32_t feature_level_;
  Proposal own_;
  ClusterTime newest_;  // the horizon of the newest frame that disks, memory or two files hold
  ClusterTime bound_;
  Duration saved_ahead_{};
  // How far stamps may have got ahead of the date, with no evidence of it.
  Duration unknown_lead_{};
  Duration gain_{};
};

Step wait_on(const Way& way, const Outlook& outlook, const Stall& stall) {
  const Duration left = way.left();
  EraAdvice advice{.needed = outlook.word_needed(),
                   .silent = stall.silent,
                   .objections = way.objections_costing(kWorthTelling),
                   .may_go_on = stall.drifted && stall.frames_lost && stall.word == Word::none};
  if (advice.objections.empty()) advice.objections = outlook.objections_to_word();
  if (outlook.name_is_refuted())
    advice.objections.emplace_back("a committed frame is later than the time that you named");
  if (ends_old_spans(stall.word) &&
      (advice.needed != Word::hosts_gone_walls_right || advice.needed == stall.word)) {
    advice.needed = Word::none;
    advice.all_given = left <= kWorthEnding;
  }
  const bool only_objected = stall.cause == Outage::Cause::none && way.wait <= 0ns;
  const auto wait = wait_in(only_objected ? Outage::Cause::time_lost : stall.cause, stall.waited,
                            left != kForEver ? std::optional{left} : std::nullopt, advice);
  return wait ? Step{*wait} : Listen{};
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
  const Way way = outlook.quickest_way();
  if (way.left() > 0ns) return wait_on(way, outlook, stall);
  return hosts_on_their_way ? Step{Listen{}} : BeginEra{std::max(way.date, way.bound), way.link};
}

Duration least_wait_for_era(const Settings& settings) {
  const Era era = settings.era(0);
  return wait_after(era, hold_for(era, settings));
}

uint32_t seconds_to_era(const Step& step) {
  const Wait* wait = std::get_if<Wait>(&step);
  if (wait && wait->left) return std::chrono::ceil<std::chrono::seconds>(*wait->left).count();
  return std::holds_alternative<BeginEra>(step) ? 1 : 0;
}

}  // namespace sc

#include "protocol/client/trust.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "common/base/vectors.h"
#include "protocol/sync/server_digest.h"

namespace sc {
namespace {

// A silent seed is asked so often, at least so far apart, before time is taken without its word.
constexpr uint32_t kTries = 3;
constexpr Duration kBetweenTries = 60ms;
constexpr Duration kBetweenLaterInquiries = 5s;
constexpr Duration kAfterAnAnswer = 1min;  // from all of them
// A host waits so long for a later report on its seeds, and asks for one kTries times at least.
constexpr Duration kPatienceForReport = 1s;
constexpr Duration kReportsAgeVaries = 50ms;
// Servers listen for longer before they act on `recover`, and refuse it if any host has new frames.
constexpr Duration kFramesOutliveNoRecover = 2s;
// More versions of the roster than can pass between two replies of one server.
constexpr size_t kMostLayouts = 16;
// A stray still gives its scopes after so many other servers of its site have been removed.
constexpr int kMostLostServers = 3;

// A clock that went back must not put anything off.
bool passed(Duration length, LocalTime since, LocalTime now) {
  return std::chrono::abs(now - since) >= length;
}

}  // namespace

Duration span_life(const Era& era) {
  const double ppm = std::max(drift_bound_ppm(era.oscillator_ppm, era.slew_ppm), 1.0);
  return std::max<Duration>(std::chrono::duration_cast<Duration>(era.refuse * 1e6 / ppm), 5s);
}

void Trust::resume(const HostMemory& memory, const PerScope<Era>& eras,
                   const PerScope<ScopeId>& ids, LocalTime now) {
  memory_ = memory;
  known_ = KnownHistory{memory.history};
  eras_ = eras;
  ids_ = ids;
  rates_ = loosest_rates(eras);
  ready_ = !is_cold();
  confirmed_ = now;
  era_given_.all.fill(now);
  resume_disproved(memory.disproved);
}

void Trust::resume_disproved(const ListedFloor& floor) {
  if (floor.site == 0 || !floors_.empty()) return;
  floors_ = {{floor, FloorTrial::lost()}};
  remember_floors();
}

// Its scopes' voters see to it that replaced servers stop, whatever the roster says. But its floor
// and its word that one server is believed may be outdated, so its directory serves only a host
// that has none.
HostReply Trust::what_a_stray_may_say(const HostReply& reply, ServerId asked) const {
  HostReply rest{.nonce = reply.nonce, .server = reply.server, .offer = Offer::not_member};
  if (!reply.own_scopes || !memory_.own_scopes) return rest;
  const auto its = std::ranges::find(layouts_, reply.roster_version, &Layout::roster_version);
  if (its == layouts_.end()) return rest;
  const ScopeServers& newest = memory_.home_servers;
  const uint32_t lost_digest = its->servers.site - newest.site;
  if (!is_digest_of_others(lost_digest, its->listed, reply.server, kMostLostServers)) return rest;
  if (!compared_ && reply.directory) {
    rest.directory = reply.directory;
    rest.directory->floor = 0ns;
    rest.directory->unmasked = false;
  }
  if (asked != reply.server ||
      (listed_servers_ != newest.site && listed_servers_ != its->servers.site))
    return rest;
  rest.own_scopes = true;
  for (const Scope scope : {Scope::region, Scope::site}) {
    if (!reply.gives(scope) || (memory_.leases && !reply.times[scope].lease) ||
        (scope == Scope::region && its->servers.region - newest.region != lost_digest))
      continue;
    rest.times[scope] = reply.times[scope];
    rest.times[scope].own_era = reply.era_of(scope);
  }
  rest.wants_handback = memory_.leases && reply.wants_handback;
  rest.pace_us = reply.pace_us;
  rest.replied = reply.replied;
  rest.queued_ns = reply.queued_ns;
  return rest;
}

bool Trust::needs_directory_of(const HostReply& reply) const {
  return is_stray(reply) && ((reply.own_scopes && memory_.own_scopes) || memory_.leases) &&
         !reply.directory &&
         std::ranges::count(layouts_, reply.roster_version, &Layout::roster_version) == 0;
}

void Trust::note_layout(const HostReply& reply) {
  auto known = std::ranges::find(layouts_, reply.roster_version, &Layout::roster_version);
  if (known == layouts_.end()) {
    if (!reply.directory) return;
    if (layouts_.size() < kMostLayouts) layouts_.emplace_back();
    known = layouts_.end() - 1;
  }
  if (const auto& directory = reply.directory) {
    if (known->roster_version != reply.roster_version) *known = {reply.roster_version};
    known->servers = directory->home_servers;
    auto listed = mapped(directory->servers, &ListedServer::id);
    uint32_t digest = 0;
    for (const ServerId server : listed) digest += share_in_digest(server);
    if (digest == known->servers.site) known->listed = std::move(listed);
  }
  std::rotate(layouts_.begin(), known, known + 1);
}

// Eras that its scopes had of their own go on as that one.
void Trust::note_leases(const Era& era) {
  for (const Scope scope : {Scope::region, Scope::site}) {
    if (memory_.own_eras() && eras_[scope].id != 0 && eras_[scope] != era) enter(scope, era);
  }
  memory_.own_scopes = memory_.leases = true;
}

bool Trust::is_stray(const HostReply& reply) const {
  const KnownHistory::Kinship kinship = known_.kinship_of(reply);
  return kinship == KnownHistory::Kinship::holds ? reply.changes.held < memory_.saved_changes
                                                 : kinship == KnownHistory::Kinship::stray;
}

bool Trust::yield_to(HostReply& reply, ServerId asked) {
  if (asked != 0 && asked == reply.server) known_.hear_member(reply, memory_.saved_changes);
  if (known_.kinship_of(reply) != KnownHistory::Kinship::prevails) return false;
  // The server may have counted only the changes that it took to be common.
  const ChangeHistory& history = reply.directory.value().history.value();
  reply.changes = {history.changes, history.saved, reply.changes.epoch};
  known_ = {};
  memory_.saved_changes = memory_.heard.changes = memory_.era_changes = 0;
  if (giver_) giver_->overruled = true;
  return true;
}

void Trust::note_vote(const HostReply& reply, LocalTime now) {
  if (reply.offer != Offer::time) return;
  if (ready_) known_.note_use();
  giver_ = {reply.changes, reply.steered() ? std::optional{now} : std::nullopt};
}

// A server that lacks a change may only be behind, and then its time was true. But every later
// epoch holds a saved change, and no frames outlive a `recover`. While the reply's own cluster has
// no frames, it may need the host's span, which then is the only time there is.
bool Trust::exposes_giver(const HostReply& reply, LocalTime now) {
  if (!giver_ || !reply.in_touch() || reply.outage.cause != Outage::Cause::none) return false;
  const bool lacked = giver_->changes.held < reply.changes.saved;
  const bool went_on = giver_->changes.epoch > reply.changes.epoch ||
                       (known_.history().forced_in > giver_->changes.epoch && giver_->steered &&
                        !passed(kFramesOutliveNoRecover, *giver_->steered, now));
  if (!giver_->overruled && !(lacked && went_on)) return false;
  giver_.reset();
  exposed_ = now;
  ++revision_;
  return true;
}

Verdict Trust::admit(HostReply& reply, ServerId asked, LocalTime now) {
  for (const Scope scope : kScopes) {
    if (reply.times[scope].lease) note_leases(reply.era_of(scope));
  }
  if (!memory_.own_scopes) reply.own_scopes = reply.proves_own_scopes();
  // One that has rebooted in a cut has no lease to show, and needs the host's.
  reply.own_scopes |= memory_.leases && is_stray(reply);
  if (reply.own_scopes) note_layout(reply);
  if (is_stray(reply)) {
    reply = what_a_stray_may_say(reply, asked);
    stray_voted_ |= reply.gives_time();
    return Verdict::not_member;
  }
  confirmed_ = now;
  stray_voted_ = false;
  if (reply.in_touch()) vouched_ = true;
  const bool later = reply.changes.saved > memory_.saved_changes;
  revision_ += later ? 1 : 0;
  known_.follow(reply, later);
  memory_.history = known_.history();
  // A change that was held unsaved may have been lost, and made again under the same number.
  if (reply.offer != Offer::time && later && reply.changes.epoch > memory_.heard.epoch)
    memory_.era_changes = std::min(memory_.era_changes, memory_.saved_changes);
  memory_.saved_changes = std::max(memory_.saved_changes, reply.changes.saved);
  memory_.heard.add({reply.changes.saved, reply.offer == Offer::time ? reply.changes.epoch : 0});
  memory_.own_scopes |= reply.own_scopes;
  // Another server may have taken over the address, and must not get a second vote.
  if (asked == 0 || reply.server == asked) return admit_cluster(reply, now);
  reply.own_scopes = false;
  return Verdict::not_member;
}

Verdict Trust::admit_cluster(const HostReply& reply, LocalTime now) {
  if (reply.offer == Offer::not_member) return Verdict::not_member;
  if (reply.offer == Offer::no_time) return Verdict::no_time;
  // An era that began on old disks ends when a server turns up with a change that they lacked.
  const bool era_strayed = memory_.era == era().id && memory_.era_changes < reply.changes.saved;
  const bool expired = !era_given_.cluster() && reply.readable();
  if (reply.era.id < era().id && !era_strayed && !expired) return Verdict::old_era;
  if (reply.era.id != era().id) {
    memory_.own_scopes = reply.own_scopes || memory_.leases;
    if (!reply.own_scopes || era().id > reply.era.id) eras_ = {};
    enter(Scope::cluster, reply.era);
  }
  era_given_.cluster() = now;
  memory_.era = reply.era.id;
  memory_.era_changes = reply.changes.held;
  return Verdict::used;
}

void Trust::on_scopes(const PerScope<ScopeId>& scopes) {
  for (const Scope scope : {Scope::region, Scope::site}) {
    if (std::exchange(ids_[scope], scopes[scope]) != scopes[scope]) eras_[scope] = {};
  }
}

Verdict Trust::admit_scopes(HostReply& reply, Verdict verdict, const PerScope<ScopeId>& scopes,
                            LocalTime now) {
  if (verdict != Verdict::used && !reply.own_scopes) return verdict;
  // Only a later change of the roster ends the scopes' own eras.
  if (reply.own_scopes) own_eras_until_ = std::max(own_eras_until_, reply.changes.held);
  if (memory_.own_eras() && !reply.own_scopes && reply.changes.held >= own_eras_until_)
    note_leases(reply.era);
  bool counts = false;
  for (const Scope scope : {Scope::region, Scope::site}) {
    if (!reply.gives(scope) || reply.times[scope].id != scopes[scope]) continue;
    const Era told = reply.era_of(scope);
    const bool outdated = memory_.leases && reply.times[scope].own_era && !reply.times[scope].lease;
    // No later era has begun while this one can be read, so a higher number is from level 4.
    const bool rejoins =
        memory_.leases && verdict == Verdict::used && reply.readable() && told == reply.era;
    if (outdated || (told.id < era(scope).id && era_given_[scope] && !rejoins)) {
      reply.times[scope] = {};
      continue;
    }
    if (told.id != era(scope).id) enter(scope, told);
    era_given_[scope] = now;
    counts = true;
  }
  if (verdict == Verdict::used || !counts) return verdict;
  if (verdict == Verdict::old_era) reply.withdraw_cluster_time();
  return Verdict::used;
}

// No vote can be of an earlier era in a scope that has had none.
void Trust::enter(Scope scope, const Era& era) {
  revision_ += std::exchange(eras_[scope], era).id != 0 || scope == Scope::cluster ? 1 : 0;
  rates_ = loosest_rates(eras_);
  if (!has_put_off_seeds()) return;
  for (Stranger& stranger : strangers_) stranger.put_off = false;
  tries_ = 0;
  ready_ = false;
  check_ready();
}

void Trust::expire(LocalTime now, Duration after) {
  // A stray's answer may be what made the host drop its spans, while others still read theirs.
  if (stray_voted_ || (exposed_ && !passed(span_life(era()), *exposed_, now)))
    after = std::max(after, span_life(era()));
  expire_era(Scope::cluster, now, after);
  if (memory_.saved_changes == 0 || !passed(after, confirmed_, now)) return;
  memory_.saved_changes = 0;
  memory_.history = {};
  known_ = {};
  ask_seeds_again();
}

void Trust::expire_era(Scope scope, LocalTime now, Duration after) {
  auto& given = era_given_[scope];
  const bool has_own = scope == Scope::cluster || memory_.own_scopes;
  if (has_own && given && passed(after, *given, now)) given.reset();
}

void Trust::compare(const Directory& directory, std::span<const Address> seeds) {
  const std::vector<Stranger> before = std::exchange(strangers_, {});
  strangers_.reserve(before.size());
  for (const Address& seed : seeds) {
    const auto known =
        std::ranges::find_if(before, [&](const Stranger& one) { return one.address() == seed; });
    strangers_.push_back(known != before.end() ? *known : Stranger{{seed}});
    strangers_.back().listed = false;
    strangers_.back().in_rounds =
        std::ranges::count(directory.servers, seed, &ListedServer::address) > 0;
  }
  for (const Stranger& one : before) {
    if (one.listed && std::ranges::count(strangers_, one.address(), &Stranger::address) == 0)
      strangers_.push_back(one);
  }
  compared_ = true;
  listed_servers_ = directory.home_servers.site;
  check_ready();
}

// Servers that have just started have no steerer, and can't say who follows it. But nor do they
// have time to give, so the host need not ask the members yet.
void Trust::take_report(const SeedReport& report, std::span<const Address> seeds,
                        std::optional<LocalTime> asked, LocalTime now, size_t most) {
  if (!began_ || report.count == 0 || !report.answers(hashes_of(seeds))) return;
  const bool counts = report.age_ms && *report.age_ms * 1ms <= asked.value_or(*began_) - *began_;
  size_t spared = 0;
  for (size_t place = 0; place < report.count; ++place) {
    const auto stranger = std::ranges::find(strangers_, seeds[place], &Stranger::address);
    if (stranger == strangers_.end()) continue;
    const bool follows = (report.following >> place & 1U) != 0;
    stranger->answered |= follows && counts;
    stranger->put_off |= (report.members >> place & 1U) != 0 && is_cold();
    spared += follows && !stranger->answered ? 1 : 0;
  }
  check_ready();
  if (!report_ && !ready_ && tries_ == 0 && spared > most) report_ = {.since = now};
  if (!report_) return;
  report_->over |= counts;
  report_->due =
      std::min<Duration>(report.age_ms.value_or(0) * 1ms + kReportsAgeVaries, kPatienceForReport);
}

std::optional<Inquiry> Trust::ask_for_report(const Address& near, const Address& far, LocalTime now,
                                             Random& random) {
  if (!awaits_report()) return std::nullopt;
  AwaitedReport& report = report_.value();
  const bool rested = report.tries == 0 || passed(kBetweenTries, report.asked, now);
  if (!rested || !passed(report.due, began_.value(), now)) return std::nullopt;
  report.over = report.tries >= kTries && passed(kPatienceForReport, report.since, now);
  if (report.over) return std::nullopt;
  // An open request keeps its nonce and its time, so that a slow server isn't outrun.
  const bool answered = report.nonce == 0;
  if (answered) {
    report.nonce = nonce_from(random());
    report.opened = now;
  }
  report.asked = now;
  return Inquiry{++report.tries % 2 == 1 || answered ? near : far, report.nonce};
}

std::optional<LocalTime> Trust::take_report_request(uint64_t nonce) {
  if (nonce == 0 || !report_ || report_->nonce != nonce) return std::nullopt;
  report_->nonce = 0;
  return report_->opened;
}

void Trust::hear_seed(const Address& seed) {
  const auto stranger = std::ranges::find(strangers_, seed, &Stranger::address);
  if (stranger == strangers_.end()) return;
  stranger->answered = true;
  check_ready();
}

size_t Trust::seeds_to_ask(const SeedReport& report, std::span<const Address> seeds) const {
  return std::ranges::count_if(strangers_, [&](const Stranger& one) {
    const auto place = std::ranges::find(seeds, one.address()) - seeds.begin();
    const bool follows = place < report.count && (report.following >> place & 1U) != 0;
    return one.put_off && !one.answered && !follows;
  });
}

bool Trust::has_put_off_seeds() const {
  return std::ranges::any_of(strangers_, &Stranger::put_off);
}

void Trust::canvass(std::span<const Address> servers, size_t members) {
  std::erase_if(strangers_, [&](const Stranger& one) {
    return one.listed && std::ranges::count(servers, one.address()) == 0;
  });
  for (const Address& address : servers) {
    if (std::ranges::count(strangers_, address, &Stranger::address) == 0)
      strangers_.push_back({.inquiry = {address}, .listed = true});
  }
  canvassed_ = true;
  if (strangers_.size() < 2) return;  // there is nobody else to ask
  for (Stranger& stranger : strangers_) {
    // Nobody waits for a silent one, so its reply must count however late it comes.
    if (!stranger.silent) stranger.inquiry.nonce = 0;
    stranger.canvassed = true;
  }
  vouchers_.clear();
  electorate_ = members == 0 ? strangers_.size() : std::min(members, strangers_.size());
  tries_ = 0;
  ready_ = false;
}

bool Trust::canvassing() const {
  return !ready_ && std::ranges::any_of(strangers_, &Stranger::canvassed);
}

bool Trust::takes_votes() const {
  const auto had_its_say = [](const Stranger& one) {
    return one.listed || one.answered || one.silent;
  };
  return ready_ || (compared_ && std::ranges::all_of(strangers_, had_its_say));
}

void Trust::abandon_canvass() {
  for (Stranger& stranger : strangers_) stranger.canvassed = false;
  canvassed_ = false;
  check_ready();
}

void Trust::doubt_silences() {
  silences_doubted_ = true;
  if (canvassing()) tries_ = 0;
}

bool Trust::admits_credit(const Declarations& credit) {
  if (credit.unmasked ? !canvassed_ : credit.floor > 0ns && !vouched()) return false;
  canvassed_ |= vouched_;
  return true;
}

// Any majority has a server that holds the first change which the reader has missed.
void Trust::count_voucher(ServerId server) {
  if (!has(vouchers_, server)) vouchers_.push_back(server);
  if (2 * vouchers_.size() <= electorate_) return;
  for (Stranger& stranger : strangers_) stranger.canvassed = false;
}

void Trust::await_seed(const Address& seed) {
  std::erase_if(strangers_, [&](const Stranger& one) { return one.address() == seed; });
  strangers_.push_back({{seed}});
  tries_ = 0;
  ready_ = false;
}

Trust::Stranger* Trust::sender_of(const HostReply& reply) {
  const auto found = std::ranges::find(
      strangers_, reply.nonce, [](const Stranger& stranger) { return stranger.inquiry.nonce; });
  return reply.nonce == 0 || found == strangers_.end() ? nullptr : &*found;
}

void Trust::check_ready() {
  const auto done = [this](const Stranger& one) {
    return !one.owes_an_answer() || (one.silent && !(one.canvassed && silences_doubted_));
  };
  ready_ = ready_ || (compared_ && std::ranges::all_of(strangers_, done));
}

std::vector<Inquiry> Trust::inquiries(LocalTime now, uint16_t place, Random& random) {
  std::vector<Inquiry> due;
  began_ = began_.value_or(now);
  if (awaits_report()) return due;
  const bool first = !ready_ && tries_ == 0;
  const auto toured = [](const Stranger& one) {
    return one.canvassed || !(one.listed || one.in_rounds);
  };
  const bool all = std::ranges::none_of(
      strangers_, [&](const Stranger& one) { return toured(one) && one.owes_an_answer(); });
  const Duration later =
      all ? scaled(kAfterAnAnswer, 1 - 0.5 * place / UINT16_MAX) : kBetweenLaterInquiries;
  if (first) inquired_ = now;
  if (strangers_.empty() || (!first && !passed(ready_ ? later : kBetweenTries, inquired_, now)))
    return due;
  inquired_ = now;
  if (ready_) {
    auto open = strangers_ | std::views::filter(toured);
    if (open.empty()) return due;
    Stranger& next =
        *std::ranges::next(open.begin(), (place + tries_++) % std::ranges::distance(open));
    next.answered = false;
    next.inquiry.nonce = nonce_from(random());
    return {next.inquiry};
  }
  ready_ = ++tries_ > kTries;
  if (ready_) silences_doubted_ = false;
  for (Stranger& stranger : strangers_) {
    if (ready_) stranger.silent = stranger.owes_an_answer();
    if (!stranger.owes_an_answer() || ready_) continue;
    // A nonce lasts through the tries, so that a far seed isn't outrun by them.
    if (stranger.inquiry.nonce == 0) stranger.inquiry.nonce = nonce_from(random());
    due.push_back(stranger.inquiry);
  }
  return due;
}

bool Trust::take_inquiry(const HostReply& reply) {
  Stranger* found = sender_of(reply);
  if (found == nullptr) return false;
  if (found->canvassed && reply.in_touch() && !is_stray(reply)) count_voucher(reply.server);
  *found = {.inquiry = {found->inquiry.to},
            .answered = true,
            .listed = found->listed,
            .in_rounds = found->in_rounds};
  check_ready();
  return true;
}

void Trust::ask_seeds_again() {
  for (Stranger& stranger : strangers_)
    stranger = {.inquiry = {stranger.inquiry.to},
                .canvassed = stranger.canvassed,
                .listed = stranger.listed,
                .in_rounds = stranger.in_rounds};
  began_.reset();
  report_.reset();
  tries_ = 0;
  ready_ = false;
  check_ready();
}

bool Trust::disproves(const ListedFloor& listed, const HostReply& reply, LocalTime sent,
                      LocalTime heard) {
  if (listed.floor == 0ns || is_cold()) return false;  // an era has the drift bound
  auto found =
      std::ranges::find(floors_, listed.site, [](const Floor& one) { return one.listed.site; });
  if (found == floors_.end()) found = floors_.insert(found, {listed});
  if (!found->trial.disproved()) found->listed = listed;
  const Duration short_by =
      short_of_floor(rates_.real_per_tick.most(heard - sent), listed.floor, kReadFloorTolerance);
  const auto& [oscillator, replied] = reply.replied;
  if (!plausible(replied)) return false;
  found->trial.add(reply.server, {oscillator, {sent, replied}, {replied, heard}}, listed.floor,
                   short_by, rates_);
  const bool first = short_by > 0ns && floor(listed.floor) > 0ns;
  revision_ += first ? 1 : 0;
  remember_floors();
  return first;
}

void Trust::on_floor(const ListedFloor& listed) {
  std::erase_if(floors_, [&](const Floor& old) {
    return listed.site == old.listed.site && listed.floor < old.listed.floor &&
           listed.roster_version >= old.listed.roster_version;
  });
  remember_floors();
}

void Trust::excuse_beats() {
  for (Floor& one : floors_) one.trial.excuse();
  remember_floors();
}

bool Trust::awaits_verdict(SiteId site) const {
  return std::ranges::any_of(floors_, [&](const Floor& one) {
    return one.listed.site == site && one.trial.verdict_near();
  });
}

void Trust::remember_floors() {
  const auto found = std::ranges::find_if(floors_, &FloorTrial::disproved, &Floor::trial);
  memory_.disproved = found == floors_.end() ? ListedFloor{} : found->listed;
  // There is room for one. The next agent must not take its lowering for that of all.
  if (std::ranges::count_if(floors_, &FloorTrial::disproved, &Floor::trial) > 1)
    memory_.disproved.floor = 0ns;
}

}  // namespace sc

#include "protocol/server/scopes.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/base/vectors.h"

namespace sc {
namespace {

// A save that the cluster asks for takes along records of this age at most.
constexpr Duration kRecordsPeriod = 500ms;
// So many try in turn. The rest try together, and the voters choose by rank.
constexpr uint32_t kMostTurns = 12;

std::vector<VoterRecord> records_in(ByteView bytes) {
  return decode<std::vector<VoterRecord>>(bytes).value_or(std::vector<VoterRecord>{});
}

// What ended the `last` steerer's term may have hit its whole site, so other sites try first. Of
// those, the ones with room do.
uint32_t rank_of(ServerId self, const std::vector<ServerId>& servers, ServerId last,
                 const std::vector<SiteId>& crowded, const Topology& topology) {
  const SiteId suspect = topology.site_of(last);
  const auto order = [&](ServerId one) {
    const SiteId site = topology.site_of(one);
    return std::tuple{site == suspect, has(crowded, site), one};
  };
  const auto own = order(self);
  return std::ranges::count_if(servers, [&](ServerId other) { return order(other) < own; });
}

}  // namespace

Scopes::Scopes(ServerId self, ByteView found, const ScopeTable* table, uint64_t seed)
    : self_(self), random_(seed), unreadable_(!found.empty() && records_in(found).empty()) {
  for (const VoterRecord& record : records_in(found))
    seats_.emplace(record.key, Seat{.voter = {record, random_()}});
  if (table == nullptr) return;
  note_votes(*table);
  for (const auto& [key, seat] : seats_) {
    if (!seat.voter.whole()) older_than_disk_->insert(key);
  }
}

// A disk that has seen a table which gave this server no vote in a scope has kept all that the
// server has accepted there since. The change of voters that came before has handed on the rest.
void Scopes::note_votes(const ScopeTable& table) {
  std::set<ScopeKey> votes;
  for (const ScopeEntry& entry : table.entries) {
    if (has(entry.electorate.all(), self_) &&
        (!older_than_disk_ || older_than_disk_->contains(entry.key)))
      votes.insert(entry.key);
  }
  older_than_disk_ = std::move(votes);
}

// A term carries its voters' wall clocks forward on a timeline that counts a pause short, and their
// answers may have waited through all of it. So a new term asks them again.
void Scopes::advance(LocalTime now, Duration wall, const Absence& absence) {
  now_ = now;
  wall_ = ClusterTime{std::clamp(wall, 0ns, kLargestDuration / 3 * 2)};
  if (!absence.maybe_paused()) return;
  for (auto& [key, seat] : seats_) {
    if (!seat.steerer) continue;
    seat.interrupted = absence.paused();
    if (seat.interrupted) {
      seat.steerer.reset();
    } else {
      seat.steerer->on_possible_pause();
    }
  }
}

Scopes::Seat& Scopes::seat_of(ScopeKey key) {
  if (!seats_.contains(key)) seats_.emplace(key, Seat{.voter = {{key}, random_()}});
  Seat& seat = seats_.at(key);
  if (older_than_disk_ && !older_than_disk_->contains(key)) seat.voter.keeps_floor();
  return seat;
}

ScopeSteerer* Scopes::steerer_of(ScopeKey key) {
  const auto seat = seats_.find(key);
  return seat == seats_.end() ? nullptr : seat->second.steerer.get();
}

// Beyond what the holder has announced.
Duration Scopes::silence(const Holder& holder) const {
  return now_ - holder.heard - (holder.standby ? standby_period(roster_->settings) : 0ns);
}

Duration Scopes::patience(const Holder& holder) const {
  return holder.patience.value_or(roster_->settings.takeover_after);
}

void Scopes::on_message(ServerId from, const Join& join, Mail& out) {
  if (!roster_ || !has(join.electorate.all(), self_)) return;
  Seat& seat = seat_of(join.key);
  const Holder& holder = seat.holder;
  const auto order = join.electorate.generation <=> seat.voter.record().electorate.generation;
  // One on standby gives way to anybody. The others are a majority, and know better.
  const bool outranked =
      holder.succeeds == from || (join.succeeds != holder.server && !join.bid.beats(holder.bid));
  const bool taken = holder.server != 0 && holder.server != from && !holder.standby &&
                     silence(holder) < patience(holder) && outranked;
  if (std::is_lt(order) || (std::is_eq(order) && taken)) return;
  // One that can't hear the answers would never be backed, and must not keep others from trying.
  const auto unused = seat.unused_since.find(from);
  const Duration takeover = roster_->settings.takeover_after;
  const bool deaf = std::is_eq(order) && !join.bid.backed && unused != seat.unused_since.end() &&
                    now_ - unused->second > takeover;
  if (deaf && holder.server != from && silence(holder) < takeover) return;
  seat.holder = {.server = from,
                 .bid = join.bid,
                 .heard = deaf ? holder.heard : now_,
                 .succeeds = join.succeeds};
  seat.awaits_disk.reset();
  if (from != self_ && !deaf) seat.steerer.reset();
  if (auto joined = seat.voter.on_join(join)) {
    if (from != self_) seat.unused_since.try_emplace(from, now_);
    joined->wall = wall_;
    out.letters.push_back({from, *joined});
  }
}

bool Scopes::on_message(ServerId from, const Claim& claim, Mail& out) {
  Seat& seat = seat_of(claim.key);
  seat.unused_since.erase(from);
  if (claim.bid.backed) seat.unused_since.clear();
  auto claimed = seat.voter.on_claim(claim, now_);
  if (!claimed) return false;
  claimed->wall = wall_;
  out.letters.push_back({from, *claimed});
  if (claimed->result == Claimed::Result::void_token) return false;
  // One that has lost its majority may be deaf, so its claims no longer keep others from trying.
  const bool was_backed =
      claim.bid.backed || (seat.holder.server == from && seat.holder.was_backed);
  if (claim.bid.backed) {
    seat.last_backed = from;
    seat.crowded_sites = claim.crowded_sites;
  }
  seat.holder = {.server = from,
                 .bid = claim.bid,
                 .heard = was_backed && !claim.bid.backed ? seat.holder.heard : now_,
                 .standby = claim.standby,
                 .patience = claim.patience,
                 .successor = claim.successor,
                 .succeeds = claim.bid.backed ? 0 : seat.holder.succeeds,
                 .was_backed = was_backed};
  seat.awaits_disk.reset();
  if (claimed->result == Claimed::Result::saving) seat.awaits_disk = claim;
  if (claim.news) {
    seat.anchors = claim.news->anchors;
    if (std::exchange(seat.horizon, claim.news->horizon) != claim.news->horizon)
      seat.framed_at = now_;
  }
  return true;
}

// To the rules, this is a restart on a disk that has lost its generation.
void Scopes::leave_history() {
  strayed_ = true;
  followed_.reset();
}

void Scopes::follow(const ClusterNews& cluster) {
  if (cluster.latest && !older_than_disk_) note_votes(*cluster.held);
  if (cluster.table == nullptr) return;
  const std::tuple state{cluster.table->written, cluster.latest, cluster.steers};
  if (std::exchange(followed_, state) == state) return;
  if (cluster.latest) note_votes(*cluster.table);
  if (cluster.latest && std::exchange(strayed_, false)) {
    for (auto& [key, seat] : seats_) {
      const ScopeEntry* entry = cluster.table->find(key);
      const VoterRecord& record = seat.voter.record();
      if (entry == nullptr || entry->electorate.generation < record.electorate.generation)
        seat = {.voter = {{.key = key, .floor = record.floor, .whole = Wholeness{}}, random_()}};
    }
  }
  std::erase_if(seats_, [&](const auto& seat) {
    const VoterRecord& record = seat.second.voter.record();
    return cluster.latest && cluster.table->find(seat.first) == nullptr &&
           record.electorate.ended() &&
           beyond_reads(record.floor.era, record.floor.saved_horizon) <= cluster.frame->horizon;
  });
  for (const ScopeEntry& entry : cluster.table->entries) {
    if (!seats_.contains(entry.key) && !has(entry.electorate.all(), self_) &&
        !(cluster.steers && entry.electorate.joint() && entry.electorate.voters.empty()))
      continue;
    Seat& seat = seat_of(entry.key);
    // A scope that has never had a steerer need not wait for one to fall silent.
    if (seat.voter.record().electorate.ended())
      seat.holder = {.heard = now_ - roster_->settings.takeover_after};
    seat.voter.follow(entry.electorate, entry.floor, cluster.latest);
  }
}

void Scopes::contend(ScopeKey key, Seat& seat, const ClusterNews& cluster) {
  const Electorate& electorate = seat.voter.record().electorate;
  const std::vector<ServerId>& servers = electorate.voters.servers;
  // A scope that is ending has no servers left, so the cluster's steerer calls its roll.
  const bool eligible =
      servers.empty() ? electorate.joint() && cluster.steers : has(servers, self_);
  const Duration takeover = roster_->settings.takeover_after;
  const bool renews = std::exchange(seat.interrupted, false) ||
                      (seat.steerer && seat.steerer->generation() != electorate.generation);
  if (seat.steerer && !renews && seat.steerer->over()) {
    seat.rests_until = now_ + scaled(takeover, 1 + random_.fraction());
    seat.steerer.reset();
  }
  if (renews || !eligible) seat.steerer.reset();
  seat.next_try = kNever;
  if (seat.steerer || !eligible) return;
  const uint32_t rank = rank_of(self_, servers, seat.last_backed, seat.crowded_sites, topology_);
  const Duration wait = patience(seat.holder);
  const Duration turn = wait + wait / 10 * std::min(rank, kMostTurns);
  const bool named = seat.holder.successor == self_;
  const LocalTime due =
      std::max(named ? now_ : now_ - silence(seat.holder) + turn, seat.rests_until);
  if (now_ < due && !renews) {
    seat.next_try = due;
    return;
  }
  seat.succeeds = named ? seat.holder.server : 0;
  seat.steerer = std::make_unique<ScopeSteerer>(
      self_, key, electorate, rank, seat.anchors.empty() ? cluster.frame->anchors : seat.anchors,
      Cadence::Predecessor{seat.holder.server, seat.holder.heard, seat.holder.patience}, random_(),
      now_);
}

std::vector<ScopeReport> Scopes::step(const ClusterNews& cluster, Mail& out) {
  std::vector<ScopeReport> reports;
  if (!cluster.roster) return reports;
  if (roster_ != cluster.roster) {
    roster_ = cluster.roster;
    topology_ = Topology(*roster_);
  }
  follow(cluster);
  for (auto& [key, seat] : seats_) {
    contend(key, seat, cluster);
    if (!seat.steerer) continue;
    const size_t earlier = out.letters.size();
    seat.steerer->step(cluster, now_, out);
    for (Mail::Letter& letter : std::span(out.letters).subspan(earlier)) {
      if (auto* join = std::get_if<Join>(&letter.message)) join->succeeds = seat.succeeds;
    }
    const ScopeEntry* entry = cluster.table != nullptr ? cluster.table->find(key) : nullptr;
    if (entry == nullptr) continue;
    if (const auto report = seat.steerer->take_report(*entry)) reports.push_back(*report);
  }
  return reports;
}

LocalTime Scopes::next_timer() const {
  LocalTime due = kNever;
  for (const auto& [key, seat] : seats_)
    due = std::min(due, seat.steerer ? seat.steerer->next_timer() : seat.next_try);
  return due;
}

std::optional<Scopes::Records> Scopes::take_records() {
  if (seats_.empty()) return std::nullopt;
  const bool due = now_ >= next_records_;
  if (due) next_records_ = now_ + kRecordsPeriod;
  bool urgent = false;
  for (auto& [key, seat] : seats_) urgent = seat.voter.take_urgency() || urgent;
  if (!due && !urgent) return std::nullopt;
  std::vector<VoterRecord> records;
  records.reserve(seats_.size());
  for (const auto& [key, seat] : seats_) records.push_back(seat.voter.record());
  return Records{encode(records), urgent};
}

void Scopes::on_saved(ByteView records, Mail& out) {
  for (VoterRecord& record : records_in(records)) {
    Seat& seat = seat_of(record.key);
    seat.voter.on_saved(std::move(record));
    const Holder holder = seat.holder;
    if (const auto claim = std::exchange(seat.awaits_disk, std::nullopt))
      on_message(holder.server, *claim, out);
    seat.holder = holder;  // which has not been heard again
  }
}

bool Scopes::sure(ScopeKey key) const {
  const auto seat = seats_.find(key);
  return seat != seats_.end() && seat->second.voter.sure();
}

bool Scopes::steered(const Seat& seat) const {
  if (!seat.framed_at || !roster_) return false;
  const Settings& settings = roster_->settings;
  return now_ - *seat.framed_at < 2 * (settings.frame_period + standby_period(settings));
}

std::vector<ScopeSteering> Scopes::status() const {
  std::vector<ScopeSteering> all;
  for (const auto& [key, seat] : seats_) {
    const VoterRecord& record = seat.voter.record();
    if (!roster_ || (!seat.steerer && !has(record.electorate.all(), self_))) continue;
    const Settings& settings = roster_->settings;
    const bool held = seat.holder.bid.backed && silence(seat.holder) < settings.takeover_after;
    all.push_back({.key = key,
                   .generation = record.electorate.generation,
                   .steerer = held ? seat.holder.server : 0,
                   .era = record.floor.era.id,
                   .sure = seat.voter.sure(),
                   .steered = steered(seat)});
    if (seat.steerer) seat.steerer->describe(all.back());
  }
  return all;
}

}  // namespace sc

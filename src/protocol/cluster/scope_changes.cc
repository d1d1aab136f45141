#include "protocol/cluster/scope_changes.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "common/base/random.h"
#include "common/base/vectors.h"
#include "common/wire/codec.h"

namespace sc {
namespace {

struct Wanted {
  std::string name;
  std::vector<ServerId> servers;
  std::vector<std::vector<ServerId>> by_site;
  SiteId source = 0;  // one of its sites that gives time, if any does
};

std::map<ScopeKey, Wanted> scopes_in(const Roster& roster) {
  std::map<ScopeKey, Wanted> scopes;
  std::map<std::string, std::vector<ServerId>> sites;
  for (const Member& member : roster.members) sites[member.site].push_back(member.id());
  for (const auto& site : sites) {
    const SiteId id = id_of(site.first);
    const auto add_to = [&](Scope kind, const std::string& name) {
      Wanted& scope = scopes[{kind, id_of(name)}];
      scope.name = name;
      scope.servers.insert(scope.servers.end(), site.second.begin(), site.second.end());
      scope.by_site.push_back(site.second);
      if (roster.gives_time(id)) scope.source = id;
    };
    add_to(Scope::site, site.first);
    if (const Region* region = roster.settings.region_of(id)) add_to(Scope::region, region->name);
  }
  return scopes;
}

// The present one stays, since a change costs the scope its frames. Otherwise the nearest is the
// likeliest to be on the scope's side of a cut. The choice must follow from the roster alone, and
// not from who answers: servers that have lost the table write it again, and with another outsider
// their quorums would miss those of the first table.
ServerId outsider_for(const Wanted& scope, const Roster& roster, ServerId present) {
  if (roster.find(present) != nullptr && !has(scope.servers, present)) return present;
  const Settings& settings = roster.settings;
  const Region* region = settings.region_of(scope.source);
  std::map<SiteId, std::pair<bool, Duration>> distances;
  std::vector<std::tuple<std::pair<bool, Duration>, uint64_t, ServerId>> ranked;
  for (const Member& member : roster.members) {
    const ServerId id = member.id();
    if (has(scope.servers, id)) continue;
    const auto [distance, is_new] = distances.try_emplace(member.site_id());
    if (const SiteId site = distance->first; is_new) {
      distance->second = {region == nullptr || settings.region_of(site) != region,
                          settings.floor(scope.source, site)};
    }
    ranked.emplace_back(distance->second, Random(id ^ scope.source)(), id);
  }
  return ranked.empty() ? 0 : std::get<2>(std::ranges::min(ranked));
}

void change(Electorate& electorate, VoterList voters, Generation next) {
  if (voters == electorate.voters && (electorate.upgraded || voters.empty())) return;
  electorate.upgraded = true;
  if (!electorate.joint()) {
    electorate.old = electorate.voters;
    electorate.old_since = electorate.generation;
  }
  electorate.generation = next;
  electorate.voters = std::move(voters);
}

}  // namespace

void follow_roster(ScopeTable& table, const Roster& roster, Generation next) {
  const std::map<ScopeKey, Wanted> wanted = scopes_in(roster);
  const std::vector<ServerId> members = mapped(roster.members, &Member::id);
  const bool steps = !table.upgraded && table.has_endless_spans();
  table.upgraded = true;
  const bool crowded = encoded_size(table) >= kCrowdedTable;
  for (const auto& [key, scope] : wanted) {
    if (scope.source != 0 && !crowded && table.find(key) == nullptr)
      table.entries.push_back({.key = key, .name = scope.name});
  }
  std::ranges::sort(table.entries, {}, &ScopeEntry::key);
  for (ScopeEntry& entry : table.entries) {
    entry.endless |= steps;
    Electorate& electorate = entry.electorate;
    const auto found = wanted.find(entry.key);
    if (found == wanted.end() || found->second.source == 0) {
      // A site that is down to one server usually gets another. So the scope keeps its voters, and
      // what they know, for as long as members are a quorum of them.
      if (found == wanted.end() || !electorate.voters.is_quorum(members))
        change(electorate, {}, next);
      continue;
    }
    if (crowded) continue;
    const Wanted& scope = found->second;
    entry.free_at.reset();
    // A scope that returns goes on from what its last voters remember.
    Electorate last = std::exchange(entry.last, {});
    last.given_up = electorate.given_up;
    const auto listed = [&](ServerId voter) { return has(members, voter); };
    if (last.joint() && std::ranges::all_of(last.all(), listed)) electorate = last;
    const ServerId outsider = outsider_for(scope, roster, electorate.voters.outsider);
    change(electorate, VoterList::weighted(scope.by_site, outsider), next);
  }
  std::erase_if(table.former, [&](const Member& member) {
    return roster.find(member.id()) != nullptr || !table.has_voter(member.id());
  });
}

void give_up_voters(ScopeTable& table, const std::vector<ServerId>& down, Generation next) {
  for (ScopeEntry& entry : table.entries) {
    VoterList left = entry.electorate.old.without(down);
    if (left.all().size() == entry.electorate.old.all().size()) continue;
    std::vector<ServerId> members = left.all();
    std::erase_if(members, [&](ServerId voter) { return table.find_former(voter) != nullptr; });
    if (table.upgraded && entry.electorate.old.is_quorum(members)) continue;
    entry.electorate.old = std::move(left);
    entry.electorate.generation = entry.electorate.old_since = entry.electorate.given_up = next;
  }
}

}  // namespace sc

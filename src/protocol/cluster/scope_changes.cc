#include "protocol/cluster/scope_changes.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "common/base/random.h"
#include "common/base/vectors.h"

namespace sc {
namespace {

struct Wanted {
  std::string name;
  std::vector<ServerId> servers;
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
      std::ranges::sort(scope.servers);
      if (roster.gives_time(id)) scope.source = id;
    };
    add_to(Scope::site, site.first);
    if (const Region* region = roster.settings.region_of(id)) add_to(Scope::region, region->name);
  }
  std::erase_if(scopes, [](const auto& scope) { return scope.second.source == 0; });
  return scopes;
}

// The present one stays, since a change costs the scope its frames. Otherwise the nearest is the
// likeliest to be on the scope's side of a cut.
ServerId outsider_for(const Wanted& scope, const Roster& roster, ServerId present) {
  if (scope.servers.size() % 2 == 1) return 0;
  if (roster.find(present) != nullptr && !has(scope.servers, present)) return present;
  const Settings& settings = roster.settings;
  const Region* region = settings.region_of(scope.source);
  std::vector<std::tuple<bool, Duration, uint64_t, ServerId>> ranked;
  for (const Member& member : roster.members) {
    if (has(scope.servers, member.id())) continue;
    ranked.emplace_back(region == nullptr || settings.region_of(member.site_id()) != region,
                        settings.floor(scope.source, member.site_id()),
                        Random(member.id() ^ scope.source)(), member.id());
  }
  return ranked.empty() ? 0 : std::get<3>(std::ranges::min(ranked));
}

void change(Electorate& electorate, VoterList voters, Generation next) {
  if (voters == electorate.voters) return;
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
  for (const auto& [key, scope] : wanted) {
    if (table.find(key) == nullptr)
      table.entries.push_back({.key = key, .name = scope.name, .absent_in = table.written.epoch});
  }
  std::ranges::sort(table.entries, {}, &ScopeEntry::key);
  for (ScopeEntry& entry : table.entries) {
    VoterList voters;
    if (const auto found = wanted.find(entry.key); found != wanted.end()) {
      voters = {found->second.servers,
                outsider_for(found->second, roster, entry.electorate.voters.outsider)};
      entry.free_at.reset();
      // Only the last voters' ties can spare a scope that returns the wait for an era.
      const Electorate last = std::exchange(entry.last, {});
      const auto listed = [&](ServerId voter) { return roster.find(voter) != nullptr; };
      if (last.joint() && std::ranges::all_of(last.all(), listed)) entry.electorate = last;
    }
    change(entry.electorate, std::move(voters), next);
  }
  std::erase_if(table.former, [&](const Member& member) {
    return roster.find(member.id()) != nullptr || !table.has_voter(member.id());
  });
}

void give_up_voters(ScopeTable& table, const std::vector<ServerId>& down, Generation next) {
  for (ScopeEntry& entry : table.entries) {
    std::vector<ServerId> left = entry.electorate.old.all();
    if (std::erase_if(left, [&](ServerId voter) { return has(down, voter); }) == 0) continue;
    std::ranges::sort(left);
    entry.electorate.old = {std::move(left)};
    entry.electorate.generation = entry.electorate.old_since = entry.electorate.given_up = next;
  }
}

}  // namespace sc

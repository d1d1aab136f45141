#include "judge/reach.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc::lab {

bool exchanges(const Situation& situation, NodeId a, NodeId b) {
  return situation.passes(a, b) && situation.passes(b, a);
}

std::vector<Reach::Site> sites_in(const Scenario& scenario, const std::vector<Region>& regions) {
  const Settings settings{.regions = regions};
  return mapped(scenario.sites, [&](const Site& site) {
    return Reach::Site{.region = settings.scopes_of(id_of(site.name))[Scope::region]};
  });
}

Reach::Reach(std::vector<Server> members, std::vector<Site> sites, Exchanges exchanges,
             std::vector<Layout> earlier)
    : members_(std::move(members)),
      sites_(std::move(sites)),
      exchanges_(std::move(exchanges)),
      earlier_(std::move(earlier)),
      steered_(sites_.size()) {
  for (const Server& member : members_) layout_[member.id] = scopes_of(member.site, sites_);
  linked_ = links(/*to_enough=*/false);
  meshed_ = links(/*to_enough=*/true);
  std::vector<Group> groups;
  for (size_t i = 0; i < members_.size(); ++i) {
    const auto holds = [i](const Group& group) { return has(group.servers, i); };
    if (members_[i].works && linked(members_[i].site, members_[i].site) &&
        std::ranges::none_of(groups, holds))
      groups.push_back(group_of(i));
  }
  // Two groups may each have a majority, by a voter that can't pass the time between them. Only one
  // can be steered, and the choice is the product's.
  const auto winner = [&](SiteIndex site, Scope scope) -> const Group* {
    const auto wins = [&](const Group& group) { return has_majority(group, site, scope); };
    return std::ranges::count_if(groups, wins) == 1 ? &*std::ranges::find_if(groups, wins)
                                                    : nullptr;
  };
  for (SiteIndex site = 0; site < sites_.size(); ++site) {
    for (const Scope voters : kScopes) {
      const Group* own = winner(site, voters);
      for (size_t i = 0; own != nullptr && i < members_.size(); ++i) {
        if (members_[i].site == site && has(own->servers, i))
          steered_[site][voters].push_back(members_[i].id);
      }
    }
  }
}

bool Reach::talk(size_t a, size_t b) const {
  return members_[a].works && members_[b].works &&
         (a == b || exchanges_(members_[a].id, members_[b].id));
}

std::vector<bool> Reach::links(bool to_enough) const {
  const size_t count = sites_.size();
  std::vector<int> reaching(count * count);  // servers of one site that reach the other
  for (size_t a = 0; a < members_.size(); ++a) {
    std::vector<int> reached(count);
    for (size_t b = 0; b < members_.size(); ++b) {
      const SiteIndex there = members_[b].site;
      if (talk(a, b) && ++reached[there] == (to_enough ? sites_[there].needed : 1))
        ++reaching[members_[a].site * count + there];
    }
  }
  std::vector<bool> found;
  for (size_t a = 0; a < count; ++a) {
    for (size_t b = 0; b < count; ++b) {
      found.push_back(reaching[a * count + b] >= sites_[a].needed &&
                      reaching[b * count + a] >= sites_[b].needed);
    }
  }
  return found;
}

Reach::Group Reach::group_of(size_t first) const {
  Group group{{first}, std::vector<bool>(members_.size())};
  for (size_t n = 0; n < group.servers.size(); ++n) {
    const size_t via = group.servers[n];
    for (size_t i = 0; i < members_.size(); ++i) {
      if (!talk(via, i)) continue;
      group.reaches[i] = true;
      if (linked(members_[via].site, members_[i].site) && !has(group.servers, i))
        group.servers.push_back(i);
    }
  }
  return group;
}

// The product may choose any server from outside as the outsider, so all must be in reach.
Reach::Turnout Reach::turnout(const Group& group, const Layout& layout, SiteIndex site,
                              Scope scope) const {
  constexpr ServerId kOutsider = ServerId{1} << 40;
  const ScopeId id = scopes_of(site, sites_)[scope];
  Turnout votes;
  std::map<ScopeId, std::vector<ServerId>> by_site;
  ServerId outsider = 0;
  bool outsider_reached = true;
  bool outsider_sure = true;
  for (const auto& [server, scopes] : layout) {
    const auto member = std::ranges::lower_bound(members_, server, {}, &Server::id);
    const bool reached = member != members_.end() && member->id == server &&
                         group.reaches[member - members_.begin()];
    if (id != 0 && scopes[scope] == id) {
      by_site[scopes[Scope::site]].push_back(server);
      if (reached) votes.reached.push_back(server);
      if (reached && !member->unsure[scope]) votes.sure.push_back(server);
    } else {
      outsider = kOutsider;
      outsider_reached &= reached;
      outsider_sure &= reached && !member->unsure.cluster();
    }
  }
  if (by_site.empty()) return votes;
  if (outsider_reached) votes.reached.push_back(kOutsider);
  if (outsider_sure) votes.sure.push_back(kOutsider);
  const auto sites = mapped(by_site, [](const auto& one) { return one.second; });
  votes.list = VoterList::weighted(sites, outsider);
  return votes;
}

bool Reach::has_majority(const Group& group, SiteIndex site, Scope scope) const {
  const auto inside = [&](size_t i) { return share(site, members_[i].site, scope); };
  if (std::ranges::none_of(group.servers, inside)) return false;
  const Turnout present = turnout(group, layout_, site, scope);
  if (scope == Scope::cluster) return present.list.is_quorum(present.reached);
  const Turnout cluster = turnout(group, layout_, site, Scope::cluster);
  const bool seated = cluster.list.is_quorum(cluster.reached);
  // A voter that has restarted counts again by the cluster, by a majority of others, or if all
  // answer.
  const auto enough = [&](const Turnout& votes) {
    const VoterList& list = votes.list;
    if (list.empty()) return seated && present.list.is_full_roll(present.reached);  // it is new
    return seated ? list.is_quorum(votes.reached)
                  : list.is_quorum(votes.sure) || list.is_full_roll(votes.reached);
  };
  return enough(present) && std::ranges::all_of(earlier_, [&](const Layout& layout) {
           return enough(turnout(group, layout, site, scope));
         });
}

bool Reach::share(SiteIndex a, SiteIndex b, Scope scope) const {
  if (scope == Scope::region) return sites_[a].region != 0 && sites_[a].region == sites_[b].region;
  return scope == Scope::cluster || a == b;
}

bool Reach::steered(SiteIndex site, Scope voters) const {
  return std::ssize(steered_[site][voters]) >= sites_[site].needed;
}

bool Reach::steered(const Server& server, Scope voters) const {
  return has(steered_[server.site][voters], server.id);
}

bool Reach::serves(SiteIndex site, NodeId host, Scope voters) const {
  int missing = sites_[site].needed;
  return std::ranges::any_of(steered_[site][voters], [&](NodeId server) {
    return exchanges_(host, server) && --missing == 0;
  });
}

std::vector<SiteIndex> Reach::sources(NodeId host, SiteIndex home, Scope scope,
                                      Scope voters) const {
  std::vector<SiteIndex> found;
  for (SiteIndex site = 0; site < sites_.size(); ++site) {
    if ((site == home || share(home, site, scope)) && serves(site, host, voters))
      found.push_back(site);
  }
  return found;
}

bool Reach::binds(NodeId host, SiteIndex home, Scope scope, Scope voters) const {
  return serves(home, host, voters) || !sources(host, home, scope, voters).empty();
}

}  // namespace sc::lab

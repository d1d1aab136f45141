#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "scenario/director.h"

namespace sc::lab {

// By site: the server that `liar@SITE` stands for, once a fault has aimed at it.
using Liars = std::map<SiteIndex, NodeId>;

// The nodes that a fault hits now. Nothing: it must wait for a steerer or an anchor.
std::optional<std::vector<NodeId>> choose_targets(const Fault& fault, const Situation& situation,
                                                  Stage& stage, Random& random, Liars& liars);
// The same for its `peers`. Where those are so many of a kind, they are drawn among the other
// nodes.
std::optional<std::vector<NodeId>> choose_peers(const Target& peers,
                                                const std::vector<NodeId>& targets,
                                                const Situation& situation, Stage& stage,
                                                Random& random, Liars& liars);
// Whether it can ever stand for a node of that site.
bool may_hit_site(const Target& target, SiteIndex site, const Scenario& scenario);

// "steerer", "servers:3@east" and so on, as in a scenario file.
std::string to_text(const Target& target, const Scenario& scenario);
std::optional<Target> parse_target(std::string_view text, const Scenario& scenario);

bool needs_target(Action action);
bool hits_only_servers(Action action);

}  // namespace sc::lab

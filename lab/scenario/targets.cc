#include "scenario/targets.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "common/base/vectors.h"

namespace sc::lab {
namespace {

using Kind = Target::Kind;
using Nodes = std::vector<NodeId>;

Nodes nodes_where(const Situation& situation, const auto& wanted) {
  Nodes found;
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    if (wanted(situation.nodes[id])) found.push_back(id);
  }
  return found;
}

Nodes whole_site(const Situation& situation, SiteIndex site) {
  return nodes_where(situation, [&](const NodeSituation& node) {
    return node.site == site && (node.host || node.member || node.up);
  });
}

// Hosts that a run of fewer has left out are passed over.
Nodes named(const Target& target, const Situation& situation) {
  const auto first_host = std::ranges::count(situation.nodes, false, &NodeSituation::host);
  Nodes found;
  for (const uint32_t number : target.servers) found.push_back(number - 1);
  for (const uint32_t number : target.hosts) {
    if (first_host + number <= std::ssize(situation.nodes))
      found.push_back(first_host + number - 1);
  }
  std::ranges::sort(found);
  return found;
}

Nodes counted(const Target& target, const Situation& situation, Random& random,
              const Nodes& spared = {}) {
  Nodes pool = nodes_where(situation, [&](const NodeSituation& node) {
    return node.running() && (target.kind == Kind::hosts ? node.host : node.member) &&
           target.site.value_or(node.site) == node.site;
  });
  std::erase_if(pool, [&](NodeId id) { return std::ranges::binary_search(spared, id); });
  const double wanted = target.percent
                            ? std::round(target.count * static_cast<double>(pool.size()) / 100)
                            : target.count;
  const size_t count = std::min(pool.size(), static_cast<size_t>(std::max(wanted, 1.0)));
  draw_to_front(random, pool, count);
  pool.resize(count);
  std::ranges::sort(pool);
  return pool;
}

// Mostly an anchor, since a lie there does the most harm.
std::optional<NodeId> liar_of(SiteIndex site, const Situation& situation, Stage& stage,
                              Random& random, Liars& liars) {
  if (!liars.contains(site)) {
    const Nodes any = counted({Kind::servers, 1, false, site}, situation, random);
    if (any.empty()) return std::nullopt;
    liars[site] = random.below(2) == 0 ? any.front() : stage.anchor(site).value_or(any.front());
  }
  return liars[site];
}

// Of a target that is defined by its site's liar.
Nodes around_liar(const Target& target, NodeId liar, const Situation& situation, Random& random) {
  if (target.kind == Kind::liar) return {liar};
  if (target.kind == Kind::rack) {
    Nodes rack = counted({Kind::hosts, 50, true, target.site}, situation, random);
    rack.insert(rack.begin(), liar);
    return rack;
  }
  Nodes others = nodes_where(situation, [&](const NodeSituation& node) {
    return node.member && node.site == target.site;
  });
  std::erase(others, liar);
  return others;
}

std::optional<Nodes> choose(const Target& target, const Situation& situation, Stage& stage,
                            Random& random) {
  switch (target.kind) {
    case Kind::none:
      return Nodes{};
    case Kind::site:
      return whole_site(situation, target.site.value_or(0));
    case Kind::servers:
    case Kind::hosts:
      return counted(target, situation, random);
    case Kind::nodes:
      return named(target, situation);
    case Kind::all_servers:
      return nodes_where(situation, [](const NodeSituation& node) { return node.member; });
    case Kind::frozen:
      return nodes_where(situation, [](const NodeSituation& node) { return node.frozen; });
    default:
      break;
  }
  const SiteIndex site = target.site.value_or(0);
  const auto holder = [&] {
    if (target.kind == Kind::anchor) return stage.anchor(site);
    return target.kind == Kind::site_steerer ? stage.site_steerer(site) : stage.steerer();
  }();
  if (!holder || !situation.nodes[*holder].running()) return std::nullopt;
  if (target.kind == Kind::steerer_site)
    return whole_site(situation, situation.nodes[*holder].site);
  return Nodes{*holder};
}

std::optional<Target> at_site(Target target, std::string_view name, const Scenario& scenario) {
  const auto found = std::ranges::find(scenario.sites, name, &Site::name);
  if (found == scenario.sites.end()) return std::nullopt;
  target.site = static_cast<SiteIndex>(found - scenario.sites.begin());
  return target;
}

// "N", "N%", and either followed by "@SITE".
std::optional<Target> parse_count(Kind kind, std::string_view text, const Scenario& scenario) {
  Target target{.kind = kind};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), target.count);
  if (error != std::errc{} || !(target.count > 0 && target.count <= 1e9)) return std::nullopt;
  std::string_view rest(end, text.end());
  target.percent = rest.starts_with('%');
  if (target.percent) rest.remove_prefix(1);
  if (target.percent ? target.count > 100 : target.count != std::floor(target.count))
    return std::nullopt;
  if (rest.empty()) return target;
  return rest.starts_with('@') ? at_site(target, rest.substr(1), scenario) : std::nullopt;
}

// Of the host or the founding server whose name has that number.
std::optional<SiteIndex> site_of(const Scenario& scenario, bool host, uint32_t number) {
  uint64_t last = 0;
  for (SiteIndex site = 0; site < scenario.sites.size() && number > 0; ++site) {
    last += host ? scenario.sites[site].hosts : scenario.sites[site].servers;
    if (number <= last) return site;
  }
  return std::nullopt;
}

// "s1,s4,h2"
std::optional<Target> parse_nodes(std::string_view text, const Scenario& scenario) {
  Target target{.kind = Kind::nodes};
  for (const auto word : std::views::split(text, ',')) {
    const std::string_view name(word.begin(), word.end());
    const bool host = name.starts_with('h');
    if (!host && !name.starts_with('s')) return std::nullopt;
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(name.begin() + 1, name.end(), number);
    std::vector<uint32_t>& numbers = host ? target.hosts : target.servers;
    if (error != std::errc{} || end != name.end() || !site_of(scenario, host, number))
      return std::nullopt;
    if (!has(numbers, number)) numbers.push_back(number);
  }
  return text.empty() ? std::nullopt : std::optional(target);
}

std::string names_of(const Target& target) {
  std::string text;
  for (const uint32_t number : target.servers) text += fmt::format(",s{}", number);
  for (const uint32_t number : target.hosts) text += fmt::format(",h{}", number);
  return text.substr(1);
}

std::optional<Nodes> choose_any(const Target& target, const Situation& situation, Stage& stage,
                                Random& random, Liars& liars) {
  if (target.kind != Kind::liar && target.kind != Kind::others && target.kind != Kind::rack)
    return choose(target, situation, stage, random);
  const auto liar = liar_of(target.site.value_or(0), situation, stage, random, liars);
  if (!liar) return std::nullopt;
  return around_liar(target, *liar, situation, random);
}

}  // namespace

std::optional<Nodes> choose_targets(const Fault& fault, const Situation& situation, Stage& stage,
                                    Random& random, Liars& liars) {
  std::optional<Nodes> chosen = choose_any(fault.target, situation, stage, random, liars);
  if (chosen && hits_only_servers(fault.action))
    std::erase_if(*chosen, [&](NodeId id) { return situation.nodes[id].host; });
  return chosen;
}

std::optional<Nodes> choose_peers(const Target& peers, const Nodes& targets,
                                  const Situation& situation, Stage& stage, Random& random,
                                  Liars& liars) {
  if (peers.kind == Kind::servers || peers.kind == Kind::hosts)
    return counted(peers, situation, random, peers.percent ? Nodes{} : targets);
  return choose_any(peers, situation, stage, random, liars);
}

bool may_hit_site(const Target& target, SiteIndex site, const Scenario& scenario) {
  if (target.kind != Kind::nodes) return target.site.value_or(site) == site;
  const auto any_there = [&](bool host, const std::vector<uint32_t>& numbers) {
    return std::ranges::any_of(numbers,
                               [&](uint32_t n) { return site_of(scenario, host, n) == site; });
  };
  return any_there(false, target.servers) || any_there(true, target.hosts);
}

std::optional<Target> parse_target(std::string_view text, const Scenario& scenario) {
  if (text == "steerer") return Target{.kind = Kind::steerer};
  if (text == "steerer-site") return Target{.kind = Kind::steerer_site};
  if (text == "all-servers") return Target{.kind = Kind::all_servers};
  if (text == "frozen") return Target{.kind = Kind::frozen};
  const size_t split = text.find_first_of("@:") + 1;  // 0 if there is neither
  const std::string_view head = text.substr(0, split);
  const std::string_view rest = text.substr(split);
  if (head == "steerer@") return at_site({.kind = Kind::site_steerer}, rest, scenario);
  if (head == "anchor@") return at_site({.kind = Kind::anchor}, rest, scenario);
  if (head == "liar@") return at_site({.kind = Kind::liar}, rest, scenario);
  if (head == "others@") return at_site({.kind = Kind::others}, rest, scenario);
  if (head == "rack@") return at_site({.kind = Kind::rack}, rest, scenario);
  if (head == "site:") return at_site({.kind = Kind::site}, rest, scenario);
  if (head == "nodes:") return parse_nodes(rest, scenario);
  if (head == "servers:") return parse_count(Kind::servers, rest, scenario);
  if (head == "hosts:") return parse_count(Kind::hosts, rest, scenario);
  return std::nullopt;
}

std::string to_text(const Target& target, const Scenario& scenario) {
  const std::string site = target.site ? scenario.sites[*target.site].name : "";
  switch (target.kind) {
    case Kind::none:
      return "";
    case Kind::steerer:
      return "steerer";
    case Kind::steerer_site:
      return "steerer-site";
    case Kind::site_steerer:
      return "steerer@" + site;
    case Kind::anchor:
      return "anchor@" + site;
    case Kind::liar:
      return "liar@" + site;
    case Kind::others:
      return "others@" + site;
    case Kind::rack:
      return "rack@" + site;
    case Kind::site:
      return "site:" + site;
    case Kind::all_servers:
      return "all-servers";
    case Kind::frozen:
      return "frozen";
    case Kind::nodes:
      return "nodes:" + names_of(target);
    default:
      return fmt::format("{}:{}{}{}{}", target.kind == Kind::hosts ? "hosts" : "servers",
                         target.count, target.percent ? "%" : "", target.site ? "@" : "", site);
  }
}

bool needs_target(Action action) {
  return action != Action::cut && action != Action::link && action != Action::add_server &&
         action != Action::rotate_keys && action != Action::anchor_sites &&
         action != Action::regions && action != Action::recover && action != Action::raise_level &&
         action != Action::set_takeover;
}

bool hits_only_servers(Action action) {
  return action == Action::storm || action == Action::slow_disk || action == Action::bad_disk ||
         action == Action::remove_server || action == Action::transfer;
}

}  // namespace sc::lab

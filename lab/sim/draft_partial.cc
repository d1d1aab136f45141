// Networks that are half broken, and sites that only vote. These have dice of their own, and the
// faults fall within episodes that are drawn already, so the rest of a seed's scenario is the same
// with them and without.

#include <fmt/format.h>

#include <algorithm>

#include "scenario/nodes.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

class PartialFault {
 public:
  PartialFault(const Shape& shape, const Ordeal::Opening& opening, Dice& dice)
      : shape_(shape), opening_(opening), dice_(dice) {}

  std::string draw() {
    const double late = dice_.chance(0.5) ? 0 : dice_.between(0, opening_.length / 2);
    const double lasts = (opening_.length - late) * dice_.one_of({1.0, 1.0, 0.5});
    const std::string_view action =
        opening_.inside_sites ? dice_.one_of({"sever", "sever", "paths", "paths", "mtu", "cap"})
                              : dice_.one_of({"sever", "paths", "paths", "mtu"});
    std::string keys = action == "cap" ? aim(machines()) : ends(action == "sever");
    keys += fmt::format("direction = \"{}\"\n", dice_.one_of({"both", "both", "in", "out"}));
    if (action == "paths") keys += paths();
    if (action == "mtu") keys += fmt::format("bytes = {}\n", dice_.one_of({300, 576, 1000, 1200}));
    if (action == "cap") keys += cap();
    return fault_text(opening_.begins + late, lasts, action, keys);
  }

 private:
  std::string machines() {
    const std::string site = shape_.site_with(1, dice_).name;
    return dice_.one_of<std::string>({"steerer", "servers:1", "servers:50%", "servers:1@" + site,
                                      "servers:2@" + site, "servers:100%@" + site, "hosts:50%"});
  }

  // Either a site's uplinks, or what lies between any machines.
  std::string ends(bool needs_peers) {
    const int sites = static_cast<int>(shape_.sites.size());
    const bool uplinks = sites > 1 && (!opening_.inside_sites || dice_.chance(0.5));
    if (!uplinks) {
      const std::string keys = aim(machines());
      return needs_peers || dice_.chance(0.3) ? keys + peers(machines()) : keys;
    }
    const int here = dice_.from(0, sites - 1);
    std::string keys = aim("site:" + shape_.sites[here].name);
    if (!needs_peers && dice_.chance(0.7)) return keys;
    const std::string& there = shape_.sites[(here + dice_.from(1, sites - 1)) % sites].name;
    return keys + peers(dice_.one_of({"servers:1@", "servers:2@", "servers:60%@"}) + there);
  }

  static std::string peers(const std::string& target) {
    return fmt::format("peers = \"{}\"\n", target);
  }

  std::string paths() {
    const int count = dice_.one_of({2, 4, 4, 8});
    // A false floor is harmless only while every round trip disproves it, and a longer one may not.
    const bool false_floor = std::ranges::any_of(shape_.links, &Shape::Link::disproved);
    const int dead = dice_.one_of({false_floor ? 1 : 0, 1, 1, count / 2});
    std::string keys = fmt::format("paths = {}\ndead = {}\n", count, dead);
    if (false_floor || (dead > 0 && dice_.chance(0.6))) return keys;
    const int longer = dice_.from(1, count - dead);
    return fmt::format("{}longer = {}\nlonger_ms = {}\n", keys, longer, dice_.magnitude(0.05, 40));
  }

  // A server of these small clusters has some tens to hundreds of packets a second.
  std::string cap() {
    const double packets_per_s = dice_.magnitude(5, 500);
    return fmt::format("packets_per_s = {}\nburst = {}\n", packets_per_s,
                       dice_.one_of({2, 10, 50}));
  }

  const Shape& shape_;
  const Ordeal::Opening& opening_;
  Dice& dice_;
};

}  // namespace

std::vector<std::string> draw_partial_faults(uint64_t seed, const Shape& shape,
                                             const Ordeal& ordeal) {
  Dice dice(random_for(seed, "partial faults"));
  std::vector<std::string> faults;
  if (!dice.chance(0.3)) return faults;
  for (const Ordeal::Opening& opening : ordeal.openings) {
    if (!opening.inside_sites && shape.sites.size() == 1) continue;
    for (int left = dice.one_of({1, 1, 2, 3}); left > 0; --left)
      faults.push_back(PartialFault(shape, opening, dice).draw());
  }
  return faults;
}

std::string draw_voters(uint64_t seed, const Shape& shape) {
  Dice dice(random_for(seed, "voters"));
  const auto lone = [](const Shape::Site& site) { return site.servers == 1; };
  const auto believed = [](const Shape::Site& site) { return site.anchored && site.servers > 1; };
  const bool possible =
      std::ranges::any_of(shape.sites, lone) && std::ranges::any_of(shape.sites, believed);
  return possible && dice.chance(0.4) ? "unmasked_sites = []\n" : "";
}

}  // namespace sc::lab

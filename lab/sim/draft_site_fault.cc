// One site is half broken for long enough that drift would show it, if the others paid. This has
// dice of its own, and comes after all else, so it changes no other draw.

#include <fmt/format.h>

#include <algorithm>

#include "scenario/nodes.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

class SiteFault : Incident {
 public:
  using Incident::Incident;

  bool others_go_on() const { return 2 * site_.servers < shape_.servers; }

  double draw() {
    // A false floor is harmless only while every round trip disproves it, and a longer one may not.
    const bool false_floor = std::ranges::any_of(shape_.links, &Shape::Link::disproved);
    const int kind = dice_.from(false_floor ? 4 : 0, 7);
    if (kind <= 2) {
      slow_uplinks();
    } else if (kind == 3) {
      const std::string target = aim(own_servers());
      add(0, length_, "lag", target + lag_keys(dice_));
    } else if (kind == 4) {
      cut_some_links();
    } else {
      sever_some_servers();
    }
    if (dice_.chance(0.3)) add(length_ / 2, -1, "transfer", aim("servers:1"));
    return conclude(length_);
  }

 private:
  std::string own_servers() {
    return dice_.one_of({"servers:1@", "servers:2@", "servers:100%@"}) + site_.name;
  }

  // Neither way gets shorter, however the round trip was divided.
  void slow_uplinks() {
    const double extra_ms = dice_.magnitude(1, 100);
    const double jitter_ms = dice_.one_of({0.0, 0.5, 5.0});
    for (const Shape::Link& link : shape_.links) {
      if (!link.ends_in(site_.name)) continue;
      const double there = extra_ms * dice_.one_of({0.0, 0.5, 1.0});
      add(0, length_, "link",
          fmt::format("between = {}\ndelay_ms = [{:g}, {:g}]\njitter_ms = {}\n", link.between,
                      link.round_trip_ms + there, link.round_trip_ms + extra_ms - there,
                      jitter_ms));
    }
  }

  void cut_some_links() {
    for (const Shape::Link& link : shape_.links) {
      if (link.ends_in(site_.name) && dice_.chance(0.7))
        add(0, length_, "cut", fmt::format("between = {}\n", link.between));
    }
  }

  // By name, so that each fault hits the same ones. A site's last are mostly its anchors.
  void sever_some_servers() {
    int last = 0;
    for (const Shape::Site* site = shape_.sites.data(); site <= &site_; ++site)
      last += site->servers;
    std::vector<std::string> names;
    for (int left = dice_.from(1, site_.servers); left > 0; --left)
      names.push_back(fmt::format("s{}", last + 1 - left));
    const std::string target = aim(fmt::format("nodes:{}", fmt::join(names, ",")));
    const char* share = dice_.one_of({"100%", "100%", "60%"});
    for (const Shape::Site& other : shape_.sites) {
      if (&other != &site_ && other.servers > 0)
        add(0, length_, "sever",
            fmt::format("{}peers = \"servers:{}@{}\"\n", target, share, other.name));
    }
  }

  const Shape::Site& site_ = shape_.site_with(1, dice_);
  const double length_ = dice_.one_of({15.0, 30.0});
};

}  // namespace

bool draw_site_fault(uint64_t seed, const Shape& shape, Ordeal& ordeal) {
  constexpr double kCalmBefore = 6;
  Dice dice(random_for(seed, "site fault"));
  if (shape.accident_prone || ordeal.roster_changed || !dice.chance(0.5)) return false;
  SiteFault fault(shape, dice, ordeal, ordeal.healed_s + kCalmBefore);
  if (fault.others_go_on()) ordeal.healed_s = fault.draw();
  return fault.others_go_on();
}

}  // namespace sc::lab

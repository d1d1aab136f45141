// A site or a whole region loses power, or its links come and go, while others keep the time. This
// has dice of its own, and comes after all else, so it changes no other draw.

#include <fmt/ranges.h>

#include <algorithm>

#include "common/base/vectors.h"
#include "scenario/nodes.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

constexpr double kPermitSeconds = 11;  // which the wait for an era includes

class Outage : Incident {
 public:
  using Incident::Incident;

  // Either edge of a cut may fall before or after the end of a permit.
  double flap() {
    double at = 0;
    for (int left = dice_.from(3, 8); left > 0 && at < 20; --left) {
      const double lasts = dice_.one_of({dice_.magnitude(0.05, 3), dice_.between(2, 12)});
      cut(at, lasts);
      if (dice_.chance(0.2))
        add(at + dice_.between(0, lasts), dice_.magnitude(0.01, 2), dice_.one_of({"kill", "pause"}),
            aim("steerer@" + side_.front()));
      conclude(0);
      at += lasts + dice_.magnitude(0.02, 3);
    }
    return conclude(at + 2);
  }

  // Hosts that survive it unheard go on reading, so the scope must return in order with them.
  double lose_power() {
    const double dies = dice_.one_of({0.0, 0.0, 2.0, 12.0, 25.0});
    const double off = dice_.one_of({0.1, 1.0, 4.0, 12.0});
    const double back = dies + off;
    if (dies > 0) cut(0, dice_.one_of({dies + 0.05, back + dice_.between(0, 2)}));
    conclude(0);
    const auto [lost, survivors] = machines(dice_.one_of({0.0, 0.5, 0.5}));
    const double unheard = dice_.one_of({dice_.between(2, 5), dice_.between(12, 16)});
    if (!survivors.empty())
      add(dies, off + unheard, "isolate", aim(fmt::format("nodes:{}", fmt::join(survivors, ","))));
    add(dies, off, "kill",
        fmt::format("{}reboot = true\ndisk = \"{}\"\n",
                    aim(fmt::format("nodes:{}", fmt::join(lost, ","))),
                    most_are_outside() ? dice_.one_of({"kept", "old", "empty"}) : "kept"));
    return conclude(back + std::max(unheard, kResumeSeconds + 2));
  }

  // All others lose power, and begin an era without the side, which steers on in the old one. It
  // may lose power too, just before the heal.
  double miss_an_era() {
    const double heals = 3 + shape_.era_wait() + kPermitSeconds + dice_.between(0, 8);
    cut(0, heals, /*one_way=*/false);
    conclude(0);
    const double dies = dice_.between(0, 2);
    for (const Shape::Site& site : shape_.sites) {
      if (!inside(site)) add(dies, 1, "kill", aim("site:" + site.name) + "reboot = true\n");
    }
    conclude(0);
    if (dice_.chance(0.5)) {
      add(heals - dice_.between(0, 1), 1, "kill",
          aim(fmt::format("nodes:{}", fmt::join(machines(dice_.one_of({0.0, 0.5}))[0], ","))) +
              "reboot = true\n");
    }
    return conclude(heals + 1 + kOperatorSeconds + kResumeSeconds);
  }

  bool most_are_outside() const { return 2 * servers_inside() < shape_.servers; }

  bool others_keep_the_time() const {
    return !ordeal_.unlinked && std::ranges::any_of(shape_.sites, [&](const Shape::Site& site) {
      return !inside(site) && site.servers >= 2 && !ordeal_.subtle_liars.contains(site.name);
    });
  }

 private:
  bool inside(const Shape::Site& site) const { return has(side_, site.name); }

  int servers_inside() const {
    int servers = 0;
    for (const Shape::Site& site : shape_.sites) servers += inside(site) ? site.servers : 0;
    return servers;
  }

  std::vector<std::string> draw_side() {
    const std::string site = shape_.site_with(2, dice_).name;
    for (const std::vector<std::string>& region : shape_.regions) {
      if (has(region, site) && dice_.chance(0.4)) return region;
    }
    return {site};
  }

  void cut(double at, double lasts) { cut(at, lasts, dice_.chance(0.2)); }

  void cut(double at, double lasts, bool one_way) {
    for (const Shape::Link& link : shape_.links) {
      const auto ends_in = [&](const std::string& site) { return link.ends_in(site); };
      if (std::ranges::count_if(side_, ends_in) == 1)
        add(at, lasts, "cut", fmt::format("between = {}\none_way = {}\n", link.between, one_way));
    }
  }

  // The names of those inside: first all but a share of the hosts, and then those.
  std::array<std::vector<std::string>, 2> machines(double share) {
    std::array<std::vector<std::string>, 2> names;
    int server = 0;
    int host = 0;
    for (const Shape::Site& site : shape_.sites) {
      for (int n = 1; inside(site) && n <= site.servers; ++n)
        names[0].push_back(fmt::format("s{}", server + n));
      for (int n = 1; inside(site) && n <= site.hosts; ++n)
        names.at(dice_.chance(share) ? 1 : 0).push_back(fmt::format("h{}", host + n));
      server += site.servers;
      host += site.hosts;
    }
    return names;
  }

  const std::vector<std::string> side_ = draw_side();
};

}  // namespace

void draw_outage(uint64_t seed, const Shape& shape, Ordeal& ordeal) {
  constexpr double kCalmBefore = 4;
  Dice dice(random_for(seed, "outage"));
  if (shape.accident_prone || shape.links.empty() || ordeal.roster_changed) return;
  const double begins = ordeal.healed_s + kCalmBefore;
  const int kind = dice.from(0, 3);
  Outage outage(shape, dice, ordeal, begins);
  if (shape.waits_are_short() && outage.most_are_outside() && outage.others_keep_the_time() &&
      dice.chance(0.7)) {
    ordeal.healed_s = outage.miss_an_era();
  } else if (kind == 0) {
    ordeal.healed_s = draw_cut_off(shape, dice, ordeal, begins);
  } else if (kind > 1 && outage.others_keep_the_time()) {
    ordeal.healed_s = outage.lose_power();
  } else {
    ordeal.healed_s = outage.flap();
  }
}

}  // namespace sc::lab

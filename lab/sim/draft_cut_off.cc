// A site or a few are cut off for long, and suffer meanwhile, while the rest of the cluster changes
// their members and regions.

#include <fmt/format.h>

#include <algorithm>

#include "sim/draft.h"

namespace sc::lab {
namespace {

class CutOff : Incident {
 public:
  using Incident::Incident;

  double draw() {
    cut();
    // Beside a liar only its own state may be lost, or it could be one of two that are left.
    const bool liar = site_.servers >= 3 && dice_.chance(0.3);
    const bool overlapping = !liar && dice_.chance(0.5);
    for (double at = dice_.between(0, 3); at < length_ - 3;) {
      const double lasts = dice_.one_of({0.01, dice_.between(0.1, 3)});
      liar ? lie(at, lasts) : harm(at, lasts, overlapping);
      conclude(0);
      at += overlapping && dice_.chance(0.7) ? dice_.between(0, 1.2) : lasts + 4;
    }
    if (!liar && dice_.chance(0.5)) change_roster();
    const double ends = !liar && dice_.chance(0.3) ? lose_power() : length_;
    return conclude(ends + kResumeSeconds);
  }

 private:
  void cut() {
    if (dice_.chance(0.6)) {
      add(0, length_, "isolate", aim("site:" + site_.name) + direction());
    } else {
      std::vector<std::string> side{site_.name};
      for (const Shape::Site& site : shape_.sites) {
        if (&site != &site_ && dice_.chance(0.3)) side.push_back(site.name);
      }
      for (const Shape::Link& link : shape_.links) {
        const auto named = [&](const std::string& site) { return link.ends_in(site); };
        if (std::ranges::count_if(side, named) == 1)
          add(0, length_, "cut", fmt::format("between = {}\n", link.between));
      }
    }
    conclude(0);
  }

  std::string direction() {
    return fmt::format("direction = \"{}\"\n", dice_.one_of({"both", "both", "in", "out"}));
  }

  void lie(double at, double lasts) {
    ordeal_.subtle_liars.insert(site_.name);
    const std::string liar = aim("liar@" + site_.name);
    const int kind = dice_.from(0, 3);
    if (kind <= 1) {
      add(at, -1, "jump", liar + jump_keys("all", dice_));
    } else if (kind == 2) {
      const double ppm = dice_.either_sign(dice_.magnitude(1.01, 50) * shape_.oscillator_ppm);
      add(at, lasts, "drift", fmt::format("{}ppm = {}\n", liar, ppm));
    } else {
      add(at, lasts, "pause", aim("steerer@" + site_.name));
    }
  }

  void harm(double at, double lasts, bool several) {
    const int servers = several && dice_.chance(0.3) ? dice_.from(1, site_.servers) : 1;
    std::string keys =
        aim(servers == 1 && dice_.chance(0.5) ? "steerer@" + site_.name
                                              : fmt::format("servers:{}@{}", servers, site_.name));
    const int kind = dice_.from(0, 4);
    if (kind == 0) {
      add(at, lasts, "pause", keys);
    } else if (kind == 1) {
      keys += direction();
      add(at, lasts, "isolate",
          fmt::format("{}from = \"{}\"\n", keys, dice_.one_of({"all", "servers"})));
    } else {
      // A disk that is lost in the cut stays behind until the heal.
      if (dice_.chance(0.5) && 2 * (lost_disks_ + servers + 1) < shape_.servers) {
        lost_disks_ += servers;
        keys += fmt::format("disk = \"{}\"\n", dice_.one_of({"old", "empty", "torn"}));
      }
      ordeal_.unlinked |= kind > 2;
      add(at, lasts, "kill", kind > 2 ? keys + "reboot = true\n" : keys);
    }
  }

  // The site resumes only after the heal, and its steerer may die during that wait or as it ends.
  // Returns when both the cut and this are over.
  double lose_power() {
    ordeal_.unlinked = true;
    const double at = length_ + dice_.one_of({-2.5, 4.0});
    const double lasts = dice_.between(0.1, 2);
    add(at, lasts, "kill", aim("site:" + site_.name) + "reboot = true\n");
    const double back = std::max(length_, at + lasts);
    if (!dice_.chance(0.35)) return back + 1;
    const double dies = back + dice_.one_of({dice_.between(0.5, 5), dice_.between(11, 14)});
    add(dies, 0.5, "kill", aim("steerer@" + site_.name));
    return dies + 1;
  }

  void change_roster() {
    ordeal_.roster_changed = true;
    const auto change = [&](std::string_view action, const std::string& keys) {
      if (!dice_.chance(0.6)) return;
      const double at = dice_.between(0, length_ / 2);
      add(at, length_ - at + dice_.one_of({-1.0, 2.0}), action, keys);
      conclude(0);
    };
    change("add-server", fmt::format("site = \"{}\"\n", site_.name));
    if (site_.servers >= 3) change("remove-server", aim("servers:1@" + site_.name));
    change("regions", fmt::format("region = {}\n", draw_regions(shape_, dice_)));
  }

  const Shape::Site& site_ = shape_.site_with(2, dice_);
  const double length_ = dice_.one_of({10.0, 20.0, 40.0});
  int lost_disks_ = 0;
};

}  // namespace

double draw_cut_off(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins) {
  return CutOff(shape, dice, ordeal, begins).draw();
}

}  // namespace sc::lab

// Faults that are milder than a crash, and harder for that: a machine that was frozen, a server
// that still answers, a site that only the other servers can't hear, a witness that is a little
// wrong. Each is drawn whole, and has its stretch of the run to itself.

#include <fmt/format.h>

#include "sim/draft.h"

namespace sc::lab {
namespace {

class Mishap : Incident {
 public:
  using Incident::Incident;

  double draw() {
    const int kind = dice_.from(0, 9);
    double length = 0;
    if (kind <= 1) {
      length = freeze(dice_.one_of({"hosts:1", "hosts:50%", "hosts:100%"}));
    } else if (kind <= 4) {
      // If every machine froze, nothing would be left that could tell.
      const bool witnessed = site_.servers < shape_.servers && dice_.chance(0.4);
      length = freeze((witnessed ? "site:" : dice_.one_of({"servers:100%@", "servers:1@"})) +
                      site_.name) +
               shape_.short_era_wait();
      ordeal_.unlinked = true;
    } else if (kind <= 6 && 2 * site_.servers < shape_.servers) {
      length = hasty_recover();
    } else if (kind <= 7 && site_.hosts > 3 && ordeal_.subtle_liars.empty()) {
      length = wild_witness();
    } else {
      length = gray_server();
    }
    return conclude(length);
  }

 private:
  // The network may come back later than the machines, as after a migration.
  double freeze(const std::string& target) {
    const double length = dice_.magnitude(0.002, 4);
    const double late = dice_.one_of({0.0, 0.0, 0.3, 1.0, 4.0});
    add(0, length, "freeze", aim(target));
    if (late > 0 && dice_.chance(0.7)) {
      add(0, length + late, "isolate", aim("frozen"));
    } else if (late > 0) {
      add(0, length + late, "lag", aim("frozen") + "delay_ms = 1000\n");
      return length + late + 1;
    }
    return length + late;
  }

  // A minority can't hear the other servers, but its hosts can. So `recover` must refuse.
  double hasty_recover() {
    constexpr double kLength = 10;
    add(0, kLength, "isolate", aim("servers:100%@" + site_.name) + "from = \"servers\"\n");
    add(dice_.one_of({0.1, 1.0, 4.0}), -1, "recover", fmt::format("site = \"{}\"\n", site_.name));
    return kLength;
  }

  // All servers reboot, and one of the hosts that hand the time back has jumped meanwhile: by more
  // than any limit on width, and by so little that a readable span could cover both times.
  double wild_witness() {
    const double away = dice_.one_of({0.1, 1.0});
    const double by_ms = dice_.either_sign(dice_.magnitude(20, 120));
    add(0, away, "kill", aim("all-servers") + "reboot = true\n");
    add(away / 2, -1, "jump",
        fmt::format("{}clock = \"all\"\nby_ms = {}\n", aim("hosts:1@" + site_.name), by_ms));
    return away + kOperatorSeconds + shape_.short_era_wait();
  }

  // It is slow or half cut off, perhaps as one of the last two that run in its site.
  double gray_server() {
    const double length = dice_.one_of({2.0, 6.0, 15.0});
    if (site_.servers > 2 && dice_.chance(0.5))
      add(0, length, "kill", aim(fmt::format("servers:{}@{}", site_.servers - 2, site_.name)));
    const std::string target =
        dice_.one_of({"servers:1@", "servers:1@", "servers:100%@"}) + site_.name;
    if (dice_.chance(0.5)) {
      add(0, length, "lag", aim(target) + lag_keys(dice_));
    } else {
      const char* from = dice_.one_of({"servers", "servers", "hosts"});
      const char* direction = dice_.one_of({"both", "in", "out"});
      add(0, length, "isolate",
          fmt::format("{}from = \"{}\"\ndirection = \"{}\"\n", aim(target), from, direction));
    }
    return length;
  }

  const Shape::Site& site_ = shape_.site_with(1, dice_);
};

}  // namespace

double draw_mishap(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins) {
  return Mishap(shape, dice, ordeal, begins).draw();
}

}  // namespace sc::lab

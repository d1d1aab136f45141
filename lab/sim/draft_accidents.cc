// Accidents of operators and clouds: each takes away much that a node knew, at a moment when a time
// must be taken up or begun. They are drawn whole, since a part of one may lie outside the fault
// model.

#include <algorithm>

#include "protocol/cluster/last_era.h"
#include "protocol/cluster/silence.h"
#include "scenario/scenario.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

std::string disk_keys(std::string_view fate) { return fmt::format("disk = \"{}\"\n", fate); }

class Accident : Incident {
 public:
  using Incident::Incident;

  double draw(bool last) {
    const int kind = dice_.from(0, 9);
    double length = 0;
    if (ordeal_.faults.empty() && dice_.chance(0.15)) {
      length = era_from_backups();
    } else if (shape_.sites.size() > 1 && dice_.chance(shape_.waits_are_short() ? 0.4 : 0.1)) {
      length = blackout_but_for_one_site();
    } else if (kind <= 2 && last && shape_.servers > 1 && ordeal_.subtle_liars.empty()) {
      length = loss_for_good();
    } else if (kind == 8 && shape_.servers >= 3 && shape_.sites.size() > 1) {
      length = blackout_but_for_cut_off_servers();
    } else if (kind <= 3) {
      length = needless_recover();
    } else if (kind <= 7) {
      length = dice_.chance(0.3) ? outage_and_a_word() : all_servers_reboot();
    } else {
      length = blackout();
    }
    return conclude(length);
  }

 private:
  void reboot(double at, double lasts, const std::string& target, const std::string& more = "") {
    add(at, lasts, "kill", aim(target) + "reboot = true\n" + more);
  }
  // The files from `init` know of no frame that the date would have to pass.
  void vouch_that_no_host_survived(double at, bool on_init_disks = false) {
    add(at, -1, "recover",
        fmt::format("no_host_survived = true\ntrust_wall_clocks = {}\n", !on_init_disks));
    ordeal_.roster_changed = true;
  }
  static std::string down_for(double seconds) { return fmt::format("down_for_s = {}\n", seconds); }
  void step_walls(double at) {
    const std::string target = dice_.one_of({"all-servers", "servers:1", "hosts:100%"});
    add(at, -1, "jump", aim(target) + jump_keys("wall", dice_));
  }

  // Half of the servers or more are lost for good, and the operator says so. A site may be left
  // with one, which must then be believed, so it can't be a liar.
  double loss_for_good() {
    const int lost = dice_.chance(0.6) ? (shape_.servers + 1) / 2
                                       : dice_.from((shape_.servers + 1) / 2, shape_.servers - 1);
    const double at = dice_.one_of({1.0, 5.0, 40.0});
    add(0, -1, "kill", aim(fmt::format("servers:{}", lost)));
    const bool disturbed = dice_.chance(0.3);
    if (disturbed) add(at / 4, at / 4, dice_.one_of({"kill", "pause"}), aim("servers:1"));
    if (dice_.chance(0.2)) step_walls(at / 2);
    add(at, -1, "recover", !disturbed && dice_.chance(0.5) ? down_for(at) : "");
    return at + 3 + kOperatorSeconds + shape_.short_era_wait();
  }

  // The operator takes a passing fault for a disaster, and the servers can see that it is none.
  double needless_recover() {
    const int some = dice_.from(0, (shape_.servers - 1) / 2);
    if (some > 0) {
      const std::string target = dice_.chance(0.5) ? "steerer" : fmt::format("servers:{}", some);
      add(0, 7, dice_.one_of({"kill", "pause", "isolate"}), aim(target));
    }
    const double at = dice_.one_of({0.0, 0.1, 1.0});
    dice_.chance(0.5) ? vouch_that_no_host_survived(at) : add(at, -1, "recover", "");
    return 7;
  }

  // Only the hosts have the time, and something else is wrong as well.
  double all_servers_reboot() {
    const double away = dice_.one_of({0.1, 1.0, 5.0});
    std::string disk;
    if (!ordeal_.roster_changed && dice_.chance(0.5))
      disk = disk_keys(dice_.one_of({"old", "init"}));
    // Wall steps come first, while their targets still run.
    if (disk.empty() && dice_.chance(0.3)) step_walls(0);
    reboot(0, away, "all-servers", disk);
    double length = away;
    if (dice_.chance(0.3)) {
      length += dice_.one_of({0.5, 4.0});
      add(0, length, dice_.one_of({"isolate", "pause"}), aim("hosts:100%"));
    } else if (dice_.chance(0.4)) {
      vouch_that_no_host_survived(away + dice_.one_of({0.0, 0.1, 1.0}), disk == disk_keys("init"));
    } else if (shape_.hosts > 3) {
      const double at = dice_.between(0, away);
      // Only a sync as narrow as its own span shows a small jump, which takes three sound
      // neighbours.
      const Shape::Site& site = shape_.sites.front();
      if (site.hosts > 3 && dice_.chance(0.7)) {
        add(at, -1, "jump", aim("hosts:1@" + site.name) + jump_keys("all", dice_));
      } else {
        add(at, -1, "jump", aim("hosts:1") + gross_jump_keys(dice_));
      }
    }
    return length + kOperatorSeconds + shape_.short_era_wait();
  }

  // All servers stop, and the operator says when, before frames resume or after.
  double outage_and_a_word() {
    const double away = dice_.one_of({2.0, 10.0, 40.0});
    if (dice_.chance(0.5)) {
      add(0, away, "kill", aim("all-servers"));
    } else {
      const bool old = !ordeal_.roster_changed && dice_.chance(0.5);
      reboot(0, away, "all-servers", old ? disk_keys("old") : "");
    }
    const double at = away + dice_.one_of({0.5, 4.0, 8.0});
    if (dice_.chance(0.3)) add(at - 0.2, -1, "transfer", aim("servers:1"));
    add(at, -1, "recover", down_for(at));
    return at + 3 + kOperatorSeconds + shape_.short_era_wait();
  }

  // One site lives on, cut off. Its hosts can still read, so no era may begin without them.
  double blackout_but_for_one_site() {
    const Shape::Site& spared = *std::ranges::min_element(shape_.sites, {}, &Shape::Site::servers);
    const double length = shape_.waits_are_short() ? shape_.era_wait() + 4 : dice_.between(3, 10);
    add(0, length, "isolate", aim("site:" + spared.name));
    for (const Shape::Site& site : shape_.sites) {
      if (&site != &spared) reboot(0, dice_.between(0.1, 1), "site:" + site.name);
    }
    if (dice_.chance(0.7)) trouble_the_wait(length, &spared);
    return length + kOperatorSeconds + shape_.short_era_wait();
  }

  // The operator is right that no host survived, but doesn't know of servers that did.
  double blackout_but_for_cut_off_servers() {
    const Shape::Site& spared = *std::ranges::max_element(shape_.sites, {}, &Shape::Site::servers);
    const double length = dice_.between(4, 9);
    add(0, length, "isolate", aim("servers:100%@" + spared.name));
    reboot(0, dice_.between(0.1, 1), "hosts:100%");
    for (const Shape::Site& site : shape_.sites) {
      if (&site != &spared) reboot(0, dice_.between(0.1, 1), "servers:100%@" + site.name);
    }
    vouch_that_no_host_survived(dice_.between(1, 3));
    return length + kOperatorSeconds + shape_.short_era_wait();
  }

  // Every machine loses power. Then the cluster waits out all old spans, or the operator vouches.
  double blackout() {
    if (dice_.chance(0.3)) step_walls(0);
    for (const Shape::Site& site : shape_.sites)
      reboot(0, dice_.between(0.1, 1), "site:" + site.name);
    if (!shape_.waits_are_short()) {
      vouch_that_no_host_survived(3);
      return 4;
    }
    if (dice_.chance(0.7)) trouble_the_wait(shape_.era_wait(), nullptr);
    return 4 + shape_.era_wait();
  }

  // An era begins on the operator's word, and up to two more are waited for.
  // After the last blackout, the servers get disks that know of none.
  double era_from_backups() {
    const auto power_cut = [&](double at, const std::string& disks) {
      reboot(at, 0.5, "all-servers", disks);
      reboot(at, 0.5, "hosts:100%");
    };
    power_cut(0, "");
    vouch_that_no_host_survived(2);
    double at = dice_.one_of({6.0, 20.0});
    for (int waited = shape_.waits_are_short() ? dice_.from(0, 2) : 0; waited > 0; --waited) {
      power_cut(at, "");
      at += shape_.era_wait() + 6;
    }
    const std::string disk = disk_keys(dice_.one_of({"old", "init"}));
    power_cut(at, disk);
    if (shape_.waits_are_short() && dice_.chance(0.5)) return at + 4 + shape_.era_wait();
    vouch_that_no_host_survived(at + 2, disk == disk_keys("init"));
    // The date must pass what the hosts' files allow. Unless the operator vouches for the servers'
    // wall clocks, those must also catch up with the hosts'.
    return at + 4 + to_seconds(LastEra::kRenewal + kLongestSilence) +
           (disk == disk_keys("init") ? std::floor(2 * shape_.wall_error_s) : 0);
  }

  // Neither may shorten the wait for an era, and a restart may not begin it again.
  void trouble_the_wait(double length, const Shape::Site* spared) {
    const Shape::Site& site = *std::ranges::max_element(shape_.sites, {}, &Shape::Site::servers);
    const double at = 2 + dice_.magnitude(0.1, length / 2);
    if (dice_.chance(0.4) || site.servers < 3 || &site == spared) {
      add(at, dice_.one_of({0.0, 0.5}), "kill", aim("steerer"));
      return;
    }
    ordeal_.subtle_liars.insert(site.name);
    const std::string liar = aim("liar@" + site.name);
    add(at, -1, "transfer", liar);
    if (dice_.chance(0.5)) {
      add(at + 0.6, length / 4, "drift",
          liar + fmt::format("ppm = {}\n", dice_.magnitude(1e5, 1e7)));
    } else {
      add(at + 0.6, -1, "jump",
          liar + fmt::format("clock = \"all\"\nby_ms = {}\n", dice_.magnitude(1e3, 3.6e6)));
    }
  }
};

}  // namespace

double draw_accident(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins, bool last) {
  return Accident(shape, dice, ordeal, begins).draw(last);
}

}  // namespace sc::lab

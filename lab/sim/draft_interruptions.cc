// A pause, a stop or a restart at an instant that matters. Random faults seldom fall into the few
// milliseconds of a change or a count, so each of these begins one and then aims at it. Each is the
// only incident of its run, since it needs disks and clocks that nothing else has touched.

#include <fmt/ranges.h>

#include "sim/draft.h"

namespace sc::lab {
namespace {

// Servers and hosts are numbered in the order of their sites.
std::string numbered(char kind, int first, int last) {
  std::vector<std::string> names;
  for (int number = first; number <= last; ++number)
    names.push_back(fmt::format("{}{}", kind, number));
  return aim(fmt::format("nodes:{}", fmt::join(names, ",")));
}

std::string servers(int first, int last) { return numbered('s', first, last); }
std::string hosts(int first, int last) { return numbered('h', first, last); }

std::string wall_step(double by_s) {
  return fmt::format("clock = \"wall\"\nby_ms = {:g}\n", 1000 * by_s);
}

class Interruption : Incident {
 public:
  using Incident::Incident;

  double draw(Juncture juncture) { return conclude(length_of(juncture)); }

 private:
  double length_of(Juncture juncture) {
    switch (juncture) {
      case Juncture::change:
        return inside_a_change();
      case Juncture::unsaved_change:
        return unsaved_change();
      case Juncture::rival_changes:
        return rival_changes();
      case Juncture::count_of_hosts:
        return inside_a_count_of_hosts();
      case Juncture::freeze:
        return inside_a_freeze();
      case Juncture::recover:
        return inside_a_recover();
      case Juncture::first_round:
        return inside_an_eras_first_round();
      case Juncture::restore:
        break;
    }
    return restore_after_a_lead();
  }

  void reboot(double at, double lasts, const std::string& target, std::string_view disk = "kept") {
    add(at, lasts, "kill", fmt::format("{}reboot = true\ndisk = \"{}\"\n", target, disk));
  }
  void interrupt(double at, double lasts, const std::string& target) {
    dice_.chance(0.25) ? reboot(at, lasts, target)
                       : add(at, lasts, dice_.one_of({"pause", "kill"}), target);
  }
  void power_cut(double at, std::string_view disk) {
    reboot(at, 0.5, aim("all-servers"), disk);
    reboot(at, 0.5, aim("hosts:100%"));
  }
  void add_server(double at, double lasts) {
    add(at, lasts, "add-server", fmt::format("site = \"{}\"\n", shape_.sites.back().name));
  }
  double aftermath() const { return kOperatorSeconds + shape_.short_era_wait(); }

  double inside_a_change() {
    const double at = dice_.magnitude(0.001, 0.3);
    const double lasts = dice_.one_of({0.05, 0.5, 2.0, 6.0});
    const double undone = at + lasts + kOperatorSeconds;
    const int kind = dice_.from(0, 2);
    if (kind == 0) add_server(0, undone);
    if (kind == 1)
      add(0, undone, "regions", fmt::format("region = {}\n", draw_regions(shape_, dice_)));
    if (kind == 2) add(0, undone, "remove-server", aim(dice_.one_of({"steerer", "servers:1"})));
    interrupt(at, lasts, aim(dice_.one_of({"steerer", "steerer", "servers:60%", "all-servers"})));
    return undone + aftermath();
  }

  // The steerer's site is cut off with the operator, so only it hears of the change, its hosts too.
  void change_behind_a_cut(double lasts) {
    const std::string& site = shape_.sites.front().name;
    add(0, -1, "transfer", servers(1, 1));
    for (const Shape::Link& link : shape_.links)  // so that its rounds are easier to hit
      add(0.5, 2.5, "link", fmt::format("between = {}\ndelay_ms = 60\n", link.between));
    const double cut = 2 + dice_.between(0.03, 0.12);
    add(cut, 2 + lasts - cut, "isolate", aim("site:" + site) + "from = \"servers\"\n");
    // The command first waits a second for the servers that it can't reach.
    add(1, -1, "regions",
        fmt::format("region = {}\nsite = \"{}\"\n", draw_regions(shape_, dice_), site));
  }

  double unsaved_change() {
    change_behind_a_cut(6);
    return 8 + aftermath();
  }

  // One site's disks have a change that was never saved, and only one other keeps the change that
  // was. That one is last to return from a power cut, so until then only hosts know what is
  // missing.
  double rival_changes() {
    const int last = shape_.servers;
    change_behind_a_cut(10.2);
    add(8, -1, "remove-server", servers(4, 4));
    reboot(12, 0.5, servers(1, 3));
    reboot(12, 0.5, servers(4, last - 1), "old");
    reboot(12, dice_.one_of({2.0, 6.0, 20.0}), servers(last, last));
    return 32 + aftermath();
  }

  // A minority of the hosts has jumped alike while the servers were off, and votes first. The
  // others ask in time, but like a virtual machine, the paused servers lose their packets.
  double inside_a_count_of_hosts() {
    // The first count can end 0.95 s after the start.
    const double others_ask = 0.5 + dice_.between(0.7, 0.94);
    reboot(0, 0.5, aim("all-servers"));
    add(0.2, -1, "jump",
        fmt::format("{}clock = \"all\"\nby_ms = {}\n", hosts(1, 3),
                    dice_.either_sign(dice_.magnitude(20, 1000))));
    add(0, others_ask, "pause", hosts(4, shape_.hosts));
    const double at = others_ask - dice_.between(0, 0.05);
    const double lasts = dice_.one_of({0.5, 1.0, 3.0});
    add(at, lasts, dice_.one_of({"pause", "pause", "kill"}), servers(1, shape_.servers));
    if (dice_.chance(0.7)) add(at, lasts, "isolate", servers(1, shape_.servers));
    return others_ask + lasts + aftermath();
  }

  // A freeze ends with a step of the wall clock, and a step back hides it from whoever was away. Or
  // all servers freeze, after a restart in which they heard no host.
  double inside_a_freeze() {
    const double frozen = dice_.magnitude(0.005, 0.2);
    if (shape_.sites.size() > 1 && dice_.chance(0.3)) {
      add(0, 6, "isolate", aim("all-servers") + "from = \"hosts\"\n");
      add(1, 0.2, "kill", aim("all-servers"));
      add(dice_.between(2, 5), frozen, "freeze", aim("all-servers"));
      return 6 + aftermath();
    }
    const std::string target = dice_.chance(0.5) ? hosts(1, 1) : servers(1, 3);
    if (dice_.chance(0.5)) add(0, 4, "isolate", target);
    add(0, dice_.between(1.6, 3), dice_.one_of({"pause", "kill"}), target);
    add(1, frozen, "freeze", target);
    add(1.5, -1, "jump", target + wall_step(-frozen * dice_.between(1.1, 3)));
    return 4 + aftermath();
  }

  // The last server is paused before it has acted on the operator's word. When it wakes, the others
  // are back and have made a change.
  double inside_a_recover() {
    add(0, 12, "pause", servers(2, shape_.servers));
    add(5, -1, "recover", "");
    const double at = 5 + dice_.between(0.9, 1.4);  // it would act after 1.5 s
    add(at, 20 - at, "pause", servers(1, 1));
    add(at, dice_.one_of({20.0, 20.5, 24.0}) - at, "isolate", servers(1, 1));
    add_server(16, 10);
    return 26 + aftermath();
  }

  // The wait for an era ends during a pause. If that era led the date, a backup would fall behind
  // it.
  double inside_an_eras_first_round() {
    power_cut(0, "kept");
    add(2, -1, "recover", "no_host_survived = true\n");
    const double at = dice_.between(6, shape_.readable_s);
    const double lasts = 40;
    const double steerer_at = at + dice_.between(0, 0.1);
    add(4, -1, "transfer", servers(1, 1));
    add(at, lasts, "pause",
        servers(2, dice_.chance(0.7) ? shape_.servers / 2 + 1 : shape_.servers));
    add(steerer_at, at + lasts - steerer_at, "pause", servers(1, 1));
    const double again = at + lasts + dice_.one_of({8, 20});
    power_cut(again, "old");
    add(again + 2, -1, "recover", "no_host_survived = true\ntrust_wall_clocks = true\n");
    return again + 4 + aftermath();
  }

  // Stamps lead all wall clocks, and after a power cut only one disk says so. The other servers
  // catch up from it, and it may then lose power again.
  double restore_after_a_lead() {
    const std::string step = wall_step(-dice_.magnitude(60, 3000));
    add(0, -1, "jump", aim("all-servers") + step);
    add(0, -1, "jump", aim("hosts:100%") + step);
    const double at = dice_.one_of({1.0, 15.0});
    reboot(at, 0.5, aim("hosts:100%"));
    reboot(at, 0.5, servers(1, 1));
    reboot(at, 0.5, servers(2, shape_.servers), dice_.one_of({"old", "empty"}));
    if (dice_.chance(0.7)) reboot(at + dice_.between(5, 9), shape_.era_wait(), servers(1, 1));
    return at + 9 + shape_.era_wait() + aftermath();
  }
};

}  // namespace

Ordeal draw_interruption(const Shape& shape, Juncture juncture, Dice& dice) {
  Ordeal ordeal;
  const double begins = dice.between(3, 4);
  ordeal.healed_s = Interruption(shape, dice, ordeal, begins).draw(juncture);
  return ordeal;
}

}  // namespace sc::lab

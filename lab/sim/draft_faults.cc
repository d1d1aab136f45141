// Faults come in episodes. Within one they overlap freely, as far as the fault model allows, and
// the calm after it gives back what the model rations.

#include <fmt/ranges.h>

#include <algorithm>

#include "scenario/scenario.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

constexpr double kCalmSeconds = 3;

struct Victims {
  std::string target;
  int servers = 0;  // at most
  bool hosts = false;
};

class Episode {
 public:
  Episode(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins, bool last)
      : shape_(shape),
        dice_(dice),
        ordeal_(ordeal),
        begins_(begins),
        length_(dice.one_of({0.5, 2.0, 2.0, 5.0, 5.0, 15.0}) * (dice.chance(0.02) ? 6 : 1)),
        lone_clock_(dice.one_of({"counter", "witness"})),
        last_episode_(last),
        fewest_(last ? 2 : 3) {}

  // Returns when it is over.
  double draw() {
    const int kind = dice_.from(0, 19);
    if (kind <= 5) wild_servers();
    if (kind >= 17) power_cut();
    for (int left = dice_.from(1, 7); left > 0; --left) {
      if (wild_hosts_ > 0 || caught_liar_ || dice_.chance(wild_ ? 0.7 : 0.3)) {
        harmless_to_servers();
      } else {
        wild_ || dice_.chance(0.7) ? outage() : upset();
      }
    }
    return conclude();
  }

 private:
  // Returns when the episode is over.
  double conclude() {
    const int members = shape_.servers - removed_;
    const int untrusted = lost_clocks_ + lost_disks_;
    const bool unlinked =
        lost_clocks_ > 0 && (2 * untrusted >= members ||
                             lost_clocks_ + (wild_ ? 2 : 1) >= fewest_in_a_site() - removed_);
    ordeal_.unlinked |= unlinked;
    ordeal_.stepped_walls |= stepped_walls_;
    ordeal_.openings.push_back({begins_, length_, wild_hosts_ == 0 && !caught_liar_});
    return begins_ + length_ +
           (unlinked || liar_in_a_pair_ ? kOperatorSeconds + shape_.short_era_wait() : 0);
  }

  void add_at(double at, double lasts, std::string_view action, const std::string& keys) {
    ordeal_.faults.push_back(fault_text(at, lasts, action, keys));
    ordeal_.roster_changed |=
        action.ends_with("-server") || action == "anchor-sites" || action == "regions";
  }

  // Many begin just after the one before, while the cluster is still busy with that.
  void add(std::string_view action, const std::string& keys, bool lasting = true) {
    const double soon = last_ + dice_.one_of({0.0, 0.005, 0.05, 0.3}) * dice_.between(0.8, 1.2);
    last_ = dice_.chance(0.5) && soon < length_ ? soon : dice_.between(0, length_);
    const double left = length_ - last_;
    const double lasts =
        dice_.chance(0.3) ? left : std::min(dice_.magnitude(0.002, std::max(length_, 10.0)), left);
    add_at(begins_ + last_, lasting ? lasts : -1, action, keys);
  }

  const Shape::Site& any_site() { return shape_.sites[dice_.from(0, count(shape_.sites) - 1)]; }
  static int count(const auto& items) { return static_cast<int>(items.size()); }

  int fewest_in_a_site() const {
    int fewest = shape_.servers;
    for (const Shape::Site& site : shape_.sites) {
      if (site.anchored) fewest = std::min(fewest, site.servers);
    }
    return fewest;
  }

  Victims servers() {
    const Shape::Site& site = any_site();
    const int some = dice_.from(1, shape_.servers);
    switch (dice_.from(0, 9)) {
      case 0:
        return {"all-servers", shape_.servers + 1};
      case 1:
        return {fmt::format("servers:{}", some), some};
      case 2:
        return {fmt::format("servers:100%@{}", site.name), site.servers + 1};
      case 3:
      case 4:
        return {"servers:1", 1};
      case 5:
      case 6:
        return {site.anchored ? "anchor@" + site.name : "steerer", 1};
      default:
        return {"steerer", 1};
    }
  }

  Victims anyone() {
    const Shape::Site& site = any_site();
    switch (dice_.from(0, 9)) {
      case 0:
        return {"site:" + site.name, site.servers + 1, true};
      case 1:
        return {"steerer-site",
                std::ranges::max(shape_.sites, {}, &Shape::Site::servers).servers + 1, true};
      case 2:
        return {dice_.one_of({"hosts:1", "hosts:50%"}), 0, true};
      default:
        return servers();
    }
  }

  // Time survives while one server keeps its clock, or else all hosts do.
  bool may_lose_clocks(const Victims& victims) {
    const int lost = lost_clocks_ + victims.servers;
    const bool hosts = hosts_lost_clocks_ || victims.hosts;
    if (hosts && lost >= shape_.servers - removed_) return false;
    lost_clocks_ = lost;
    hosts_lost_clocks_ = hosts;
    return true;
  }

  // What a majority saved survives while only a minority lose their disks.
  bool may_lose_disks(const Victims& victims) {
    if (2 * (lost_disks_ + victims.servers) >= shape_.servers - removed_) return false;
    lost_disks_ += victims.servers;
    return true;
  }

  void isolate(const std::string& keys) {
    add("isolate", keys + fmt::format("direction = \"{}\"\n", dice_.one_of({"both", "in", "out"})));
  }

  void outage() {
    upsets_ = true;
    const Victims victims = anyone();
    std::string keys = aim(victims.target);
    const int kind = dice_.from(0, 9);
    if (kind <= 1) {
      add("pause", keys);
    } else if (kind <= 4) {
      isolate(keys);
    } else {
      if (dice_.chance(0.5) && may_lose_disks(victims))
        keys += fmt::format("disk = \"{}\"\n",
                            dice_.one_of({"empty", "old", "old", "torn", "corrupt"}));
      if (dice_.chance(0.4) && may_lose_clocks(victims)) keys += "reboot = true\n";
      add("kill", keys);
    }
  }

  void upset() {
    upsets_ = true;
    const int kind = dice_.from(0, 9);
    const Victims victims = kind <= 3 ? anyone() : servers();
    const std::string keys = aim(victims.target);
    if (kind <= 2 && may_lose_clocks(victims)) {
      jump(keys, lone_clock_);
    } else if (kind == 3 && may_lose_clocks(victims)) {
      add("suspend", keys);
    } else if (kind == 4) {
      add("bad-disk", keys);
    } else if (kind == 5) {
      add("transfer", aim("servers:1"), false);
    } else if (kind <= 7 && !added_) {
      added_ = true;
      add("add-server", fmt::format("site = \"{}\"\n", any_site().name));
    } else if (may_remove()) {
      ++removed_;
      add("remove-server", aim(dice_.one_of({"steerer", "servers:1"})));
    }
  }

  bool may_remove() const {
    const int left = shape_.servers - removed_ - 1;
    return left > 2 * lost_disks_ && (!hosts_lost_clocks_ || left > lost_clocks_);
  }

  void jump(const std::string& keys, std::string_view clock) {
    add("jump", keys + jump_keys(clock, dice_), false);
  }

  void run_wild(const std::string& keys, double least_times_bound) {
    if (dice_.chance(0.5)) {
      add("jump", keys + jump_keys("all", dice_), dice_.chance(0.3));  // and perhaps back again
      return;
    }
    // Rates near the bound are the hardest to tell from sound ones.
    const double most = dice_.one_of({8.0 * shape_.oscillator_ppm, 200'000.0});
    const double ppm =
        dice_.either_sign(dice_.magnitude(least_times_bound * shape_.oscillator_ppm, most));
    add("drift", fmt::format("{}ppm = {}\n", keys, ppm));
  }

  // These leave every server running, and in touch with its site.
  void harmless_to_servers() {
    const int kind = dice_.from(0, 9);
    if (kind <= 3 && !shape_.links.empty()) {
      trouble_link(shape_.links[dice_.from(0, count(shape_.links) - 1)]);
    } else if (kind <= 4) {
      step_walls(servers_may_step() ? anyone() : Victims{"hosts:50%"});
    } else if (kind == 5) {
      add("storm", aim(servers().target) + "requests_per_s = 2000\n");
    } else if (kind == 6) {
      const std::string keys = aim(servers().target);
      add("slow-disk", fmt::format("{}fsync_ms = {}\n", keys, dice_.one_of({50, 300, 1000})));
    } else if (kind == 7 && shape_.sites.size() > 1 && dice_.chance(0.6)) {
      move_anchors();
    } else if (kind == 7) {
      dice_.chance(0.5) ? add("rotate-keys", "", false) : change_regions();
    } else if (kind == 8 && host_may_run_wild() && may_lose_clocks({.hosts = true})) {
      wild_hosts();
    } else {
      const std::string keys = aim(servers().target);
      if (!wild_)
        add("drift", fmt::format("{}ppm = {}\n", keys, dice_.either_sign(shape_.oscillator_ppm)));
    }
  }

  // A server that covers a step has lost its time. It would take it from three wrong hosts, and it
  // can't catch a liar before the next one of its site.
  bool servers_may_step() const { return wild_hosts_ < 3 && (!caught_liar_ || last_episode_); }
  bool host_may_run_wild() const {
    return !ordeal_.unlinked && !upsets_ && (wild_hosts_ < 2 || !servers_stepped_);
  }

  void step_walls(const Victims& victims) {
    jump(aim(victims.target), "wall");
    stepped_walls_ = true;
    servers_stepped_ |= victims.servers > 0;
  }

  // Only a sync as narrow as its own span can set one right, so no server is stopped afterwards.
  void wild_hosts() {
    const int hosts = wild_hosts_ == 0 ? dice_.from(1, 2) : 1;
    wild_ = true;
    wild_hosts_ += hosts;
    run_wild(aim(fmt::format("hosts:{}", hosts)), 1.01);
    if (servers_may_step() && dice_.chance(0.5)) step_walls(servers());
  }

  void move_anchors() {
    std::vector<std::string> sites;
    for (const Shape::Site& site : shape_.sites) {
      if (site.servers > 0 && dice_.chance(0.4)) sites.push_back(site.name);
    }
    const std::string count =
        dice_.one_of({"", "anchors_per_site = 3\n", "anchors_per_site = 5\n"});
    add("anchor-sites", fmt::format("sites = {}\n{}", sites, count));
  }

  void change_regions() {
    add("regions", fmt::format("region = {}\n", draw_regions(shape_, dice_)));
  }

  void trouble_link(const Shape::Link& link) {
    const std::string keys = fmt::format("between = {}\n", link.between);
    const int kind = dice_.from(0, 3);
    if (kind <= 1 || link.disproved) {
      add("cut", fmt::format("{}one_way = {}\n", keys, dice_.chance(0.4)));
    } else if (kind == 2) {
      add("link", fmt::format("{}delay_ms = {}\n", keys, draw_delays(link, dice_)));
    } else {
      add("link", keys + dice_.one_of({"loss_percent = 40\n", "jitter_ms = 50\n"}));
    }
  }

  // One liar to a site, in one site or several. Anything may befall the sites without one.
  void wild_servers() {
    const Shape::Site* drawn = &shape_.site_with(fewest_, dice_);
    if (drawn->servers < fewest_) return;
    wild_ = true;
    if (dice_.chance(0.4)) {
      wild_server(*drawn, dice_.one_of({"steerer", "servers:1"}));
      return;
    }
    wild_server(*drawn, "servers:1@" + drawn->name);
    const double share = dice_.one_of({0.4, 1.0});
    for (const Shape::Site& site : shape_.sites) {
      if (&site == drawn || site.servers == 0 || !dice_.chance(share)) continue;
      if (site.servers >= fewest_ && dice_.chance(0.7)) {
        wild_server(site, "servers:1@" + site.name);
      } else {
        stop(aim(dice_.one_of({"site:", "servers:100%@", "servers:1@"}) + site.name));
      }
    }
  }

  void stop(const std::string& keys) {
    dice_.chance(0.5) ? add(dice_.one_of({"kill", "pause"}), keys) : isolate(keys);
  }

  // A new oscillator has only its peers to go by, and the liar is among them.
  void bring_newcomer(const Shape::Site& site, const std::string& keys) {
    if (!added_ && dice_.chance(0.3)) {
      added_ = true;
      add("add-server", fmt::format("site = \"{}\"\n", site.name));
    } else if (may_lose_clocks({.servers = 1})) {
      add("kill", keys + "reboot = true\n");
    }
  }

  // Nobody is left beside the liar to outvote it.
  void leave_alone(const Shape::Site& site) {
    upsets_ = true;
    const std::string others = aim("others@" + site.name);
    const double at = begins_ + dice_.one_of({0.0, dice_.between(0, length_ / 2)});
    const double lasts = begins_ + length_ - at;
    const int kind = dice_.from(0, 5);
    if (kind <= 1) {
      add_at(at, lasts, "isolate", aim("rack@" + site.name));
    } else if (kind == 2 && may_lose_clocks({.servers = site.servers})) {
      add_at(at, lasts, "kill", others + "reboot = true\n");
    } else {
      add_at(at, lasts, dice_.one_of({"kill", "pause", "isolate"}), others);
    }
  }

  void wild_server(const Shape::Site& site, const std::string& bystander) {
    const bool alone = site.servers == fewest_ || dice_.chance(0.5);
    upsets_ |= site.servers - (alone ? 0 : 1) == 2;  // the servers can set no wild host right
    liar_in_a_pair_ |= site.servers == 2;
    const bool fresh = !ordeal_.subtle_liars.contains(site.name);
    // Where a liar is sure to be caught and started afresh, the next may be any server.
    if (fresh && alone && site.servers >= 3 && dice_.chance(0.3)) {
      caught_liar_ = true;
      const std::string keys =
          aim((site.anchored && dice_.chance(0.5) ? "anchor@" : "servers:1@") + site.name);
      add("jump", keys + gross_jump_keys(dice_), false);
      if (servers_may_step() && dice_.chance(0.5)) step_walls(servers());
      return;
    }
    ordeal_.subtle_liars.insert(site.name);
    const std::string liar = aim("liar@" + site.name);
    if (dice_.chance(0.3)) add("transfer", liar, false);
    for (int left = dice_.one_of({1, 1, 1, 2, 4}); left > 0; --left) run_wild(liar, 1.01);
    if (dice_.chance(0.4)) {
      leave_alone(site);
      return;
    }
    if (alone) return;
    const std::string other = dice_.chance(0.4) ? liar : aim(bystander);
    dice_.chance(0.6) ? stop(other) : bring_newcomer(site, other);
  }

  // Many servers lose power just after a change of membership, often with their disks behind.
  void power_cut() {
    upsets_ = true;
    const int hit = dice_.chance(0.6) ? shape_.servers + 1 : dice_.from(1, shape_.servers);
    const double cut = dice_.between(0.1, 0.4);
    const double back = dice_.between(0, length_ - cut);
    if (dice_.chance(0.7)) {
      const std::string keys = aim(dice_.one_of({"all-servers", "servers:60%"}));
      const bool slow = dice_.chance(0.5);
      add_at(begins_, cut, slow ? "slow-disk" : "bad-disk",
             slow ? keys + "fsync_ms = 300\n" : keys);
    }
    added_ = !may_remove() || dice_.chance(0.5);
    removed_ += added_ ? 0 : 1;
    add_at(begins_, length_ + 1, added_ ? "add-server" : "remove-server",
           added_ ? fmt::format("site = \"{}\"\n", any_site().name) : aim("servers:1"));
    lost_clocks_ += hit;
    add_at(begins_ + cut, back, "kill", aim(fmt::format("servers:{}", hit)) + "reboot = true\n");
  }

  const Shape& shape_;
  Dice& dice_;
  Ordeal& ordeal_;
  double begins_;
  double length_;
  const char* lone_clock_;  // if both of a node's clocks jumped, neither could vouch
  bool last_episode_;
  // Servers that run in a liar's site. Two never learn which of them it was, so neither may be left
  // alone afterwards.
  int fewest_;
  bool stepped_walls_ = false;
  bool servers_stepped_ = false;
  double last_ = 0;
  int lost_clocks_ = 0;
  int lost_disks_ = 0;
  int removed_ = 0;
  bool hosts_lost_clocks_ = false;
  bool added_ = false;
  bool wild_ = false;  // a server or a host
  int wild_hosts_ = 0;
  bool liar_in_a_pair_ = false;  // which may drop its time, and leave the site to its hosts
  bool caught_liar_ = false;     // which must be, before the next server of its site may lie
  bool upsets_ = false;          // of servers, outages among them
};

}  // namespace

Ordeal draw_faults(const Shape& shape, Dice& dice) {
  Ordeal ordeal;
  double begins = dice.between(0, 2) + dice.one_of({0, 3});
  for (int left = dice.from(1, 3); left > 0; --left) {
    if (shape.accident_prone && dice.chance(0.7)) {
      ordeal.healed_s = draw_accident(shape, dice, ordeal, begins, left == 1);
    } else if (!shape.links.empty() && dice.chance(0.2)) {
      ordeal.healed_s = draw_cut_off(shape, dice, ordeal, begins);
    } else if (dice.chance(0.2)) {
      ordeal.healed_s = draw_mishap(shape, dice, ordeal, begins);
    } else {
      ordeal.healed_s = Episode(shape, dice, ordeal, begins, left == 1).draw();
    }
    begins = ordeal.healed_s + kCalmSeconds;
  }
  // A step that nobody can test may end the era, and the operator acts only once faults are over.
  if (ordeal.stepped_walls) ordeal.healed_s += kOperatorSeconds + shape.short_era_wait();
  if (ordeal.unlinked || ordeal.roster_changed) ordeal.healed_s += kResumeSeconds;
  return ordeal;
}

}  // namespace sc::lab

#include "sim/draft.h"
#include "protocol/recovery/saved_horizon.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/time/rates.h"
#include "protocol/steering/frame.h"
#include "scenario/nodes.h"

namespace sc::lab {
namespace {

constexpr double kCalmEndSeconds = 6;
constexpr double kAimedShare = 0.15;

Shape::Regions draw_sites_of_regions(const Shape& shape, Dice& dice) {
  std::array<std::vector<std::string>, 3> members;  // of each region, then of none
  for (const Shape::Site& site : shape.sites) {
    if (site.servers > 0) members.at(dice.one_of({0, 0, 0, 1, 1, 2})).push_back(site.name);
  }
  return {members[0], members[1]};
}

constexpr double kRemoteShare = 0.1;  // of the seeds, whose hosts also make remote reads

std::string regions_text(const Shape& shape, const Shape::Regions& members) {
  std::vector<std::string> regions;
  for (size_t i = 0; i < members.size(); ++i) {
    if (!members.at(i).empty())
      regions.push_back(fmt::format(R"({{name = "{}", sites = {}}})",
                                    shape.name(fmt::format("r{}", i + 1)), members.at(i)));
  }
  return fmt::format("[{}]", fmt::join(regions, ", "));
}

// Writes one table of the file at a time, and notes what later ones depend on.
class Drafter {
 public:
  explicit Drafter(uint64_t seed) : seed_(seed), dice_(random_for(seed, "swarm")) {
    if (Dice aims(random_for(seed, "juncture")); aims.chance(kAimedShare))
      juncture_ = static_cast<Juncture>(aims.from(0, static_cast<int>(Juncture::restore)));
  }

  Draft draw() {
    juncture_ ? draw_shape_for(*juncture_) : draw_shape();
    for (const Shape::Site& site : shape_.sites) {
      shape_.servers += site.servers;
      shape_.hosts += site.hosts;
    }
    write_settings();
    const size_t end_of_settings = text_.size();
    for (const Shape::Site& site : shape_.sites) write_site(site);
    for (size_t b = 0; b < shape_.sites.size(); ++b) {
      for (size_t a = 0; a < b; ++a) write_link(shape_.sites[a], shape_.sites[b]);
    }
    write_machines();
    Ordeal ordeal =
        juncture_ ? draw_interruption(shape_, *juncture_, dice_) : draw_faults(shape_, dice_);
    for (std::string& fault : draw_partial_faults(seed_, shape_, ordeal))
      ordeal.faults.push_back(std::move(fault));
    text_.insert(end_of_settings, draw_voters(seed_, shape_));
    write_expectations();
    text_ += draw_utc(seed_, shape_, ordeal.healed_s);
    shape_.regions = draw_sites_of_regions(shape_, dice_);
    if (!juncture_ && !draw_site_fault(seed_, shape_, ordeal)) draw_outage(seed_, shape_, ordeal);
    const std::string regions = regions_text(shape_, shape_.regions);
    return {fmt::format("name = \"swarm-{0}\"\nduration_s = {1}\nseed = {0}\nregion = {2}\n{3}",
                        seed_, std::ceil(ordeal.healed_s + kCalmEndSeconds), regions, text_),
            ordeal.faults};
  }

 private:
  void table(std::string_view title) { text_ += fmt::format("\n{}\n", title); }
  void key(std::string_view name, const auto& value) {
    text_ += fmt::format("{} = {}\n", name, value);
  }
  void key_at_times(double share, std::string_view name, std::initializer_list<double> values) {
    if (dice_.chance(share)) key(name, dice_.one_of(values));
  }

  void add_sites(int count, int fewest_hosts, int most_hosts) {
    for (int i = 0; i < count; ++i) {
      shape_.sites.push_back({shape_.name(std::string(1, static_cast<char>('a' + i))), 0,
                              dice_.from(fewest_hosts, most_hosts)});
    }
  }

  // Any number of servers, anywhere.
  void draw_odd_sites() {
    const int servers =
        dice_.chance(0.003) ? 50 : dice_.one_of({1, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 9, 12});
    const int sites = dice_.one_of({1, 1, 2, 2, 3, 3, 4, 5});
    add_sites(sites, 1, 3);
    shape_.sites[0].hosts += 2;
    const bool even = dice_.chance(0.5);
    // Hosts that outlive every server make the hardest accidents.
    const int served = shape_.accident_prone && sites > 1 && dice_.chance(0.5) ? sites - 1 : sites;
    for (int i = 0; i < servers; ++i)
      ++shape_.sites[even ? i % served : dice_.from(0, served - 1)].servers;
  }

  void draw_shape() {
    shape_.accident_prone = dice_.chance(0.2);
    if (dice_.chance(0.01)) {  // sites of the real size
      add_sites(dice_.one_of({1, 2, 3, 3}), 24, 48);
      for (Shape::Site& site : shape_.sites) site.servers = 12;
    } else if (dice_.chance(0.2)) {  // the smallest that the manual advises
      add_sites(dice_.one_of({1, 2, 3, 3}), 3, 4);
      for (Shape::Site& site : shape_.sites) site.servers = 3;
    } else {
      draw_odd_sites();
    }
    longest_trip_ms_ = dice_.one_of({0.2, 2.0, 2.0, 8.0, 16.0, 60.0});
  }

  // These runs also bring the longest names and the largest rosters.
  void draw_shape_for(Juncture juncture) {
    if (dice_.chance(0.3)) shape_.name_length = kLongestName;
    const bool largest = juncture == Juncture::change && dice_.chance(0.02);
    int sites = dice_.from(juncture == Juncture::unsaved_change ? 3 : 1, 3);
    if (juncture == Juncture::rival_changes) sites = 3;  // so that seven eighths are not all
    if (largest) sites = 5;
    const int hosts = juncture == Juncture::count_of_hosts ? 10 : 4;
    add_sites(sites, hosts, hosts + 2);
    // The last seat is for the server that the change may add.
    for (Shape::Site& site : shape_.sites)
      site.servers = largest ? static_cast<int>(kMostServers - 1) / sites : 3;
    longest_trip_ms_ = dice_.one_of({0.2, 2.0});
  }

  void write_settings() {
    table("[settings]");
    const bool awaits_an_era = juncture_ >= Juncture::first_round;
    shape_.oscillator_ppm = awaits_an_era ? 100 : dice_.one_of({100, 100, 100, 20, 500});
    key("oscillator_ppm", shape_.oscillator_ppm);
    // A low limit makes refusals, and the wait for a new era, happen within seconds.
    const bool low_limit =
        awaits_an_era || (longest_trip_ms_ <= 2 && shape_.oscillator_ppm >= 100 &&
                          dice_.chance(shape_.accident_prone ? 0.8 : 0.15));
    const double refuse_ms = low_limit ? 3 + shape_.oscillator_ppm / 100.0 : 250;
    if (low_limit) key("refuse_ms", refuse_ms);
    shape_.readable_s = refuse_ms * 1000 / (2.5 * shape_.oscillator_ppm);
    if (dice_.chance(0.5)) {
      const int bits = dice_.one_of({15, 16, 31, 32});
      key("first_counter", (int64_t{1} << bits) - dice_.one_of({1, 2, 3, 5, 100}));
    }
    key_at_times(0.15, "frame_ms", {20, 100});
    key_at_times(0.15, "poll_ms", {50, 400});
    key_at_times(0.3, "anchors_per_site", {3, 4, 5, 12});
    const bool all = dice_.chance(0.7);
    std::vector<std::string> anchored;
    for (Shape::Site& site : shape_.sites) {
      site.anchored = site.servers > 0 && (all || anchored.empty() || dice_.chance(0.3));
      if (site.anchored) anchored.push_back(site.name);
    }
    if (!all) key("anchor_sites", anchored);
  }

  void write_odds(const std::string& prefix) {
    key_at_times(0.4, prefix + "loss_percent", {0.1, 1, 3});
    key_at_times(0.3, prefix + "duplicate_percent", {1, 20});
    key_at_times(0.3, prefix + "replay_percent", {1, 10});
  }

  void write_site(const Shape::Site& site) {
    table("[[site]]");
    key("name", fmt::format("\"{}\"", site.name));
    key("servers", site.servers);
    key("hosts", site.hosts);
    key("lan_delay_ms", dice_.one_of({0.0, 0.005, 0.02, 0.05}));
    key("lan_jitter_ms", dice_.one_of({0.0, 0.002, 0.01, 0.05}));
    write_odds("lan_");
  }

  void write_link(const Shape::Site& a, const Shape::Site& b) {
    Shape::Link link{fmt::format(R"(["{}", "{}"])", a.name, b.name)};
    link.round_trip_ms = longest_trip_ms_ * dice_.one_of({0.0, 0.1, 0.5, 1.0, 1.0});
    link.floor_ms = link.round_trip_ms * dice_.one_of({0.0, 0.0, 0.0, 0.25, 0.5});
    table("[[link]]");
    key("between", link.between);
    key("delay_ms", draw_delays(link, dice_));
    link.disproved = !juncture_ && dice_.chance(0.03);
    // Beyond the jitter too, which would hide it from a round trip.
    const double declared_ms =
        link.disproved ? link.round_trip_ms * dice_.one_of({0.5, 1.0, 5.0}) + 5 : link.floor_ms;
    if (declared_ms > 0) key("floor_ms", fmt::format("{:g}", declared_ms));
    key_at_times(0.5, "jitter_ms", {0.01, 0.1, 0.3});
    write_odds("");
    shape_.links.push_back(link);
  }

  void write_machines() {
    table("[clocks]");
    key("drift_ppm", shape_.oscillator_ppm);
    key("pattern", dice_.one_of({R"("uniform")", R"("extremes")", R"("flip")", R"("flip")"}));
    const int wall_error_ms = dice_.one_of({0, 50, 50, 100'000});
    key("wall_error_ms", wall_error_ms);
    shape_.wall_error_s = wall_error_ms / 1000.0;
    table("[load]");
    key("stamps_per_s", 200);
    key("zipf", 1.1);
    key("commit_wait_percent", 5);
    key("scopes", dice_.chance(0.8));
    if (Dice remote(random_for(seed_, "remote reads")); remote.chance(kRemoteShare)) {
      key("remote_reads_per_s", remote.one_of({0.5, 2.0, 10.0}));
      key("remote_timeout_ms",
          std::ceil(2 * longest_trip_ms_) + remote.one_of({5, 150, 1000, 10'000}));
    }
    table("[machines]");
    key("reply_us", dice_.one_of({0, 4}));
    key("control_us", dice_.one_of({0, 5, 30}));
    key("fsync_ms", dice_.one_of({0.05, 2.0, 10.0}));
    key("start_spread_ms", dice_.one_of({0, 100, 100, 1000}));
  }

  // The limits that bind most reads come from the network. These two are for where a known defect
  // breaks those: a host may be two links from an anchor, and a second of drift from its last news.
  void write_expectations() {
    const double drift_ms =
        drift_bound_ppm(shape_.oscillator_ppm, shape_.oscillator_ppm * 3 / 2) / 1000;
    const double usual_ms =
        std::ceil((shape_.links.empty() ? 0 : longest_trip_ms_) + drift_ms + 0.6);
    table("[expect]");
    key("settled", true);
    key("leeway", true);
    key("network_limit", true);
    key("max_stall_s", 3);
    key("calm_width_factor", 2);
    key("final_half_width_ms", usual_ms);
    key("max_half_width_ms", usual_ms + 2);
  }

  uint64_t seed_;
  Dice dice_;
  Shape shape_;
  std::optional<Juncture> juncture_;
  double longest_trip_ms_ = 0;
  std::string text_;
};

}  // namespace

std::string Draft::text() const { return fmt::format("{}{}", head, fmt::join(faults, "")); }

const Shape::Site& Shape::site_with(int least, Dice& dice) const {
  const Site& drawn = sites[dice.from(0, static_cast<int>(sites.size()) - 1)];
  return drawn.servers >= least ? drawn : *std::ranges::max_element(sites, {}, &Site::servers);
}

std::string Shape::name(std::string_view stem) const {
  return fmt::format("{:x<{}}", stem, name_length);
}

double Shape::era_wait() const {
  return 1.05 * (readable_s + to_seconds(kLongestHold)) + to_seconds(SavedHorizon::kAhead);
}

// One that waits for a steerer must not spill into the calm.
std::string fault_text(double at, double lasts, std::string_view action, const std::string& keys) {
  return fmt::format("\n[[fault]]\nat_s = {:.3f}\ndo = \"{}\"\n{}{}until_s = {:.3f}\n", at, action,
                     keys, lasts < 0 ? "" : fmt::format("for_s = {:.3f}\n", lasts), at + 0.5);
}

std::string aim(const std::string& target) { return fmt::format("target = \"{}\"\n", target); }

std::string jump_keys(std::string_view clock, Dice& dice) {
  const double largest_ms = dice.one_of({1.0, 3'600'000.0});
  const double by_ms = dice.either_sign(dice.magnitude(0.01, largest_ms));
  return fmt::format("clock = \"{}\"\nby_ms = {}\n", clock, by_ms);
}

std::string lag_keys(Dice& dice) {
  const double delay_ms = dice.magnitude(0.1, 100);
  return fmt::format("delay_ms = {}\njitter_ms = {}\n", delay_ms, dice.one_of({0.0, 0.5, 5.0}));
}

std::string gross_jump_keys(Dice& dice) {
  const double by_ms = dice.either_sign(dice.magnitude(1000, 3'600'000));
  return fmt::format("clock = \"all\"\nby_ms = {}\n", by_ms);
}

std::string draw_delays(const Shape::Link& link, Dice& dice) {
  const double slack = link.round_trip_ms - 2 * link.floor_ms;
  const double there = link.floor_ms + slack * dice.one_of({0.0, 0.0, 0.25, 0.5, 1.0, 1.0});
  return fmt::format("[{:g}, {:g}]", there, std::max(link.round_trip_ms - there, 0.0));
}

std::string draw_regions(const Shape& shape, Dice& dice) {
  return regions_text(shape, draw_sites_of_regions(shape, dice));
}

Draft draw_scenario(uint64_t seed) {
  constexpr double kShareOfJumps = 0.08;
  if (seed > kLastPinnedSeed && Dice(random_for(seed, "lists")).chance(kShareOfJumps))
    return draw_jumps(seed);
  return Drafter(seed).draw();
}

}  // namespace sc::lab

#include "protocol/recovery/decision.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

namespace sc {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// The power failed at this time, with default settings and a saved horizon 50 s ahead.
constexpr ClusterTime kCut{1'800'000'000s};
constexpr Duration kBound = 1061s + 250ms;  // after the cut: 50 s, and all that could be read
constexpr Duration kWait = 1032s + 460ms;
constexpr Duration kOldLead = 1122s + 150ms;
constexpr Duration kSettling = 1750ms;  // after a word, until the date has passed the last read

// What oscillators can gain on the date in that time.
constexpr Duration gain(Duration age) { return age / 10'000; }

// The servers were off for `off`, and have since counted `waited`. Their wall clocks are right.
struct Scene {
  Scene(Duration off, Duration waited) {
    stall.waited = waited;
    set_wall(off + waited);
  }
  void set_wall(Duration after_cut) {
    stall.carried = stall.wall = stall.clocks.usual = kCut + after_cut;
  }
  void vouch(Word word, Duration ago = kSettling + 1s) {
    stall.word = word;
    stall.vouched = ago;
  }
  Step step() const { return decide(last, settings, stall); }

  Settings settings;
  Frame last{.era = settings.era(7), .horizon = kCut, .saved_horizon = kCut + 50s, .hold = 500ms};
  Stall stall{
      .frames_lost = true, .cause = Outage::Cause::time_lost, .era = last.era, .most_carry = true};
};

std::string text_of(Duration length) { return fmt::format("{} ms", (length + 500us) / 1ms); }
std::string begins_at(Duration after_cut) { return "begin at " + text_of(after_cut); }
std::string waits(Duration left) { return "wait " + text_of(left); }

std::string text_of(const Step& step) {
  if (const auto* era = std::get_if<BeginEra>(&step)) return begins_at(era->start - kCut);
  if (const auto* wait = std::get_if<Wait>(&step)) return wait->left ? waits(*wait->left) : "wait";
  return std::holds_alternative<GoOn>(step) ? "go on" : "listen";
}

using Twist = std::function<void(Scene&)>;

void as_it_is(Scene& /*scene*/) {}
void has_time(Scene& scene) { scene.stall.has_time = true; }
void no_cause_yet(Scene& scene) { scene.stall.cause = Outage::Cause::none; }
void few_servers(Scene& scene) { scene.stall.cause = Outage::Cause::few_servers; }
void later_era_shown(Scene& scene) { scene.stall.hosts.era = 8; }
void host_is_fed(Scene& scene) { scene.stall.hosts.fed = Address{}; }
void wall_in_dispute(Scene& scene) { scene.stall.wall_in_dispute = "s3"; }
void level_two(Scene& scene) { scene.settings.feature_level = 2; }
void no_host(Scene& scene) { scene.vouch(Word::hosts_gone); }
void trust(Scene& scene) { scene.vouch(Word::hosts_gone_walls_right); }
void trust_just_now(Scene& scene) { scene.vouch(Word::hosts_gone_walls_right, 0s); }
void no_backups(Scene& scene) { scene.vouch(Word::hosts_gone_no_backups, 0s); }
void word_beside_a_reader(Scene& scene) { scene.stall.word = Word::hosts_gone_walls_right; }
void few_carry(Scene& scene) { scene.stall.most_carry = false; }
void leads_by_an_hour(Scene& scene) { scene.stall.carried = scene.stall.wall + 1h + 750ms; }
void walls_in_1970(Scene& scene) {
  scene.stall.wall = ClusterTime{1s};
  scene.stall.carried.reset();
  scene.stall.most_carry = false;
}
void disks_from_init(Scene& scene) {
  scene.last = {};
  scene.stall.era = {};
}
Twist host_shows(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.hosts.basis = kCut + after_cut; };
}
Twist hosts_stored(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks.stored = {kCut + after_cut, kCut + after_cut}; };
}
Twist one_host_stored(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks.stored.by_one = kCut + after_cut; };
}
Twist named(Duration after_cut) {
  return [=](Scene& scene) {
    no_host(scene);
    scene.stall.not_before = kCut + after_cut;
  };
}
Twist host_read(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks.stored.read = kCut + after_cut; };
}
Twist missed_era_at(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks.missed = kCut + after_cut; };
}
Twist anchor_shows(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.basis = kCut + after_cut; };
}
void no_other_clock(Scene& scene) { scene.stall.clocks = {}; }
void lead_unrecorded(Scene& scene) { scene.stall.floor = {scene.last.era, kCut, kCut + 50s}; }
void lead_carried_a_minute_short(Scene& scene) {
  scene.stall.floor = {scene.last.era, kCut, kCut + 50s, 500ms, 200s};
  scene.stall.carried = scene.stall.wall + 140s;
}
void frame_alone_leads_by_a_day(Scene& scene) {
  scene.stall.floor = {scene.last.era, kCut, kCut + 50s, 500ms, 24h};
  scene.stall.lead = 0ns;
}
Twist other_date_leads_by(Duration lead) {
  return [=](Scene& scene) { scene.stall.other_date = scene.stall.wall + lead; };
}
Twist operator_at(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks.usual = kCut + after_cut; };
}
Twist other_disk_until(Duration after_cut) {
  return [=](Scene& scene) {
    scene.stall.floor = {scene.last.era, kCut + after_cut, kCut + after_cut + 50s, 500ms, 0ns};
  };
}
Twist one_clock_at(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks = {kCut + after_cut}; };
}
Twist hosts_clocks_at(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks = {kCut + after_cut, kCut + after_cut}; };
}
Twist many_clocks_at(Duration after_cut) {
  return [=](Scene& scene) { scene.stall.clocks.reached_by_many = kCut + after_cut; };
}
Twist vouched(Word word, Duration ago) {
  return [=](Scene& scene) { scene.vouch(word, ago); };
}

struct Case {
  const char* name;
  Duration off;
  Duration waited;
  std::vector<Twist> twists;
  std::string step;

  Scene scene() const {
    Scene scene(off, waited);
    for (const Twist& twist : twists) twist(scene);
    return scene;
  }
};

TEST(Decide, FollowsTheTable) {
  const Duration old_lead_left = kOldLead - 1s + gain(1h + 5s);
  // clang-format off
  const std::vector<Case> table{
    // What is so; the servers were off for; they have counted; twists; the step.
    {"the time is kept", 10s, 1s, {has_time}, "go on"},
    {"it is, though an era is due", 1h, 1h, {has_time, trust}, "go on"},
    {"hosts of a later era may be on their way", 10s, 1s, {has_time, later_era_shown}, "listen"},
    {"that hides no wait", 1h, 2s, {later_era_shown}, waits(kWait - 2s + gain(1h + 2s))},
    {"and lets no era begin", 10s, 2s, {later_era_shown, trust}, "listen"},
    {"they have had their time", 10s, 3s, {has_time, later_era_shown}, "go on"},
    {"hosts may yet hand the time back", 10s, 1s, {no_cause_yet}, "listen"},
    {"no site can be pinned", 10s, 5s, {few_servers}, "wait"},
    {"somebody else steers", 1h, 1h, {host_is_fed, trust}, "wait"},

    {"a long outage counts for nothing", 1h, 5s, {as_it_is}, waits(kWait - 5s + gain(1h + 5s))},
    {"the wait is over", 1h, kWait + 1s, {as_it_is}, begins_at(1h + kWait + 1s)},
    {"the date is still below the bound", 10s, kWait, {as_it_is}, waits(kBound - 10s - kWait)},
    {"it has reached it", 10s, kBound - 10s + 100us, {as_it_is}, begins_at(kBound)},
    {"the date never will", 10s, kWait, {walls_in_1970}, waits(50s)},
    {"the counters have waited that out", 10s, kWait + 50s, {walls_in_1970}, begins_at(kBound)},
    {"a lead is kept", 10s, kWait + 1s, {leads_by_an_hour}, begins_at(1h + 11s + kWait)},
    {"a host shows a later frame", 10s, kWait + 50s, {host_shows(1h)}, begins_at(1h + kBound - 50s)},
    {"an anchor does", 10s, kWait + 50s, {anchor_shows(1h)}, begins_at(1h + kBound - 50s)},
    {"the disks know no frame", 10s, kWait, {disks_from_init}, begins_at(10s + kWait)},
    {"a far wall clock may be in the majority", 1h, kWait + 1s, {wall_in_dispute}, "wait"},

    {"no host survived a long outage", 1h, 5s, {no_host}, begins_at(1h + 5s)},
    {"nor a short one", 10s, 5s, {no_host}, waits(kBound - 15s)},
    {"the word is new", 1h, 5s, {vouched(Word::hosts_gone, 400ms)}, waits(kSettling - 400ms + gain(1h + 5s))},
    {"the word never lengthens the wait", 10s, 5s, {no_host, walls_in_1970}, waits(kWait + 45s)},
    {"the wall clocks ran true", 10s, 5s, {trust}, begins_at(15s)},
    {"that word is new", 10s, 5s, {trust_just_now}, waits(kSettling + gain(15s))},
    {"a server still reads", 1h, 5s, {word_beside_a_reader}, waits(kWait - 5s + gain(1h + 5s))},
    {"they carry a lead", 10s, 5s, {trust, leads_by_an_hour}, begins_at(1h + 15s)},
    {"few disks hold a span", 10s, 5s, {trust, few_carry}, waits(kBound - 15s)},
    {"a frame from before the outage", 10s, 5s, {trust, host_shows(10s)}, begins_at(15s)},
    {"a frame from after the count began", 10s, 60s, {trust, host_shows(40s)}, waits(kBound - 70s)},
    {"the disks know no frame, but a host did", 10s, 5s, {trust, disks_from_init, host_shows(0s)},
     begins_at(15s)},
    {"a cluster on one machine", 10s, 5s, {no_backups, walls_in_1970}, begins_at(kBound)},
    {"one that was killed", 10s, 5s, {vouched(Word::hosts_gone_undated, 0s)}, begins_at(kBound)},
    {"and long ago", 24h, 0s, {vouched(Word::hosts_gone_undated, 0s)}, begins_at(24h)},
    {"a new cluster", 0s, 1s, {disks_from_init, wall_in_dispute, vouched(Word::never_ran, 0s)},
     begins_at(ClusterTime{} - kCut)},

    {"old disks may have missed any lead", 1h, kWait + 1s, {level_two}, "wait"},
    {"so no wait is long enough", 1h, 1000h, {level_two}, "wait"},
    {"nor is the word for the hosts alone", 1h, 1000h, {level_two, no_host}, "wait"},
    {"but their era goes on", 10s, 1s, {level_two, has_time}, "go on"},
    {"trust covers the disks", 10s, 5s, {level_two, trust}, begins_at(15s)},
    {"even if few hold a span", 1h, 5s, {level_two, trust, few_carry}, begins_at(1h + 5s)},
    {"unless an era was missed", 1h, 1000h, {level_two, trust, later_era_shown}, "wait"},
    {"as the files from init have", 1h, 1000h, {level_two, trust, disks_from_init}, "wait"},
    {"which later disks may have", 1h, 5s, {trust, later_era_shown}, begins_at(1h + 5s)},

    {"a lead that nobody knows is not zero", 1h, 5s, {lead_unrecorded, no_host}, waits(old_lead_left)},
    {"a disk that gave way had later frames", 1h, 5s, {other_disk_until(1h), no_host},
     waits(kBound - 5s)},
    {"a day's backup may have missed a long stop", 24h, 0s, {trust}, waits(gain(24h) - 1s)},
    {"a cluster on one machine has none", 24h, 0s, {vouched(Word::hosts_gone_no_backups, kSettling)},
     begins_at(24h)},
    {"no other clock bears the servers' out", 1h, 5s, {no_other_clock, no_host},
     waits(kWait - 5s + gain(1h + 5s))},
    {"nor does one that is a day behind", 1h, 5s, {one_clock_at(-24h), no_host},
     waits(kWait - 5s + gain(1h + 5s))},
    {"the operator may vouch for them", 1h, 5s, {hosts_clocks_at(9h), trust}, begins_at(1h + 5s)},
    {"they are 10 s behind another", 1h, 5s, {one_clock_at(1h + 15s), no_host},
     waits(9s + gain(1h + 5s))},
    {"that is waited out, and leaves no lead", 1h, 20s,
     {one_clock_at(1h + 30s), vouched(Word::hosts_gone, 13s)}, begins_at(1h + 20s)},
    {"so is the clock of one host in two", 1h, 0s, {one_clock_at(9h)}, waits(kWait + 8h + gain(1h))},
    {"also on a word", 1h, 0s, {one_clock_at(9h), no_host},
     waits(8h - 1s + gain(1h))},
    {"a slow clock has carried the lead", 1h, 0s, {lead_carried_a_minute_short, no_host},
     waits(59s + gain(1h + 140s - 750ms))},
    {"three hosts are waited for", 1h, 0s, {hosts_clocks_at(9h)}, waits(kWait + 8h + gain(1h))},
    {"they date an era whose servers can't", 1h, kWait + 50s, {walls_in_1970, hosts_clocks_at(9h)},
     begins_at(9h)},
    {"fewer are waited for even then", 1h, 0s, {walls_in_1970, one_clock_at(9h), no_host},
     waits(kCut + 9h - ClusterTime{1s} - 1s)},
    {"and so is an operator who is ahead of three", 1h, 0s,
     {walls_in_1970, hosts_clocks_at(8h), operator_at(9h)}, waits(kWait + 1h)},
    {"another reckoning of the date is waited for", 1h, 5s, {other_date_leads_by(1min), trust},
     waits(59s - 750ms + gain(1h + 5s))},
    {"and leaves no lead either", 1h, 70s,
     {other_date_leads_by(1min), vouched(Word::hosts_gone_walls_right, 65s)}, begins_at(1h + 70s)},
    {"hosts' files add nothing to the last disks", 0s, kBound + 1s, {hosts_stored(20s)},
     begins_at(kBound + 1s)},
    {"but frames go on for a while after them", 0s, kWait + 1min, {walls_in_1970, no_other_clock, hosts_stored(45s)},
     begins_at(kBound + 25s)},
    {"a frame that the disks allow casts no doubt on the date", 70s, 6s, {hosts_stored(45s), trust},
     begins_at(76s)},
    {"but the date must pass those that may have followed it", 20s, 5s, {hosts_stored(45s), trust}, waits(50s)},
    {"they bound the reads that a backup missed", 1h, 0s, {hosts_stored(1h + 2s)}, waits(kBound - 18s)},
    {"a word waits until the date has passed them", 1h, 5s, {hosts_stored(1h), no_host}, waits(25s)},
    {"and no longer", 1h, 30s, {hosts_stored(1h), no_host}, begins_at(1h + 30s)},
    {"so does trust", 1h, 5s, {hosts_stored(1h), trust}, waits(25s)},
    {"a host read on after its last frame", 1h, 5s, {hosts_stored(1h), host_read(65min), trust},
     waits(5min + 27500ms)},
    {"but not for longer than a span lasts", 1h, 5s, {hosts_stored(1h), host_read(9h), trust},
     waits(kBound - 25s)},
    {"the last disks leave such reads to the word", 5min, 5s, {hosts_stored(0s), host_read(5min), trust},
     begins_at(5min + 5s)},
    {"it is void if the date has gone back", 1h, 5s, {hosts_stored(2h), trust}, waits(kWait + 45s)},
    {"the era then begins above them", 1h, kWait + 1min, {hosts_stored(2h)}, begins_at(2h + kBound - 20s)},
    {"by the newer file, if both hosts ran to the end", 1h, kWait + 1min,
     {hosts_stored(2h), one_host_stored(2h + 25s)}, begins_at(2h + kBound + 5s)},
    {"one host's file holds an era back, and dates none", 1h, kWait + 1min, {one_host_stored(2h)},
     waits(1h + kBound - kWait - 80s)},
    {"nor does an old file bear it out", 1h, kWait + 1min, {hosts_stored(10min), one_host_stored(2h)},
     waits(1h + kBound - kWait - 80s)},
    {"it holds back the word", 1h, 5s, {one_host_stored(1h), no_host}, waits(25s)},
    {"and trust", 1h, 5s, {one_host_stored(2h), trust}, waits(1h + 25s)},
    {"a named time ends that", 1h, 5s, {one_host_stored(2h), named(1h)}, begins_at(1h + 5s)},
    {"and other clocks' objection", 1h, 5s, {hosts_clocks_at(9h), named(1h)}, begins_at(1h + 5s)},
    {"and a far clock's", 1h, 5s, {wall_in_dispute, named(1h)}, begins_at(1h + 5s)},
    {"and that to old disks", 1h, 5s, {level_two, later_era_shown, named(1h)}, begins_at(1h + 5s)},
    {"and the wait for the bound", 10s, 5s, {named(1s)}, begins_at(15s)},
    {"the era begins above it in every scope", 10s, 5s, {walls_in_1970, named(1h)}, begins_at(1h + 1s)},
    {"the date first passes a time that was named as now", 10s, 5s,
     {named(15s), vouched(Word::hosts_gone, 0s)}, waits(kSettling)},
    {"a frame on the disks refutes it", 10s, 5s, {named(-1s)}, waits(kBound - 15s)},
    {"so do two files", 1h, 5s, {hosts_stored(2h), named(90min)}, waits(kWait + 45s)},
    {"the wait heeds it while a server still reads", 1h, kWait + 1s,
     {named(9h), [](Scene& scene) { scene.stall.vouched.reset(); }}, begins_at(9h)},
    {"a cluster on one machine begins above it", 1h, 5s,
     {one_host_stored(1h), vouched(Word::hosts_gone_undated, 0s)}, begins_at(1h + kBound - 20s)},
    {"many fast clocks are waited for", 1h, 0s, {many_clocks_at(9h)}, waits(kWait + 8h + gain(1h))},
    {"and date no era", 1h, kWait, {walls_in_1970, hosts_clocks_at(8h), many_clocks_at(9h)}, waits(1h)},
    {"a lead that hosts remember is waited for", 1h, 5s, {hosts_stored(10min), missed_era_at(90min), no_host},
     waits(30min - 6s + gain(1h + 5s))},
    {"also unattended", 1h, kWait + 1s, {hosts_stored(10min), missed_era_at(90min + kWait + 1s)},
     waits(30min - 1s + gain(1h + kWait + 1s))},
    {"and then leaves no lead", 1h, kWait + 31min, {hosts_stored(10min), missed_era_at(2h + kWait + 1min)},
     begins_at(91min + kWait)},
    {"unless no era can lead so far", 1h + 1min, 5s, {hosts_stored(1h), missed_era_at(24h), no_host},
     begins_at(1h + 65s)},
    {"but one host's frame shows that it did", 1h, 5s,
     {hosts_stored(10min), one_host_stored(24h), missed_era_at(25h), no_host},
     waits(24h - 6s + gain(1h + 5s))},
    {"no word dates an era by it, though two files show it", 1h, 5s,
     {hosts_stored(100min), missed_era_at(110min), trust}, waits(kWait + 45s)},
    {"the wait does, since the wall clocks then give no date", 1h, kWait + 50s,
     {hosts_stored(100min), missed_era_at(130min)}, begins_at(130min)},
    {"but two files that no clock comes near only hold an era back", 1h, kWait + 1min,
     {hosts_stored(23h)}, waits(22h + kBound - kWait - 80s)},
    {"and so does their lead", 1h, kWait + 1min, {hosts_stored(100min), missed_era_at(24h)},
     waits(23h - kWait - 2min + gain(1h + kWait + 1min))},
    {"also after a word", 1h, 5s, {hosts_stored(23h), trust}, waits(22h + 25s)},
    {"a named time overrules them", 1h, 5s, {hosts_stored(23h), named(1h)}, begins_at(1h + 5s)},
    {"unless it comes near them itself", 1h, 5s, {hosts_stored(23h), named(22h + 30min)},
     waits(22h + kBound - 25s)},
    {"or the hosts' clocks do", 1h, kWait + 1min, {hosts_clocks_at(24h), hosts_stored(23h)},
     begins_at(24h)},
    {"a cluster on one machine leaves such a file out", 1h, 5s,
     {one_host_stored(23h), vouched(Word::hosts_gone_undated, 0s)}, begins_at(1h + 5s)},
    {"wall clocks that the wait takes past the files still give one", 1h, kWait + 50s,
     {hosts_stored(70min)}, waits(10min + kBound - kWait - 70s)},
    {"most servers outvote a frame's lead", 1h, 5s, {frame_alone_leads_by_a_day, no_host},
     begins_at(1h + 5s)},
  };
  // clang-format on
  for (const Case& row : table) EXPECT_EQ(text_of(row.scene().step()), row.step) << row.name;
}

Wait wait_of(Duration off, const std::vector<Twist>& twists) {
  return std::get<Wait>(Case{"", off, 5s, twists, ""}.scene().step());
}
std::string remedy(Duration off, const std::vector<Twist>& twists) {
  return wait_of(off, twists).remedy;
}

TEST(Decide, NamesTheWeakestWordThatHelps) {
  const auto alone = HasSubstr("`spanclock recover --no-host-survived`");
  const auto trusting = HasSubstr("`spanclock recover --no-host-survived --trust-wall-clocks`");
  const auto naming = HasSubstr("`spanclock recover --no-host-survived --not-before TIME`");
  const auto clocks = HasSubstr("correct any wall clock");
  EXPECT_THAT(remedy(1h, {}), AllOf(alone, Not(clocks)));
  EXPECT_THAT(remedy(10s, {}), trusting);
  EXPECT_THAT(remedy(1h, {no_other_clock}), alone);
  EXPECT_THAT(remedy(1h, {no_other_clock, no_host}), trusting);
  EXPECT_THAT(remedy(1h, {hosts_clocks_at(1h + 15s)}), AllOf(alone, clocks));
  EXPECT_THAT(remedy(1h, {hosts_clocks_at(9h)}), AllOf(naming, clocks));
  EXPECT_THAT(remedy(1h, {hosts_stored(1h)}), alone);
  EXPECT_THAT(remedy(1h, {hosts_stored(1h), no_host}), Not(HasSubstr("`spanclock")));
  EXPECT_THAT(remedy(1h, {one_host_stored(2h), trust}), naming);
  EXPECT_THAT(remedy(10s, {no_host}), trusting);
  EXPECT_THAT(remedy(1h, {level_two}), trusting);
  EXPECT_THAT(remedy(1h, {level_two, later_era_shown}), naming);
  EXPECT_THAT(remedy(10s, {walls_in_1970}), AllOf(naming, clocks));
  EXPECT_THAT(remedy(10s, {walls_in_1970, no_host}), naming);
  EXPECT_THAT(remedy(10s, {disks_from_init}), alone);
  const Twist unfounded = [](Scene& scene) { scene.stall.cause = Outage::Cause::unfounded; };
  EXPECT_THAT(remedy(10s, {disks_from_init, unfounded}), alone);
  EXPECT_THAT(remedy(1h, {[](Scene& scene) { scene.stall.drifted = true; }}),
              HasSubstr("`spanclock recover --down-for DURATION`"));
  EXPECT_THAT(remedy(1h, {[](Scene& scene) { scene.stall.silent = {"s7", "s8"}; }}),
              HasSubstr("--no-host-survived --down s7,s8`"));
}

TEST(Decide, TellsEachObjectionThatLengthensTheWait) {
  const auto why = [](const std::vector<Twist>& twists) { return wait_of(1h, twists).why; };
  const Twist from = [](Scene& scene) {
    scene.stall.clocks.stored.from = Address::v4(0x7f000009, 7);
  };
  const auto file = HasSubstr("host at 127.0.0.9:7 holds a time 3595 s ahead");
  EXPECT_THAT(why({}), Not(HasSubstr("objection")));
  EXPECT_THAT(why({hosts_clocks_at(1h + 6s)}), Not(HasSubstr("objection")));
  EXPECT_THAT(why({hosts_clocks_at(1h + 15s)}), HasSubstr("10 s behind"));
  EXPECT_THAT(why({one_host_stored(2h), from}), file);
  EXPECT_THAT(why({one_host_stored(2h), from, trust}), file);
  EXPECT_THAT(why({one_host_stored(2h), from, disks_from_init, no_host}), file);
  EXPECT_THAT(why({one_host_stored(1h), from}), Not(HasSubstr("data folder")));
  EXPECT_THAT(why({hosts_stored(2h), from}), Not(HasSubstr("data folder")));
  EXPECT_THAT(why({one_host_stored(2h), from, wall_in_dispute, level_two}),
              AllOf(file, HasSubstr("no era begins by itself"), HasSubstr("wall clock of s3"),
                    HasSubstr("below feature level 3")));
  EXPECT_THAT(why({level_two}), HasSubstr("no backup"));
  EXPECT_THAT(why({hosts_stored(2h), no_host}), HasSubstr("hosts have stored later frames"));
  EXPECT_THAT(why({hosts_stored(2h), named(90min)}), HasSubstr("the time that you named"));
}

TEST(Decide, NamesOneCommandAndWhatItVouchesFor) {
  using enum Outage::Cause;
  for (const auto cause : {unfounded, time_lost, few_hosts, few_servers}) {
    const std::string text = remedy(10s, {[=](Scene& scene) { scene.stall.cause = cause; }});
    EXPECT_THAT(text, testing::MatchesRegex("[^`]* run `spanclock [^`]*`, which vouches .*"));
    EXPECT_EQ(text.find(" run `"), text.rfind(" run `")) << text;
  }
}

TEST(Decide, CountsAnOperatorsDurationAsWaited) {
  const auto step = [](Duration off, const Twist& twist) {
    Scene scene(off, 5s);
    scene.stall.hosts.listened = true;
    scene.stall.down_for = 1h;
    twist(scene);
    return text_of(scene.step());
  };
  const std::string whole_wait = waits(kWait + gain(1h + 5s) - 5s);
  EXPECT_EQ(step(1h, as_it_is), begins_at(1h + 5s));
  EXPECT_EQ(step(1min, as_it_is), waits(kBound - 65s));
  EXPECT_EQ(step(1h, [](Scene& scene) { scene.stall.hosts.listened = false; }), whole_wait);
  EXPECT_EQ(step(1h, [](Scene& scene) { scene.stall.hosts.keeps_time = true; }), whole_wait);
  EXPECT_EQ(step(1h, [](Scene& scene) { scene.stall.hosts.had_frames = true; }), whole_wait);
  EXPECT_EQ(step(1h, [](Scene& scene) { scene.stall.hosts.readers.emplace_back(); }), whole_wait);
  EXPECT_EQ(step(1h, [](Scene& scene) { scene.stall.frames_lost = false; }), whole_wait);
  EXPECT_EQ(step(1h, [](Scene& scene) { scene.stall.drifted = true; }), whole_wait);
}

TEST(Decision, ANamedTimeThatAFrameRefutesSaysNothingOfScopes) {
  const auto link_with = [](Duration named) {
    Scene scene(1h, 1h);
    no_host(scene);
    scene.stall.not_before = kCut + named;
    return std::get<BeginEra>(scene.step()).link;
  };
  EXPECT_EQ(link_with(1s), BeginEra::Link::named_time);
  EXPECT_EQ(link_with(-1s), BeginEra::Link::none);
}

}  // namespace
}  // namespace sc

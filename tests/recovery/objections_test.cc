#include "protocol/recovery/objections.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

namespace sc {
namespace {

constexpr ClusterTime kDate{1'800'000'000s};
constexpr Duration kReadsAfter = 1011s + 250ms;  // a frame, with default settings

// The disks are a day old, and the last old read ends in 100 s. Every clock is right.
struct Scene {
  Stall stall{.clocks = {.usual = kDate}, .era = Settings{}.era(7), .wall = kDate};
  Proposal proposal{
      .era = stall.era, .hold = 500ms, .date = kDate, .steered = kDate - 24h, .reads_end_in = 100s};
  uint32_t level = kDatedErasLevel;
};

using Twist = std::function<void(Scene&)>;

struct Row {
  const char* name;
  std::vector<Twist> twists;
  std::string expected;
};

std::string until(Duration past_date) {
  return fmt::format("until {} ms",
                     std::chrono::round<std::chrono::milliseconds>(past_date).count());
}
const std::string kNone = "none";
const std::string kForEver = "for ever";

// The check must give what each row expects, and be among all the objections.
void follow(const std::function<std::optional<Objection>(const Scene&)>& check,
            const std::vector<Row>& table) {
  for (const Row& row : table) {
    Scene scene;
    for (const Twist& twist : row.twists) twist(scene);
    const auto objection = check(scene);
    const std::string timed = objection && objection->until ? until(*objection->until - kDate) : "";
    EXPECT_EQ(!objection ? kNone : timed.empty() ? kForEver : timed, row.expected) << row.name;
    if (!objection) continue;
    EXPECT_THAT(objections_to(scene.proposal, scene.stall, scene.level),
                testing::Contains(testing::Field(&Objection::why, objection->why)))
        << row.name;
  }
}

Twist on(Word word) {
  return [=](Scene& scene) { scene.stall.word = scene.proposal.word = word; };
}
const Twist kNoHost = on(Word::hosts_gone);
const Twist kTrust = on(Word::hosts_gone_walls_right);

Twist one_file(Duration past_date) {
  return [=](Scene& scene) { scene.stall.clocks.stored.by_one = kDate + past_date; };
}
Twist two_files(Duration past_date) {
  return [=](Scene& scene) { scene.stall.clocks.stored = {kDate + past_date, kDate + past_date}; };
}
Twist read_at(Duration past_date) {
  return [=](Scene& scene) { scene.stall.clocks.stored.read = kDate + past_date; };
}
Twist others_ahead(Duration by) {
  return [=](Scene& scene) { scene.stall.clocks.usual = kDate + by; };
}
Twist many_ahead(Duration by) {
  return [=](Scene& scene) { scene.stall.clocks.reached_by_many = kDate + by; };
}
Twist remembered(Duration lead) {
  return [=](Scene& scene) { scene.stall.clocks.missed = kDate + lead; };
}
// The disks record the first lead, and the servers' clocks carry the second.
Twist leads(Duration recorded, Duration carried) {
  return [=](Scene& scene) {
    scene.proposal.lead = recorded;
    scene.proposal.date = kDate + carried;
  };
}

// clang-format off
TEST(Objections, HostsStoredLaterFrames) {
  follow([](const Scene& scene) { return hosts_stored_later_frames(scene.stall, scene.proposal); }, {
    {"no host has a file", {}, kNone},
    {"the disks allow for all that can have followed it", {two_files(-24h - 30s)}, kNone},
    {"they fall short by a second", {two_files(-24h - 29s)}, until(-24h + 1s + kReadsAfter)},
    {"one host is enough", {one_file(-5s)}, until(25s + kReadsAfter)},
    {"a word ends the reads", {two_files(-5s), kNoHost}, until(25s)},
    {"but not those that a host has stored", {two_files(-5min), read_at(-5s), kTrust}, until(27500ms)},
    {"which no span outlasts", {two_files(-5s), read_at(9h), kTrust}, until(25s + kReadsAfter)},
    {"a date below two files is no measure of them", {two_files(1min), kNoHost}, until(90s + kReadsAfter)},
    {"unless other clocks show by how much", {two_files(1min), others_ahead(2min), kNoHost}, until(90s)},
    {"one file may be corrupt, and casts no such doubt", {one_file(1min), kNoHost}, until(90s)},
  });
}

TEST(Objections, OtherClocksAreAhead) {
  follow([](const Scene& scene) { return other_clocks_are_ahead(scene.stall, scene.proposal); }, {
    {"all agree", {}, kNone},
    {"the others are behind", {others_ahead(-1h)}, kNone},
    {"they are ahead", {others_ahead(10s)}, until(110s)},
    {"many of a large fleet are", {many_ahead(1h)}, until(1h + 100s)},
    {"the word for the hosts leaves it", {others_ahead(10s), kNoHost}, until(110s)},
    {"the word for the clocks ends it", {others_ahead(10s), kTrust}, kNone},
    {"a lead adds to it", {others_ahead(10s), leads(1h, 1h)}, until(1h + 110s)},
    {"a slow clock carried the lead", {leads(200s, 140s)}, until(300s - 750ms)},
  });
}

TEST(Objections, HostsRememberALead) {
  follow([](const Scene& scene) { return hosts_remember_a_lead(scene.stall, scene.proposal); }, {
    {"no era was missed", {}, kNone},
    {"one was, that kept the date", {remembered(0s)}, kNone},
    {"one that led it", {remembered(30min)}, until(30min + 100s)},
    {"the word for the clocks leaves it", {remembered(30min), kTrust}, until(30min + 100s)},
    {"the disks record as much", {remembered(30min), leads(30min, 30min)}, kNone},
    {"the hosts' clocks are only ahead", {remembered(30min), others_ahead(30min)}, kNone},
    {"they are ahead too", {remembered(9h + 1min), others_ahead(9h)}, until(9h + 160s)},
    {"which that word takes off", {remembered(9h + 1min), others_ahead(9h), kTrust}, until(160s)},
    {"no server's clock can give a day", {remembered(24h)}, kNone},
    {"but a file shows that one did", {remembered(24h), one_file(23h)}, until(24h + 100s)},
    {"however long the servers have waited since",
     {remembered(24h), one_file(-1h + 5s), [](Scene& scene) { scene.stall.waited = 1h; }}, until(24h + 100s)},
  });
}

TEST(Objections, ServersDisagreeOnTheLead) {
  const auto other = [](Duration lead) -> Twist {
    return [=](Scene& scene) { scene.stall.other_date = kDate + lead; };
  };
  follow([](const Scene& scene) { return servers_disagree_on_the_lead(scene.stall, scene.proposal); }, {
    {"most have their own record", {}, kNone},
    {"they differ by no more than an edge's excess", {other(750ms)}, kNone},
    {"they differ by a minute", {other(1min)}, until(160s - 750ms)},
    {"no word ends that", {other(1min), kTrust}, until(160s - 750ms)},
  });
}

TEST(Objections, FarClockMayBeRight) {
  const Twist disputed = [](Scene& scene) { scene.stall.wall_in_dispute = "s3"; };
  follow([](const Scene& scene) { return far_clock_may_be_right(scene.stall); }, {
    {"none is far, or all answer", {}, kNone},
    {"one is, and a server is silent", {disputed}, kForEver},
    {"no word ends that", {disputed, kTrust}, kForEver},
  });
}

TEST(Objections, DisksPredateDatedEras) {
  const Twist old = [](Scene& scene) { scene.level = kDatedErasLevel - 1; };
  const Twist missed = [](Scene& scene) { scene.stall.hosts.era = 8; };
  follow([](const Scene& scene) { return disks_predate_dated_eras(scene.stall, scene.level); }, {
    {"they don't", {missed}, kNone},
    {"they do", {old}, kForEver},
    {"the word for the hosts leaves it", {old, kNoHost}, kForEver},
    {"the word for the clocks covers the disks", {old, kTrust}, kNone},
    {"unless a host shows that they missed an era", {old, kTrust, missed}, kForEver},
  });
}
// clang-format on

}  // namespace
}  // namespace sc

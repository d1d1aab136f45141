#include "protocol/server/server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace sc {
namespace {

std::string longest_name(size_t number) { return fmt::format("{:x<{}}", number, kLongestName); }

Roster largest_roster() {
  Roster roster;
  for (size_t n = 0; n < kMostServers; ++n) {
    const Address address = Address::v4(0x7f000001 + n, 7340);
    roster.members.push_back({longest_name(n), longest_name(n % kMostSites), address, address});
  }
  for (size_t a = 0; a < kMostSites; ++a) {
    for (size_t b = 0; b < a; ++b)
      roster.settings.floors.push_back({longest_name(a), longest_name(b), 1us});
  }
  return roster;
}

TEST(Server, ItsNoteHoldsTheLargestRoster) {
  const Roster roster = largest_roster();
  ASSERT_TRUE(validate(roster));
  ServerSetup setup{.self = roster.members[0], .keys = {7, {Key{}}}, .random_seed = 1};
  setup.disk = founding_record(setup.keys.cluster, roster);
  const Now now{{1, LocalTime{1s}}};
  Actions out;
  Server(setup, now).on_timer(now, out);

  setup.disk.reset();
  setup.note = out.note;
  const Server restarted(setup, now);
  ASSERT_NE(restarted.service().roster, nullptr);
  EXPECT_EQ(restarted.service().roster->settings, roster.settings);
}

// Its disk may be far behind, so for all it knows the cluster runs on in another era.
TEST(Server, TakesNoEraFromHostsBeforeItHasCaughtUp) {
  Roster roster = largest_roster();
  roster.members.resize(3);
  roster.settings = {};
  ServerSetup setup{.self = roster.members[0], .keys = {7, {Key{}}}, .random_seed = 1};
  setup.disk = founding_record(setup.keys.cluster, roster);
  Now now{{1, LocalTime{1s}}};
  Server server(setup, now);
  for (uint32_t step = 0; step < 300; ++step) {
    now.instant.ticks += 10ms;
    Actions out;
    server.on_timer(now, out);
    const Span span = Span{ClusterTime{1000h}, ClusterTime{1000h}}.padded(100ms);
    server.on_handback({.from = Address::v4(step, 1),
                        .era = {99, 100, 150, 250ms},
                        .times = {{HandedTime{kClusterScope, span, {}, span.latest}}},
                        .received = now.instant,
                        .echo_replied = now.instant},
                       now);
  }
  ASSERT_FALSE(server.service().member);
  EXPECT_TRUE(server.service().wants_handback);
  EXPECT_EQ(server.service().era.id, 0);
}

// Each reply to a poll brings another reading, so a poll for each parting would feed itself.
TEST(Server, ClocksThatPartAtEveryReadingCauseNoFlood) {
  Roster roster = largest_roster();
  roster.settings = {};
  ServerSetup setup{.self = roster.members[0], .keys = {7, {Key{}}}, .random_seed = 1};
  setup.disk = founding_record(setup.keys.cluster, roster);
  Now now{{1, LocalTime{1s}}};
  Server server(setup, now);
  const auto polls_after = [&](int partings, Duration pause) {
    Actions out;
    now.instant.ticks += pause;
    server.on_timer(now, out);
    out = {};
    for (int n = 0; n < partings; ++n) {
      const Instant before = now.instant;
      now.instant = {before.oscillator + 1, before.ticks + 20us};
      server.on_parting({before, now.instant, 10us, 20us});
      server.on_timer(now, out);
    }
    return std::ranges::count_if(out.sends, [](const Outgoing& sent) { return sent.tag != 0; });
  };
  EXPECT_LE(polls_after(1000, 0ms), 12);
  EXPECT_GT(polls_after(1, 100ms), 0);
}

// A cluster of one server, which is its own reference, and whose wall clock reads UTC.
class LoneReference : public testing::Test {
 protected:
  LoneReference() {
    for (int n = 0; n < 30min / 10ms; ++n) tick();  // past the wait for the first era
  }

  static ServerSetup setup(Duration wall) {
    Roster roster = largest_roster();
    roster.members.resize(1);
    roster.settings = {.utc_references = {roster.members[0].name},
                       .unmasked_sites = {roster.members[0].site}};
    ServerSetup setup{.self = roster.members[0], .keys = {7, {Key{}}}, .random_seed = 1};
    setup.disk = founding_record(setup.keys.cluster, roster, std::nullopt, wall);
    return setup;
  }

  void pass(Duration time) {
    now.instant.ticks += time;
    now.wall += time;
  }

  // As after a freeze, which leaves the span behind by as much.
  void step_wall(Duration by) {
    now.wall += by;
    now.wall_steps += by;
  }

  void hear_chronyd(Actions& out) {
    const UtcTime utc{now.wall};
    server.on_reference(ReferenceReading{now.instant, {utc, utc}}, now, out);
  }

  void tick() {
    pass(10ms);
    Actions out;
    server.on_timer(now, out);
    hear_chronyd(out);
    while (const auto save = std::exchange(out.save, {}))
      server.on_saved(save->serial, true, now, out);
  }

  Now now{{1, LocalTime{1s}}, 1'800'000'000s};
  Server server{setup(now.wall), now};
};

TEST_F(LoneReference, ComparesNoSpanWithUtcJustAfterItsWallClockHasStepped) {
  const std::optional<UtcOffset> before = server.service().utc;
  tick();
  const std::optional<UtcOffset> latest = server.service().utc;
  ASSERT_TRUE(before && latest != before) << "each reading should count";

  step_wall(2s);
  tick();
  EXPECT_EQ(server.service().utc, latest);
}

TEST_F(LoneReference, ComparesUtcWithTheCoveredSpanInTheEventThatCoversAStep) {
  const UtcOffset before = server.service().utc.value();
  step_wall(100ms);
  tick();
  pass(300ms);
  Actions out;
  hear_chronyd(out);
  const UtcOffset after = server.service().utc.value();
  ASSERT_NE(after.at, before.at) << "the reading should count";
  EXPECT_FALSE(after.misses(before));
}

}  // namespace
}  // namespace sc

// A host in a site that is cut off reads a leased span, and keeps a base span to go back to.

#include "site.h"

namespace sc::test {
namespace {

constexpr Duration kExcess = 30ms;

class Leases : public testing::Test, public World {
 protected:
  Leases() {
    for (const char* site : {"a", "b"}) add_servers(site, 3);
    change_settings([](Settings& settings) { settings.feature_level = kBasePinsLevel; });
    add_hosts("a", 6);
    run(1s);
  }
  auto home() { return servers | std::views::take(3); }
  void cut(Duration excess = kExcess) {
    for (FakeServer& server : servers | std::views::drop(3)) server.reachable = false;
    for (FakeServer& server : home()) {
      server.cut_off = excess;
      server.base_excess = excess;
      server.last_frame = truth();
      server.outage.cause = Outage::Cause::no_steerer;
    }
  }
  // Hosts that start in the cut have no narrow base span from before it.
  void start_in_a_cut(Duration excess = kExcess) {
    cut(excess);
    for (FakeHost& host : hosts) {
      ++host.oscillator;
      restart(host);
    }
    run(3s);
  }
  void heal() {
    for (FakeServer& server : servers) {
      server.reachable = true;
      server.cut_off = {};
      server.base_excess.reset();
      server.last_frame.reset();
      server.outage = {};
    }
  }
  void set_home_up(bool up) {
    for (FakeServer& server : home()) server.up = up;
  }
  void resume(Duration step) {
    site_step += step;
    for (FakeServer& server : home()) server.unbroken_since = truth(Scope::site);
  }
  static HeldTime held(const FakeHost& host) { return host.agent.published().times[Scope::site]; }
  // Of any host's site span, over that time. Each leased span must be live, and each base span must
  // hold the time and `allowed` more on both sides.
  Duration widest(Duration over, Duration allowed = {}) {
    Duration most{};
    for (Duration passed{}; passed < over; passed += 10ms) {
      EXPECT_EQ(run(10ms).wrong, 0);
      for (const FakeHost& host : hosts) {
        const auto own = span(host, Scope::site);
        most = std::max(most, own ? own->half_width() : kLargestDuration);
        const HeldTime time = held(host);
        if (own && time.lease) {
          EXPECT_TRUE(is_live(*own, time.lease->expiry - kLeaseNotice / 2));
        }
        if (const auto& base = time.lease ? time.lease->base : time.estimate) {
          const Span needed = Span{truth(Scope::site), truth(Scope::site)}.padded(allowed);
          EXPECT_EQ(intersect(base->at(instant(host).ticks, kEra.rates()), needed), needed);
        }
      }
      if (HasFailure()) break;
    }
    return most;
  }
};

TEST_F(Leases, ACutOffSiteIsAsNarrowAsWithNoFault) {
  const Duration calm = widest(5s);
  cut();
  EXPECT_LT(widest(30s), calm + 20us);
  EXPECT_TRUE(held(hosts[0]).lease);
  EXPECT_EQ(total(&AgentCounts::jumps), 0);
}

TEST_F(Leases, AJitteryPathIsAsNarrowAsWithNoFault) {
  jitter = 300us;
  run(10s);
  const Duration calm = widest(20s);
  cut();
  run(10s);
  EXPECT_LT(widest(20s), calm * 5 / 4);
}

TEST_F(Leases, NoLeasedEdgeEntersTheBaseSpan) {
  for (const Duration noise : {5us, 300us}) {
    jitter = noise;
    start_in_a_cut();
    EXPECT_LT(widest(5s, kExcess), 2ms);
    set_home_up(false);
    widest(11s, kExcess);
    EXPECT_FALSE(held(hosts[0]).lease);
    EXPECT_EQ(held(hosts[0]).trail, std::nullopt);
    set_home_up(true);
  }
}

TEST_F(Leases, BestEdgesEndWithTheLease) {
  start_in_a_cut();
  servers[1].base_excess = 0ns;  // a liar would bear them out
  for (FakeServer& server : home()) server.last_mark = truth(Scope::site);
  widest(kLease + 3s, kExcess);
  EXPECT_FALSE(held(hosts[0]).lease);
}

TEST_F(Leases, AHostThatLosesItsServersGoesBackToItsBaseSpan) {
  start_in_a_cut();
  set_home_up(false);
  EXPECT_LT(widest(9s), 4ms);
  EXPECT_LT(widest(3s), kExcess + 5ms);
  EXPECT_GT(span(hosts[0], Scope::site).value().half_width(), kExcess);
}

TEST_F(Leases, ServersWithNoOtherTimeServeNewHosts) {
  for (FakeServer& server : home()) {
    server.is_member = server.has_base = false;
    server.lacks.cluster() = true;
  }
  start_in_a_cut();
  EXPECT_LT(widest(20s), kHealthyWidth);
  EXPECT_FALSE(span(hosts[0]));
  EXPECT_EQ(hosts[0].agent.published().era_of(Scope::site), kEra);
  set_home_up(false);
  run(kLease);
  EXPECT_FALSE(span(hosts[0], Scope::site));
}

TEST_F(Leases, ARestartKeepsBothSpans) {
  start_in_a_cut();
  set_home_up(false);
  const HeldTime before = held(hosts[0]);
  restart(hosts[0]);
  EXPECT_EQ(held(hosts[0]).lease, before.lease);
  EXPECT_LT(widest(12s, kExcess), kExcess + 5ms);
}

TEST_F(Leases, AScopesLastStepIsUnknownUntilAServerTellsOfIt) {
  start_in_a_cut();
  set_home_up(false);
  Published left = hosts[0].agent.published();
  left.times[Scope::site].unbroken_since.reset();  // as an agent of 0.6.0 leaves it
  restart(hosts[0]);
  hosts[0].agent.resume(left, std::nullopt);
  run(1s);
  EXPECT_TRUE(held(hosts[0]).estimate);
  EXPECT_EQ(held(hosts[0]).unbroken_since, std::nullopt);
  set_home_up(true);
  run(3s);
  EXPECT_EQ(held(hosts[0]).unbroken_since, ClusterTime{});
}

TEST_F(Leases, AStepOfTheWallClockRaisesBothSpans) {
  start_in_a_cut();
  set_home_up(false);
  hosts[0].offset -= 100ms;
  hosts[0].wall_steps += 100ms;
  wake(hosts[0]);
  widest(12s);
}

TEST_F(Leases, AResumeIsNoJumpOfTheHost) {
  start_in_a_cut();
  set_home_up(false);
  run(12s);
  resume(-20ms);
  const ClusterTime resumed = truth(Scope::site);
  set_home_up(true);
  heal();
  widest(3s);
  EXPECT_LT(widest(1s), kHealthyWidth);
  EXPECT_EQ(total(&AgentCounts::jumps), 0);
  EXPECT_GE(held(hosts[0]).unbroken_since, resumed);
  EXPECT_LT(held(hosts[0]).unbroken_since, resumed + 20ms);
}

// A span that was set aside keeps its expiry, also through a restart.
TEST_F(Leases, ALeaseThatLapsedWhileItWasSetAsideIsNoJumpInANewEra) {
  start_in_a_cut(2 * kEra.refuse);
  for (FakeServer& server : servers) server.up = false;
  for (FakeHost& host : hosts) host.wall_steps += 1ms;
  run(1s);
  ASSERT_TRUE(hosts[0].agent.report().untested);
  restart(hosts[0]);
  run(12s);
  for (FakeServer& server : servers) {
    server.up = true;
    server.era.id = 2;
    server.error = 1h;
  }
  heal();
  run(3s);
  EXPECT_EQ(hosts[0].agent.published().era_of(Scope::site).id, 2);
  EXPECT_EQ(total(&AgentCounts::jumps), 0);
}

// Otherwise the hosts that contradicted a vote would have no say in the next.
TEST_F(Leases, AChallengedHostKeepsItsVoteThroughAResume) {
  for (FakeServer& server : servers) server.up = false;
  run(1s);
  FakeServer& challenger = servers[0];
  challenger.up = challenger.wants_handback = true;
  for (FakeServer& server : home()) server.takeover = kExcess;
  challenger.challenges[Scope::site] = {.ceiling = {.id = id_of("a"), .era = kEra},
                                        .whole_site = true};
  run(2s);
  ASSERT_FALSE(span(hosts[0], Scope::site)) << "it has given its span up";

  challenger.challenges = {};
  resume(0ns);
  set_home_up(true);
  EXPECT_EQ(run(3s).wrong, 0);
  ASSERT_GT(held(hosts[0]).unbroken_since, ClusterTime{});
  EXPECT_GT(span(hosts[0], Scope::site).value().half_width(), kExcess);
  const HandedTime vote = challenger.handbacks.back().times[Scope::site];
  EXPECT_EQ(vote.id, id_of("a"));
  EXPECT_LT(vote.span.half_width(), 5ms);
}

TEST_F(Leases, AChallengedHostKeepsItsLeasedVote) {
  start_in_a_cut();
  set_home_up(false);
  run(1s);
  FakeServer& challenger = servers[0];
  challenger.up = challenger.wants_handback = true;
  challenger.takeover = kExcess;
  challenger.challenges[Scope::site] = {.ceiling = {.id = id_of("a"), .era = kEra},
                                        .whole_site = true};
  run(2s);
  ASSERT_FALSE(span(hosts[0], Scope::site)) << "it has given its span up";
  const HandedTime vote = challenger.handbacks.back().leases[Scope::site].time;
  EXPECT_EQ(vote.id, id_of("a"));
  EXPECT_LT(vote.span.half_width(), 5ms);
}

TEST_F(Leases, ALiveSpanGoesOnIntoANewEraAndItsBaseSpanDoesNot) {
  start_in_a_cut(2 * kEra.refuse);  // no era begins while a base span can be read
  ASSERT_TRUE(held(hosts[0]).lease.value().base);
  for (FakeServer& server : home()) {
    server.era.id = 2;
    server.has_base = false;
    server.half_width += 500us;
  }
  const Duration before = span(hosts[0], Scope::site).value().half_width();
  EXPECT_EQ(run(500ms).wrong, 0);
  EXPECT_EQ(hosts[0].agent.published().era_of(Scope::site).id, 2);
  EXPECT_LE(span(hosts[0], Scope::site).value().half_width(), before + 180us);
  EXPECT_EQ(held(hosts[0]).lease.value().base, std::nullopt);
}

TEST_F(Leases, NoSpanGoesOnIntoAnEraWithOtherRates) {
  start_in_a_cut(2 * kEra.refuse);
  for (FakeServer& server : home()) {
    server.era = {2, kEra.oscillator_ppm, 2 * kEra.slew_ppm, kEra.refuse};
    server.half_width += 500us;
  }
  run(500ms);
  EXPECT_GT(span(hosts[0], Scope::site).value().half_width(), 500us);
}

// The servers begin the era on the true word that no host can read.
TEST_F(Leases, AFirstLeaseInANewEraIsNoJumpOfAHostThatAStepHadBlinded) {
  for (FakeServer& server : servers) server.has_time = false;
  for (FakeHost& host : hosts) {
    host.wall_steps += 11s;
    wake(host);
  }
  run(2s);
  cut();
  resume(11s);
  for (FakeServer& server : servers) {
    server.has_time = true;
    server.era.id = 2;
  }
  run(2s);
  EXPECT_TRUE(held(hosts[0]).lease);
  EXPECT_EQ(total(&AgentCounts::jumps), 0);
}

TEST_F(Leases, AReplyThatWaitedPastItsExpiryGivesOnlyItsBaseSpan) {
  start_in_a_cut();
  for (FakeServer& server : home()) {
    server.last_mark = truth(Scope::site) - 9s;
    server.detour = 150ms;
  }
  for (FakeHost& host : hosts) {
    ++host.oscillator;
    restart(host);
  }
  widest(5s, kExcess);
  EXPECT_FALSE(held(hosts[0]).lease);
}

TEST_F(Leases, ALiarNarrowsNeitherSpan) {
  start_in_a_cut();
  servers[1].base_excess = 0ns;
  EXPECT_LT(widest(3s, kExcess), kHealthyWidth);
  servers[1].error = 1h;
  servers[1].unbroken_since = truth(Scope::site) + 1h;
  EXPECT_LT(widest(3s, kExcess), 2 * kHealthyWidth);
  EXPECT_EQ(held(hosts[0]).unbroken_since, ClusterTime{});
}

TEST_F(Leases, AJumpThatOnlyTheLeasedSpanShowsIsFound) {
  start_in_a_cut();
  hosts[0].offset += 1ms;
  const ClusterTime jumped = truth(Scope::site);
  EXPECT_LT(run(3s).last_wrong, 500ms);
  const AgentReport report = hosts[0].agent.report();
  EXPECT_EQ(report.counts.jumps, 1);
  EXPECT_LT(report.doubt_in(Scope::site).from, jumped);
  EXPECT_GT(report.doubt_in(Scope::site).from, jumped - 1s);
  EXPECT_LT(widest(2s, kExcess), kHealthyWidth);
}

TEST_F(Leases, AJumpBeforeTheLapseIsFoundAfterIt) {
  start_in_a_cut();
  set_home_up(false);
  hosts[0].offset += 15ms;
  const ClusterTime jumped = truth(Scope::site);
  run(12s);
  for (FakeServer& server : home()) ++server.oscillator;  // or their counters would show it
  set_home_up(true);
  run(3s);
  EXPECT_EQ(total(&AgentCounts::jumps), 1);
  EXPECT_LT(hosts[0].agent.report().doubt_in(Scope::site).from, jumped);
}

TEST_F(Leases, EvenIfTheWallClockStepsAndTheAgentRestartsBetween) {
  start_in_a_cut();
  set_home_up(false);
  hosts[0].offset += 15ms;
  const ClusterTime jumped = truth(Scope::site);
  run(12s);
  hosts[0].wall_steps += 1ms;
  run(1s);
  restart(hosts[0]);
  set_home_up(true);
  run(3s);
  EXPECT_EQ(total(&AgentCounts::jumps), 1);
  EXPECT_LT(hosts[0].agent.report().doubt_in(Scope::site).from, jumped);
}

TEST_F(Leases, TheLeaseEndsSoonAfterTheHealAndNoSpanGrowsForIt) {
  start_in_a_cut();
  heal();
  EXPECT_LT(widest(2s), 2 * kHealthyWidth);
  for (const FakeHost& host : hosts) EXPECT_FALSE(held(host).lease);
}

TEST_F(Leases, AreHandedBackApartEvenOnceTheyHaveLapsed) {
  start_in_a_cut();
  servers[0].wants_handback = true;
  run(3s);
  const Handback live = servers[0].handbacks.back();
  EXPECT_GT(live.times[Scope::site].span.half_width(), kExcess);
  const auto& [time, expiry] = live.leases[Scope::site];
  EXPECT_EQ(time.id, id_of("a"));
  EXPECT_LT(time.span.half_width(), kHealthyWidth);
  EXPECT_TRUE(is_live(time.span, expiry));
  EXPECT_NE(time.echo_latest, ClusterTime{});
  EXPECT_EQ(live.era_of(Scope::site), kEra);
  EXPECT_FALSE(live.own_scopes);

  for (FakeServer& server : home()) server.has_time = false;
  run(12s);
  const HandedLease lapsed = servers[0].handbacks.back().leases[Scope::site];
  EXPECT_EQ(lapsed.time.id, id_of("a"));
  EXPECT_FALSE(is_live(lapsed.time.span, lapsed.expiry));
}

}  // namespace
}  // namespace sc::test

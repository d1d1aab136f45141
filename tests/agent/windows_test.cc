// A host reports a doubtful window even if its wrong span is gone before servers can judge it.

#include "site.h"

namespace sc::test {
namespace {

constexpr Duration kFreeze = 300ms;

void begin_era(World& world) {
  for (FakeServer& server : world.servers) {
    server.era.id = 2;
    server.error = 1h;
  }
}

// Whether it has reported a window, with an end, that a stamp touches.
bool flags(const FakeHost& host, const Span& stamp) {
  const AgentReport report = host.agent.report();
  return report.counts.jumps > 0 && report.doubt.until != ClusterTime{kLargestDuration} &&
         !intersect(report.doubt.stamps(), stamp).crossed();
}

TEST(Windows, AStepOfTheWallClockThatEndsAFreezeHidesNothing) {
  for (const bool new_era : {false, true}) {
    for (const Duration freeze : {kFreeze, 10 * kFreeze}) {
      Site site(3, 1);
      FakeHost& host = site.hosts[0];
      site.loss = 1;
      site.set_rate(host, -1e6);
      site.run(freeze);
      site.set_rate(host, 0);
      const Span wrong = site.span(host).value();
      if (new_era) begin_era(site);
      host.wall_steps = freeze;
      site.wake(host);
      site.run(1ms);
      site.loss = 0;
      site.run(5s);
      EXPECT_TRUE(flags(host, wrong)) << new_era << " " << freeze.count();
    }
  }
}

TEST(Windows, NorDoesARestartOrAServerThatIsOutOfTouch) {
  for (const bool restart : {false, true}) {
    Site site(3, 1);
    FakeHost& host = site.hosts[0];
    site.loss = 1;
    site.set_rate(host, -1e6);
    site.run(10 * kFreeze);
    site.set_rate(host, 0);
    const Span wrong = site.span(host).value();
    host.wall_steps = 10 * kFreeze;
    site.run(1s);
    site.loss = 0;
    if (restart) {
      site.restart(host);
    } else {
      for (FakeServer& server : site.servers) server.is_member = false;
      site.run(1s);
      for (FakeServer& server : site.servers) server.is_member = true;
      begin_era(site);
    }
    site.run(5s);
    EXPECT_TRUE(flags(host, wrong)) << restart;
  }
}

TEST(Windows, NorDoesARestartFollowedByANewEra) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  site.loss = 1;
  site.set_rate(host, -1e6);
  site.run(10 * kFreeze);
  site.set_rate(host, 0);
  const Span wrong = site.span(host).value();
  host.wall_steps = 10 * kFreeze;
  site.run(1s);
  site.restart(host);
  begin_era(site);
  site.loss = 0;
  site.run(5s);
  EXPECT_TRUE(flags(host, wrong));
}

TEST(Windows, AnswersThatAreTooWideToShowAJumpDoNotPutOffItsWindow) {
  for (const bool restart : {false, true}) {
    Site site(3, 1);
    FakeHost& host = site.hosts[0];
    const auto replace_servers = [&](Duration half_width) {
      for (FakeServer& server : site.servers) {
        ++server.oscillator;
        server.half_width = half_width;
      }
    };
    replace_servers(10ms);
    host.offset += 3ms;
    const Span wrong = site.span(host).value();
    const auto tested = host.agent.report().tested;
    site.run(2s);
    if (restart) site.restart(host);
    site.run(1s);
    EXPECT_EQ(host.agent.report().tested, tested) << restart;
    replace_servers(20us);
    site.run(2s);
    EXPECT_TRUE(flags(host, wrong)) << restart;
  }
}

// The servers' spans widen at the drift bound, as the host's does.
void run_unsteered(Site& site, Duration length) {
  constexpr Duration kStep = 1ms;
  const Duration drift = aged({}, kStep, kStep, kEra.rates()).half_width();
  for (; length > 0ns; length -= kStep) {
    for (FakeServer& server : site.servers) server.half_width += drift;
    site.run(kStep);
  }
}

TEST(Windows, AnswersThatWidenWithTheSpanStillTestIt) {
  for (const double ppm : {-80, 0, 80}) {
    for (const Duration jitter : {0us, 500us}) {
      Site site(3, 1);
      FakeHost& host = site.hosts[0];
      site.set_rate(host, ppm);
      host.jitter = jitter;
      site.run(10s);
      for (FakeServer& server : site.servers) server.half_width += 50us;
      for (int turn = 0; turn < 5; ++turn) {
        const auto tested = host.agent.report().tested;
        run_unsteered(site, 4s);
        EXPECT_GT(host.agent.report().tested, tested)
            << ppm << " " << jitter.count() << " " << turn;
      }
    }
  }
}

TEST(Windows, AndOneThatAStepOfTheWallClockSetAside) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  site.set_rate(host, 80);
  for (FakeServer& server : site.servers) server.half_width += 200us;
  run_unsteered(site, 4s);
  host.wall_steps = kFreeze;
  site.wake(host);
  run_unsteered(site, 1ms);
  ASSERT_TRUE(host.agent.report().untested);
  run_unsteered(site, 4s);
  EXPECT_FALSE(host.agent.report().untested);
}

TEST(Windows, AJumpThatWideAnswersHoldIsNotTakenForTestedWhileReadsAreWrong) {
  for (const Duration jump : {-3ms, 3ms}) {
    Site site(3, 1);
    FakeHost& host = site.hosts[0];
    for (FakeServer& server : site.servers) {
      ++server.oscillator;
      server.half_width = 4ms;
    }
    host.offset += jump;
    const auto tested = host.agent.report().tested;
    while (site.span(host).value().half_width() < 3ms) {
      ASSERT_EQ(host.agent.report().tested, tested) << jump.count();
      run_unsteered(site, 100ms);
    }
  }
}

TEST(Windows, ARestartHidesNoFreezeThatOnlyANarrowerScopeShows) {
  for (const Duration freeze : {0ms, 2ms}) {
    World world;
    world.add_servers("a", 3);
    world.add_hosts("a", 1);
    world.run(1s);
    FakeHost& host = world.hosts[0];
    world.loss = 1;
    host.wall_steps = 2ms;
    world.run(1s);
    // The cluster's span is right, and the site's is behind by the freeze.
    Untested untested = host.agent.report().untested.value();
    Span& span = untested.scopes[Scope::site].value().span;
    span = {span.earliest - freeze, span.latest - freeze};
    world.restart(host);
    host.agent.resume(host.agent.published(), untested);
    world.loss = 0;
    world.run(5s);
    EXPECT_EQ(world.total(&AgentCounts::jumps) > 0, freeze > 0ms);
  }
}

TEST(Windows, APartingAfterAJumpDoesNotPutOffTheWindowsStart) {
  for (const bool restart : {false, true}) {
    Site site(3, 1);
    FakeHost& host = site.hosts[0];
    site.loss = 1;
    host.offset += kFreeze;
    site.run(10ms);
    const Span wrong = site.span(host).value();
    site.run(1s);
    const Instant before = site.instant(host);
    host.oscillator = 2;
    host.agent.on_parting({before, site.instant(host), 0us, 10us});
    site.wake(host);
    site.run(1s);
    if (restart) site.restart(host);
    site.loss = 0;
    site.run(3s);
    EXPECT_TRUE(flags(host, wrong)) << restart;
  }
}

TEST(Windows, ARestartHidesNoSpanThatWasGivenUp) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  site.loss = 1;
  host.offset += kFreeze;
  site.run(10ms);
  const Span wrong = site.span(host).value();
  site.servers[0].error = -1s;
  site.servers[1].error = 1s;
  site.servers[2].error = 2s;
  site.loss = 0;
  site.run(2s);
  ASSERT_FALSE(site.span(host));
  ASSERT_EQ(site.total(&AgentCounts::jumps), 0);
  site.restart(host);
  for (FakeServer& server : site.servers) server.error = 0s;
  site.run(3s);
  EXPECT_TRUE(flags(host, wrong));
}

// Returns a span from in between.
Span cut_off_and_jump_there_and_back(Site& site, Duration by) {
  site.loss = 1;
  site.hosts[0].offset += by;
  site.run(2s);
  const Span wrong = site.span(site.hosts[0]).value();
  site.hosts[0].offset -= by;
  return wrong;
}

TEST(Windows, AJumpBackHidesNoJumpForwardBeforeIt) {
  for (const Duration cut : {0s, 2s, 3s, 4s}) {
    Site site(3, 1);
    const FakeHost& host = site.hosts[0];
    const Span wrong = cut_off_and_jump_there_and_back(site, 3s);
    site.run(cut);
    site.loss = 0;
    site.run(10s);
    EXPECT_TRUE(flags(host, wrong)) << cut.count();
    EXPECT_FALSE(flags(host, site.span(host).value()));
  }
}

TEST(Windows, NotEvenIfTheAgentRestartsBeforeItSyncs) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  const Span wrong = cut_off_and_jump_there_and_back(site, 30s);
  site.wake(host);
  site.run(10ms);
  const Bytes notes = encode(AgentNotes{.report = host.agent.report()});
  site.restart(host);
  host.agent.resume_doubt(Scope::cluster, decode<AgentNotes>(notes).value().report.doubt);
  site.loss = 0;
  site.run(3s);
  const Span window = host.agent.report().doubt.stamps();
  EXPECT_GE(window.latest, wrong.earliest);
  EXPECT_LT(window.latest, wrong.earliest + 10s);
}

TEST(Windows, AJumpTheOtherWayReplacesNoWindowThatHasJustEnded) {
  for (const Duration first : {10s, -10s}) {
    Site site(3, 1);
    FakeHost& host = site.hosts[0];
    host.offset += first;
    while (host.agent.report().doubt.stamps().latest >= ClusterTime{kLargestDuration} ||
           host.agent.counts().jumps == 0)
      site.run(10ms);
    const Span before = host.agent.report().doubt.stamps();
    host.offset -= first / 10;
    site.run(3s);
    ASSERT_GE(host.agent.counts().jumps, 2);
    EXPECT_EQ(intersect(host.agent.report().doubt.stamps(), before), before) << first.count();
  }
}

TEST(Windows, NorOneThatTheLastAgentLeftOpen) {
  const Doubt open{ClusterTime{100s}, ClusterTime{kLargestDuration}, 10s};
  const Estimate held{LocalTime{1s}, {ClusterTime{200s}, ClusterTime{200s}}};
  OwnClock clock;
  AgentNotes notes;
  clock.resume(Scope::cluster, open);
  clock.begin_round({{held}}, {}, /*counts=*/true);
  clock.admit_jump(-1s, {}, notes.report.counts);
  clock.close_doubt({{held}});
  notes.report.doubt = clock.doubt();
  const Span stamps = decode<AgentNotes>(encode(notes)).value().report.doubt.stamps();
  EXPECT_LE(stamps.earliest, open.from - 1s);
  EXPECT_GE(stamps.latest, held.span.latest + open.jump);
}

TEST(Windows, AStepWithNoFreezeOpensNone) {
  Site site(3, 5);
  for (FakeHost& host : site.hosts) host.wall_steps = kFreeze;
  site.run(2s);
  EXPECT_EQ(site.total(&AgentCounts::jumps), 0);
}

TEST(Windows, NorDoesAStepOfEveryMachineThatEndsTheEra) {
  Site site(3, 5);
  for (FakeHost& host : site.hosts) host.wall_steps = 4s;
  for (FakeServer& server : site.servers) server.half_width = 2s;
  site.run(2s);
  begin_era(site);
  site.run(2s);
  EXPECT_EQ(site.hosts[0].agent.published().era.id, 2);
  EXPECT_EQ(site.total(&AgentCounts::jumps), 0);
}

TEST(Windows, ASpanThatCanStillBeReadInALaterEraWasWrong) {
  for (const bool readable : {true, false}) {
    Site site(3, 1);
    const FakeHost& host = site.hosts[0];
    site.loss = 1;
    site.run(readable ? 1s : 1000s);
    const Span last = site.span(host).value();
    begin_era(site);
    site.loss = 0;
    site.run(3s);
    EXPECT_EQ(host.agent.published().era.id, 2);
    EXPECT_EQ(flags(host, last), readable);
  }
}

TEST(Windows, SoWasOneThatCanBeReadOnlyInANarrowerScope) {
  World world;
  world.add_servers("a", 3);
  world.add_hosts("a", 1);
  world.run(1s);
  FakeHost& host = world.hosts[0];
  Published left = host.agent.published();
  Span& span = left.times.cluster().estimate.value().span;
  span = span.padded(left.era.refuse);
  world.restart(host);
  host.agent.resume(left);
  begin_era(world);
  world.run(3s);
  EXPECT_TRUE(flags(host, span));
}

TEST(Windows, AWindowThatTheLastAgentLeftOpenEndsAtTheFirstSync) {
  Site site(3, 1);
  FakeHost& host = site.hosts[0];
  const Doubt open{site.truth() - 1s, ClusterTime{kLargestDuration}, 10s};
  site.loss = 1;
  site.restart(host);
  host.agent.resume_doubt(Scope::cluster, open);
  site.run(2s);
  EXPECT_EQ(host.agent.report().doubt.until, open.until);
  const ClusterTime healed = site.truth();
  site.loss = 0;
  site.run(2s);
  const Span stamps = host.agent.report().doubt.stamps();
  EXPECT_EQ(stamps.earliest, open.from);
  EXPECT_GT(stamps.latest, healed + open.jump);
  EXPECT_LT(stamps.latest, site.truth() + open.jump);
}

}  // namespace
}  // namespace sc::test

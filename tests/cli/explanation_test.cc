#include "programs/cli/explanation.h"

#include <gmock/gmock.h>

namespace sc::cli {
namespace {

using testing::HasSubstr;

constexpr LocalTime kNow{1h};

// It has just synced with servers that are `recovery` wider than their geography.
HostState host(Duration recovery = 0ns) {
  HostState state{.report = {.state = AgentState::synced, .poll = 200ms},
                  .era = {1, 100, 150, 250ms},
                  .now = kNow,
                  .age = 0ns};
  state.report.width.cluster().server = {.geography = 4ms, .recovery = recovery};
  state.span = Span{}.padded(4ms + recovery);
  if (4ms + recovery > 250ms) state.span = fail("too wide");
  return state;
}

TEST(Explanation, NamesTheLargestPartOfAHealthyWidth) {
  const Explanation why = explain(host());
  EXPECT_THAT(why.text(), HasSubstr("4 ms is the distance"));
  EXPECT_EQ(why.ends_in, std::nullopt);
  EXPECT_EQ(why.refuses_in, std::nullopt);
}

TEST(Explanation, DoesNotBlameTheNetworkForMoreThanItsRoundTrip) {
  HostState state = host();
  state.report.sources[0] = {.id = 1, .round_trip = 100us};
  state.report.width.cluster().hop = 6100us;
  state.span = Span{}.padded(10'100us);
  EXPECT_THAT(explain(state).cause, HasSubstr("6 ms is the offset between"));
}

TEST(Explanation, ThePartsAddUpWhenTheSpanIsNewerThanTheReport) {
  HostState state = host();
  state.report.width.cluster().hop = 100us;
  state.report.width.cluster().margin = 1us;
  for (const Duration half_width : {3000us, 4050us, 5000us}) {
    state.span = Span{}.padded(half_width);
    Duration sum{};
    for (const auto& [name, size] : state.parts()) {
      EXPECT_GE(size, 0ns) << name;
      sum += size;
    }
    EXPECT_EQ(sum, half_width);
  }
}

TEST(Explanation, SaysHowLongARecoveryWidensOrRefuses) {
  EXPECT_THAT(explain(host(105ms)).text(),
              HasSubstr("a recovery, and will be slewed away in about 11.7 min"));
  EXPECT_EQ(explain(host(105ms)).ends_in, 700s);
  EXPECT_EQ(explain(host(261ms)).ends_in, 100s);
  EXPECT_THAT(host(261ms).health(5ms).error(), HasSubstr("reads work again in about 100 s"));
}

TEST(Explanation, GivesTheServersOutageAndNotThePollsAge) {
  HostState state = host();
  state.report.state = AgentState::coasting;
  state.report.outage = {Outage::Cause::time_lost, 100};
  state.report.outage_heard = kNow - 10s;
  state.span = Span{}.padded(215ms);
  const Explanation why = explain(state);
  EXPECT_THAT(why.cause, HasSubstr(state.report.outage.why()));
  EXPECT_EQ(why.ends_in, 90s);
  EXPECT_THAT(why.text(), HasSubstr("reads are refused in 100 s"));
}

TEST(Explanation, AnAgentThatHearsRepliesIsNotBlamedForAnOldSpan) {
  HostState state = host();
  state.report.outage_heard = kNow - 100ms;
  state.age = 30s;
  EXPECT_THAT(explain(state).cause, HasSubstr("too few servers give time"));
}

TEST(Explanation, ThePollIsNotBlamedWhileServersGiveNothingNarrower) {
  HostState state = host();
  state.span = Span{}.padded(14ms);
  EXPECT_THAT(explain(state).cause, HasSubstr("they gave nothing narrower"));
  state.report.poll = 30s;
  EXPECT_THAT(explain(state).cause, HasSubstr("poll_ms sets it"));
}

TEST(Explanation, BlamesNoServerAndNoStepForWhatThisProcessCannotRead) {
  for (const int error :
       {SPANCLOCK_ERR_NO_CLOCK, SPANCLOCK_ERR_SYSTEM, SPANCLOCK_ERR_CLOCK_BREAK}) {
    for (const AgentState agent : {AgentState::synced, AgentState::coasting}) {
      HostState state = host();
      state.report.state = agent;
      state.span = fail("refused");
      state.error = error;
      EXPECT_THAT(explain(state).cause, HasSubstr("this process"));
      EXPECT_EQ(explain(state).ends_in, std::nullopt);
    }
  }
}

TEST(Explanation, SaysSoIfNothingExplainsARefusal) {
  HostState state = host();
  state.span = fail("too wide");
  state.error = SPANCLOCK_ERR_TOO_WIDE;
  EXPECT_THAT(explain(state).cause, HasSubstr("not known"));
}

TEST(Explanation, TellsAHeldFirstSpanFromNone) {
  HostState state = host();
  state.span = fail("not synced");
  state.era = {};
  EXPECT_THAT(explain(state).cause, HasSubstr("holds it back"));
  state.report.width = {};
  EXPECT_THAT(explain(state).cause, HasSubstr("no time in this scope"));
}

TEST(Explanation, DatesAnOutageThatNoServerHasConfirmedLately) {
  HostState state = host();
  state.report.state = AgentState::coasting;
  state.report.outage = {Outage::Cause::no_steerer};
  state.report.outage_heard = kNow - 1s;
  EXPECT_THAT(explain(state).cause, testing::StartsWith("the servers have no steerer"));
  state.report.outage_heard = kNow - 1min;
  EXPECT_THAT(explain(state).cause, testing::StartsWith("no server has answered for 60 s"));
}

TEST(Explanation, ADeadAgentOutranksWhatItLastHeard) {
  HostState state = host();
  state.report.outage = {Outage::Cause::no_steerer};
  state.age = 30s;
  EXPECT_THAT(explain(state).cause, HasSubstr("the agent has stopped"));
}

}  // namespace
}  // namespace sc::cli

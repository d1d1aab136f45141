#include "protocol/server/peers.h"

#include <gtest/gtest.h>

#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

// Each peer's counter reads as this server's, until it jumps. Messages take 10 µs each way.
class Sources : public testing::Test {
 protected:
  static constexpr SiteId kHere = 1;
  static constexpr ClusterTime kNoon{1000h};

  Peers::Peer& hear(ServerId server, SiteId site, Duration jump = 0ns) {
    now += 1ms;
    const LocalTime there = now - 10us + jump;
    return peers.add(server, site, {server, {now - 20us, there}, {there, now}}, 0ns, rates);
  }
  void told(ServerId server, Duration earliest, Duration latest) {
    hear(server, kHere).times.cluster() = {LocalTime{1s}, {kNoon + earliest, kNoon + latest}};
  }
  std::optional<Estimate> agreed() const {
    return peers.time_from(kHere, Scope::cluster, 2, now, rates);
  }

  Rates rates{0, 0};
  LocalTime now{1s};
  Peers peers;
  Topology topology;  // in which no site has a single member
};

TEST_F(Sources, EachEdgeNeedsTwo) {
  told(1, 5ms, 6ms);
  EXPECT_FALSE(agreed());
  told(2, 0ms, 2ms);
  told(3, 1ms, 3ms);
  const Span span = agreed().value_or(Estimate{}).at(LocalTime{1s}, rates);
  EXPECT_LT(std::chrono::abs(span.earliest - (kNoon + 1ms)), 10ns);
  EXPECT_LT(std::chrono::abs(span.latest - (kNoon + 3ms)), 10ns);
}

TEST_F(Sources, AServerIsOneSourceHoweverManyOscillatorsItHas) {
  told(1, 0ms, 1ms);
  peers.add(1, kHere, {99, {now, now}, {now, now}}, 0ns, rates).times.cluster() = {
      now, {kNoon, kNoon + 1s}};
  EXPECT_FALSE(agreed());
}

TEST_F(Sources, AnOldWordDoesNotBearOutANewOne) {
  told(1, 0ms, 1ms);
  now += 2s;
  told(2, 0ms, 1ms);
  EXPECT_FALSE(agreed());
}

TEST_F(Sources, TwoOfItsOwnSiteOutvoteThisServerAndOneInEachDoesNot) {
  for (ServerId server = 1; server <= 9; ++server) hear(server, 1 + server % 3);
  for (ServerId server = 1; server <= 3; ++server)
    EXPECT_TRUE(hear(server, 1 + server % 3, 50us).disputed);
  EXPECT_FALSE(peers.outvote(kHere, topology, now));
  hear(4, 2, 50us);
  hear(7, 2, 50us);
  EXPECT_FALSE(peers.outvote(kHere, topology, now)) << "a whole other site can't";
  hear(6, kHere, 50us);
  EXPECT_TRUE(peers.outvote(kHere, topology, now));
}

TEST_F(Sources, ALoneDissenterOfItsOwnSiteCountsOnceAnotherSiteBearsItOut) {
  topology = Topology({.settings = {.unmasked_sites = {"b"}}, .members = {{"2", "b"}}});
  hear(1, kHere);
  hear(2, id_of("b"));
  hear(1, kHere, 1s);
  EXPECT_FALSE(peers.outvote(kHere, topology, now));
  hear(2, id_of("b"), 1s);
  EXPECT_TRUE(peers.outvote(kHere, topology, now));
}

TEST_F(Sources, LoneServersOfTwoSitesOutvoteAThird) {
  topology =
      Topology({.settings = {.unmasked_sites = {"b", "c"}}, .members = {{"1", "b"}, {"2", "c"}}});
  hear(1, id_of("b"));
  hear(2, id_of("c"));
  hear(1, id_of("b"), 1s);
  EXPECT_FALSE(peers.outvote(kHere, topology, now));
  hear(2, id_of("c"), 1s);
  EXPECT_TRUE(peers.outvote(kHere, topology, now));
  EXPECT_FALSE(peers.outvote(kHere, {}, now)) << "each may be the liar of a larger site";
}

TEST_F(Sources, ALinkLastsAsLongAsItsOscillatorHasARow) {
  hear(1, kHere);
  hear(2, kHere);
  const Frame frame{.timelines = {{.rows = {{.at = {2}}}}}};
  const auto has_row = [&](OscillatorId oscillator) { return frame.has_row_on(oscillator); };
  peers.prune(has_row, now + 1min);
  EXPECT_EQ(peers.link_to(1), nullptr);
  Report report;
  peers.report_links({}, has_row, report);
  EXPECT_EQ(report.links.size(), 1);
}

TEST_F(Sources, AServerLagsOnlyIfItsUsualRoundTripsHaveGrown) {
  const auto lags_after = [&](int exchanges, Duration trip, Duration period) {
    for (int n = 0; n < exchanges; ++n) {
      const LocalTime there = now + trip / 2;
      peers.add(1, kHere, {1, {now, there}, {there, now + trip}}, 0ns, rates);
      now += period;
    }
    Report report{.at = {9, now}};
    peers.report_links({}, [](OscillatorId) { return false; }, report);
    return report.lagging;
  };
  EXPECT_FALSE(lags_after(1, 12ms, 50ms));
  EXPECT_FALSE(lags_after(20, 16ms, 50ms)) << "one quick exchange doesn't make the usual";
  EXPECT_FALSE(lags_after(1, 16ms, 200ms)) << "the next poll isn't due yet";
  EXPECT_TRUE(lags_after(20, 20ms, 50ms));
}

TEST_F(Sources, AnOldDisputeDoesNotBearOutANewOne) {
  for (const Duration jump : {0us, 50us}) hear(1, kHere, jump);
  now += 1min;
  hear(1, kHere, 50us);
  for (const Duration jump : {0ms, 50ms}) hear(2, kHere, jump);
  EXPECT_FALSE(peers.outvote(kHere, topology, now));
  hear(1, kHere, 50ms);
  EXPECT_TRUE(peers.outvote(kHere, topology, now));
}

}  // namespace
}  // namespace sc

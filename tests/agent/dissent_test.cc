// Servers that have lost the time come back with one that contradicts the host's span.

#include "site.h"

namespace sc::test {
namespace {

constexpr Duration kError = 8ms;

class Dissent : public testing::TestWithParam<int>, public Site {
 protected:
  Dissent() : Site(3, 2), began_(truth()) { set_rate(hosts[0], 0); }

  // The test's parameter is the sign of the error.
  void reboot(Duration error, std::optional<Duration> blind_spot) {
    for (FakeServer& server : servers) server.up = false;
    run(1s);
    for (FakeServer& server : servers) {
      server.up = true;
      ++server.oscillator;
      server.error = error * GetParam();
      server.blind_spot = blind_spot;
    }
  }
  bool holds_voted_time(Scope scope) const {
    const ClusterTime time = truth(scope) + kError * GetParam();
    return !intersect(span(hosts[0], scope).value(), {time, time}).crossed();
  }
  // With the narrowest span that a sound host can have kept since the servers first went down.
  bool in_order_with_old_spans(Scope scope) const {
    const Duration drift = (truth() - began_) / 1'000'000 * (kEra.oscillator_ppm + kEra.slew_ppm);
    const Span kept = Span{truth(scope), truth(scope)}.padded(drift);
    return !intersect(span(hosts[0], scope).value(), kept).crossed();
  }
  Duration half_width() const { return span(hosts[0]).value().half_width(); }
  // The span of the cluster's time that the host hands back.
  Span vote() {
    FakeServer& server = servers[0];
    server.wants_handback = true;
    server.handbacks.clear();
    run(1s);
    server.wants_handback = false;
    return server.handbacks.at(0).times.cluster().span;
  }

 private:
  ClusterTime began_;
};

TEST_P(Dissent, AHostReadsBothItsOwnTimeAndAVotedOne) {
  reboot(kError, 2 * kError);
  run(1s);
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    EXPECT_TRUE(in_order_with_old_spans(scope));
    EXPECT_TRUE(holds_voted_time(scope));
  }
  EXPECT_LT(half_width(), kError / 2 + kHealthyWidth);
  EXPECT_EQ(hosts[0].agent.counts().jumps, 1) << "its own clocks may be the wrong ones";
}

TEST_P(Dissent, ItNarrowsAsFastAsTheTimeMaySlew) {
  reboot(kError, 2 * kError);
  run(1s);
  const Duration first = half_width();
  EXPECT_EQ(run(20s).growth, 0);
  EXPECT_NEAR((first - half_width()) / 1.0us, 10 * kEra.slew_ppm, 100);
  EXPECT_TRUE(in_order_with_old_spans(Scope::site));
  run(36s);
  EXPECT_LT(half_width(), kHealthyWidth);
}

TEST_P(Dissent, ItOutlastsAnotherReboot) {
  reboot(kError, 2 * kError);
  run(1s);
  reboot(kError, 2 * kError);
  run(1s);
  EXPECT_TRUE(in_order_with_old_spans(Scope::site));
  EXPECT_TRUE(holds_voted_time(Scope::site));
}

// Its own span may be the wrong one, and must not win a later vote.
TEST_P(Dissent, AnOutvotedHostHandsBackBothTimes) {
  reboot(kError, 2 * kError);
  run(1s);
  const Duration handed = vote().half_width();
  EXPECT_GT(handed, kError / 2 - kHealthyWidth);
  EXPECT_NEAR(handed / 1us, half_width() / 1us, 200);
}

TEST_P(Dissent, ItEndsIfDistantHostsWouldHaveShownTheError) {
  reboot(kError, kError / 2);
  run(1s);
  EXPECT_LT(half_width(), kHealthyWidth);
}

TEST_P(Dissent, ItEndsIfTheServersTellOfNoVote) {
  reboot(kError, std::nullopt);
  run(1s);
  EXPECT_LT(half_width(), kHealthyWidth);
}

TEST_P(Dissent, ServersThatKeptTheirTimeShowThatTheHostHasJumped) {
  for (FakeServer& server : servers) server.blind_spot = 2 * kError;
  hosts[0].offset += kError * GetParam();
  run(1s);
  EXPECT_LT(half_width(), kHealthyWidth);
}

INSTANTIATE_TEST_SUITE_P(AheadAndBehind, Dissent, testing::Values(1, -1));

}  // namespace
}  // namespace sc::test

#include "protocol/recovery/lease_vote.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr Era kEra{3, 100, 150, 250ms};
constexpr Instant kNow{9, LocalTime{10s}};
constexpr ClusterTime kTrue{1000h};
constexpr SiteId kSite = 1;

// A server that has rebooted an hour into a cut, when no base span can be read.
class VotingOnLeases : public testing::Test {
 protected:
  static HandedTime handed(ScopeId id, Duration error, Duration half_width) {
    const Span span = Span{kTrue + error, kTrue + error}.padded(half_width);
    return {id, span, kTrue + error, span.latest};
  }
  void add_from(uint32_t count, Handback handback) {
    handback.key = 1;
    handback.era = kEra;
    handback.received = kNow;
    handback.echo_replied = kNow;
    for (uint32_t n = 0; n < count; ++n) {
      handback.from = Address::v4(++last_ip, 1000);
      vote.add(handback, kNow, {});
    }
  }
  void add_hosts(uint32_t count, Duration error, Duration expiry) {
    Handback handback{.site = kSite};
    handback.times[Scope::site] = handed(kSite, error, 1s);
    handback.leases[Scope::site] = {handed(kSite, error, 1ms), kTrue + expiry};
    add_from(count, handback);
  }
  void add_sound_hosts_with_no_lease(uint32_t count, SiteId site) {
    Handback handback{.site = site};
    handback.times.cluster() = handed(kClusterScope, 0s, 10ms);
    handback.times[Scope::site] = handed(site, 0s, 10ms);
    add_from(count, handback);
  }
  std::optional<Handbacks::Agreed> take() {
    Handbacks::Known known{.site = kSite, .scopes = {{{{kClusterScope}, {}, {kSite}}}}};
    for (auto& scope : known.scopes.all) scope.frame = &frame;
    return vote.take(kNow.ticks + 2s, known);
  }

  Frame frame;
  LeaseVote vote;
  uint32_t last_ip = 0;
};

TEST_F(VotingOnLeases, LiveSpansGiveTheTimeAndTheUsualExpiry) {
  add_hosts(4, 0s, 5s);
  add_hosts(1, 0s, 1h);
  add_hosts(2, 0s, -1s);
  const Handbacks::Agreed agreed = take().value();
  EXPECT_LT(agreed.estimates[Scope::site].value().span.half_width(), 2ms);
  EXPECT_EQ(agreed.expiries[Scope::site], kTrue + 5s);
}

TEST_F(VotingOnLeases, FrozenHostsAreNotTheLastWithAVote) {
  add_hosts(3, -25s, -20s);
  add_hosts(4, 0s, -20s);
  EXPECT_FALSE(take());
}

// Most of the site's hosts are wrong alike, but they are few of all that the server hears.
TEST_F(VotingOnLeases, AHostWithNoLeaseDissentsByItsBaseSpan) {
  add_hosts(4, 50ms, 5s);
  add_sound_hosts_with_no_lease(1, kSite);
  add_sound_hosts_with_no_lease(8, kSite + 1);
  const Estimate agreed = take().value().estimates[Scope::site].value();
  const ClusterTime truth = kTrue + (agreed.as_of - kNow.ticks);
  EXPECT_LE(agreed.span.earliest, truth);
  EXPECT_GE(agreed.span.latest, truth);
}

}  // namespace
}  // namespace sc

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
  void add_hosts(uint32_t count, Duration error, Duration expiry) {
    const auto handed = [&](Duration half_width) {
      const Span span = Span{kTrue + error, kTrue + error}.padded(half_width);
      return HandedTime{kSite, span, kTrue + error, span.latest};
    };
    for (uint32_t n = 0; n < count; ++n) {
      Handback handback{.key = 1,
                        .from = Address::v4(++last_ip, 1000),
                        .site = kSite,
                        .era = kEra,
                        .received = kNow,
                        .echo_replied = kNow};
      handback.times[Scope::site] = handed(1s);
      handback.leases[Scope::site] = {handed(1ms), kTrue + expiry};
      vote.add(handback, kNow, {});
    }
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

}  // namespace
}  // namespace sc

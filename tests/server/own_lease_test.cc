#include "protocol/server/own_lease.h"

#include <gtest/gtest.h>

#include "protocol/server/peers.h"

namespace sc {
namespace {

constexpr Era kEra{7, 100, 150, 250ms};
constexpr ClusterTime kZero{1000h};

Leased leased(Duration at, Duration lead, Duration half_width, Duration expiry) {
  return {{LocalTime{at}, Span{kZero + at + lead, kZero + at + lead}.padded(half_width)},
          kZero + expiry};
}

TEST(OwnLease, EndsAsItsUpperEdgePassesTheExpiry) {
  OwnLease lease;
  lease.learn(Provenance::home, leased(0s, 0s, 1ms, 10s), {}, {1, kEra});
  EXPECT_TRUE(lease.served(LocalTime{9990ms}));
  EXPECT_FALSE(lease.served(LocalTime{9999ms}));
}

TEST(OwnLease, NoEdgeOfALapsedSpanEntersALiveOne) {
  OwnLease lease;
  lease.learn(Provenance::home, leased(0s, 0s, 1ms, 10s), {}, {1, kEra});
  const Leased resumed = leased(20s, 15ms, 20ms, 30s);
  lease.learn(Provenance::home, resumed, {}, {1, kEra});
  lease.learn(Provenance::away, leased(20s, 0s, 1ms, 10s), {}, {1, kEra});
  EXPECT_EQ(lease.served(LocalTime{20s}).value().estimate.span, resumed.estimate.span);
}

TEST(PeersLeases, ALapsedAnswerIsNoSource) {
  Peers peers;
  const LocalTime now{20s};
  const auto answer = [&](ServerId server, Duration expiry) {
    peers.add(server, 1, {server, {now, now}, {now, now}}, 0ns, kEra.rates()).leases[Scope::site] =
        leased(20s, 0s, 1ms, expiry);
  };
  answer(1, 30s);
  answer(2, 10s);
  EXPECT_FALSE(peers.lease_from(1, Scope::site, 2, now, kEra.rates()));
  answer(2, 29s);
  EXPECT_TRUE(peers.lease_from(1, Scope::site, 2, now, kEra.rates()));
}

}  // namespace
}  // namespace sc

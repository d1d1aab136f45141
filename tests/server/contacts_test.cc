#include "server/contacts.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

using Verdict = Contacts::Verdict;

// All counters run at the true rate, and messages take 20 us each way.
class Witnesses : public testing::Test {
 protected:
  static constexpr SiteId kSite = 7;

  void SetUp() override {
    contacts.vouch(kSite, now);
    for (int n = 0; n < 3; ++n) round({1, 2, 3});
  }

  Verdict exchange(ServerId peer, Duration ahead = 0ns, Duration vouched_ago = 1ms) {
    const LocalTime there = now + 20us + ahead;
    const Link link{peer, kSite, {now, there}, {there, now + 40us}};
    const Verdict verdict =
        contacts.add(peer, link, link, there - vouched_ago, {}, Rates{100, 150});
    contacts.vouch(kSite, now + 40us);
    return verdict;
  }

  void round(const std::vector<ServerId>& answering, Duration ahead = 0ns) {
    now += 50ms;
    contacts.count_round();
    contacts.vouch(kSite, now);
    for (const ServerId peer : answering) exchange(peer, ahead);
  }

  LocalTime now{1h};
  Contacts contacts;
};

TEST_F(Witnesses, OneOfThreeIsNotEnough) {
  round({1});
  EXPECT_LT(contacts.vouched(), now);
  exchange(2);
  EXPECT_EQ(contacts.vouched(), now);
  EXPECT_FALSE(contacts.unmasked());
}

TEST_F(Witnesses, NoneVouchesForAnInstantAfterAJump) {
  for (const Duration jump : {Duration{60us}, Duration{-60us}, Duration{1h}, Duration{-1h}}) {
    contacts = {};
    SetUp();
    const LocalTime before = now;
    for (int n = 0; n < 5; ++n) round({1, 2, 3}, jump);
    EXPECT_LE(contacts.vouched(), before) << jump.count();
  }
}

TEST_F(Witnesses, APeerThatJumpedIsNotBelievedAndHoldsNothingUp) {
  round({1, 2});
  EXPECT_EQ(exchange(3, 1ms), Verdict::disagrees);
  round({1, 2});
  EXPECT_EQ(exchange(3), Verdict::disagrees) << "it stays in doubt";
  EXPECT_EQ(contacts.vouched(), now);
}

TEST_F(Witnesses, PeersThatFallSilentLapse) {
  for (int n = 0; n < Contacts::kLocalPatience; ++n) round({1});
  EXPECT_EQ(contacts.vouched(), now);
  EXPECT_TRUE(contacts.unmasked());
}

TEST_F(Witnesses, ANewPeerIsUsedOnlyOnceItsFirstExchangeIsVouchedFor) {
  EXPECT_EQ(exchange(4), Verdict::unproven);
  round({1, 2});
  EXPECT_EQ(exchange(4, 0ns, 60ms), Verdict::unproven);
  EXPECT_EQ(exchange(4), Verdict::usable);
}

}  // namespace
}  // namespace sc

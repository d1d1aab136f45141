// What a scope's voter tells its steerer of the hosts.

#include "protocol/server/scopes.h"

#include <gtest/gtest.h>

#include "protocol/server/scope_watch.h"

namespace sc {
namespace {

class VotersWatch : public testing::Test {
 protected:
  VotersWatch() {
    const Address address = Address::v4(0x7f000001, 7340);
    roster->members.push_back({"s1", "a", address, address});
    pass(1min);
    Mail mail;
    scopes.step({.roster = roster, .frame = &frame}, mail);
  }

  void pass(Duration length) { scopes.advance(now += length, 1000h, {}); }
  ScopeWatch told() {
    Mail mail;
    scopes.on_message(2, Claim{.key = {Scope::site, id_of("a")}}, mail);
    return ScopeWatch::read(std::get<Claimed>(mail.letters.at(0).message).watch);
  }

  std::shared_ptr<Roster> roster = std::make_shared<Roster>();
  Frame frame;
  LocalTime now;
  Scopes scopes{1, {}, 1};
};

TEST_F(VotersWatch, BeginsAgainAfterHostsRequestsHaveGoneUnread) {
  EXPECT_TRUE(told().seen.listened);
  scopes.listen_again(now);
  pass(hosts_return_in(roster->settings.host_poll) - 1ms);
  EXPECT_FALSE(told().seen.listened);
  pass(1ms);
  EXPECT_TRUE(told().seen.listened);
}

TEST_F(VotersWatch, NamesTheHostOfTheNewestFileAndSaysWhenItIsWithdrawn) {
  told();  // takes the seat
  Handback handback{.from = Address::v4(9, 1)};
  handback.site = id_of("a");
  handback.stored[Scope::site].basis = ClusterTime{2000h};
  scopes.hear_stored_frames(handback);
  pass(kHostSilentAfter - 1s);
  NewestStored expected{.by_one = ClusterTime{2000h}, .from = handback.from};
  EXPECT_EQ(told().stored.newest(), expected);
  pass(1s);
  expected.withdrawn = true;
  EXPECT_EQ(told().stored.newest(), expected);
}

}  // namespace
}  // namespace sc

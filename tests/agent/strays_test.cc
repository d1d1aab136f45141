// How a host tells strays from the cluster when both have made changes, and what becomes of a span
// that strays gave it.

#include "site.h"

namespace sc::test {
namespace {

constexpr size_t kHosts = 20;

// Site a has two rosters of three servers each. The last three are strays, a second ahead.
struct TwoHistories : World {
  TwoHistories() {
    add_servers("a", 6);
    for (size_t n = 0; n < 6; ++n) {
      Roster own = *roster();
      own.members.erase(own.members.begin() + (n < 3 ? 3 : 0), own.members.end() - (n < 3 ? 0 : 3));
      own.version = n < 3 ? 106 : 2030;
      servers[n].own_roster = std::make_shared<const Roster>(own);
    }
    set(cluster(), {6, 6, 100}, {{{100, 0}}});
    set(strays(), {30, 30, 2000}, {{{2000, 0}}});
    for (FakeServer& server : strays()) server.error = 1s;
  }
  using Servers = std::ranges::subrange<std::deque<FakeServer>::iterator>;
  Servers cluster() { return {servers.begin(), servers.begin() + 3}; }
  Servers strays() { return {servers.begin() + 3, servers.end()}; }
  static void set(Servers some, const ChangeCount& changes, const Forks& forks) {
    for (FakeServer& server : some) {
      server.changes = changes;
      server.forks = forks;
    }
  }
  static void reach(Servers some, bool reachable) {
    for (FakeServer& server : some) server.reachable = reachable;
  }
  void start_hosts() {
    add_hosts("a", kHosts);
    set_seeds({0, 1, 2, 3, 4, 5});
  }
  // The hosts have the strays' time, and then reach one server of the cluster.
  void mislead_hosts() {
    reach(cluster(), false);
    start_hosts();
    run(2s);
    ASSERT_EQ(spans(), kHosts);
    servers[0].reachable = true;
    run(16s);
  }
  size_t spans() const {
    return std::ranges::count_if(hosts, [this](const FakeHost& host) { return !!span(host); });
  }
};

TEST(Strays, ThatHaveMadeMoreChangesCaptureNoNewHost) {
  TwoHistories world;
  world.start_hosts();
  EXPECT_EQ(world.run(2s).wrong, 0);
  EXPECT_TRUE(healthy(world.run(100s)));
}

TEST(Strays, CaptureNoHostWhoseClusterHasRebootedSinceTheyDid) {
  for (const bool and_changed : {false, true}) {
    TwoHistories world;
    TwoHistories::set(world.cluster(), {6, 6, 3000}, {{{100, 0}}});
    if (and_changed) TwoHistories::set(world.cluster(), {8, 8, 3000}, {{{100, 0}, {3000, 6}}});
    TwoHistories::reach(world.strays(), false);
    world.start_hosts();
    world.run(2s);
    TwoHistories::reach(world.strays(), true);
    world.restart(world.hosts[0]);
    EXPECT_TRUE(healthy(world.run(100s)));
    TwoHistories::reach(world.cluster(), false);
    EXPECT_EQ(world.run(100s).wrong, 0);
  }
}

TEST(Strays, WhoseLastBranchesAreAllLaterThanTheHostsChangeGiveItNoTime) {
  TwoHistories world;
  TwoHistories::set(world.strays(), {30, 30, 2002}, {{{2000, 10}, {2001, 15}, {2002, 20}}});
  TwoHistories::reach(world.strays(), false);
  world.start_hosts();
  world.run(2s);
  TwoHistories::reach(world.strays(), true);
  EXPECT_TRUE(healthy(world.run(100s)));
}

// Their replies have no directory, and name no branch.
TEST(Strays, AtTheAddressesOfAHostsServersGiveItNoTime) {
  TwoHistories world;
  TwoHistories::set(world.cluster(), {6, 6, 3000}, {{{100, 0}}});
  TwoHistories::reach(world.strays(), false);
  world.start_hosts();
  world.run(2s);
  TwoHistories::set(world.cluster(), {30, 30, 2000}, {{{2000, 0}}});
  for (FakeServer& server : world.cluster()) {
    Roster theirs = *server.own_roster;
    theirs.version = 2030;
    server.own_roster = std::make_shared<const Roster>(theirs);
    server.error = 1s;
  }
  EXPECT_EQ(world.run(20s).wrong, 0);
}

TEST(Strays, LoseTheirHostsToTheHistoryThatPrevails) {
  for (const Forks& forks : {Forks{{{100, 0}, {2000, 2}}}, Forks{{{2000, 0}}}}) {
    TwoHistories world;
    // If they share no branch, only the count bears the epochs out.
    const uint64_t changes = forks.last.size() == 2 ? 30 : 4;
    TwoHistories::set(world.strays(), {changes, changes, 2000}, forks);
    world.mislead_hosts();
    EXPECT_EQ(world.spans(), 0);
    TwoHistories::reach(world.cluster(), true);
    EXPECT_EQ(world.run(5s).wrong, 0);
    EXPECT_TRUE(healthy(world.run(5s)));
  }
}

// The hosts have the cluster's time before they first reach the strays.
void expect_hosts_to_stay(TwoHistories& world) {
  TwoHistories::reach(world.strays(), false);
  world.start_hosts();
  world.run(2s);
  TwoHistories::reach(world.strays(), true);
  world.restart(world.hosts[0]);
  EXPECT_TRUE(healthy(world.run(100s)));
}

TEST(Strays, WhoseWallClocksAreSlowTakeNoHostByTheirEarlierEpoch) {
  TwoHistories world;
  TwoHistories::set(world.strays(), {1, 1, 50}, {{{50, 0}}});
  expect_hosts_to_stay(world);
}

TEST(Strays, ThatPartedBeforeTheClustersLastBranchesTakeNoHost) {
  TwoHistories world;
  TwoHistories::set(world.cluster(), {9, 9, 3002}, {{{3000, 6}, {3001, 7}, {3002, 8}}});
  expect_hosts_to_stay(world);
}

TEST(Strays, AreNotAHostsOwnServersAfterManyRebootsThatItMissed) {
  TwoHistories world;
  TwoHistories::reach(world.strays(), false);
  world.start_hosts();
  world.run(2s);
  TwoHistories::set(world.cluster(), {9, 9, 3002}, {{{3000, 6}, {3001, 7}, {3002, 8}}});
  for (FakeServer& server : world.cluster()) {
    Roster later = *server.own_roster;
    later.version = 3009;
    server.own_roster = std::make_shared<const Roster>(later);
  }
  EXPECT_TRUE(healthy(world.run(100s)));
}

TEST(Strays, OfALaterEpochLeaveNoSpanWithAHostThatHearsOfTheChange) {
  TwoHistories world;
  TwoHistories::set(world.strays(), {0, 0, 2000}, {});
  world.mislead_hosts();
  EXPECT_EQ(world.spans(), 0);
  TwoHistories::reach(world.cluster(), false);
  EXPECT_EQ(world.run(100s).wrong, 0) << "the host has not forgotten";
}

TEST(Strays, ThatSteerOnAfterARecoverLeaveNoSpanEither) {
  TwoHistories world;
  TwoHistories::set(world.strays(), {0, 0, 2000}, {});
  TwoHistories::set(world.cluster(), {3001, 3001, 3000}, {{{3000, 0}}, 3000});
  for (FakeServer& server : world.strays()) server.last_frame = world.truth() + 1h;
  world.mislead_hosts();
  EXPECT_EQ(world.spans(), 0);
}

TEST(Strays, ThatAreOnlyBehindLeaveTheirSpan) {
  TwoHistories world;
  TwoHistories::set(world.strays(), {0, 0, 100}, {});
  world.mislead_hosts();
  EXPECT_EQ(world.spans(), kHosts);
}

TEST(Strays, LeaveTheirSpanToAClusterThatHasNoOtherTime) {
  TwoHistories world;
  TwoHistories::set(world.strays(), {0, 0, 2000}, {});
  for (FakeServer& server : world.cluster()) {
    server.has_time = false;
    server.outage.cause = Outage::Cause::time_lost;
  }
  world.mislead_hosts();
  EXPECT_EQ(world.spans(), kHosts);
}

}  // namespace
}  // namespace sc::test

#include "protocol/server/registrar.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/vectors.h"
#include "common/wire/codec.h"
#include "protocol/cluster/scope_changes.h"

namespace sc {
namespace {

using testing::UnorderedElementsAreArray;

auto servers(const std::vector<std::string>& names) {
  return UnorderedElementsAreArray(mapped(names, id_of));
}

// Sites a and b form the region r. The first letter of a server's name is its site.
class Registering : public testing::Test {
 protected:
  Registering() {
    roster.settings.regions = {{"r", {"a", "b"}}};
    set_members({"a1", "a2", "a3", "b1", "b2", "c1", "c2", "c3", "d1"});
    set_time(ClusterTime{400'000h});
  }

  void set_members(const std::vector<std::string>& names) {
    roster.members =
        mapped(names, [](const auto& name) { return Member{name, name.substr(0, 1)}; });
  }
  void set_time(ClusterTime now) {
    frame.horizon = now + 1s;
    frame.timelines = {{Scope::cluster, kClusterScope}};
    for (const ServerId anchor : {1, 2})
      frame.timelines.front().rows.push_back({.anchor = anchor, .pin = {now, now + 1ms}});
  }
  // Whether the table changed.
  bool revise(const std::vector<ScopeReport>& reports = {}) {
    ScopeFacts facts{&roster, &frame, resumed_in};
    for (const ScopeReport& report : reports) facts.reports[report.key] = report;
    const auto next = revised(table, facts, {epoch, ++sequence});
    table = next.value_or(table);
    return next.has_value();
  }
  static ScopeKey key(std::string_view name) {
    return {name == "r" ? Scope::region : Scope::site, id_of(name)};
  }
  ScopeEntry entry(std::string_view name) const {
    const ScopeEntry* found = table.find(key(name));
    return found != nullptr ? *found : ScopeEntry{};
  }
  ScopeReport report(std::string_view name) const {
    return {.key = key(name), .generation = entry(name).electorate.generation, .handed_over = true};
  }

  Roster roster;
  Frame frame{.era = Settings{}.era(10), .scope_offset = 3ms};
  ScopeTable table;
  Epoch epoch = 10;
  Epoch resumed_in = 10;
  uint64_t sequence = 0;
};

class RenamingRegions : public Registering {
 protected:
  bool is_listed() const {
    return table.find({Scope::region, id_of(roster.settings.regions[0].name)}) != nullptr;
  }
  // Until a new name has to wait. Returns how often.
  int rename() {
    int turn = 0;
    do {
      roster.settings.regions[0].name = fmt::format("{:063}", ++turn);
      revise();
      revise(mapped(table.entries, [](const ScopeEntry& one) {
        return ScopeReport{one.key, one.electorate.generation, true};
      }));
    } while (is_listed() && turn < 1000);
    return turn;
  }
};

TEST_F(RenamingRegions, OneWaitsOnlyWhileHundredsOfEndedOnesCrowdTheTable) {
  const int turns = rename();
  EXPECT_GT(turns, 250);
  EXPECT_LT(turns, 1000);
  set_time(frame.horizon + 1h);
  revise();
  revise();
  EXPECT_TRUE(is_listed());
}

TEST_F(Registering, ATableOfLevelFourGetsNewVotersAndStaysEndlessUntilEachScopeIsNear) {
  revise();
  table.upgraded = false;
  for (ScopeEntry& one : table.entries) one.electorate.upgraded = false;
  ScopeReport near = report("a");
  near.near = true;
  revise({near});
  EXPECT_TRUE(entry("a").electorate.joint());
  EXPECT_TRUE(entry("a").endless);
  near.generation = entry("a").electorate.generation;
  revise({near});
  EXPECT_FALSE(entry("a").endless);
  EXPECT_TRUE(entry("b").endless);
}

TEST_F(Registering, ASiteThatIsDownToOneServerKeepsItsVotersWhileMembersAreAQuorum) {
  revise();
  const Electorate before = entry("b").electorate;
  const auto remove = [&](ServerId server) {
    std::erase_if(roster.members, [&](const Member& member) { return member.id() == server; });
    revise();
  };
  remove(id_of("b2"));
  EXPECT_EQ(entry("b").electorate, before);
  remove(before.voters.outsider);
  EXPECT_TRUE(entry("b").electorate.voters.empty());
  EXPECT_EQ(entry("b").electorate.old, before.voters);
}

TEST_F(Registering, AnEvenSiteGetsAnOutsiderFromItsRegionAndOneThatOnlyVotesHasNoScope) {
  ASSERT_TRUE(revise());
  EXPECT_THAT(entry("a").electorate.all(), servers({"a1", "a2", "a3"}));
  EXPECT_THAT(entry("r").electorate.voters.servers, servers({"a1", "a2", "a3", "b1", "b2"}));
  EXPECT_EQ(roster.find(entry("b").electorate.voters.outsider)->site, "a");
  EXPECT_EQ(table.find(key("d")), nullptr);
  EXPECT_FALSE(revise());
}

TEST_F(Registering, TheOldVotersStayUntilTheLatestGenerationHasHandedOver) {
  revise();
  set_members({"a1", "a2", "a4"});
  revise();
  const ScopeReport late = report("a");
  set_members({"a4", "a5", "a6"});
  revise();
  ScopeReport unfinished = report("a");
  unfinished.handed_over = false;
  revise({late});
  revise({unfinished});
  const Electorate joint = entry("a").electorate;
  EXPECT_THAT(joint.old.all(), servers({"a1", "a2", "a3"}));
  revise({report("a")});
  EXPECT_THAT(entry("a").electorate.all(), servers({"a4", "a5", "a6"}));
  EXPECT_GT(entry("a").electorate.generation, joint.generation);
}

TEST_F(Registering, VotersThatAreGivenUpLeaveTheRestToHandOver) {
  revise();
  set_members({"b1", "b2"});
  revise();
  give_up_voters(table, mapped(std::vector{"a1", "a2", "a3", "c1", "c2", "c3", "d1"}, id_of),
                 {epoch + 1, 1});
  EXPECT_THAT(entry("r").electorate.old.servers, servers({"b1", "b2"}));
  EXPECT_EQ(entry("r").electorate.generation.epoch, epoch + 1);
  EXPECT_TRUE(entry("a").electorate.ended());
}

TEST_F(Registering, ANameIsFreeOnlyOnceNoSpanOfItsLastScopeCanBeRead) {
  revise();
  roster.settings.regions = {};
  revise();
  ScopeReport last = report("r");
  last.floor = {frame.era, frame.horizon - 1min};  // it lags the cluster
  revise({last});
  const ClusterTime free = beyond_reads(frame.era, frame.horizon);
  set_time(free - 1s);
  revise();
  EXPECT_EQ(entry("r").floor, last.floor);
  EXPECT_TRUE(entry("r").electorate.ended());
  set_time(free);
  revise();
  EXPECT_EQ(table.find(key("r")), nullptr);
}

TEST_F(Registering, ANameThatNothingBoundsStaysAndItsNextScopeHasNoWholeFloors) {
  for (const bool by_recover : {false, true}) {
    table = {};
    roster.settings.regions = {{"r", {"a", "b"}}};
    revise();
    roster.settings.regions = {};
    revise();
    ScopeReport last = report("r");
    last.partial = true;
    if (by_recover) {
      give_up_voters(table, entry("r").electorate.all(), {epoch, ++sequence});
    } else {
      revise({last});
    }
    ASSERT_TRUE(entry("r").electorate.ended());
    revise();
    set_time(frame.horizon + 24h);
    revise();
    roster.settings.regions = {{"r", {"a", "b"}}};
    revise();
    EXPECT_GE(entry("r").electorate.given_up, last.generation);
  }
}

TEST_F(Registering, AListIsKeptAsItWasIfRecoverLeavesAQuorumOfIt) {
  revise();
  const Electorate before = entry("a").electorate;
  set_members({"a1", "a2", "b1"});
  revise();
  give_up_voters(table, mapped(std::vector{"a3", "b2", "c1", "c2", "c3", "d1"}, id_of),
                 {epoch, ++sequence});
  EXPECT_EQ(entry("a").electorate.old, before.voters);
  EXPECT_EQ(entry("a").electorate.given_up, Generation{});
  revise({report("a")});
  EXPECT_EQ(entry("a").electorate.given_up, Generation{});
}

TEST_F(Registering, TheTableTakesNoPartOfAFloorThatTheLastReleaseLacks) {
  revise();
  ScopeReport leased = report("a");
  leased.floor = {.era = frame.era, .saved_horizon = frame.horizon};
  const ScopeFloor known = leased.floor;
  leased.floor.leased_until = frame.horizon;
  revise({leased});
  EXPECT_EQ(encode(entry("a").floor), encode(known));
}

TEST_F(Registering, ARegisterThatHasGoneBackOvertakesItsVoters) {
  revise();
  ScopeReport ahead = report("a");
  ahead.generation = {15, 1};
  epoch = resumed_in = 20;
  revise({ahead});
  EXPECT_GT(entry("a").electorate.generation, ahead.generation);
}

}  // namespace
}  // namespace sc

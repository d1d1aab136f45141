// A `recover` amid a change of members gives up only those that its command names: the silent ones
// on the roster, and only if the rest are no majority of it.

#include "common/base/vectors.h"
#include "protocol/cluster/scope_changes.h"
#include "story.h"

namespace sc::test {
namespace {

using testing::UnorderedElementsAreArray;

// Server 0 steers, and all members vote in their site's scope.
class Unfinished : public Story {
 public:
  explicit Unfinished(size_t members) : Story({.members = members, .spares = 1}) {
    EXPECT_THAT(transfer(*this, leader(), 0), kDone);
    EXPECT_TRUE(calm_down());
    ScopeTable table;
    follow_roster(table, *quorum(0).roster(), quorum(0).next_generation().value());
    write_scopes(0, table);
    EXPECT_TRUE(calm_down());
  }

  // Only the `survivors` hear of the change, and then one of them is told to recover.
  void recover_amid(const Change& wanted, const std::vector<Index>& survivors) {
    passes = [this, wanted, survivors](const Packet& packet) {
      return !is_made(wanted, *quorum(0).roster()) ||
             has(survivors, packet.from) == has(survivors, packet.to);
    };
    EXPECT_THAT(change(*this, 0, wanted, 1s), kPending);
    run(5s);
    EXPECT_THAT(recover(*this, 0), kDone);
    EXPECT_TRUE(commits());
  }
  Change removal_of(Index server) { return RemoveMember{(*this)[server].member.name}; }
  auto servers(const std::vector<Index>& indices) {
    return UnorderedElementsAreArray(
        mapped(indices, [this](Index n) { return (*this)[n].member.id(); }));
  }
  std::vector<ServerId> members() { return mapped(quorum(0).roster()->members, &Member::id); }
  std::vector<ServerId> voters() { return quorum(0).scopes().entries.at(0).electorate.all(); }
};

TEST(UnfinishedRemoval, LeavesTheLeaverItsVoteInItsScope) {
  Unfinished world(5);
  world.recover_amid(world.removal_of(2), {0, 1});
  EXPECT_THAT(world.members(), world.servers({0, 1}));
  EXPECT_THAT(world.voters(), world.servers({0, 1, 2}));
  EXPECT_NE(world.quorum(0).scopes().find_former(world[2].member.id()), nullptr);
}

TEST(UnfinishedRemoval, CostsNoOtherMemberItsSeatBesideAMajorityOfTheRoster) {
  Unfinished world(4);
  world.recover_amid(world.removal_of(2), {0, 1});
  EXPECT_THAT(world.members(), world.servers({0, 1, 3}));
  EXPECT_THAT(world.voters(), world.servers({0, 1, 2, 3}));
  world.heal();
  world.run(3s);
  EXPECT_EQ(world.quorum(3).standing(), Standing::following);
}

TEST(UnfinishedAddition, CostsNoMemberItsSeatBesideAMajorityOfTheRoster) {
  Unfinished world(4);
  world.start(4);
  world.recover_amid(AddMember{world[4].member}, {0, 1, 4});
  EXPECT_THAT(world.members(), world.servers({0, 1, 2, 3, 4}));
}

TEST(UnfinishedAddition, EndsWithoutASilentJoinerIfTheRestAreNoMajority) {
  Unfinished world(3);
  world.recover_amid(AddMember{world[3].member}, {0, 1});
  EXPECT_THAT(world.members(), world.servers({0, 1}));
  // The members are a quorum of the old list, which so stays whole until they hand over.
  EXPECT_THAT(world.voters(), world.servers({0, 1, 2}));
}

}  // namespace
}  // namespace sc::test

// The word of `recover --down-for` counts back from when it is used, so it must be used only once.

#include "story.h"

namespace sc::test {
namespace {

using Kind = Outcome::Kind;

class DownForWord : public testing::Test {
 protected:
  DownForWord() { world.run(3s); }

  AdminReply::Answer ask(const AskRecover& request) {
    std::optional<AdminReply::Answer> answer;
    world.ask(steerer, {world.random(), request},
              [&](const AdminReply& reply) { answer = reply.answer; });
    world.run(100ms);
    return answer.value();
  }
  Kind repeat() { return std::get<Outcome>(ask({ticket, Word::none, 60s})).kind; }
  void give() {
    ticket = std::get<RecoveryOffer>(ask({})).ticket;
    ASSERT_EQ(repeat(), Kind::pending);
    ASSERT_EQ(repeat(), Kind::pending);
  }
  DownFor* standing() { return world.quorum(steerer).down_for(); }

  Story world{{.members = 3}};
  Index steerer = world.leader();
  uint64_t ticket = 0;
};

TEST_F(DownForWord, IsNotTakenAgainFromARepeatedRequest) {
  give();
  ASSERT_TRUE(standing());
  EXPECT_EQ(standing()->length, 60s);
  standing()->result.emplace();
  EXPECT_EQ(repeat(), Kind::done);
  EXPECT_FALSE(standing());
}

TEST_F(DownForWord, EndsWithItsRefusal) {
  give();
  ASSERT_TRUE(standing());
  standing()->result = fail("a host knows better");
  EXPECT_EQ(repeat(), Kind::refused);
  EXPECT_EQ(repeat(), Kind::stale);
  EXPECT_FALSE(standing());
}

TEST_F(DownForWord, LapsesAfterTheCommand) {
  give();
  world.run(3s);
  EXPECT_FALSE(standing());
  EXPECT_EQ(repeat(), Kind::stale);
}

// Replays keep the ticket alive, through another outage.
TEST_F(DownForWord, DoesNotOutliveTheSteerersTerm) {
  give();
  const Epoch epoch = world.quorum(steerer).epoch();
  const auto others = world.followers();
  for (const Index n : others) world.kill(n);
  while (world.quorum(steerer).standing() == Standing::steering) repeat();
  for (const Index n : others) world.start(n);
  for (int tries = 0; tries < 30; ++tries) {
    world.ask(steerer, {world.random(), AskRecover{ticket, Word::none, 60s}},
              [](const AdminReply&) {});
    world.run(100ms);
    for (Index n = 0; n < 3; ++n) EXPECT_FALSE(world.quorum(n).down_for());
  }
  EXPECT_GT(world.history.last_commit_epoch(), epoch);
}

TEST_F(DownForWord, WaitsUntilHostsHaveHadTimeToReachRestartedServers) {
  for (Index n = 0; n < 3; ++n) world.kill(n);
  for (Index n = 0; n < 3; ++n) world.start(n);
  const LocalTime started = world.now();
  ASSERT_TRUE(world.calm_down());
  steerer = world.leader();
  give();
  while (!standing()) ASSERT_EQ(repeat(), Kind::pending);
  EXPECT_GE(world.now() - started, kHostsReturnIn);
}

}  // namespace
}  // namespace sc::test

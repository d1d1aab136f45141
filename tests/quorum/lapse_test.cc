// An order to recover ends with its command, with its outage, and with a pause of its server.

#include "story.h"

namespace sc::test {
namespace {

RecoveryOffer offer_of(World& world, Index server) {
  return std::get<RecoveryOffer>(call(world, server, {AskRecover{}}));
}

// The last of three servers has just taken an order to go on alone.
class Ordered : public Story {
 public:
  Ordered() : Story({.members = 3}) {
    for (const Index n : {0, 1}) kill(n);
    run(1s);
    call(*this, 2, {AskRecover{offer_of(*this, 2).ticket}}, 100ms);
  }
  bool obeys() {
    run(10s);
    return quorum(2).standing() == Standing::steering;
  }
};

TEST(Order, IsObeyedJustAfterItsLastRequest) { EXPECT_TRUE(Ordered().obeys()); }

TEST(Order, IsObeyedOnlyOnceItsCommandHasShownThatItStillRuns) {
  Story world({.members = 3});
  for (const Index n : {0, 1}) world.kill(n);
  world.run(1s);
  AskRecover order{.ticket = offer_of(world, 2).ticket, .challenge = 0};
  const auto asked = std::get<Outcome>(call(world, 2, {order}));
  EXPECT_THAT(asked, kPending);
  EXPECT_EQ(world.takeovers(), 0);
  order.challenge = asked.challenge;
  EXPECT_THAT(std::get<Outcome>(call(world, 2, {order})), kDone);
}

TEST(Order, LapsesAtAPauseThatTheTimelineDoesNotShow) {
  Ordered world;
  world.quorum(2).on_pause(20s, LocalTime{});
  EXPECT_FALSE(world.obeys());
}

TEST(Order, IsNotProlongedByManyShortPauses) {
  Ordered world;
  for (int n = 0; n < 12; ++n) {
    world.pause(2);
    world.run(300ms);
    world.resume(2);
    world.run(1ms);
  }
  EXPECT_FALSE(world.obeys());
}

TEST(Order, IsProlongedByLaterRequestsButNotByLateCopies) {
  Story world({.members = 3});
  const uint64_t ticket = offer_of(world, world.leader()).ticket;
  const auto arrives = [&](Duration left_at) {
    world.run(2s);
    return std::get<Outcome>(
        call(world, world.leader(), {AskRecover{.ticket = ticket, .ticket_age = left_at}}));
  };
  for (const Duration left_at : {2s, 4s, 6s, 6s}) EXPECT_THAT(arrives(left_at), kDone);
  EXPECT_THAT(arrives(6s), kStale);
}

TEST(Order, ThatIsStillRepeatedGivesNoWordInTheNextOutage) {
  Story world({.members = 3});
  const AskRecover order{offer_of(world, world.leader()).ticket, Word::hosts_gone};
  for (int n = 0; n < 10; ++n) {
    call(world, world.leader(), {order}, 100ms);
    world.run(1s);
    world.proposing = false;
  }
  EXPECT_EQ(world.quorum(world.leader()).word(), Word::none);
}

TEST(Offer, DatesTheLatestOutageByItsLastFrameOrALongPause) {
  Story world({.members = 3});
  const auto age = [&] { return offer_of(world, world.leader()).no_new_outage_for.value(); };
  world.run(1min);
  EXPECT_GE(age(), 1min);
  world.proposing = false;
  world.run(10s);
  EXPECT_THAT(age(), testing::AllOf(testing::Gt(9900ms), testing::Lt(11s)));
  world.quorum(world.leader()).on_pause(5s, LocalTime{});
  EXPECT_LT(age(), 1s);
}

}  // namespace
}  // namespace sc::test

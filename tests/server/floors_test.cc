// Which floor a server uses while its roster and a peer's differ.

#include <gtest/gtest.h>

#include "server/timekeeper.h"

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};
constexpr Duration kRoundTrip = 20ms;

ClusterTime truth(LocalTime at) { return ClusterTime{1000h} + at.time_since_epoch(); }

Timekeeper server(size_t nth, Duration floor, LocalTime now) {
  Roster roster{.members = {{"near", "a"}, {"far", "b"}}};
  roster.settings.floors = {{"a", "b", floor}};
  Timekeeper keeper(roster.members.at(nth), {}, 1, {{7, now}});
  keeper.set_roster(std::make_shared<Roster>(roster));
  keeper.set_frame({.era = kEra, .anchors = {id_of("far")}});
  return keeper;
}

// The poller's span after one exchange, as errors. The far server knows the time exactly.
std::pair<Duration, Duration> errors(Duration own_floor, Duration their_floor, Duration outbound) {
  const LocalTime sent{1s};
  const LocalTime arrived = sent + outbound;
  const LocalTime back = sent + kRoundTrip;
  Timekeeper near = server(0, own_floor, sent);
  Mail mail;
  near.on_timer(mail);
  server(1, their_floor, arrived)
      .on_message(id_of("near"), std::get<Poll>(mail.letters.at(0).message), arrived, mail);
  auto reply = std::get<PollReply>(mail.letters.back().message);
  reply.era = kEra;
  reply.answers = {{Scope::cluster, kClusterScope, {truth(arrived), truth(arrived)}}};
  near.advance({{7, back}}, mail);
  near.on_message(id_of("far"), reply, back, mail);
  ServerStatus status;
  near.describe(status, back);
  return {status.span.value().earliest - truth(back), status.span.value().latest - truth(back)};
}

TEST(ServerFloors, OneThatBothKnowNarrowsTheSpan) {
  const auto [early, late] = errors(8ms, 8ms, 10ms);
  EXPECT_LE(early, 0ns);
  EXPECT_GE(late, 0ns);
  EXPECT_LT(late - early, 5ms);
}

// The round trip stays as it was, so it can't disprove the old floor.
TEST(ServerFloors, OneThatEitherKnowsToBeLoweredIsNotUsed) {
  for (const auto& [own, theirs] : {std::pair{8ms, 2ms}, {2ms, 8ms}}) {
    EXPECT_LE(errors(own, theirs, 18ms).first, 0ns);
    EXPECT_GE(errors(own, theirs, 2ms).second, 0ns);
    EXPECT_LE(errors(own, theirs, 2ms).first, 0ns);
    EXPECT_GE(errors(own, theirs, 18ms).second, 0ns);
  }
}

}  // namespace
}  // namespace sc

// What an anchor makes of the steerer's word that its links contradict others'.

#include <gtest/gtest.h>

#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

TEST(Blame, OnePeersWordGivesANewOscillatorButNoFault) {
  for (const bool refuted : {false, true}) {
    const auto roster = std::make_shared<Roster>(Roster{.members = {{"one", "a"}, {"two", "a"}}});
    Timekeeper keeper(roster->members.front(), {}, 1, {{7, LocalTime{1s}}});
    keeper.set_roster(roster);
    const LocalTime now{5s};
    Mail mail;
    keeper.advance({{7, now}}, mail);
    const OscillatorId before = keeper.oscillator();
    Probe probe;
    (refuted ? probe.refuted : probe.disputed) = before;
    keeper.on_message(id_of("two"), probe, now, mail);
    ServerStatus status;
    keeper.describe(status, now);
    EXPECT_NE(keeper.oscillator(), before);
    EXPECT_EQ(status.clock_faults, refuted ? 1 : 0);
    EXPECT_EQ(std::ranges::count(mail.events, Event::Kind::alarm, &Event::kind), refuted ? 1 : 0);
  }
}

}  // namespace
}  // namespace sc

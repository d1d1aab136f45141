// A server takes the time on one peer's word only if that peer's site is declared unmasked.

#include <gtest/gtest.h>

#include <string>

#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

// Server 1 is under test. Servers 1 to 3 are in site a, and 4 and 5 in b. Packets take no time.
class LoneSource : public testing::Test {
 protected:
  static constexpr Era kEra{1, 100, 150, 250ms};
  static constexpr ClusterTime kStart{1000h};

  LoneSource() {
    Frame frame{.era = kEra};
    for (const Member& member : roster.members) frame.anchors.push_back(member.id());
    keeper.set_roster(std::make_shared<Roster>(roster));
    keeper.set_frame(frame);
  }

  // Runs rounds of polls. Only the peers listed answer, each with this error and half-width.
  struct Says {
    std::string name;
    Duration error{};
    Duration half_width = 1ms;
  };
  void run(Duration length, const std::vector<Says>& peers) {
    for (const LocalTime end = now + length; now < end;) {
      now += 60ms;
      Mail polls;
      keeper.advance({{7, now}}, polls);
      keeper.on_timer(polls);
      for (const auto& [name, error, half_width] : peers) {
        for (const Mail::Letter& letter : polls.letters) {
          if (letter.to != id_of(name)) continue;
          const Span span = Span{truth() + error, truth() + error}.padded(half_width);
          Mail out;
          keeper.on_message(
              letter.to,
              PollReply{std::get<Poll>(letter.message).nonce,
                        letter.to,
                        now,
                        now,
                        kEra,
                        {{Scope::cluster, kClusterScope, {span.latest, span.earliest}}}},
              now, out);
        }
      }
    }
  }
  ClusterTime truth() const { return kStart + now.time_since_epoch(); }
  std::optional<Span> span() const {
    ServerStatus status;
    keeper.describe(status, now);
    return status.span;
  }
  bool is_wrong() const {
    const auto held = span();
    return held && (held->earliest > truth() || held->latest < truth());
  }

  Roster roster{.members = {{"1", "a"}, {"2", "a"}, {"3", "a"}, {"4", "b"}, {"5", "b"}}};
  LocalTime now{1s};
  Timekeeper keeper{roster.members.front(), {}, 1, {{7, now}}};
};

TEST_F(LoneSource, TwoPeersGiveTheTimeAtOnce) {
  run(60ms, {{"2"}, {"3"}});
  EXPECT_TRUE(span());
  EXPECT_FALSE(is_wrong());
}

TEST_F(LoneSource, PeersDoNotGiveBackANotedTimeWhoseEraAHostHasSeenEnd) {
  const Handback later{.era = {kEra.id + 1, 100, 150, 250ms}};
  run(60ms, {{"2"}, {"3"}});
  keeper.on_handback(later);
  ASSERT_TRUE(span());  // no host can stop a server that has kept running

  const Frame last{.era = kEra, .horizon = truth() + 500ms};
  now += 10s;
  keeper = Timekeeper(roster.members.front(), keeper.save(), 2, {{7, now}});
  keeper.set_roster(std::make_shared<Roster>(roster));
  keeper.set_frame(last);
  keeper.on_handback({.era = kEra});
  ASSERT_TRUE(span());
  keeper.on_handback(later);
  run(1s, {{"2"}, {"3"}});
  EXPECT_FALSE(span());

  keeper.set_frame({.era = kEra, .horizon = truth() + 500ms});
  run(1s, {{"2"}, {"3"}});
  keeper.on_handback(later);
  EXPECT_TRUE(span());
}

TEST_F(LoneSource, OnePeerOfEachSiteGivesNoTimeHoweverLongNoOtherAnswers) {
  run(1min, {{"2"}});
  run(1min, {{"2"}, {"4"}});
  EXPECT_FALSE(span());
}

TEST_F(LoneSource, ASitesOnlyServerIsBelievedOnlyIfDeclared) {
  roster.members.pop_back();
  keeper.set_roster(std::make_shared<Roster>(roster));
  run(1min, {{"4"}});
  EXPECT_FALSE(span());
  roster.settings.unmasked_sites = {"b"};
  keeper.set_roster(std::make_shared<Roster>(roster));
  run(60ms, {{"4"}});
  EXPECT_TRUE(span());
}

TEST_F(LoneSource, ARosterFromBeforeDeclarationsDeclaresEachSiteOfOneServer) {
  roster.members.pop_back();
  roster.settings.feature_level = kDeclaredSitesLevel - 1;
  keeper.set_roster(std::make_shared<Roster>(roster));
  run(1s, {{"2"}});
  EXPECT_FALSE(span());
  run(60ms, {{"4"}});
  EXPECT_TRUE(span());
}

TEST_F(LoneSource, IsNotBelievedWhileAnotherSitesServerContradictsIt) {
  run(5s, {{"3", 100ms}, {"4"}});
  EXPECT_FALSE(is_wrong());
}

TEST_F(LoneSource, ARemovedServerDoesNotSpeakForTheLastOfItsSite) {
  run(1s, {{"4", 0ms, 2ms}, {"5", 2ms, 1ms}});
  ASSERT_FALSE(is_wrong());
  roster.members.pop_back();
  roster.settings.unmasked_sites = {"b"};
  keeper.set_roster(std::make_shared<Roster>(roster));
  run(60ms, {{"4", 0ms, 2ms}});
  EXPECT_FALSE(is_wrong());
}

}  // namespace
}  // namespace sc

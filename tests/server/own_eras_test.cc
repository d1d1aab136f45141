// A server's time where each scope has its own steerer, and so its own era.

#include <gtest/gtest.h>

#include "protocol/server/timekeeper.h"

namespace sc {
namespace {

constexpr Now kNow{{7, LocalTime{10s}}};
constexpr ClusterTime kTime{1000h};

constexpr Era era(uint64_t id) { return {id, 100, 150, 250ms}; }

// Three servers of one site.
class ErasOfScopes : public testing::Test {
 protected:
  ErasOfScopes() {
    for (const Member& member : roster.members)
      keepers.emplace_back(member, ByteView{}, member.id(), kNow);
    set_level(kOwnScopesLevel);
  }
  void set_level(uint32_t level) {
    roster.settings.feature_level = level;
    for (Timekeeper& keeper : keepers) keeper.set_roster(std::make_shared<Roster>(roster));
  }
  static ScopeKey key(Scope scope) {
    return {scope, scope == Scope::site ? id_of("a") : kClusterScope};
  }
  static Pins pins_for(const Timekeeper& keeper, Scope scope, uint64_t era_id) {
    return {{{scope,
              key(scope).id,
              era(era_id),
              {keeper.oscillator(), kNow.instant.ticks},
              Span{kTime, kTime}.padded(1ms),
              0ns,
              kTime + 1s}}};
  }
  static Mail deliver(Timekeeper& keeper, const auto& message, ServerId from = 0) {
    Mail mail;
    keeper.on_message(from, decode<std::decay_t<decltype(message)>>(encode(message)).value(),
                      kNow.instant.ticks, mail);
    return mail;
  }
  static void pin(Timekeeper& keeper, Scope scope, uint64_t era_id) {
    deliver(keeper, pins_for(keeper, scope, era_id));
  }
  // The first polls the others, and this returns the last reply.
  PollReply poll() {
    Mail polls;
    keepers[0].on_timer(polls);
    PollReply last;
    for (const auto& [to, message] : polls.letters) {
      Timekeeper& peer = keepers[to == roster.members[1].id() ? 1 : 2];
      last = std::get<PollReply>(
          deliver(peer, std::get<Poll>(message), roster.members[0].id()).letters.at(0).message);
      deliver(keepers[0], last, to);
    }
    return last;
  }
  static uint64_t era_of_span(const Timekeeper& keeper, Scope scope) {
    return keeper.served(scope) ? keeper.era(scope).id : 0;
  }

  Roster roster{.members = {{"one", "a"}, {"two", "a"}, {"three", "a"}}};
  std::vector<Timekeeper> keepers;
};

TEST_F(ErasOfScopes, ANewEraEndsOnlyItsOwnScopesSpan) {
  for (const auto& [renewed, other] :
       {std::pair{Scope::cluster, Scope::site}, {Scope::site, Scope::cluster}}) {
    Timekeeper& keeper = keepers[static_cast<size_t>(renewed)];
    pin(keeper, other, 5);
    pin(keeper, renewed, 5);
    pin(keeper, renewed, 6);
    EXPECT_EQ(era_of_span(keeper, renewed), 6);
    EXPECT_EQ(era_of_span(keeper, other), 5);
  }
}

TEST_F(ErasOfScopes, ALatePinGivesNoSpanOnceTheNextErasFrameHasCome) {
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    pin(keepers[0], scope, 5);
    keepers[0].set_frame(key(scope), {.era = era(6)});
    pin(keepers[0], scope, 5);
    EXPECT_FALSE(keepers[0].served(scope));
  }
}

TEST_F(ErasOfScopes, BelowTheirLevelAllScopesShareOne) {
  set_level(kOwnScopesLevel - 1);
  pin(keepers[0], Scope::site, 5);
  pin(keepers[0], Scope::cluster, 6);
  EXPECT_FALSE(keepers[0].served(Scope::site));
}

TEST_F(ErasOfScopes, PeersGiveASitesTimeWithoutTheClusters) {
  for (const size_t peer : {1, 2}) pin(keepers[peer], Scope::site, 9);
  EXPECT_TRUE(poll().answers.empty());  // where release 0.4.0 would look
  EXPECT_EQ(era_of_span(keepers[0], Scope::site), 9);
  EXPECT_EQ(keepers[0].era(Scope::cluster).id, 0);
}

TEST_F(ErasOfScopes, AnswersOfTwoErasDoNotBearEachOtherOut) {
  pin(keepers[1], Scope::site, 8);
  pin(keepers[2], Scope::site, 9);
  poll();
  EXPECT_FALSE(keepers[0].served(Scope::site));
}

TEST_F(ErasOfScopes, AServerThatLearnsOfTheirLevelLateTakesASitesEarlierEra) {
  set_level(kOwnScopesLevel - 1);
  pin(keepers[0], Scope::cluster, 7);
  set_level(kOwnScopesLevel);
  pin(keepers[0], Scope::site, 5);
  EXPECT_EQ(era_of_span(keepers[0], Scope::site), 5);
}

TEST_F(ErasOfScopes, AfterTheirLevelAScopeKeepsItsOwnUntilItHasNewsInTheClusters) {
  for (const auto& [n, own] : {std::pair{0, 5}, {1, 9}}) {
    pin(keepers[n], Scope::cluster, 7);
    pin(keepers[n], Scope::site, own);
  }
  set_level(kBasePinsLevel);
  for (const auto& [n, own] : {std::pair{0, 5}, {1, 9}}) {
    pin(keepers[n], Scope::cluster, 7);
    EXPECT_EQ(era_of_span(keepers[n], Scope::site), own);
    pin(keepers[n], Scope::site, 7);
    EXPECT_EQ(era_of_span(keepers[n], Scope::site), 7);
  }
}

TEST_F(ErasOfScopes, TheNoteKeepsEach) {
  pin(keepers[0], Scope::cluster, 7);
  pin(keepers[0], Scope::site, 5);
  const Bytes note = keepers[0].save();
  EXPECT_EQ(TimeNote::read(note).value().times[Scope::site].held, OwnTime::Held{});
  Timekeeper next(roster.members[0], note, 1, kNow);
  next.set_roster(std::make_shared<Roster>(roster));
  EXPECT_EQ(era_of_span(next, Scope::cluster), 7);
  EXPECT_EQ(era_of_span(next, Scope::site), 5);
}

TEST_F(ErasOfScopes, ADisownedScopeTakesNoOtherAlongAndNoLatePinRevivesIt) {
  pin(keepers[0], Scope::site, 5);
  const Pins late = pins_for(keepers[0], Scope::cluster, 5);
  deliver(keepers[0], late);
  keepers[0].disown(Scope::cluster);
  deliver(keepers[0], late);
  EXPECT_FALSE(keepers[0].served(Scope::cluster));
  EXPECT_EQ(era_of_span(keepers[0], Scope::site), 5);
}

TEST_F(ErasOfScopes, EachSteererHearsOfItsOwnEraAndOfNoNarrowerScope) {
  pin(keepers[0], Scope::cluster, 7);
  pin(keepers[0], Scope::site, 5);
  const auto reply_to = [&](ScopeKey scope) {
    return std::get<ProbeReply>(deliver(keepers[0], Probe{.scope = scope}).letters.at(0).message);
  };
  const ProbeReply to_cluster = reply_to({});
  EXPECT_EQ(to_cluster.era.id, 7);
  EXPECT_FALSE(to_cluster.report.times[Scope::site].span());
  const ProbeReply to_site = reply_to(key(Scope::site));
  EXPECT_EQ(to_site.era.id, 5);
  EXPECT_EQ(to_site.wider_eras.cluster(), 7);
  EXPECT_TRUE(to_site.report.times[Scope::site].span());
  EXPECT_TRUE(deliver(keepers[0], Probe{.scope = {Scope::site, id_of("b")}}).letters.empty());
}

}  // namespace
}  // namespace sc

// One steerer of a site, with real voters, the policy and the check.

#include "protocol/server/scope_frames.h"

#include "anchor_replies.h"
#include "common/wire/codec.h"
#include "protocol/server/framer.h"
#include "protocol/server/voter.h"

namespace sc::test {
namespace {

class Leases : public AnchorReplies {
 protected:
  Leases() : own(std::make_shared<Roster>(roster.of_scope(site.scope, site.id))) {
    electorate = {{1, 1}, VoterList::weighted({{id(1), id(2), id(3)}}, 0)};
    electorate.upgraded = true;
    framer.set_roster(own);
    restart_voters();
    take_over();
  }

  void restart_voters() {
    voters.clear();
    for (const ServerId server : electorate.all()) {
      Voter& voter = voters.emplace(server, Voter({site}, server + terms)).first->second;
      voter.follow(electorate, {}, true);
      voter.on_saved(voter.record());
    }
  }
  void take_over() {
    frames.reset();
    claimant.emplace(site, electorate, ++terms);
    claimant->on_entry({.electorate = electorate});
    frames.emplace(*claimant);
    last = {};
    for (auto& [server, voter] : voters)
      claimant->on_answer(server, voter.on_join(claimant->join_for(server)).value());
  }
  void call(Duration at) {
    for (auto& [server, voter] : voters) {
      voter.on_claim(claimant->claim_for(server), LocalTime{at});
      voter.on_saved(voter.record());
      claimant->on_answer(server,
                          voter.on_claim(claimant->claim_for(server), LocalTime{at}).value());
    }
  }
  // Whether it made a frame.
  bool round(Duration at, std::vector<ProbeReply> all, const std::optional<Permit>& given) {
    call(at);
    claimant->on_probe();
    frames->on_probe();
    for (ProbeReply& reply : all) reply.report.wall = kZero + at;
    ScopeReports told = reports(std::move(all));
    const auto continued = [&](History history, const std::vector<ProbeReply>& taken) {
      return framer.continued(std::move(history), taken, {}, mail, 0ns);
    };
    const auto frame = frames->next({.roster = own.get(),
                                     .last = &last,
                                     .reports = &told,
                                     .permit = given,
                                     .present = electorate.all(),
                                     .wall = kZero + at,
                                     .endless = false,
                                     .continued = continued});
    last = frame.value_or(last);
    if (!frame) claimant->call_roll();
    call(at);
    return frame.has_value();
  }
  Permit near_permit(Duration at) const {
    Permit given = permit(at);
    given.near_at = kZero;
    return given;
  }
  // The time of the first frame, from rounds in which no anchor has a span of the site.
  std::optional<Duration> resume(Duration from, Duration to) {
    for (Duration at = from; at < to; at += 250ms) {
      if (round(at, replies(at), near_permit(at))) return at;
    }
    return std::nullopt;
  }
  std::vector<ProbeReply> with_base(Duration at, Duration lead, Duration half_width) const {
    auto all = replies(at);
    for (ProbeReply& reply : all) know(reply, site, around(at + lead, half_width));
    return all;
  }
  // The time of the first narrow frame, while the anchors' own spans are wide.
  Duration narrow_from(Duration at) {
    for (; at < 1min; at += 1s) {
      EXPECT_TRUE(round(at, with_base(at, 90ms, 100ms), near_permit(at)));
      if (told_to_first().pins.at(0).span.half_width() < 20ms) break;
    }
    return at;
  }
  std::vector<ProbeReply> with_lease(Duration at, Duration expiry) const {
    auto all = replies(at);
    for (ProbeReply& reply : all) {
      reply.leased.estimates = {{reply.report.at.ticks, around(at, 1ms)}};
      reply.expiry = kZero + expiry;
    }
    return all;
  }
  Pins told_to_first() const {
    const Row& row = *last.timelines.front().row(1);
    return frames->leasing().pins_for(row.anchor, {.span = row.pin});
  }

  std::shared_ptr<const Roster> own;
  Electorate electorate;
  std::map<ServerId, Voter> voters;
  uint64_t terms = 0;
  std::optional<Claimant> claimant;
  std::optional<ScopeFrames> frames;
  Framer framer;
  Frame last;
  Mail mail;
};

TEST_F(Leases, APinThatKeepsToItsPermitNeedsNone) {
  Permit wide = permit(1s);
  wide.offset = wide.padding = 20ms;
  ASSERT_TRUE(round(1s, with_base(1s, 0ms, 1ms), wide));
  EXPECT_EQ(told_to_first().pins.size(), 1);
  EXPECT_TRUE(told_to_first().leased.empty());
}

TEST_F(Leases, WithoutAPermitAPinIsOnlyLeasedAndForTenSeconds) {
  ASSERT_TRUE(round(1s, with_base(1s, 0ms, 1ms), std::nullopt));
  EXPECT_TRUE(told_to_first().pins.empty());
  const ClusterTime expiry = told_to_first().leased.at(0).expiry;
  EXPECT_LE(expiry, kZero + 11s);
  EXPECT_GT(expiry, kZero + 11s - 2ms);
}

TEST_F(Leases, APinThatHasStrayedGivesABasePinThatReachesBack) {
  ASSERT_TRUE(round(1s, with_base(1s, 100ms, 1ms), permit(1s)));
  const Pins told = told_to_first();
  EXPECT_LT(told.leased.at(0).pin.span.half_width(), 2ms);
  EXPECT_EQ(told.pins.at(0).span, (Span{kZero + 1s - 2ms, told.leased.at(0).pin.span.latest}));
}

TEST_F(Leases, AResumeWaitsThemOut) {
  const Duration at = resume(0s, 20s).value();
  EXPECT_GT(at, kLease + 5 * era.refuse);
  EXPECT_LT(at, 13s);
  EXPECT_GE(told_to_first().unbroken_since, kZero + at);
}

TEST_F(Leases, TheWaitBeginsAgainWithEachLeasedPin) {
  for (Duration at = 0s; at < 20s; at += 1s)
    ASSERT_TRUE(round(at, with_base(at, 90ms, 100ms), std::nullopt));
  EXPECT_GT(narrow_from(20s), 19s + kLease);
}

TEST_F(Leases, FramesGoOnByWideBaseSpansDuringTheWaitAndDoNotPutItOff) {
  const Duration at = narrow_from(0s);
  EXPECT_GT(at, kLease);
  EXPECT_LT(at, 14s);
}

TEST_F(Leases, ALapsedSpanServesOnlyWhileTheVotersRemember) {
  ASSERT_TRUE(round(1s, with_lease(1s, 5s), std::nullopt));
  take_over();
  EXPECT_TRUE(round(30s, with_lease(30s, 11s), std::nullopt));
  restart_voters();
  take_over();
  EXPECT_FALSE(round(60s, with_lease(60s, 40s), std::nullopt));
  EXPECT_TRUE(round(61s, with_lease(61s, 70s), std::nullopt));
}

// Without a permit or the voters' memory, nothing shows that the span's era has not ended.
TEST_F(Leases, AnUnreadableBaseSpanGetsNoCreditOnceTheVotersHaveForgotten) {
  const auto round_on_word = [&](Duration half_width) {
    restart_voters();
    take_over();
    auto all = with_base(600s, 0ms, half_width);
    for (ProbeReply& reply : all) reply.report.times[Scope::site].estimates[0].basis = kZero + 1s;
    call(600s);
    frames->take_word(590s);
    return round(600s, all, std::nullopt);
  };
  EXPECT_TRUE(round_on_word(era.refuse - 1ms));
  EXPECT_FALSE(round_on_word(era.refuse + 1ms));
}

TEST_F(Leases, ALapsedSpanFromBeforeAResumeNeverServes) {
  resume(0s, 20s).value();
  take_over();
  EXPECT_FALSE(round(30s, with_lease(30s, 10s), std::nullopt));
}

TEST_F(Leases, AScopeFromAnEarlierEraIsClosedBeforeItsBirthAndItsVotersForget) {
  ASSERT_TRUE(round(0s, with_base(0s, 0ms, 1ms), std::nullopt));
  take_over();
  Duration at = 0s;
  for (; !claimant->closed(); at += 1s) {
    ASSERT_LT(at, 100s);
    Permit unborn = permit(at);
    unborn.unborn = true;
    unborn.past = Past::leased;
    EXPECT_FALSE(round(at, replies(at), unborn));
  }
  EXPECT_GT(at, kLease);
  take_over();
  claimant->on_probe();
  EXPECT_TRUE(claimant->to_go_on(era.id, electorate.all()).value().blind);
}

TEST_F(Leases, AFramesFloorCoversItsLease) {
  ASSERT_TRUE(round(0s, with_base(0s, 0ms, 1ms), std::nullopt));
  EXPECT_GE(claimant->claim_for(id(1)).floor.saved_horizon, told_to_first().leased.at(0).expiry);
}

TEST_F(Leases, ATimeThatIsStillSteeredGoesOnIntoANewEraByLeasedPins) {
  ASSERT_TRUE(round(0s, with_base(0s, 100ms, 1ms), std::nullopt));
  Permit unborn = permit(1s);
  ++unborn.era.id;
  unborn.unborn = true;
  unborn.past = Past::leased;
  ASSERT_TRUE(round(1s, replies(1s), unborn));
  EXPECT_EQ(last.era, unborn.era);
  EXPECT_TRUE(told_to_first().pins.empty());
  EXPECT_GT(told_to_first().leased.at(0).pin.span.earliest, kZero + 1s + 98ms);
}

TEST_F(Leases, ATimeThatIsStillSteeredGoesOnIntoANewEraWithNoPermitOrBirth) {
  ASSERT_TRUE(round(0s, with_base(0s, 100ms, 1ms), std::nullopt));
  Permit after_a_gap = permit(2s);
  for (const Duration at : {1s, 2s}) {
    ++after_a_gap.era.id;
    auto all = with_lease(at, 10s);
    for (ProbeReply& reply : all) {
      reply.era = after_a_gap.era;
      reply.wider_eras.cluster() = reply.era.id;
      reply.leased.estimates[0].span = around(at + 100ms, 3ms);
    }
    ASSERT_TRUE(round(at, all, at == 1s ? std::nullopt : std::optional{after_a_gap}));
    EXPECT_EQ(last.era, after_a_gap.era);
    EXPECT_LT(told_to_first().leased.at(0).pin.span.half_width(), 2ms);
  }
}

TEST_F(Leases, NoCreditReachesPastAFrameOnTheVotersDisks) {
  const auto refusal_of = [&](Duration down_for) {
    restart_voters();
    for (auto& [server, voter] : voters)
      voter.follow(electorate, {era, kZero + 300s + Voter::kAhead + kLease}, true);
    take_over();
    auto all = with_base(600s, 0ms, 200ms);
    for (ProbeReply& reply : all) reply.report.times[Scope::site].estimates[0].basis = kZero + 1s;
    call(600s);
    frames->take_word(down_for);
    round(600s, all, std::nullopt);
    return frames->refusal();
  };
  EXPECT_EQ(refusal_of(299s), "");
  EXPECT_NE(refusal_of(310s), "");
}

TEST(Join, OfAnUpgradedGenerationHasNoKeyThatRelease060Knows) {
  Join join{.key = {Scope::site, 7}};
  for (const bool upgraded : {false, true}) {
    join.electorate.upgraded = upgraded;
    const Bytes bytes = encode(join);
    EXPECT_EQ(decode<Join>(bytes).value().electorate, join.electorate);
    EXPECT_EQ(decode<ScopeKey>(ByteView(bytes).first(encoded_size(join.key))).has_value(),
              !upgraded);
  }
}

// A voter would save a seat for it, and could then decode none of its votes.
TEST(Claim, ForTheClustersScopeIsRefused) {
  EXPECT_TRUE(decode<Claim>(encode(Claim{{Scope::site, 7}})));
  EXPECT_FALSE(decode<Claim>(encode(Claim{{Scope::cluster, kClusterScope}})));
}

}  // namespace
}  // namespace sc::test

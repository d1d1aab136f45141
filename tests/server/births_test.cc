#include "protocol/server/births.h"

#include <gmock/gmock.h>

#include "anchor_replies.h"
#include "protocol/server/birth_heir.h"
#include "protocol/server/framer.h"

namespace sc::test {
namespace {

class Births : public AnchorReplies {
 protected:
  // The cluster's frame after its births, in which these servers have pins of 5 ms.
  Frame with_births(const std::vector<size_t>& servers, Duration offset) {
    const auto all = replies(1s, servers);
    Frame frame{.era = era, .horizon = kZero + 2s, .scope_offset = offset};
    frame.has_every_scope = true;
    frame.permits = {.offset = offset};
    Timeline& line = frame.timelines.emplace_back(Timeline{Scope::cluster, kClusterScope});
    for (const ProbeReply& reply : all) {
      line.rows.push_back({.site = reply.report.site,
                           .anchor = reply.report.anchor,
                           .at = reply.report.at,
                           .pin = around(1s, 5ms),
                           .own = {.horizon = frame.horizon}});
    }
    give_births(all, roster, frame, first_frame_maker(mail));
    return frame;
  }
  std::optional<TetherRequest> offer(std::vector<ProbeReply> all) {
    return birth_of(site, reports(std::move(all)), permit(0s),
                    std::make_shared<const Roster>(roster.of_scope(site.scope, site.id)),
                    first_frame_maker(mail));
  }
  // Whether every time in `wider` is within `allowed` of the pin.
  static bool reaches(const Span& pin, const Span& wider, Duration allowed) {
    return intersect(pin.padded(allowed), wider) == wider;
  }

  Mail mail;
};

TEST_F(Births, AreNarrowAndTetherASiteToItsRegion) {
  const Frame frame = with_births({1, 2, 3, 4, 5, 6}, 10ms);
  const Permit of_region = permit_in(frame, region);
  const Permit of_site = permit_in(frame, site);
  EXPECT_EQ(of_region.tether.value().wider, kClusterKey);
  EXPECT_EQ(of_site.tether.value().wider, region);
  const auto& wider_pins = of_region.birth.value().pins;
  ASSERT_GE(of_site.birth.value().pins.size(), 2);
  for (const Birth::FirstPin& pin : of_site.birth->pins) {
    const auto wider = std::ranges::find(wider_pins, pin.anchor, &Birth::FirstPin::anchor);
    ASSERT_NE(wider, wider_pins.end());
    EXPECT_LT(pin.span.half_width(), 500us);
    EXPECT_TRUE(reaches(pin.span, wider->span, of_site.tether->bound.value()));
    EXPECT_TRUE(reaches(wider->span, around(1s, 5ms), of_region.tether->bound.value()));
  }
}

TEST_F(Births, KeepToASmallOffset) {
  const Permit born = permit_in(with_births({1, 2, 3}, 1ms), site);
  ASSERT_GE(born.birth.value().pins.size(), 2);
  for (const Birth::FirstPin& pin : born.birth->pins)
    EXPECT_TRUE(reaches(pin.span, around(1s, 5ms), 1ms));
}

TEST_F(Births, TakeTwoAnchorsOfTheScope) {
  const Frame frame = with_births({1, 4, 5}, 10ms);
  EXPECT_TRUE(permit_in(frame, site).unborn);
  EXPECT_FALSE(permit_in(frame, region).unborn);
  EXPECT_FALSE(offer(replies(1s, {1})));
}

TEST_F(Births, ThatAScopeOffersKeepToTheOffsetAndNameTheNarrowestTether) {
  auto all = replies(1s);
  EXPECT_EQ(offer(all).value().wider, kClusterKey);
  for (ProbeReply& reply : all) know(reply, region, around(1s + 3ms, 1ms));
  const TetherRequest request = offer(all).value();
  EXPECT_EQ(request.wider, region);
  ASSERT_GE(request.birth.value().pins.size(), 2);
  for (const Birth::FirstPin& pin : request.birth->pins) {
    EXPECT_TRUE(reaches(pin.span, around(1s, 5ms), permit(0s).offset));
    EXPECT_TRUE(reaches(pin.span, around(1s + 3ms, 1ms), request.grant));
  }
}

// Site a is born at 2 s.
class Heirs : public AnchorReplies {
 protected:
  Heirs() {
    born.birth = {.horizon = kZero + 3s};
    for (size_t server = 1; server <= 3; ++server)
      born.birth->pins.push_back({id(server), {server, LocalTime{2s}}, around(2s, 1ms)});
  }

  void join(size_t server) {
    claimant.on_answer(id(server), Joined{.key = site,
                                          .term = claimant.join_for(id(server)).term,
                                          .number = claimant.join_for(id(server)).number,
                                          .token = ++tokens,
                                          .sure = true});
  }
  void round(Duration at, const std::vector<size_t>& servers = {1, 2, 3}) {
    heir.on_probe(claimant);
    heir.on_round(replies(at, servers), claimant);
  }
  std::optional<BirthHeir::Heirloom> inherit() const {
    return heir.inherit(born, roster, claimant, voters);
  }

  const Claimant::Voters voters{id(1), id(2), id(3)};
  Claimant claimant{site, {.voters = {.servers = voters}}, 5};
  uint64_t tokens = 0;
  Permit born = permit(2s);
  BirthHeir heir;
};

TEST_F(Heirs, BuildOnTheBirthWithTheTokensThatAreOlder) {
  join(1), join(2), round(1s), join(3), round(3s);
  const auto heirloom = inherit();
  ASSERT_TRUE(heirloom);
  EXPECT_THAT(heirloom->voters, testing::UnorderedElementsAre(id(1), id(2)));
  EXPECT_EQ(heirloom->frame.horizon, born.birth->horizon);
  EXPECT_THAT(heirloom->frame.timelines.at(0).rows, testing::SizeIs(3));
}

TEST_F(Heirs, NeedAQuorumOfThose) {
  join(1), round(1s), join(2), round(3s);
  EXPECT_FALSE(inherit());
}

TEST_F(Heirs, LoseTheBirthWithAToken) {
  join(1), join(2), round(1s), join(2);
  EXPECT_FALSE(inherit());
}

TEST_F(Heirs, BelieveNoSingleAnchorThatTheTokensAreOlder) {
  join(1), join(2), round(1s, {1}), round(3s);
  EXPECT_FALSE(inherit());
}

TEST_F(Heirs, InheritOnlyBeforeTheirOwnFirstFrame) {
  join(1), join(2), round(1s), round(3s);
  heir.on_frame();
  round(4s);
  EXPECT_FALSE(inherit());
}

}  // namespace
}  // namespace sc::test

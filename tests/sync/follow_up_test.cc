#include "protocol/sync/follow_up.h"

#include "fixture.h"
#include "protocol/responder/spare_room.h"

namespace sc::test {
namespace {

class FollowingUp : public testing::Test {
 public:
  FollowingUp() { responder.offer_follow_ups(true); }

  Response respond(ByteView packet, Duration later = {}) {
    return responder.respond(packet, kNow.ticks, {kNow.oscillator, kNow.ticks + later}, service,
                             buffer);
  }
  Bytes reply(Duration later = {}) {
    const ByteView bytes = respond(request, later).reply;
    return {bytes.begin(), bytes.end()};
  }
  static Bytes follow_up_to(ByteView reply) {
    return seal_follow_up({mac_in(reply), 10'000}, peek(reply).value(), server_keys());
  }
  static HostReply opened(ByteView reply, ByteView follow_up) {
    return open_reply(reply, host_keys(), {&follow_up, 1}).value();
  }

  Responder responder{server_keys()};
  Service service = service_of(roster_of({{"a", 3}}));
  ReplyBuffer buffer{};
  Bytes request = seal_request({.nonce = 1, .wants_follow_up = true}, host_keys());
};

TEST_F(FollowingUp, MovesOnlyTheDepartureAndTheLowerEdge) {
  const HostReply plain = opened(reply(), {});
  const HostReply moved = opened(reply(), follow_up_to(reply()));
  EXPECT_EQ(moved.replied.ticks, kNow.ticks + 10us);
  EXPECT_EQ(moved.queued_ns, 10'000);
  const Answer& before = plain.times.cluster().answer;
  const Answer& after = moved.times.cluster().answer;
  EXPECT_EQ(after.earliest_at_reply - before.earliest_at_reply, 9996ns);
  EXPECT_EQ(after.latest_at_receipt, before.latest_at_receipt);
}

TEST_F(FollowingUp, MovesNoOtherReplyToTheSameRequest) {
  EXPECT_EQ(opened(reply(), follow_up_to(reply(1us))).replied.ticks, kNow.ticks);
}

TEST_F(FollowingUp, AnAlteredOneIsIgnored) {
  const Bytes good = follow_up_to(reply());
  for (size_t at = 0; at < good.size(); ++at) {
    Bytes altered = good;
    altered[at] ^= 1;
    EXPECT_EQ(opened(reply(), altered).replied.ticks, kNow.ticks) << at;
  }
}

TEST_F(FollowingUp, BothPacketsTogetherAreNoLargerThanTheRequest) {
  service.utc.emplace();
  const Track::Lines exact{kNow.ticks, {kNoon, kNoon}};
  service.times.cluster().track = {exact, exact, kNow.ticks - 1s, kNow.ticks};
  service.times[Scope::site] = service.times[Scope::region] = service.times.cluster();
  ASSERT_NE(opened(reply(), {}).trails[Scope::site], PackedTrail{});
  EXPECT_LE(reply().size(), kTimePacket);
  constexpr size_t kHeaders = kSmallestMtu - kLargestDatagram;
  EXPECT_LE(reply().size() + kHeaders + follow_up_to(reply()).size(), request.size());
}

TEST_F(FollowingUp, NeedsBothTheHostsWishAndTheServersOffer) {
  EXPECT_TRUE(respond(request).wants_follow_up);
  EXPECT_TRUE(opened(reply(), {}).offers_follow_up);
  EXPECT_FALSE(respond(seal_request({}, host_keys())).wants_follow_up);
  EXPECT_FALSE(
      respond(seal_request({.listing = Listing::hosts_site, .wants_follow_up = true}, host_keys()))
          .wants_follow_up);
  responder.offer_follow_ups(false);
  EXPECT_FALSE(respond(request).wants_follow_up);
  EXPECT_FALSE(opened(reply(), {}).offers_follow_up);
}

// How often follow-ups begin in an hour, and for what share of it they are sent.
std::pair<int, double> hour_at(double load, bool second_packets_congest) {
  SpareRoom room;
  int begun = 0;
  int sending = 0;
  for (int period = 0; period < 36'000; ++period) {
    const bool was = room.any();
    room.on_load(was ? 2.2 * load : load, was && second_packets_congest, 100ms);
    begun += room.any() && !was ? 1 : 0;
    sending += room.any() ? 1 : 0;
  }
  return {begun, sending / 36'000.0};
}

TEST(SpareRoom, IsFoundOnlyByAnIdleThreadOnANetworkThatCarriesThePackets) {
  EXPECT_GT(hour_at(0.15, false).second, 0.99);
  EXPECT_EQ(hour_at(0.3, false).first, 0);
  EXPECT_LE(hour_at(0.15, true).first, 7);
  EXPECT_LT(hour_at(0.15, true).second, 0.001);
}

}  // namespace
}  // namespace sc::test

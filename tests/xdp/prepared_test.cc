// The code of the kernel's program, run here between a real Responder and a real host's decoder.

#include <gtest/gtest.h>

#include "../sync/fixture.h"
#include "common/base/random.h"
#include "platform/xdp/kernel_reply.h"
#include "platform/xdp/preparer.h"
#include "protocol/sync/kernel_form.h"

namespace sc::test {
namespace {

constexpr Duration kGranted = 1000s;  // on the boot clock

class PreparedReply : public testing::Test {
 protected:
  std::optional<HostReply> common() { return responder.common_reply(kNow, service); }
  Prepared prepared(Duration blur = {}) {
    return prepared_from(common().value(), keys, {kGranted - blur, kGranted + blur}, 50us).value();
  }

  // Empty if the program leaves the request to the server.
  static Bytes answer(const Prepared& prepared, const Bytes& asking, Duration age = {}) {
    Bytes packet = asking;
    const auto now = static_cast<uint64_t>((kGranted + age).count());
    if (packet.size() == kTimePacket && is_fresh(&prepared, now) != 0 &&
        reply_under(&prepared, now, packet.data()) != 0) {
      return packet;
    }
    EXPECT_EQ(packet, asking);
    return {};
  }

  HostReply responders(Duration later) {
    const Instant now{kNow.oscillator, kNow.ticks + later};
    ReplyBuffer buffer;
    return open_reply(responder.respond(request, now.ticks, now, service, buffer).reply,
                      host_keys())
        .value();
  }

  ServerKeys keys = server_keys();
  Responder responder{keys};
  Service service = service_of(roster_of({{"a", 3}}));
  Bytes request = seal_request({.nonce = 42}, host_keys());
};

TEST_F(PreparedReply, ButForTheClockReadingsAReplyIsTheResponders) {
  service.times[Scope::site] = service.times.cluster();
  service.times[Scope::site].id = 77;
  service.changes = {3, 2, 1};
  service.salt = 5;
  service.utc.emplace();
  HostReply by_kernel = open_reply(answer(prepared(), request), host_keys()).value();
  EXPECT_EQ(by_kernel.times[Scope::region].answer.latest_at_receipt, ClusterTime{});
  const HostReply expected = responders(0ns);
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    ClusterTime& latest = by_kernel.times[scope].answer.latest_at_receipt;
    EXPECT_LT(latest - expected.times[scope].answer.latest_at_receipt, 10ns);
    latest = expected.times[scope].answer.latest_at_receipt;
  }
  by_kernel.queued_ns = 0;
  EXPECT_EQ(encode(by_kernel), encode(expected));
}

TEST_F(PreparedReply, OnlyHostsThatTakeLeasesAreToldOfOne) {
  const Bytes of_060 = seal_request({.nonce = 43}, host_keys());
  ScopeTime& site = service.times[Scope::site] = service.times.cluster();
  service.utc.emplace();
  EXPECT_FALSE(answer(prepared(), of_060).empty());
  site.leased = {{kNow.ticks, {kNoon, kNoon}}, {}, {}, kNoon + kLease};
  EXPECT_TRUE(answer(prepared(), of_060).empty());
  const HostReply got = open_reply(answer(prepared(), request, 500us), host_keys()).value();
  const AnswerLease told = got.times[Scope::site].lease.value();
  EXPECT_EQ(told.expiry, kNoon + kLease);
  EXPECT_GT(told.base.value().latest_at_receipt, kNoon + 520us);
  site.leased.reset();
  site.unbroken_since = kNoon - 1s;
  EXPECT_TRUE(answer(prepared(), of_060).empty());
}

TEST_F(PreparedReply, TheLongestCommonReplyFits) {
  service.times[Scope::region] = service.times[Scope::site] = service.times.cluster();
  service.utc = UtcOffset{ClusterTime{1s}, -3ms, 4ms, true};
  HostReply longest = common().value();
  longest.aim_ns = packed_aim(1s);
  const Prepared held = prepared_from(longest, keys, {kGranted, kGranted}, 50us).value();
  const HostReply by_kernel = open_reply(answer(held, request), host_keys()).value();
  EXPECT_EQ(by_kernel.utc, service.utc);
  EXPECT_EQ(by_kernel.aim_ns, longest.aim_ns);
}

TEST_F(PreparedReply, AtAnySlewTheEdgesLieOutsideTheResponders) {
  service.times[Scope::region] = service.times[Scope::site] = service.times.cluster();
  Random random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const uint32_t ppm = trial % 2 == 0 ? 100 : kLargestPpm;
    service.era.oscillator_ppm = service.era.slew_ppm = ppm;
    const Duration blur{random.below(20'000)};
    const Duration age = blur + Duration{random.below(kPreparedNs - 2 * blur.count())};
    const HostReply by_kernel =
        open_reply(answer(prepared(blur), request, age), host_keys()).value();
    // The counter's true advance, with the boot clock as slow and as fast as can be.
    for (const Duration ticks : {(age + blur) * 4 / 3, (age - blur) * 4 / 5}) {
      const HostReply exact = responders(ticks);
      ASSERT_LE(by_kernel.replied.ticks, exact.replied.ticks);
      ASSERT_GE(by_kernel.replied.ticks - Duration{by_kernel.queued_ns}, exact.replied.ticks);
      for (const Scope scope : kScopes) {
        const Answer& given = by_kernel.times[scope].answer;
        ASSERT_LE(given.earliest_at_reply, exact.times[scope].answer.earliest_at_reply);
        ASSERT_GE(given.latest_at_receipt, exact.times[scope].answer.latest_at_receipt);
      }
    }
  }
}

TEST_F(PreparedReply, AgeCostsAQuarterOfItselfInHalfWidth) {
  const HostReply reply = open_reply(answer(prepared(), request, 60us), host_keys()).value();
  EXPECT_NEAR(reply.half_width(0ns, 0ns) / 1.0us, 20 + 16, 0.1);
}

TEST_F(PreparedReply, ItRunsOutAndDoesNotReachBack) {
  EXPECT_FALSE(answer(prepared(), request, 1ms - 1ns).empty());
  EXPECT_TRUE(answer(prepared(), request, 1ms).empty());
  EXPECT_TRUE(answer(prepared(), request, Duration{int64_t{1} << 32}).empty());
  EXPECT_TRUE(answer(prepared(), request, -1ns).empty());
  EXPECT_TRUE(answer(prepared(1ms), request, 1ms).empty()) << "its writer was held up";
  EXPECT_TRUE(answer({}, request).empty());
}

TEST_F(PreparedReply, ThereIsNoneWithoutTimeOrWhileHostsSpansMatter) {
  const Service sound = service;
  for (const auto spoil : std::initializer_list<void (*)(Service&)>{
           [](Service& own) { own.member = false; }, [](Service& own) { own.oscillator = 8; },
           [](Service& own) { own.times.cluster().estimate.reset(); },
           [](Service& own) { own.wants_handback = true; }}) {
    spoil(service);
    EXPECT_FALSE(common());
    service = sound;
  }
  service.wall_steps = 0s;
  responder.set_wall_steps(0s);
  EXPECT_TRUE(common());
  responder.set_wall_steps(5ms);
  EXPECT_FALSE(common());
}

TEST_F(PreparedReply, DirectoriesAndLongCardsAreLeftToTheServer) {
  Bytes listing = seal_request({.listing = Listing::hosts_site}, host_keys());
  listing.resize(kTimePacket);
  EXPECT_TRUE(answer(prepared(), listing).empty());
  for (HostCard card{.run = 1}; card.name.size() <= kLongestName; card.name += 'x') {
    const Bytes carded = seal_request({.card = card, .aim_ns = 1}, host_keys());
    EXPECT_EQ(responder.sighting_in(carded).value().card, card);
    const bool answered = !answer(prepared(), carded).empty();
    EXPECT_TRUE(answered ? carded[kCardMarkAt] == 1 : card.name.size() > 32) << card.name;
  }
  EXPECT_FALSE(answer(prepared(), seal_request({.present = PresentTime{}}, host_keys())).empty());
}

TEST_F(PreparedReply, TheKernelTellsAnOldAgentAsTheServerDoes) {
  for (unsigned parts = 0; parts < 64; ++parts) {
    for (const size_t name : {0, 1, 9}) {
      HostRequest asking{.host = parts & 1, .site = parts & 2};
      if ((parts & 4) != 0) asking.card = {.name = std::string(name, 'x'), .site = "a", .run = 1};
      if ((parts & 8) != 0) asking.present.emplace();
      if ((parts & 16) != 0) asking.searching_ms = 1;
      if ((parts & 32) != 0) asking.attendance.emplace();
      const Bytes packet = seal_request(asking, host_keys());
      EXPECT_EQ(is_of_old_agent(packet.data(), packet.data() + packet.size()) != 0,
                asking.is_of_old_agent())
          << parts;
    }
  }
}

TEST_F(PreparedReply, AnAlteredRequestGetsNoReplyOrTheSameOne) {
  const Prepared held = prepared();
  const Bytes reply = answer(held, request);
  for (size_t at = 0; at < request.size(); ++at) {
    Bytes altered = request;
    altered[at] ^= 0x10;
    const bool read = at < kPassCovers || (at >= kPassAt && at < kPassAt + kMacSize);
    EXPECT_EQ(answer(held, altered), read ? Bytes{} : reply) << at;
  }
  EXPECT_TRUE(answer(held, reply).empty());
}

TEST_F(PreparedReply, AHostIgnoresAnyAlteredOrCutReply) {
  const Bytes reply = answer(prepared(), request, 60us);
  EXPECT_EQ(open_reply(reply, host_keys()).value().nonce, 42);
  EXPECT_FALSE(open_reply(reply, host_keys(6)));
  for (size_t at = 0; at < reply.size(); ++at) {
    Bytes altered = reply;
    altered[at] ^= 0x10;
    EXPECT_FALSE(open_reply(altered, host_keys())) << at;
    EXPECT_FALSE(open_reply(ByteView{reply}.first(at), host_keys())) << at;
  }
}

TEST_F(PreparedReply, TakesBothKeysOfARotationAndNoOthers) {
  const Key next{2, {4, 5, 6}};
  const HostKeys rotated{keys.cluster, 5, {derive_host_key(next, 5)}};
  EXPECT_TRUE(answer(prepared(), seal_request({}, rotated)).empty());
  EXPECT_TRUE(
      answer(prepared(), seal_request({}, {keys.cluster, 5, {derive_host_key({}, 5)}})).empty());
  EXPECT_TRUE(answer(prepared(), seal_request({}, {10, 5, host_keys().ring})).empty());
  EXPECT_TRUE(answer(prepared(), seal_request({}, {keys.cluster, 6, host_keys().ring})).empty());
  keys.host_master.push_back(next);
  EXPECT_TRUE(open_reply(answer(prepared(), seal_request({}, rotated)), rotated));
  EXPECT_TRUE(open_reply(answer(prepared(), request), host_keys()));
}

// A host checks with libsodium, so each reply that opens shows that three hashes agreed with it.
TEST_F(PreparedReply, ItsSipHashIsLibsodiums) {
  Random random(2);
  for (int trial = 0; trial < 1000; ++trial) {
    for (uint8_t& byte : keys.host_master[0].secret) byte = random();
    const uint64_t id = random();
    const HostKeys host{keys.cluster, id, {derive_host_key(keys.host_master[0], id)}};
    ASSERT_TRUE(open_reply(answer(prepared(), seal_request({.nonce = random()}, host)), host));
  }
}

}  // namespace
}  // namespace sc::test

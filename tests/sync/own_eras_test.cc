// Replies in which a scope is not in the cluster's era.

#include "fixture.h"
#include "protocol/sync/kernel_form.h"

namespace sc::test {
namespace {

constexpr Era kLargestEra{~uint64_t{0}, kLargestPpm, kLargestPpm - 1, 1h - 1ns};

class OwnEraReply : public testing::Test {
 protected:
  OwnEraReply() {
    service.own_scopes = true;
    service.utc = UtcOffset{kNoon};
    for (const Scope scope : {Scope::region, Scope::site}) {
      service.times[scope] = {id_of("a"),
                              Estimate{kNow.ticks, Span{kNoon, kNoon}.padded(30ms)},
                              {.geography = 10ms, .recovery = 20ms},
                              kLargestEra};
    }
  }
  HostReply reply() {
    ReplyBuffer buffer;
    const Bytes request = seal_request({.nonce = 1, .site = id_of("a")}, host_keys());
    return open_reply(responder.respond(request, kNow.ticks, kNow, service, buffer).reply,
                      host_keys())
        .value();
  }

  Service service = service_of(roster_of({{"a", 3}}));
  Responder responder{server_keys()};
};

TEST_F(OwnEraReply, KeepsTheEraExactlyAndThePartsRoughly) {
  const HostReply got = reply();
  EXPECT_EQ(got.era, service.era);
  EXPECT_EQ(got.era_of(Scope::site), kLargestEra);
  EXPECT_EQ(got.times[Scope::site].id, id_of("a"));
  const WidthParts parts = got.times[Scope::site].parts.unpacked();
  EXPECT_NEAR(parts.geography / 1.0ms, 10, 20.0 / 128);
  EXPECT_NEAR(parts.recovery / 1.0ms, 20, 20.0 / 128);
}

TEST_F(OwnEraReply, IsOfAnotherScopeToTheLastReleaseUnlessTheErasAreOne) {
  const auto id_as_released = [this] {
    ScopeAnswer old;
    const Bytes bytes = encode(reply().times[Scope::site]);
    Decoder decoder(bytes);
    decoder(old.id, old.answer, old.parts);
    EXPECT_TRUE(decoder.ok() && decoder.rest().empty());
    return old.id;
  };
  EXPECT_NE(id_as_released(), id_of("a"));
  service.times[Scope::site].own_era.reset();
  EXPECT_EQ(id_as_released(), id_of("a"));
}

TEST_F(OwnEraReply, FitsTheKernelsReplyAndAgesThereAtItsOwnRates) {
  const HostReply common = responder.common_reply(kNow, service).value();
  TimePacket packet = blank_kernel_reply(9, common).value();
  std::ranges::copy(encode(Header{kWireVersion, Channel::kernel_reply, 9, 1, 5}), packet.begin());
  std::ranges::copy(encode(ReplyAge{1'000'000, 1'000'000}), packet.begin() + kReplyAgeAt);
  Bytes covered(packet.begin(), packet.begin() + kKernelMacCovers);
  append(covered, digest_of_common(packet));
  std::ranges::copy(mac_of(covered, host_keys().ring[0].secret), packet.end() - kMacSize);
  const HostReply got = open_reply(packet, host_keys()).value();
  EXPECT_EQ(got.era_of(Scope::region), kLargestEra);
  EXPECT_GT(got.half_width(0ns, 0ns, Scope::site), common.half_width(0ns, 0ns, Scope::site) + 29us);
}

TEST_F(OwnEraReply, AServerWithoutASeatGivesOnlyTheScopesThatItIsSureOf) {
  service.member = false;
  service.times[Scope::site].sure = service.times.cluster().sure = true;
  EXPECT_EQ(reply().offer, Offer::not_member);
  for (const Scope scope : kScopes) EXPECT_EQ(reply().times[scope].id != 0, scope == Scope::site);
  service.own_scopes = false;
  EXPECT_EQ(reply().times[Scope::site].id, 0);
}

}  // namespace
}  // namespace sc::test

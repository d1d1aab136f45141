// Replies that tell of leased spans and of resumes.

#include "common/base/random.h"
#include "fixture.h"
#include "protocol/client/remote_read.h"

namespace sc::test {
namespace {

constexpr uint64_t kNonceOf060 = 1;

class LeasedReply : public testing::Test {
 protected:
  LeasedReply() {
    service.utc = UtcOffset{kNoon};
    for (const Scope scope : {Scope::region, Scope::site}) {
      ScopeTime& time = service.times[scope];
      time = {id_of("a"),
              Estimate{kNow.ticks, {kNoon - 30ms - 1ns, kNoon + 9ms + 1ns}, kNoon - 1h}};
      time.leased = {{kNow.ticks, Span{kNoon, kNoon}.padded(50us), kNoon + 400ms},
                     {.geography = 50us},
                     {},
                     kNoon + 9s + 1ns};
    }
  }
  Bytes bytes(const Bytes& request) {
    ReplyBuffer buffer;
    const ByteView reply = responder.respond(request, kNow.ticks, kNow, service, buffer).reply;
    EXPECT_LE(reply.size(), request.size());
    return {reply.begin(), reply.end()};
  }
  Bytes bytes(uint64_t nonce) {
    return bytes(seal_request({.nonce = nonce, .site = id_of("a")}, host_keys()));
  }
  HostReply reply(uint64_t nonce = nonce_from(1)) {
    return open_reply(bytes(nonce), host_keys()).value();
  }
  ScopeTime& site() { return service.times[Scope::site]; }

  Service service = service_of(roster_of({{"a", 3}}));
  Responder responder{server_keys()};
};

TEST_F(LeasedReply, HasBothSpansRoundedOutwardAndIsNoLonger) {
  const HostReply got = reply();
  EXPECT_EQ(got.times.cluster().id, kClusterScope);
  EXPECT_TRUE(got.utc);
  for (const Scope scope : {Scope::region, Scope::site}) {
    const ScopeAnswer& told = got.times[scope];
    EXPECT_TRUE(got.steered(scope));
    EXPECT_EQ(got.half_width(0ns, 0ns, scope), 50us);
    EXPECT_NEAR(told.parts.unpacked().geography / 1.0us, 50, 0.5);
    EXPECT_EQ(told.lease.value().expiry, kNoon + 9s);
    const Answer base = told.lease.value().base.value();
    EXPECT_EQ(base.earliest_at_reply, kNoon - 30ms - 1us);
    EXPECT_EQ(base.latest_at_receipt, kNoon + 9ms + 1us);
    EXPECT_EQ(base.basis, kNoon - 1h + 50us);
  }
  EXPECT_EQ(bytes(nonce_from(1)).size(), bytes(kNonceOf060).size());
}

TEST_F(LeasedReply, ToAHostOf060IsAsIfThereWereNoLeasesOrResumes) {
  site().unbroken_since = kNoon - 1s;
  const Bytes told = bytes(kNonceOf060);
  for (ScopeTime& time : service.times.all) time.leased.reset();
  site().unbroken_since = {};
  EXPECT_EQ(told, bytes(kNonceOf060));
}

TEST_F(LeasedReply, HasOnlyTheBaseSpanNearTheExpiry) {
  site().leased.value().expiry = kNoon + kLeaseNotice;
  EXPECT_FALSE(reply().times[Scope::site].lease);
  EXPECT_GT(reply().half_width(0ns, 0ns, Scope::site), 19ms);
}

TEST_F(LeasedReply, NeedsNoOtherTimeIfTheServerIsSure) {
  service.member = false;
  site().sure = true;
  site().estimate.reset();
  const HostReply got = reply();
  EXPECT_EQ(got.offer, Offer::not_member);
  for (const Scope scope : kScopes) EXPECT_EQ(got.gives(scope), scope == Scope::site);
  EXPECT_EQ(got.era_of(Scope::site), service.era);
  EXPECT_FALSE(got.times[Scope::site].lease.value().base);
  EXPECT_FALSE(reply(kNonceOf060).gives_time());
}

TEST_F(LeasedReply, NeverDatesAResumeTooEarly) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const Duration age = Duration{random.below(uint64_t{1} << (20 + trial % 40))} - 1ms;
    if (trial == 1000) site().leased.reset();
    site().unbroken_since = kNoon - age;
    const HostReply got = reply();
    const ClusterTime told = got.times[Scope::site].unbroken_since;
    ASSERT_GE(told, kNoon - age);
    ASSERT_LT(told, kNoon - std::min<Duration>(age, 100 * 24h) + 17ms);
    ASSERT_EQ(got.times[Scope::region].unbroken_since, ClusterTime{});
  }
}

TEST_F(LeasedReply, ServesARemoteReadInItsScope) {
  const auto roster = service.roster;
  site().sure = true;
  site().estimate->span = site().estimate->span.padded(1s);
  service.times.cluster().estimate.reset();
  RemoteRead read(host_keys(), id_of("a"), {roster->members[0].address}, "site", 1);
  std::vector<Outgoing> out;
  read.start(2, kNow.ticks, out);
  for (size_t n = 0; n < out.size() && !read.result(); ++n) {
    service.server = roster->members.at(out[n].to.port).id();
    read.on_packet(bytes(out[n].bytes), kNow.ticks, out);
  }
  EXPECT_LT(read.result().value().span.half_width(), 100us);
  EXPECT_EQ(read.result().value().era, service.era);
}

}  // namespace
}  // namespace sc::test

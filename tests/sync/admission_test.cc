#include "protocol/responder/admission.h"

#include <gtest/gtest.h>

#include "common/base/vectors.h"

namespace sc::test {
namespace {

class Tickets : public testing::Test {
 protected:
  // Whether the server, at `time`, takes the ticket of a host whose clock is `ahead`.
  bool admits(uint64_t id, Duration ahead = 0ns) {
    service.times.cluster().estimate = Estimate{.as_of = now.ticks, .span = {time, time}};
    good = admission.review(service, keys, now).value_or(good);
    const HostKeys host{keys.cluster, id, {derive_host_key(master, id)}};
    return has(good, ticket_in(seal_request({}, host, time + ahead)));
  }
  void wait(Duration length) {
    time += length;
    now.ticks += length;
  }

  Key master{1, {7}};
  ServerKeys keys{.cluster = 1, .host_master = {master}};
  Instant now{1, LocalTime{1h}};
  ClusterTime time{1000s + 100ms};
  Service service{.oscillator = 1};
  Admission admission;
  std::vector<Ticket> good;
};

TEST_F(Tickets, AreGoodForKeysInUseWithinAPeriodAndNeverPastTwo) {
  EXPECT_FALSE(admits(5));
  admission.on_request({5, 1});
  for (int step = 0; step < 20; ++step, wait(37ms)) {
    EXPECT_TRUE(admits(5, -kTicketPeriod) && admits(5) && admits(5, kTicketPeriod));
    EXPECT_FALSE(admits(5, -2 * kTicketPeriod) || admits(5, 2 * kTicketPeriod) || admits(6));
  }
}

TEST_F(Tickets, EndWithTheirKey) {
  admission.on_request({5, 1});
  EXPECT_TRUE(admits(5));
  keys.host_master = {{2, {8}}};
  wait(kTicketPeriod);
  EXPECT_FALSE(admits(5));
}

TEST_F(Tickets, OnlyIdleKeysGiveWayToNewOnes) {
  for (uint64_t id = 0; id <= Admission::kMostKeys; ++id) {
    EXPECT_FALSE(admits(id));
    admission.on_request({id, 1});
    EXPECT_EQ(admits(id), id < Admission::kMostKeys);
  }
  for (int step = 0; step < 3; ++step) {
    wait(Admission::kIdle / 2);
    EXPECT_TRUE(admits(0));
    admission.on_request({0, 1});
  }
  admission.on_request({Admission::kMostKeys, 1});
  EXPECT_TRUE(admits(Admission::kMostKeys));
}

TEST_F(Tickets, ChangeNothingThatAServerReads) {
  const HostKeys host{keys.cluster, 5, {derive_host_key(master, 5)}};
  for (const Listing listing : {Listing::none, Listing::hosts_site}) {
    const HostRequest sent{.nonce = 1, .host = 2, .site = 3, .listing = listing, .draw = 4};
    const Bytes packet = seal_request(sent, host, time);
    HostRequest got;
    Decoder{ByteView{packet}.subspan(kHeaderSize)}(got);
    if (listing == Listing::none) got.draw = sent.draw;
    EXPECT_EQ(encode(got), encode(sent));
  }
}

}  // namespace
}  // namespace sc::test

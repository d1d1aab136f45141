// What bounds the next era survives every meeting of two registers, until the next frame.

#include <numeric>

#include "grown.h"
#include "protocol/steering/stored_frame.h"

namespace sc::test {
namespace {

constexpr ClusterTime kYesterday{kFirstDate - 24h};
constexpr ClusterTime kToday{kFirstDate - 1min};

// Its steerer makes only the frames that a test asks for.
class Floors : public testing::Test, public World {
 public:
  Floors() : World({.members = 3}) {
    proposing = false;
    strays = size();  // so the history, which knows only payloads of its own, judges none
    EXPECT_TRUE(run_until([&] { return steerer().has_value(); }));
    run(1s);
    for (Index n = 0; n < size(); ++n) power_off(n);
    blank_ = quorum::read_stored(*(*this)[0].disk, {}).disk.value();
  }

  // As release 0.5.0 wrote it: the lead is not in the frame.
  Bytes disk_at(ClusterTime time, Duration lead) const {
    quorum::DiskRecord disk = blank_;
    const Era era = Settings{}.era(1);
    disk.state.head.position.sequence += time.time_since_epoch() / 1s;
    disk.state.head.payload =
        sc::payload_of({.era = era, .horizon = time, .saved_horizon = time + 50s});
    disk.state.wall_estimate = {era, {time, time}, time.time_since_epoch() - lead};
    return written(disk);
  }
  void start_on(const Disks& disks) {
    for (Index n = 0; n < size(); ++n) {
      (*this)[n].disk = disks[n];
      start(n);
    }
    run(5s);
  }
  Outcome vouch(Word word, Duration clock_error = 0ns) {
    const Index asked = steerer().value();
    const auto offer = std::get<RecoveryOffer>(call(*this, asked, {AskRecover{}}));
    const Duration wall = kFirstDate + now().time_since_epoch() + clock_error;
    return std::get<Outcome>(call(*this, asked, {AskRecover{offer.ticket, word, 0ns, wall}}));
  }
  Quorum& leader() { return quorum(steerer().value()); }
  Duration lead() { return leader().stall().carried.value() - leader().stall().wall; }

 private:
  quorum::DiskRecord blank_;
};

TEST(WallEstimates, AStepEitherWayIsSavedAtOnce) {
  quorum::Store store(ServerSetup{}, 1);
  const auto is_saved = [&](Duration step) {
    store.set_wall_estimate(
        {Settings{}.era(1), {kToday, kToday}, kToday.time_since_epoch() + step});
    Actions out;
    store.flush({}, out);
    if (out.save) store.on_saved(out.save->serial, /*succeeded=*/true, {});
    return out.save.has_value();
  };
  EXPECT_TRUE(is_saved(0s));
  EXPECT_FALSE(is_saved(1ms));
  EXPECT_TRUE(is_saved(-30s));
  EXPECT_TRUE(is_saved(30s));
}

TEST_F(Floors, ALeadOutlivesTheOnlyServerThatHadIt) {
  start_on({disk_at(kYesterday, 1111s), std::nullopt, std::nullopt});
  power_off(0);
  run(5s);
  EXPECT_EQ(lead() / 1s, 1111);
  for (const Index n : {1, 2}) power_off(n);
  start_on({std::nullopt, (*this)[1].disk, std::nullopt});
  EXPECT_EQ(lead() / 1s, 1111);
}

TEST_F(Floors, ANewerDiskCountsBesideTheNoteOfAnOlderOne) {
  start_on(Disks(3, disk_at(kYesterday, 0s)));
  for (Index n = 0; n < size(); ++n) kill(n);
  start_on(Disks(3, disk_at(kToday, 200s)));
  EXPECT_EQ(leader().stall().floor.saved_horizon, kToday + 50s);
  EXPECT_EQ(lead() / 1s, 200);
}

TEST_F(Floors, OneNewerDiskRaisesAllOthersAndIsNotOutvoted) {
  start_on(Disks(3, disk_at(kYesterday, 0s)));
  const Index newer = followers().front();
  power_off(newer);
  (*this)[newer].disk = disk_at(kToday, 200s);
  start(newer);
  run(2s);
  EXPECT_EQ(lead() / 1s, 200);
  for (Index n = 0; n < size(); ++n) power_off(n);
  (*this)[newer].disk.reset();
  start_on(disks_of(*this));
  EXPECT_EQ(leader().stall().floor.saved_horizon, kToday + 50s);
}

TEST_F(Floors, OneSlowWallClockGivesNoLead) {
  for (Index slow = 0; slow < size(); ++slow) {
    Disks disks(3, disk_at(kToday - 1s, 0s));
    disks[slow] = disk_at(kToday, 24h);
    start_on(disks);
    EXPECT_EQ(lead() / 1s, 0);
    EXPECT_EQ(leader().stall().lead.value_or(1h) / 1s, 0);
    for (Index n = 0; n < size(); ++n) power_off(n);
  }
}

TEST_F(Floors, NoWordIsKeptWhileAFarWallClockBlocksTheEra) {
  (*this)[0].wall_error = 3h;
  start_on(Disks(3, disk_at(kToday, 0s)));
  power_off(2);
  run(5s);
  EXPECT_THAT(vouch(Word::hosts_gone).text, testing::HasSubstr("over an hour ahead"));
  EXPECT_EQ(leader().word(), Word::none);
  start(2);
  run(5s);
  EXPECT_THAT(vouch(Word::hosts_gone), kDone);
}

TEST_F(Floors, AHostsClockOutlivesItsSilence) {
  start_on(Disks(3, disk_at(kToday, 0s)));
  hear(steerer().value(), {.wall = kFirstDate + 9h});
  run(20s);
  EXPECT_GT(leader().stall().clocks.usual, ClusterTime{kFirstDate + 9h + 19s});
}

TEST_F(Floors, TrustingTheHostsHoldsBackNoEra) {
  start_on(Disks(3, disk_at(kToday, 0s)));
  EXPECT_EQ(vouch(Word::hosts_right, 9h).kind, Outcome::Kind::refused);
  EXPECT_EQ(leader().stall().clocks.usual, ClusterTime{});
  vouch(Word::none, 9h);
  EXPECT_GT(leader().stall().clocks.usual, ClusterTime{kFirstDate + 9h});
}

ClusterTime at(Duration ahead) { return ClusterTime{kFirstDate + ahead}; }

OtherClocks hear(ClockSample& sample, uint32_t host, Duration ahead) {
  sample.hear_host(Address::v4(0x0a000000 + host, 1), host, kFirstDate + ahead);
  return sample.clocks();
}

void pass(const ClockSample& from, ClockSample& to) {
  to.merge(decode<ClockSample>(encode(from)).value());
  to.merge_extremes(from.extremes());
}

TEST(OtherClocks, OneHostHasOneSayAndThreeAgree) {
  ClockSample sample;
  for (int n = 0; n < 3; ++n) EXPECT_EQ(hear(sample, 1, 9h), (OtherClocks{at(9h), {}}));
  EXPECT_EQ(hear(sample, 2, 1s), (OtherClocks{at(9h), {}}));
  EXPECT_EQ(hear(sample, 3, 2s), (OtherClocks{at(2s), at(1s)}));
  sample.hear_operator(kFirstDate + 5s);
  sample.run_on(4s);
  sample.hear_operator(kFirstDate + 5s);
  EXPECT_EQ(sample.clocks(), (OtherClocks{at(9s), at(5s)}));
}

TEST(OtherClocks, HostsCountOnceWhoeverHeardThem) {
  ClockSample few;
  ClockSample many;
  hear(few, 1, 9h);
  for (uint32_t host = 2; host < 100; ++host) hear(many, host, 0s);
  pass(few, many);
  pass(many, few);
  EXPECT_EQ(few.clocks(),
            (OtherClocks{.usual = at(0s), .agreed = at(0s), .reached_by_many = at(0s)}));
  EXPECT_EQ(encode(few), encode(many));
}

// Each host asks one of three servers. Whichever hosts the sample draws, half of all are enough.
TEST(OtherClocks, HalfOfAnyFleetShowThatTheServersAreSlow) {
  Random random(1);
  for (uint32_t hosts = 1; hosts < 300; ++hosts) {
    std::vector<uint32_t> order(hosts);
    std::iota(order.begin(), order.end(), 1);
    std::ranges::shuffle(order, random);
    std::array<ClockSample, 3> servers;
    for (uint32_t n = 0; n < hosts; ++n) hear(servers[n % 3], order[n], 2 * n < hosts ? 1h : 0h);
    pass(servers[2], servers[1]);
    pass(servers[1], servers[0]);
    const OtherClocks clocks = servers[0].clocks();
    EXPECT_EQ(std::max(clocks.usual, clocks.reached_by_many), at(1h)) << hosts;
  }
}

TEST(OtherClocks, FastClocksCountIfThereAreManyAndTheyWereNotAsFastBefore) {
  ClockSample sample;
  for (uint32_t host = 100; host < 1000; ++host) hear(sample, host, 0s);
  for (uint32_t host = 50; host < 100; ++host)
    sample.hear_host(Address::v4(host, 1), host, kFirstDate + 9h, {7, -9h});
  for (uint32_t host = 1; host < ClockSample::kManyHosts; ++host)
    EXPECT_EQ(hear(sample, host, 9h).reached_by_many, at(0s));
  EXPECT_EQ(hear(sample, ClockSample::kManyHosts, 9h).reached_by_many, at(9h));
}

TEST(OtherClocks, CopiesOfManyMendedClocksGiveWayWithinAMinute) {
  ClockSample first;
  ClockSample second;  // hears no host itself
  for (uint32_t host = 1; host <= 200; ++host) hear(first, host, host <= 20 ? 9h : 0h);
  pass(first, second);
  for (Duration elapsed = 1s; elapsed <= 1min; elapsed += 1s) {
    first.run_on(1s);
    second.run_on(1s);
    for (uint32_t host = 1; host <= 200; ++host) hear(first, host, elapsed + host * 1ms);
    pass(second, first);
    pass(first, second);
  }
  EXPECT_LT(second.clocks().reached_by_many, at(61s));
}

TEST(OtherClocks, TheNewestStoredFramesCountInAFleetOfAnySize) {
  std::array<ClockSample, 2> servers;
  for (uint32_t host = 1; host <= 1000; ++host)
    servers[host % 2].hear_host(Address::v4(host, 1), host, kFirstDate, {7, 0s, at(host * 1s)});
  pass(servers[1], servers[0]);
  EXPECT_EQ(servers[0].clocks().stored,
            (NewestStored{.by_one = at(1000s), .by_two = at(999s), .from = Address::v4(1000, 1)}));
}

TEST(OtherClocks, TwoHostsDateAnEraThatTheServersMissed) {
  ClockSample sample;
  sample.hear_host(Address::v4(1, 1), 1, kFirstDate, {8, 9h});
  EXPECT_EQ(sample.clocks(7).missed, ClusterTime{});
  sample.hear_host(Address::v4(2, 1), 2, kFirstDate, {8, 200s});
  EXPECT_EQ(sample.clocks(7).missed, at(200s));
  EXPECT_EQ(sample.clocks(8).missed, ClusterTime{});
}

TEST(OtherClocks, TwoHostsShowAFrameThatNoClockMoves) {
  ClockSample sample;
  sample.hear_host(Address::v4(1, 1), 1, kFirstDate, {7, 0s, at(9h)});
  EXPECT_EQ(sample.clocks(7).stored.by_two, ClusterTime{});
  sample.hear_host(Address::v4(2, 1), 2, kFirstDate, {7, 0s, at(1h)});
  sample.run_on(1min);
  EXPECT_EQ(sample.clocks(7).stored.by_two, at(1h));
  EXPECT_EQ(sample.clocks(7).stored.by_one, at(9h));
  EXPECT_EQ(sample.clocks(8).stored.by_two, at(1h));
}

TEST(OtherClocks, TheFurthestAtAnAddressSpeaksUntilItFallsSilent) {
  ClockSample sample;
  sample.hear_host(Address::v4(1, 1), 1, kFirstDate + 1h);
  sample.hear_host(Address::v4(1, 2), 2, kFirstDate);
  EXPECT_EQ(sample.clocks().usual, at(1h));
  sample.run_on(1min);
  sample.hear_host(Address::v4(1, 2), 2, kFirstDate + 1min);
  EXPECT_EQ(sample.clocks().usual, at(1min));
}

TEST(OtherClocks, ACommandWithoutAWordTakesNoReadingBack) {
  ClockSample sample;
  sample.hear_operator(kFirstDate + 1h, Word::none);
  sample.hear_operator(kFirstDate, Word::none);
  EXPECT_EQ(sample.clocks().usual, at(1h));
}

TEST(OtherClocks, AMendedClockReplacesEveryCopyOfItsOldReading) {
  ClockSample first;
  ClockSample second;
  hear(first, 1, 9h);
  first.hear_operator(kFirstDate + 9h);
  pass(first, second);
  hear(second, 1, 0s);
  second.hear_operator(kFirstDate);
  pass(first, second);
  const ClockSample late = second;
  second.run_on(1min);
  pass(second, first);
  pass(late, first);
  EXPECT_EQ(first.clocks().usual, at(1min));
}

}  // namespace
}  // namespace sc::test

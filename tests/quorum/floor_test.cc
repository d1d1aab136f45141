// What bounds the next era survives every meeting of two registers, until the next frame.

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
  Quorum& leader() { return quorum(steerer().value()); }
  Duration lead() { return leader().any_wall_bound().value() - leader().furthest_wall(); }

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
  EXPECT_EQ(leader().floor().saved_horizon, kToday + 50s);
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
  EXPECT_EQ(leader().floor().saved_horizon, kToday + 50s);
}

TEST(OtherClocks, OneHostHasOneSayAndThreeAgree) {
  constexpr LocalTime kNow{1s};
  ClockSample sample;
  const auto hear = [&](int host, Duration ahead) {
    sample.hear_host(Address::parse(fmt::format("10.0.0.{}:1", host)).value(), host,
                     kFirstDate + ahead, kNow);
    return sample.at(kNow, {});
  };
  const auto at = [](Duration ahead) { return ClusterTime{kFirstDate + ahead}; };
  for (int n = 0; n < 3; ++n) EXPECT_EQ(hear(1, 9h), (OtherClocks{at(9h), {}}));
  EXPECT_EQ(hear(2, 1s), (OtherClocks{at(9h), {}}));
  EXPECT_EQ(hear(3, 2s), (OtherClocks{at(2s), at(1s)}));
  sample.hear_operator(kFirstDate + 5s, kNow);
  EXPECT_EQ(sample.at(kNow + 4s, kNow), (OtherClocks{at(9s), {}}));
}

}  // namespace
}  // namespace sc::test

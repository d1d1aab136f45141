// The simulator's own parts. If one were too kind, the swarm would pass for nothing.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "sim/disk.h"
#include "sim/network.h"
#include "sim/rate_check.h"

namespace sc::lab {
namespace {

using testing::ElementsAre;

struct Diary : Actor, Endpoint {
  explicit Diary(const Agenda& to_date_by) : agenda(&to_date_by) {}
  void wake(uint32_t /*reason*/, uint32_t detail) override {
    entries.emplace_back(agenda->now(), detail);
  }
  void receive(Packet packet) override { entries.emplace_back(agenda->now(), packet.bytes.at(0)); }

  const Agenda* agenda;
  std::vector<std::pair<RealTime, uint32_t>> entries;
};

TEST(Agenda, WakesInOrderOfTimeAndThenOfAsking) {
  Agenda agenda;
  Diary diary(agenda);
  Random random(1);
  std::vector<std::pair<RealTime, uint32_t>> expected;
  for (uint32_t i = 0; i < 20'000; ++i) {
    const Duration delay = Duration(random.below(3)) * (1 << random.below(31));
    expected.emplace_back(agenda.now() + delay, i);
    agenda.after(delay, diary, 0, i);
    if (i % 2 == 1) agenda.step();
  }
  while (diary.entries.size() < expected.size()) agenda.step();
  std::ranges::sort(expected);
  EXPECT_EQ(diary.entries, expected);
}

class TwoSites : public testing::Test {
 protected:
  // When each of `count` packets from node 0 reached node 1, within a minute.
  static std::vector<RealTime> arrivals(const Path& path, const Address& to, int count) {
    const Scenario scenario{.sites = {{"a", 1}, {"b", 1}}, .links = {{{0, 1}, {path, Path{}}}}};
    Agenda agenda;
    Network network(agenda, calm_situation(scenario, draw_nodes(scenario)), Random(1));
    Diary receiver(agenda);
    Diary end(agenda);
    network.attach(1, receiver);
    for (int i = 0; i < count; ++i) network.send(0, 1, to, {0});
    for (agenda.after(1min, end); end.entries.empty();) agenda.step();
    std::vector<RealTime> times;
    for (const auto& [time, byte] : receiver.entries) times.push_back(time);
    return times;
  }
  const Address wide = Network::wide_address(1);
};

TEST_F(TwoSites, OnlyTheWideAddressWorksBetweenThem) {
  EXPECT_THAT(arrivals({8ms}, wide, 1), ElementsAre(8ms));
  EXPECT_THAT(arrivals({8ms}, Network::local_address(1), 1), ElementsAre());
}

TEST_F(TwoSites, PacketsMeetTheStatedOdds) {
  EXPECT_NEAR(arrivals({.loss = 0.25}, wide, 10'000).size(), 7500, 200);
  EXPECT_NEAR(arrivals({.duplicate = 0.25}, wide, 10'000).size(), 12'500, 200);
  EXPECT_GT(arrivals({.replay = 0.01}, wide, 10'000).back(), 3s);
  const auto jittered = arrivals({8ms, 1ms}, wide, 10'000);
  EXPECT_GE(jittered.front(), 8ms);
  EXPECT_NEAR(to_ms(jittered[5000]), 8 + std::log(2), 0.05);
}

// Nodes 0 and 1 are servers, and 2 to 4 hosts.
class OneSite : public testing::Test {
 protected:
  Duration flight(Network& network, NodeId from, NodeId to, std::optional<RealTime> asked = {}) {
    Diary receiver(agenda);
    network.attach(to, receiver);
    const RealTime sent = agenda.now();
    network.send(from, 1, Network::local_address(to), {0}, 0ns, asked);
    while (receiver.entries.empty()) agenda.step();
    return agenda.now() - sent;
  }

  const Scenario scenario{.sites = {{"a", 2, 3, {50us}}}};
  Situation situation = calm_situation(scenario, draw_nodes(scenario));
  Agenda agenda;
};

TEST_F(OneSite, ALagHoldsEachPacketOfItsTargetsOnce) {
  situation.lags = {{{0, 2}, 3ms}};
  Network network(agenda, situation, Random(1));
  EXPECT_EQ(flight(network, 0, 1), 3050us);
  EXPECT_EQ(flight(network, 3, 0), 3050us);
  EXPECT_EQ(flight(network, 0, 2), 3050us);
  EXPECT_EQ(flight(network, 3, 1), 50us);
}

TEST_F(OneSite, AnExchangeTakesBothDelaysOfOneRecordedRow) {
  const auto recording = Recording::parse(
      "site,machine,server,sent_us,out_us,back_us\n"
      "0,5,0,0,1,2\n0,5,1,0,9000,4\n0,5,1,10000,5,6\n0,9,0,0,7,8\n0,9,1,99000,9,10\n");
  Network network(agenda, situation, Random(1),
                  {.trace = std::make_shared<Recording>(recording.value())});
  EXPECT_EQ(flight(network, 2, 1), 9000us);
  EXPECT_EQ(flight(network, 1, 2, 0s), 4us);
  EXPECT_EQ(flight(network, 2, 1), 5us);
  EXPECT_EQ(flight(network, 3, 0), 7us);
  EXPECT_EQ(flight(network, 4, 0), 1us);
  EXPECT_EQ(flight(network, 0, 1), 50us);
}

// What a process may find after record 1 was backed up, 2 was saved, and 3 was cut short.
std::set<std::optional<Bytes>> found_after(DiskFate fate, bool power_lost) {
  std::set<std::optional<Bytes>> found;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    Disk disk(Bytes{1});
    disk.take_backup();
    disk.begin_save({2});
    disk.complete_save();
    disk.begin_save({3});
    disk.abandon_save(random);
    found.insert(disk.mount(fate, power_lost, random));
  }
  return found;
}

TEST(Disk, KeepsWhatWasSavedUnlessItsFateSaysOtherwise) {
  EXPECT_THAT(found_after(DiskFate::kept, true), ElementsAre(Bytes{2}, Bytes{3}));
  EXPECT_THAT(found_after(DiskFate::old, false), ElementsAre(Bytes{1}));
  EXPECT_THAT(found_after(DiskFate::empty, false), ElementsAre(std::nullopt));
  EXPECT_THAT(found_after(DiskFate::torn, false), ElementsAre(Bytes{}));
  EXPECT_GT(found_after(DiskFate::corrupt, false).size(), 8U);
}

TEST(RateCheck, ForgetsALiarsSpansAndNoOthers) {
  const Era era{1, 100, 150, 250ms};
  const ClusterTime start{1'800'000'000s};
  RateCheck check;
  EXPECT_FALSE(check.add(era, 0s, {start, start + 3ms}, 1));
  EXPECT_FALSE(check.add(era, 0s, {start, start + 2ms}, 2, true));
  EXPECT_FALSE(check.add(era, 0s, {start, start + 1ms}, 3, true));
  for (const NodeId tightest : {3, 2, 1, 1}) {
    const auto conflict = check.add(era, 0s, {start + 4ms, start + 5ms}, 4);
    EXPECT_EQ(conflict.value_or(RateCheck::Conflict{}).other, tightest);
    check.forget(tightest);
  }
}

TEST(RateCheck, CatchesSpansThatKeepOrderButNeedAnImpossibleRate) {
  const Era era{1, 100, 150, 250ms};  // cluster time gains 250,015 ns a second at most
  const auto after_a_second = [&](Duration gain, const Era& of) {
    RateCheck check;
    const ClusterTime start{1'800'000'000s};
    EXPECT_FALSE(check.add(era, 5s, {start, start}, 7));
    return check.add(of, 6s, {start + 1s + gain, start + 1s + gain}, 8);
  };
  EXPECT_FALSE(after_a_second(250'015ns, era));
  EXPECT_FALSE(after_a_second(-249'985ns, era));
  EXPECT_FALSE(after_a_second(1h, {2, 100, 150, 250ms}));
  const auto high = after_a_second(250'115ns, era).value_or(RateCheck::Conflict{});
  EXPECT_EQ(high.excess, 100ns);
  EXPECT_TRUE(high.too_high);
  EXPECT_EQ(high.other, 7U);
  EXPECT_EQ(after_a_second(-250'085ns, era).value_or(RateCheck::Conflict{}).excess, 100ns);
}

// A scope's time has strayed 5 ms ahead. Its base span reaches back to where it began.
class Steps : public testing::Test {
 protected:
  static constexpr ClusterTime kStart{1'800'000'000s};

  Steps() {
    EXPECT_FALSE(check.add(kEra, 0s, {kStart, kStart + 5ms}, 1));
    EXPECT_FALSE(check.add(kEra, 0s, at(5ms), 1, false, {.expiry = kStart + 10s}));
  }
  static Span at(Duration time) { return {kStart + time, kStart + time}; }
  bool fits(RealTime now, Duration offset, const Lineage& lineage) const {
    return !RateCheck(check).add(kEra, now, at(now + offset), 2, false, lineage);
  }

  static constexpr Era kEra{1, 100, 150, 250ms};
  RateCheck check;
};

TEST_F(Steps, MustBeDeclaredAboveAllThatWasLeased) {
  EXPECT_TRUE(fits(12s, 0ms, {kStart + 11s, kStart + 22s}));
  EXPECT_TRUE(fits(12s, 0ms, {kStart + 11s}));
  EXPECT_FALSE(fits(12s, 0ms, {.expiry = kStart + 22s}));
  EXPECT_FALSE(fits(12s, 0ms, {}));
  EXPECT_FALSE(fits(12s, 0ms, {kStart + 4ms, kStart + 22s}));
}

TEST_F(Steps, MustWaitForTheLease) {
  EXPECT_FALSE(fits(9990ms, 0ms, {kStart + 9s, kStart + 20s}));
  EXPECT_TRUE(fits(9995ms, 0ms, {kStart + 9s, kStart + 20s}));
  EXPECT_TRUE(fits(5s, 5ms, {kStart + 5s, kStart + 15s})) << "this is no step";
}

TEST_F(Steps, NeverLeaveABaseSpan) {
  EXPECT_TRUE(fits(12s, -2900us, {kStart + 11s, kStart + 22s}));
  EXPECT_FALSE(fits(12s, -3100us, {kStart + 11s, kStart + 22s}));
}

TEST_F(Steps, LeaveNoWayBack) {
  EXPECT_FALSE(check.add(kEra, 12s, at(12s), 2, false, {kStart + 11s, kStart + 22s}));
  EXPECT_FALSE(fits(13s, 5ms, {.expiry = kStart + 23s}));
}

}  // namespace
}  // namespace sc::lab

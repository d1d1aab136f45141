#include "protocol/responder/timetable.h"

#include <gtest/gtest.h>

#include <cmath>

namespace sc {
namespace {

constexpr Duration kStep = 100ms;
constexpr Duration kPoll = 200ms;

// Hosts that keep to the pace at once, behind a network of some capacity.
class Crowd : public testing::Test {
 protected:
  Duration period() const {
    return obeys ? std::clamp(timetable.pace(), kPoll, kLongestSilence) : kPoll;
  }
  double rate() const { return kRequestsPerPeriod * hosts * 1s / period(); }

  void pass(Duration length) {
    for (Duration time{}; time < length; time += kStep) {
      const double through = std::min(capacity / rate(), 1.0) * (1 - loss);
      // A stall leaves half of one step's requests to the next.
      const int after_stall = steps_per_stall > 0 ? ++steps % steps_per_stall : 2;
      const double arrived = after_stall < 2 ? 0.5 + after_stall : 1;
      const auto count = static_cast<int>(rate() * through * arrived * kStep / 1s);
      const Duration trip = round_trip + (rate() > capacity ? full_queue : 0ns);
      HostRequest request{.host = 1};
      for (int n = 0; n < count; ++n) {
        if (!of_040) {
          request.attendance = {static_cast<uint32_t>(period() / kRequestsPerPeriod / 1us),
                                static_cast<uint16_t>(period() / 1ms), n >= count * through};
        }
        request.round_trip_us = static_cast<uint32_t>((trip + n % 2 * stall) / 1us);
        request.aim_ns = n % 25 == 0 && odd_hop_ns > 0 ? odd_hop_ns : 100'000 + n % 101 * 1000;
        timetable.on_request(request, local);
      }
      for (int n = 0; n < flood * kStep / 1s; ++n) timetable.on_forged();
      timetable.on_load((rate() * through + flood) * cost / 1s, kStep, kPoll);
    }
  }

  Timetable timetable;
  double hosts = 1000;
  double capacity = 1e9;
  double loss = 0;
  double flood = 0;
  Duration full_queue{};
  Duration round_trip = 100us;
  Duration stall{};  // of every other exchange
  Duration cost{};
  uint32_t odd_hop_ns = 0;  // of one host in 25, and of the first
  int steps_per_stall = 0;
  int steps = 0;
  bool obeys = true;
  bool local = true;
  bool of_040 = false;
};

TEST_F(Crowd, IsNotPacedWhileThereIsRoom) {
  cost = 60us;
  pass(10s);
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, FillsTheThreadsShareWhateverItsSizeOrRelease) {
  cost = 100us;
  for (const bool old : {false, true}) {
    for (const double size : {1000, 4000, 2000}) {
      of_040 = old;
      hosts = size;
      pass(15s);
      EXPECT_NEAR(rate(), 7000, 100) << size;
    }
  }
}

TEST_F(Crowd, IsHeldUnderHalfOfWhatANetworkCarriesWhetherThatQueuesOrDrops) {
  for (const Duration queue : {0ms, 40ms}) {
    for (const double limit : {3000, 8000}) {
      timetable = {};
      full_queue = queue;
      capacity = limit;
      pass(10s);
      EXPECT_LT(rate(), limit / 2);
      EXPECT_GT(rate(), limit / 4);
    }
  }
}

TEST_F(Crowd, GetsMoreOnceTheNetworkCarriesMore) {
  capacity = 8000;
  pass(10s);
  ASSERT_GT(timetable.pace(), 0s);
  capacity = 1e9;
  pass(5min);
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, IsSlowedOnlyBrieflyByAWorsePathOrAPassingFault) {
  for (const bool passing : {false, true}) {
    for (const bool lossy : {false, true}) {
      const auto fault = [&](bool on) {
        loss = on && lossy ? 0.3 : 0;
        round_trip = on && !lossy ? 2ms : 100us;
      };
      timetable = {};
      fault(false);
      pass(2s);
      fault(true);
      pass(500ms);
      ASSERT_GT(timetable.pace(), 0s);
      fault(!passing);
      pass(8s);
      EXPECT_EQ(timetable.pace(), 0s) << passing << lossy;
    }
  }
}

TEST_F(Crowd, StaysPacedIfAQueueComesBackWheneverItIsNot) {
  pass(2s);
  for (int n = 0; n < 3; ++n) {
    ASSERT_EQ(timetable.pace(), 0s) << n;
    round_trip = 2ms;
    for (int step = 0; step < 20 && timetable.pace() == 0s; ++step) pass(kStep);
    round_trip = 100us;
    pass(12s);
  }
  EXPECT_GT(timetable.pace(), 0s);
}

TEST_F(Crowd, KeepsACapacityThatOnlyAQueueShowed) {
  hosts = 100;
  pass(2s);
  hosts = 1000;
  capacity = 9800;  // too few are lost to count
  full_queue = 5ms;
  pass(1s);
  for (int step = 0; step < 250; ++step) {
    pass(kStep);
    ASSERT_LT(rate(), capacity * 0.4) << step;
  }
}

TEST_F(Crowd, KeepsItsRoomWhileMoreLoadWouldQueue) {
  capacity = 5000;
  for (int step = 0; step < 3000; ++step) {
    round_trip = 100us + scaled(100us, rate() / capacity);
    pass(kStep);
  }
  EXPECT_LT(rate(), capacity * 0.4);
}

// As behind a tunnel in user space: nothing is lost, and round trips grow smoothly with the load.
TEST_F(Crowd, DoesNotGetUsedToAQueueThatComesBackWithTheLoad) {
  hosts = 100;
  round_trip = 1300us;
  pass(5s);
  hosts = 2000;
  for (int step = 0; step < 300; ++step) {
    round_trip = 1300us + scaled(2500us, std::pow(rate() / 20'000, 2));
    pass(kStep);
  }
  EXPECT_LT(rate(), 10'000);
  EXPECT_LT(timetable.known_capacity(), 25'000);
}

// Its hosts may go by the shorter paces of other servers, so that a cut doesn't lower the load.
TEST_F(Crowd, TakesNoCutBackForTheLullsAndBurstsThatStallsMake) {
  hosts = 1200;
  steps_per_stall = 4;
  pass(2s);
  round_trip = 2ms;
  obeys = false;
  pass(500ms);
  for (int step = 0; step < 100; ++step) {
    pass(kStep);
    ASSERT_GT(timetable.pace(), 0s) << step;
  }
}

TEST_F(Crowd, IsSlowedAgainIfALateNetworkGrowsMuchLaterByDegrees) {
  pass(2s);
  round_trip = 2ms;
  pass(5s);
  ASSERT_EQ(timetable.pace(), 0s);
  while (round_trip < 6ms && timetable.pace() == 0s) {
    round_trip += 100us;
    pass(kStep);
  }
  EXPECT_GT(timetable.pace(), 0s);
}

TEST_F(Crowd, KeepsItsCapacityThroughASpellOfLosses) {
  capacity = 5000;
  pass(10s);
  loss = 0.5;
  for (int step = 0; step < 300; ++step) {
    if (step == 150) loss = 0;
    pass(kStep);
    ASSERT_LT(rate(), capacity * 0.8) << step;
  }
  EXPECT_GT(rate(), capacity / 4);
}

TEST_F(Crowd, IsSlowedOnceByANetworkThatIsLateOnAndOff) {
  pass(3s);
  for (int spell = 0; spell < 20; ++spell) {
    round_trip = 2ms + spell % 3 * 500us;
    for (int step = 0; step < 25; ++step) {
      pass(kStep);
      ASSERT_LE(timetable.pace(), spell == 0 ? 3 * kPoll : 0s) << spell;
    }
    round_trip = 100us;
    pass(2s);
  }
}

TEST_F(Crowd, IsNotSlowedForGoodByANetworkThatIsLateAsItStarts) {
  round_trip = 5ms;
  pass(500ms);
  ASSERT_GT(timetable.pace(), 0s);
  round_trip = 100us;
  pass(8s);
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, IsSlowedFurtherOnceTheNetworkCarriesMuchLess) {
  capacity = 8000;
  pass(10s);
  capacity = 2400;
  pass(25s);
  for (int step = 0; step < 250; ++step) {
    pass(kStep);
    ASSERT_LT(rate(), capacity / 2) << step;
  }
}

TEST_F(Crowd, IsSlowedFurtherIfTheNetworkCarriesLessStillWhileACutIsOnTrial) {
  for (const Duration apart : {500ms, 1500ms, 3600ms, 4000ms}) {
    timetable = {};
    capacity = 1e9;
    pass(3s);
    capacity = 8000;
    pass(apart);
    capacity = 2000;
    pass(25s);
    EXPECT_LT(rate(), capacity * 0.6) << apart / 1ms;
  }
}

TEST_F(Crowd, SpendsItsRoomBeforeThePaceNearsTheLongestSilence) {
  timetable.declare_capacity(10'000);
  for (const auto& [size, pace] :
       {std::pair{1800, 1000}, {4000, 2000}, {6000, 2000}, {7800, 2400}}) {
    hosts = size;
    pass(20s);
    EXPECT_NEAR(timetable.pace() / 1ms, pace, 20) << size;
  }
}

TEST_F(Crowd, IsGivenAHigherMarkAtOnceWhenTheNetworkFills) {
  timetable.declare_capacity(10'000);
  pass(10s);
  const Duration mark = timetable.mark();
  flood = 10'000;
  pass(kStep);
  EXPECT_GT(timetable.mark(), mark + 80us);
  flood = 0;
  pass(kStep);
  EXPECT_NEAR(timetable.mark() / 1us, mark / 1us, 5);
}

TEST_F(Crowd, IsGivenAPeriodsDriftMoreOnlyWhenTheNetworkIsFull) {
  timetable.declare_capacity(10'000);
  const auto rise_at = [&](double requests_per_s) {
    flood = 0;
    pass(10s);
    const Duration mark = timetable.mark();
    flood = requests_per_s - rate();
    pass(kStep);
    return 1.0 * (timetable.mark() - mark) / (period() / kTimePerDrift);
  };
  EXPECT_NEAR(rise_at(7500), 0.25, 0.05);
  EXPECT_GT(rise_at(10'000), 0.9);
}

TEST_F(Crowd, IsNotSlowedByDelaysThatSpareTheQuickerExchanges) {
  stall = 20ms;
  pass(1s);
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, ForgetsOneBurstWithinThreeSeconds) {
  hosts = 6000;
  round_trip = 50us;
  pass(2s);
  round_trip = 350us;
  pass(800ms);
  ASSERT_GE(timetable.pace(), 2 * kPoll);
  round_trip = 50us;
  pass(3s);
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, BearsAQueueThatCostsLessThanDriftOrThanItsPath) {
  for (const auto& [path, queue] : {std::pair{50us, 50us}, {50us, 60us}, {1500us, 300us}}) {
    timetable = {};
    round_trip = path;
    pass(2s);
    round_trip += queue;
    for (int step = 0; step < 100; ++step) {
      pass(kStep);
      ASSERT_EQ(timetable.pace(), 0s) << path.count() << " + " << queue.count();
    }
  }
}

TEST_F(Crowd, OfAnotherSiteSlowsNobodyByItsOwnPath) {
  local = false;
  loss = 0.5;
  round_trip = 80ms;
  pass(1s);
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, KeepsHalfOfTheBudgetInAFlood) {
  cost = 100us;
  flood = 6000;
  pass(10s);
  EXPECT_NEAR(rate(), 3500, 100);
}

TEST_F(Crowd, IsPacedEvenIfAllItsRequestsAreTooOldToRead) {
  for (int step = 0; step < 50; ++step) {
    for (int n = 0; n < 200; ++n) timetable.on_expired();
    timetable.on_load(1, kStep, kPoll);
  }
  EXPECT_NEAR(timetable.pace() / 1ms, 1100, 100);
}

TEST_F(Crowd, KeepsToTheBusiestThreadsPaceWithoutProlongingIt) {
  cost = 60us;
  timetable.follow(1s);
  pass(10s);
  EXPECT_EQ(timetable.pace(), 1s);
  EXPECT_EQ(timetable.need(), 0s);
}

TEST_F(Crowd, ThatNoPaceCanFitIsToldSo) {
  cost = 1ms;
  pass(30s);
  EXPECT_GT(timetable.pace(), kLongestSilence);
}

TEST_F(Crowd, IsGivenItsMedianHopAsTheMarkWhilePaced) {
  cost = 100us;
  pass(10s);
  EXPECT_NEAR(timetable.mark() / 1us, 150, 5);
}

TEST_F(Crowd, KeepsItsMarkThoughAFewHostsSayThatTheirHopsAreTiny) {
  for (const uint32_t hop : {1, 20'000}) {
    timetable = {};
    odd_hop_ns = hop;
    hosts = 4000;
    timetable.declare_capacity(20'000);
    pass(20s);
    EXPECT_NEAR(timetable.mark() / 1us, 148, 5) << hop;
  }
}

TEST_F(Crowd, PaysNothingBackForTheEarlyRoundsOfAFault) {
  const auto report = [&](int count, Duration hop, Duration gap) {
    HostRequest request{.host = 1, .aim_ns = packed_aim(hop)};
    request.attendance = {.waited_us = static_cast<uint32_t>(gap / kRequestsPerPeriod / 1us)};
    for (int n = 0; n < count; ++n) timetable.on_request(request, local);
  };
  report(200, 4ms, kPoll / 8);
  report(40, 300us, kPoll);
  EXPECT_NEAR(timetable.mark() / 1us, 300, 20);
}

TEST_F(Crowd, IsPacedByTheCapacityOfOtherServersUntilItsOwnIsFound) {
  timetable.assume_capacity(10'000);
  pass(5s);
  EXPECT_NEAR(rate(), 3600, 100);
  capacity = 2400;
  for (int step = 0; step < 300; ++step) {
    timetable.assume_capacity(10'000);
    pass(kStep);
  }
  EXPECT_LT(rate(), capacity / 2);
  EXPECT_LT(timetable.known_capacity(), 3000);
}

TEST_F(Crowd, OutgrowsTheCapacityOfOtherServers) {
  for (int step = 0; step < 3000; ++step) {
    timetable.assume_capacity(8000);
    pass(kStep);
  }
  EXPECT_EQ(timetable.pace(), 0s);
}

TEST_F(Crowd, TellsOtherServersOfNoCutThatIsStillOnTrial) {
  pass(2s);
  round_trip = 2ms;
  pass(500ms);
  ASSERT_GT(timetable.pace(), 0s);
  EXPECT_EQ(timetable.known_capacity(), Capacity::kUnknown);
}

}  // namespace
}  // namespace sc

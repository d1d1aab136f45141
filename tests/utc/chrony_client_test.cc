#include "programs/server_daemon/chrony_client.h"

#include <gmock/gmock.h>

#include "fake_chronyd.h"
#include "platform/clock/machine.h"
#include "support/basics.h"

namespace sc::test {
namespace {

Instant now() { return {1, LocalTime{system_clock(CLOCK_MONOTONIC_RAW)}}; }

// Once chronyd answers.
ReferenceNews first_news(ChronyClient& client) {
  std::optional<ReferenceNews> news;
  EXPECT_TRUE(eventually([&] {
    news = client.step(now, {.era = {.oscillator_ppm = 100}});
    return news && (*news || news->error() != ReferenceState::silent);
  }));
  return news.value();
}

bool comes_to(ChronyClient& client, ReferenceState state) {
  return eventually([&] {
    const auto news = client.step(now, {.era = {.oscillator_ppm = 100}});
    return news && *news && (*news)->state == state;
  });
}

TEST(ChronyClient, MeasurementsAreRememberedThroughRestarts) {
  FakeChronyd chronyd;
  const TempFolder folder;
  const Path history = folder / "history";
  const auto open = [&] { return must(ChronyClient::open(chronyd.address(), "", history)); };
  ChronyClient first = open();
  ASSERT_TRUE(comes_to(first, ReferenceState::good));

  // The machine's clock can't be stepped, but a step of chronyd's time is the same.
  chronyd.measures = false;
  chronyd.correction = 5;
  for (int restart = 0; restart < 2; ++restart) {
    ChronyClient client = open();
    remove(history);
    EXPECT_EQ(first_news(client).value().state, ReferenceState::clock_moved);
  }
  remove(history);
  ChronyClient rebooted = open();
  EXPECT_EQ(first_news(rebooted).error(), ReferenceState::unsynchronized);
  chronyd.measures = true;
  EXPECT_TRUE(comes_to(rebooted, ReferenceState::good));
}

TEST(ChronyClient, FollowsTheSelectedSourceThroughTheList) {
  FakeChronyd chronyd;
  const TempFolder folder;
  ChronyClient client = must(ChronyClient::open(chronyd.address(), "", folder / "history"));
  ASSERT_TRUE(comes_to(client, ReferenceState::good));
  chronyd.selected = 0;
  chronyd.correction = 5;
  EXPECT_TRUE(eventually([&] {
    const auto news = client.step(now, {.era = {.oscillator_ppm = 100}});
    return news && *news && (*news)->utc.earliest > UtcTime{system_clock(CLOCK_REALTIME) + 4s};
  }));
}

}  // namespace
}  // namespace sc::test

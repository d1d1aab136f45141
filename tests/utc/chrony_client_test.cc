#include "programs/server_daemon/chrony_client.h"

#include <gmock/gmock.h>

#include "common/wire/codec.h"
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
    news = client.step(now, 100);
    return news && (*news || news->error() != ReferenceState::silent);
  }));
  return news.value();
}

bool comes_to(ChronyClient& client, ReferenceState state) {
  return eventually([&] {
    const auto news = client.step(now, 100);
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

TEST(ChronyClient, VotesAtOnceByWhatTheLastReleaseHadSeen) {
  FakeChronyd chronyd;
  chronyd.measures = false;
  const TempFolder folder;
  for (const Duration step : {Duration{}, Duration{10s}}) {
    const Duration raw = system_clock(CLOCK_MONOTONIC_RAW);
    const Duration ahead = system_clock(CLOCK_REALTIME) - raw - step;
    const std::vector<Duration> one{1s};
    const std::vector<Duration> calm{0ns};
    Bytes file;
    const auto add = [&](const auto&... values) { (append(file, encode(values)), ...); };
    add(uint32_t{1}, false, 0ns, true, UtcTime{}, one);
    for (int clock = 0; clock < 2; ++clock) add(ahead, 0ns, one.front(), calm);
    add(0ns, 0ns, true, raw, raw, false);
    must(replace_file(folder / "history", file, Sync::none));
    for (int restart = 0; restart < 2; ++restart) {
      ChronyClient client = must(ChronyClient::open(chronyd.address(), "", folder / "history"));
      ReferenceNews news;
      ASSERT_TRUE(eventually([&] { return (news = first_news(client)).has_value(); }));
      EXPECT_EQ(news->utc.half_width() > 10s, step > 0s);
    }
  }
}

TEST(ChronyClient, FollowsTheSelectedSourceThroughTheList) {
  FakeChronyd chronyd;
  const TempFolder folder;
  ChronyClient client = must(ChronyClient::open(chronyd.address(), "", folder / "history"));
  ASSERT_TRUE(comes_to(client, ReferenceState::good));
  chronyd.selected = 0;
  chronyd.correction = 5;
  EXPECT_TRUE(eventually([&] {
    const auto news = client.step(now, 100);
    return news && *news && (*news)->utc.earliest > UtcTime{system_clock(CLOCK_REALTIME) + 4s};
  }));
}

}  // namespace
}  // namespace sc::test

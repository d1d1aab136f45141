#include "programs/server_daemon/chrony_client.h"

#include <gmock/gmock.h>

#include "common/wire/codec.h"
#include "fake_chronyd.h"
#include "platform/clock/machine.h"
#include "support/basics.h"

namespace sc::test {
namespace {

ReferenceState first_state(ChronyClient& client) {
  const auto now = [] { return Instant{1, LocalTime{system_clock(CLOCK_MONOTONIC_RAW)}}; };
  std::optional<ReferenceNews> news;
  EXPECT_TRUE(eventually([&] { return (news = client.step(now, 100)) && *news; }));
  return news.value().value().state;
}

TEST(ChronyClient, AStepOfTheWallClockIsRememberedThroughRestarts) {
  const FakeChronyd chronyd;
  const TempFolder folder;
  const Path history = folder / "history";
  const auto open = [&] { return must(ChronyClient::open(chronyd.address(), "", history)); };

  // The machine's clock can't be stepped, but it is the same if the last server saw it 5 s slow.
  const Duration wall = system_clock(CLOCK_REALTIME) - 5s;
  const WallReading clocks{.wall = wall, .adjusted = wall - system_clock(CLOCK_MONOTONIC_RAW)};
  Reference last;
  last.read({}, 1, clocks, clocks, 100);
  Bytes bytes;
  Encoder{bytes}(uint32_t{1}, last);
  must(replace_file(history, bytes, Sync::none));

  for (int restart = 0; restart < 2; ++restart) {
    ChronyClient client = open();
    remove(history);
    EXPECT_EQ(first_state(client), ReferenceState::clock_moved);
  }
  remove(history);
  ChronyClient rebooted = open();
  EXPECT_EQ(first_state(rebooted), ReferenceState::good);
}

}  // namespace
}  // namespace sc::test

// The frame on a released disk, and the time in a released note, go on into this release.

#include <gtest/gtest.h>

#include "protocol/quorum/store.h"
#include "protocol/server/time_note.h"
#include "protocol/steering/stored_frame.h"
#include "samples.h"

namespace sc::test {
namespace {

Frame frame_on_disk(const std::string& name, std::string_view release = "0.1.0") {
  const TempFolder folder;
  ServerSetup setup;
  setup.self.name = name;
  setup.keys = must(load_server_keys(copy_of_init(release, folder).cluster_keys()));
  setup.disk = bytes_of(sample(release, "ran/" + name + ".state"));
  return frame_in(quorum::Store(setup, 1).head().payload).value();
}

TEST(ReleasedTime, AFrameKeepsItsEraHorizonsAndRows) {
  const Frame frame = frame_on_disk("s1");
  EXPECT_NE(frame.era.id, 0);
  EXPECT_EQ(frame.hold, 500ms);
  EXPECT_GT(frame.saved_horizon, frame.horizon);
  const Timeline* cluster = frame.timeline(Scope::cluster, kClusterScope);
  ASSERT_NE(cluster, nullptr);
  ASSERT_EQ(cluster->rows.size(), 2);
  for (const Row& row : cluster->rows) {
    EXPECT_TRUE(row.site == id_of("east") || row.site == id_of("west"));
    EXPECT_TRUE(frame.is_fresh(row));
    EXPECT_LT(frame.horizon - row.pin.earliest, 1s);
  }
  EXPECT_EQ(frame_in(payload_of(frame)).value().timelines.front().rows, cluster->rows);
}

TEST(ReleasedTime, ANoteKeepsTheOscillatorThatItsRowNames) {
  const Frame frame = frame_on_disk("s1", "0.4.0");
  size_t pinned = 0;
  for (const std::string name : {"s1", "s2", "s3", "s4"}) {
    uint8_t version = 0;
    Bytes time;
    const Bytes whole = memo_of("0.4.0", name).note.value();
    Decoder{whole}(version, time);
    const TimeNote note = TimeNote::read(time).value();
    EXPECT_EQ(note.era, frame.era);
    const Estimate home = note.times.cluster().held.front().value();
    EXPECT_LT(std::chrono::abs(home.span.center() - frame.horizon), 10s);
    pinned += frame.has_row_on(note.oscillator) ? 1 : 0;
    EXPECT_EQ(TimeNote::read(note.written()).value().times.cluster().held.front(), home);
  }
  EXPECT_EQ(pinned, frame.timeline(Scope::cluster, kClusterScope)->rows.size());
}

TEST(ReleasedTime, ADamagedFrameIsNoEmptyOne) {
  Bytes payload = payload_of(frame_on_disk("s1"));
  payload.resize(payload.size() / 2);
  EXPECT_FALSE(frame_in(payload));
}

// That release kept no scope offset, so one is worked out from the rows.
TEST(ReleasedTime, AFrameGetsAnOffsetThatCoversItsScopesPins) {
  const Frame frame = frame_on_disk("s1", "0.2.0");
  EXPECT_FALSE(frame.has_every_scope);
  ASSERT_GT(frame.timelines.size(), 1);
  for (const Timeline& line : frame.timelines) {
    for (const Row& row : line.rows) {
      const Span& pin = frame.timelines.front().row(row.at.oscillator)->pin;
      EXPECT_EQ(intersect(row.pin.padded(frame.scope_offset), pin), pin);
    }
  }
  EXPECT_GT(frame.scope_offset, 0ns);
  EXPECT_LT(frame.scope_offset, 5ms);
  EXPECT_EQ(frame_in(payload_of(frame)).value().scope_offset, frame.scope_offset);
}

TEST(ReleasedTime, TheRowsOfAScopeThatHasEndedLeaveTheOffsetSmall) {
  const Bytes disk = bytes_of(sample("0.2.0", "ended-region.state"));
  const Frame frame =
      frame_in(quorum::read_stored(disk, {}).disk.value().state.head.payload).value();
  const Timeline* ended = frame.timeline(Scope::region, id_of("r1"));
  ASSERT_NE(ended, nullptr);
  const Instant& last = ended->rows.at(0).at;
  ASSERT_LT(last.ticks + 1s, frame.timelines.front().row(last.oscillator)->at.ticks);
  EXPECT_LT(frame.scope_offset, 5ms);
}

}  // namespace
}  // namespace sc::test

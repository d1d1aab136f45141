#include "library/feeds/segments.h"

#include <sys/stat.h>

#include <cstring>

#include "fixture.h"
#include "platform/clock/machine.h"

namespace sc::test {
namespace {

template <class T>
T field(const std::string& bytes, size_t at) {
  T value{};
  std::memcpy(&value, &bytes.at(at), sizeof value);
  return value;
}

// Reads as ClockBound's libraries do, with offsets of its own. Nothing if the status is unknown.
std::optional<Span> read_segment(const Path& file, int version) {
  std::string bytes;
  for (std::string again = "?"; bytes != again || field<uint16_t>(bytes, 14) % 2 == 1;) {
    bytes = read_file(file).value_or("");
    again = read_file(file).value_or("");
    if (bytes.empty() || field<uint16_t>(bytes, 14) == 0) return std::nullopt;
  }
  EXPECT_EQ(field<uint64_t>(bytes, 0), 0x43420200'414D5A4E);
  EXPECT_EQ(bytes.size(), version == 1 ? 72 : 80);
  EXPECT_EQ(field<uint32_t>(bytes, 8), bytes.size());
  EXPECT_EQ(field<uint16_t>(bytes, 12), version);
  if (field<int32_t>(bytes, version == 1 ? 64 : 68) != 1) return std::nullopt;
  const ClusterTime wall{system_clock(CLOCK_REALTIME)};
  const Duration age = system_clock(CLOCK_MONOTONIC_COARSE) -
                       (field<int64_t>(bytes, 16) * 1s + field<int64_t>(bytes, 24) * 1ns);
  EXPECT_GE(age, 0ns);
  return Span{wall, wall}.padded(field<int64_t>(bytes, 48) * 1ns +
                                 age * field<uint32_t>(bytes, version == 1 ? 56 : 64) /
                                     1'000'000'000);
}

TEST(Segments, HoldClusterTimeThroughARestartOfTheAgent) {
  FedHost host(100);
  const std::array files{host.folder / "clockbound/shm", host.folder / "clockbound/shm0"};
  ASSERT_TRUE(eventually([&] { return read_segment(files[1], 2).has_value(); }));
  for (int i = 0; i < 2000; ++i, std::this_thread::sleep_for(500us)) {
    if (i == 500) {
      host.agent->child().signal(SIGTERM);
      EXPECT_EQ(host.agent->finish().code, 0);
    }
    if (i == 600) host.agent.emplace(host.argv);
    const Span before = read_now(host.other);
    const std::optional<Span> span = read_segment(files.at(i % 2), 1 + i % 2);
    ASSERT_TRUE(span);
    ASSERT_LE(before.earliest, span->latest);
    ASSERT_LE(span->earliest, read_now(host.other).latest);
  }
}

TEST(Segments, ComeBackAfterTheyOrThePageAreEmptied) {
  const FedHost host(100);
  const Path segment = host.folder / "clockbound/shm0";
  const auto known = [&] { return file_size(segment) == 80 && read_segment(segment, 2); };
  ASSERT_TRUE(eventually([&] { return exists(segment) && known(); }));
  for (const Path& file : {segment, Path(host.cluster.page("h1"))}) {
    resize_file(file, 0);
    std::this_thread::sleep_for(100ms);  // for the feed to meet it
    resize_file(segment, 0);
    ASSERT_TRUE(eventually(known)) << file << host.agent->err();
  }
}

TEST(Segments, OpenEachFolderThatTheyMakeToReaders) {
  const TempFolder folder;
  const mode_t before = umask(077);
  const auto segments = Segments::open(folder / "a/b/");
  umask(before);
  ASSERT_TRUE(segments);
  for (const char* made : {"a", "a/b"})
    EXPECT_EQ(status(folder / made).permissions(), std::filesystem::perms{0755}) << made;
}

TEST(Segments, AreWithdrawnBesideTheirWriterUntilItsNextWrite) {
  const TempFolder folder;
  Segments::withdraw(folder.path());
  EXPECT_TRUE(is_empty(folder.path()));
  Segments writer = must(Segments::open(folder.path()));
  const SegmentBound bound{system_clock(CLOCK_MONOTONIC_COARSE), 1ms, 1000};
  for (const int version : {1, 2}) {
    const Path file = folder / (version == 1 ? "shm" : "shm0");
    must(writer.write(bound));
    ASSERT_TRUE(read_segment(file, version));
    const auto generation = field<uint16_t>(must(read_file(file)), 14);
    Segments::withdraw(folder.path());
    EXPECT_FALSE(read_segment(file, version));
    const std::string bytes = must(read_file(file));
    EXPECT_EQ(field<uint16_t>(bytes, 14), generation + 2) << "or readers keep their copies";
    EXPECT_GT(field<int64_t>(bytes, 48) * 1ns, 24h) << "for those that ignore the status";
  }
}

TEST(Segments, KeepTheirFilesAndHaveOneWriter) {
  const TempFolder folder;
  const Path link = folder / "link";
  {
    const Segments first = must(Segments::open(folder.path()));
    create_hard_link(folder / "shm0", link);
    EXPECT_THAT(error_of(Segments::open(folder.path())), testing::HasSubstr("in use"));
  }
  Segments second = must(Segments::open(folder.path()));
  for (int i = 0; i < 33'000; ++i) {  // past the generation's wrap
    must(second.write(SegmentBound{system_clock(CLOCK_MONOTONIC_COARSE), 7ms, 0}));
    ASSERT_EQ(read_segment(link, 2).value_or(Span{}).half_width(), 7ms);
  }
}

// Each bound is right only with its own time or an earlier one.
TEST(Segments, AreNeverInTheMiddleOfAWriteWhileTheBoundIsKnown) {
  const TempFolder folder;
  Segments segments = must(Segments::open(folder.path()));
  const auto write = [&](Duration time) { must(segments.write(SegmentBound{time, time, 0})); };
  write(1s);
  const auto memory = Mapping::read_only(folder / "shm0").value();
  const auto* const words = memory->at<const std::atomic<int64_t>>();
  std::atomic<int> looks = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++looks) {
      const int64_t header = words[1];
      const Duration bound{words[6]};
      const Duration as_of = words[2].load() * 1s + words[3].load() * 1ns;
      ASSERT_EQ(header >> 48 & 1, 0);
      ASSERT_TRUE(header != words[1] || as_of <= bound);
    }
  });
  ASSERT_TRUE(eventually([&] { return looks > 0; }));
  for (int i = 0; i < 5000; ++i) write(2s + i * 370ms);
}

TEST(Segments, ComeOnceTheirFolderIsFreeAndDoNotHoldUpTheAgent) {
  FedHost host(100);
  host.agent.reset();
  const Path segment = host.folder / "clockbound/shm0";
  std::optional<Segments> other = must(Segments::open(host.folder / "clockbound"));
  std::optional<UdpSocket> squatter = must(UdpSocket::open(host.ntp));
  must(other->write(std::nullopt));
  std::filesystem::remove(host.cluster.page("h1"));
  host.agent.emplace(host.argv);
  EXPECT_TRUE(spanclk::Clock(host.cluster.page("h1")).wait_ready(kPatience)) << host.agent->err();
  EXPECT_TRUE(
      eventually([&] { return host.agent->err().find("can't serve NTP") != std::string::npos; }));
  other.reset();
  squatter.reset();
  EXPECT_TRUE(eventually([&] { return read_segment(segment, 2).has_value(); }));
  EXPECT_TRUE(eventually(
      [&] { return host.agent->err().find("can serve NTP again") != std::string::npos; }));
}

// A machine whose wall clock starts 1 ms behind cluster time.
class SegmentJudging : public testing::Test {
 protected:
  std::optional<SegmentBound> after(Duration length, int slew_ppm = 0, bool refused = false) {
    raw += length;
    time += length;
    wall += length + length * slew_ppm / 1'000'000;
    return judge.next({raw,
                       raw,
                       {wall, Span{time, time}.padded(100us), wall},
                       raw + 200ns,
                       refused ? std::nullopt : std::optional(Era{1, 100, 150, 250ms})});
  }
  void SetUp() override { ASSERT_FALSE(after(20ms)); }

  Duration raw = 1000s;
  ClusterTime time{1'800'000'000s};
  Duration wall = time.time_since_epoch() - 1ms;
  SegmentJudge judge;
};

TEST_F(SegmentJudging, TheBoundCoversTheFarEdgeAndTheWorstDrift) {
  const SegmentBound bound = after(20ms, 1000).value();
  const Duration far_edge = time.time_since_epoch() + 100us - wall;
  // Cluster time may gain 350 ppm and the wall clock lose 1,000, while a reader's clock lags 10 ms.
  EXPECT_GE(bound.drift_ppb, 1'350'000);
  EXPECT_GE(bound.bound, far_edge + 13'500ns);
  EXPECT_LE(bound.bound, far_edge + 50us);
  EXPECT_TRUE(after(20ms, -1000));
  wall += 5ms;
  after(20ms);
  EXPECT_GE(after(2s).value().bound, 4100us);
}

TEST_F(SegmentJudging, AStepOrAFastSlewIsUnknownForASecond) {
  for (const int ppm : {1100, -1100, 2'500'000, -2'500'000}) {
    EXPECT_FALSE(after(20ms, ppm));
    EXPECT_FALSE(after(900ms));
    EXPECT_TRUE(after(200ms));
  }
}

// Readers center on the wall clock, so their upper edge rises with a step before the writer knows.
TEST_F(SegmentJudging, TimeLostInAFreezeIsCoveredByTheOldBoundAndTheNextIsUnknown) {
  const SegmentBound before = after(20ms).value();
  time += 40ms;
  wall += 40ms;
  EXPECT_GE(wall + before.bound, time.time_since_epoch() + 100us);
  EXPECT_FALSE(after(1us));
}

TEST_F(SegmentJudging, ARefusalIsUnknown) {
  EXPECT_FALSE(after(20ms, 0, true));
  EXPECT_TRUE(after(20ms));
}

TEST_F(SegmentJudging, AWallClockFarOffGetsABoundAsWide) {
  for (const Duration step : std::array<Duration, 3>{1s, -2h, -wall}) {
    wall += step;
    after(20ms);
    const Duration bound = after(2s).value().bound;
    const Duration far_edge = abs(time.time_since_epoch() - wall) + 100us;
    EXPECT_GE(bound, far_edge);
    EXPECT_LE(bound, far_edge + 50us);
  }
}

}  // namespace
}  // namespace sc::test

// The page's life: agents that come late, die, restart or meet a file that isn't theirs.

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <fstream>

#include "fixture.h"
#include "platform/clock/software_clocks.h"
#include "platform/os/files.h"
#include "platform/page/layout.h"

namespace sc::test {
namespace {

using Page = PageTest;
using testing::HasSubstr;

void overwrite(const std::string& path, size_t offset, const std::string& bytes) {
  std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset))
      << bytes;
}

TEST_F(Page, AReaderMayStartBeforeTheAgent) {
  const spanclk::Clock clock(page);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_NO_PAGE);
  EXPECT_FALSE(clock.wait_ready(5ms));
  const auto clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  must(PageWriter::open(page));
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_NOT_SYNCED);
  EXPECT_THAT(error_of(read_page(page)), HasSubstr("no agent has written"));

  Host host(page, {clocks.name(0)});
  host.publish({host.clock().baseline(), kEra, std::nullopt});
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_NOT_SYNCED);
  const std::jthread agent([&] { host.sync(); });
  EXPECT_TRUE(clock.wait_ready(30s));
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
}

TEST_F(Page, AListOfWindowsIsNotCompleteAfterAnAgentThatKeptNone) {
  const DoubtList list{ClusterTime{1s}, {{ClusterTime{2s}, ClusterTime{1000 * 24h}}}};
  std::optional<Host> host(std::in_place, page);
  host->sync();
  const uint64_t cluster = must(read_page(page)).scopes.cluster;
  host->page().publish_doubts(cluster + 1, list);
  host->sync();
  EXPECT_EQ(must(read_page(page)).doubts.cluster(), DoubtList{});
  host->page().publish_doubts(cluster, list);
  EXPECT_EQ(must(read_page(page)).doubts.cluster(), list);
  host.emplace(page);
  host->sync();
  EXPECT_EQ(must(read_page(page)).doubts.cluster(), (DoubtList{std::nullopt, list.windows}));
}

TEST_F(Page, ARestartedAgentKeepsTheFileItsOscillatorAndItsNotes) {
  std::optional<Host> host(std::in_place, page);
  const Slot last = host->sync();
  const Bytes notes(kLargestNotes, 7);
  host->page().write_notes(notes);
  const FileId file = PageView::open(page)->id();
  const spanclk::Clock clock(page);
  EXPECT_THAT(error_of(PageWriter::open(page)), HasSubstr("another agent"));

  host.reset();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  Host next(page);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  EXPECT_EQ(PageView::open(page)->id(), file);
  EXPECT_EQ(next.page().found().value_or(PageContents{}).slot.estimate, last.estimate);
  EXPECT_EQ(must(read_page(page)).notes, notes);
  EXPECT_EQ(next.clock().read().instant.oscillator, last.baseline.oscillator);
}

// The writer alternates between two slots that are both right, though no mixture of them is.
TEST_F(Page, AnAgentKilledWhilePublishingBlocksAndMisleadsNobody) {
  std::array<Slot, 2> slots;
  {
    Host host(page);
    slots[0] = host.sync();
    std::this_thread::sleep_for(20ms);
    slots[1] = host.sync();
  }
  const spanclk::Clock clock(page);
  const PageView view = PageView::open(page).value();
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    {
      const uint64_t start = view.slot(Scope::cluster).load().generation;
      const Child agent([&] {
        Host host(page);
        for (Random random(round);;) host.publish(slots[random.below(2)]);
        return 0;
      });
      ASSERT_TRUE(eventually([&] { return view.slot(Scope::cluster).load().generation != start; }));
      for (int i = 0; i < 200; ++i) ASSERT_EQ(checked_read(clock), SPANCLOCK_OK);
    }
    ASSERT_EQ(settled_read(clock), SPANCLOCK_OK);
  }
}

TEST(Twin, AStoreNeverTouchesTheCurrentCopy) {
  using Pair = std::array<uint64_t, 2>;
  Twin<Pair> twin;
  twin.store({1, 2});
  const Twin<Pair>::Look look(twin);
  twin.store({3, 4});
  EXPECT_EQ(look.whole(), (Pair{1, 2}));
  EXPECT_FALSE(look.current());
  EXPECT_EQ(twin.load().value, (Pair{3, 4}));
}

TEST_F(Page, ReadersFollowAPageThatWasDeletedAndMadeAnew) {
  Host(page).sync(100ms);
  const spanclk::Clock clock(page);
  std::filesystem::remove(page);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  Host(page).sync();
  EXPECT_TRUE(eventually([&] { return clock.now().half_width() < 50ms; }));
}

TEST_F(Page, NoLockThatAReaderCanTakeKeepsAnAgentOut) {
  Host(page).sync(100ms);
  const spanclk::Clock clock(page);
  const Fd stranger(open(page.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(stranger.get(), LOCK_EX), 0);
  EXPECT_TRUE(Host(page).page().found());

  struct flock whole{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  ASSERT_EQ(fcntl(stranger.get(), F_OFD_SETLK, &whole), 0);
  const auto file = FileId::at(page);
  Host host(page);
  EXPECT_TRUE(host.page().found());
  EXPECT_EQ(FileId::at(page), file);
  host.sync();
  EXPECT_TRUE(eventually([&] { return clock.now().half_width() < 50ms; }));
  EXPECT_THAT(error_of(PageWriter::open(page)), HasSubstr("another agent"));
  whole.l_type = F_UNLCK;
  ASSERT_EQ(fcntl(stranger.get(), F_OFD_SETLK, &whole), 0);
  EXPECT_THAT(error_of(PageWriter::open(page)), HasSubstr("another agent"));
}

TEST_F(Page, CallsThatReadNoSpanFollowANewPageToo) {
  Host(page).sync();
  const spanclk::Clock watchdog(page);
  const spanclk::Clock namer(page);
  std::filesystem::remove(page);
  Host host(page);
  host.move_to("", "aurora");
  Slot slot = host.sync();
  slot.doubtful.count = 1;
  host.publish(slot);
  EXPECT_TRUE(eventually([&] {
    spanclock_doubt doubt{};
    return spanclock_doubtful(watchdog.handle(), &doubt) == SPANCLOCK_OK && doubt.count == 1;
  }));
  std::array<char, 64> name{};
  EXPECT_EQ(spanclock_scope_name(namer.handle(), SPANCLOCK_SCOPE_SITE, name.data()), SPANCLOCK_OK);
}

TEST_F(Page, ReadersFollowAnAgentToAnotherClock) {
  auto clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  Host(page).sync();
  const spanclk::Clock clock(page);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  Host(page, {clocks.name(0)}).sync();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  clocks.jump(0, Hand::counter, 1h);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_TOO_WIDE);
  Host(page).sync();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
}

TEST_F(Page, OneFromAnotherBootGivesNoSpan) {
  Host host(page);
  Slot slot = host.sync();
  ++slot.baseline.reading.markers.boot;
  host.publish(slot);
  EXPECT_EQ(settled_read(spanclk::Clock(page)), SPANCLOCK_ERR_NOT_SYNCED);
}

TEST_F(Page, OtherFilesAreNamedAndLeftAlone) {
  const std::string text(5000, 'x');
  std::ofstream(page) << text;
  EXPECT_EQ(open_error(page), SPANCLOCK_ERR_BAD_PAGE);
  EXPECT_THAT(error_of(read_page(page)), HasSubstr("is not a Spanclock page"));
  EXPECT_THAT(error_of(PageWriter::open(page)), HasSubstr("move it away"));
  EXPECT_EQ(read_file(page), text);

  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), 0600), 0);
  EXPECT_EQ(open_error(folder / "pipe"), SPANCLOCK_ERR_BAD_PAGE);
  EXPECT_FALSE(PageWriter::open(folder / "pipe"));
  EXPECT_EQ(open_error(folder / "."), SPANCLOCK_ERR_BAD_PAGE);
  EXPECT_EQ(open_error(folder / "no/page"), SPANCLOCK_ERR_NO_PAGE);
  EXPECT_THAT(error_of(PageWriter::open(folder / "no/page")), HasSubstr("No such file"));
}

TEST_F(Page, ATruncatedOneIsRefusedUntilAnAgentMendsIt) {
  for (const int size : {8191, 4096, 4095, 100, 8, 0}) {
    Host(page).sync();
    EXPECT_EQ(settled_read(spanclk::Clock(page)), SPANCLOCK_OK);
    std::filesystem::resize_file(page, size);
    EXPECT_EQ(open_error(page), SPANCLOCK_ERR_BAD_PAGE) << size;
  }
}

TEST_F(Page, ACutUnderAReaderIsAnErrorUntilAnAgentMendsIt) {
  Host(page).sync();
  const spanclk::Clock clock(page);
  for (int round = 0; round < 20; ++round) {
    for (const int size : {5000, 4096, 200, 0}) {
      ASSERT_EQ(checked_read(clock), SPANCLOCK_OK);
      // Every other round makes enough reads to reach the quickest way, which needs no slot.
      if (round % 2 == 1) settled_read(clock);
      std::filesystem::resize_file(page, size);
      ASSERT_TRUE(eventually([&] { return checked_read(clock) == SPANCLOCK_ERR_BAD_PAGE; }));
      Host(page).sync();
    }
  }
}

TEST_F(Page, ThreadsThatReadThroughCutsGetTheTimeOrAnError) {
  Host(page).sync();
  const spanclk::Clock clock(page);
  std::vector<std::jthread> readers(3);
  for (std::jthread& reader : readers)
    reader = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) checked_read(clock);
    });
  for (int size = 0; size < 8192; size += 100) {
    std::filesystem::resize_file(page, size);
    Host(page).sync();
    ASSERT_TRUE(eventually([&] { return checked_read(clock) == SPANCLOCK_OK; }));
  }
}

// In a new process, whose first mapping sets the handler.
TEST(PageDeathTest, OtherBusErrorsGoWhereTheyWentBefore) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto touch_a_cut_file = [](void (*handler)(int)) {
    std::signal(SIGBUS, handler);
    const Fd empty(memfd_create("empty", MFD_CLOEXEC));
    const auto guarded = Mapping::of(empty.get(), false);
    return *static_cast<volatile char*>(mmap(nullptr, 1, PROT_READ, MAP_SHARED, empty.get(), 0));
  };
  EXPECT_EXIT(touch_a_cut_file(SIG_DFL), testing::KilledBySignal(SIGBUS), "");
  EXPECT_EXIT(touch_a_cut_file([](int) { _exit(7); }), testing::ExitedWithCode(7), "");
}

TEST_F(Page, AnotherVersionIsRefusedAndUpgradedInPlace) {
  Host(page).sync();
  const spanclk::Clock clock(page);
  overwrite(page, offsetof(PageHeader, oldest_version), "\x03");
  EXPECT_EQ(open_error(page), SPANCLOCK_ERR_VERSION);
  Host host(page);
  EXPECT_FALSE(host.page().found());
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_NOT_SYNCED);
  host.sync();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
}

TEST_F(Page, OneOfFormat1IsRefusedAndBlanked) {
  Host(page).sync();
  overwrite(page, offsetof(PageHeader, size) + 1, "\x10");
  std::filesystem::resize_file(page, sizeof(FirstPart));
  EXPECT_EQ(open_error(page), SPANCLOCK_ERR_VERSION);
  Host host(page);
  EXPECT_FALSE(host.page().found());
  host.sync();
  EXPECT_EQ(settled_read(spanclk::Clock(page)), SPANCLOCK_OK);
}

// docs/internals/page.md promises these to readers of every version.
TEST_F(Page, TheFirstPartStaysAsFormat1HasIt) {
  const Slot slot = Host(page).sync(1ms);
  std::array<uint64_t, 64> words{};
  std::ifstream(page).read(reinterpret_cast<char*>(words.data()), sizeof words);
  EXPECT_EQ(static_cast<uint32_t>(words[1]), 1);
  EXPECT_EQ(words[64 / 8], 1);
  const auto record = std::span(words).subspan(320 / 8);
  EXPECT_EQ(record[8 / 8], slot.baseline.reading.counter.time_since_epoch().count());
  EXPECT_EQ(record[88 / 8], kEra.refuse.count());
  EXPECT_EQ(record[112 / 8], slot.estimate.span.latest.time_since_epoch().count());
  uint64_t sum = words[0] + 1;
  for (const uint64_t word : record.first(23)) sum = std::rotl(sum, 23) + word * 0x9e3779b97f4a7c15;
  EXPECT_EQ(record[23], sum);
  EXPECT_EQ(kReadMargin, 10us);
}

TEST_F(Page, ReadsFollowOnlyTheSlotsOwnCourseAndOnlyIfItIsIntact) {
  Host host(page);
  DelayedSlot slot{host.sync(0ns, 0ns, {1, kLargestPpm, kLargestPpm, 1h})};
  slot.held = Undelayed(slot.slot.estimate.span.padded(1s), kEra.rates());
  slot.course = {.earliest_lasts = 40'000'000, .latest_lasts = 40'000'000};
  host.page().publish(host.scopes, {{slot}});
  std::this_thread::sleep_for(40ms);
  // The course spares 1.2 ms, at a drift of 3%.
  const auto follows = [&] {
    const auto read = spanclk::Clock(page).now();
    const Duration age = read.earliest.time_since_epoch() + read.half_width() -
                         slot.slot.estimate.span.center().time_since_epoch();
    return read.half_width() < age * 3 / 100 - 600us;
  };
  EXPECT_TRUE(follows());
  constexpr size_t kAt = offsetof(PageLayout, second.courses);
  overwrite(page, kAt, "x");
  EXPECT_EQ(settled_read(spanclk::Clock(page)), SPANCLOCK_ERR_BAD_PAGE);
  overwrite(page, kAt + offsetof(CourseRecord, slot_checksum), "another");
  EXPECT_FALSE(follows());
}

TEST_F(Page, NoDamagedByteGivesAWrongSpan) {
  Host(page).sync();
  const std::string sound = must(read_file(page));
  int refused = 0;
  for (size_t at = 0; at < 640; ++at) {
    overwrite(page, at, std::string(1, static_cast<char>(sound[at] ^ 0x41)));
    refused += open_error(page) != 0 || settled_read(spanclk::Clock(page)) != 0 ? 1 : 0;
    overwrite(page, 0, sound);
  }
  EXPECT_GE(refused, sizeof(SlotRecord));
}

TEST_F(Page, HandlesKeepNoDescriptorAndShareTheirSoftwareClocks) {
  const auto clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  Host(page, {clocks.name(0)}).sync();
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto before = descriptors();
  std::vector<spanclk::Clock> handles;
  while (handles.size() < 2000) handles.emplace_back(page);
  EXPECT_EQ(descriptors(), before);
  EXPECT_EQ(settled_read(handles.back()), SPANCLOCK_OK);

  std::ifstream maps("/proc/self/maps");
  int mapped = 0;
  for (std::string line; std::getline(maps, line);)
    mapped += line.ends_with((folder / "clock").native()) ? 1 : 0;
  EXPECT_EQ(mapped, 2);  // the test's own, and the library's
}

}  // namespace
}  // namespace sc::test

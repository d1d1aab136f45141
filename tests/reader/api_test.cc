#include <sys/prctl.h>

#include "fixture.h"
#include "library/reader/edge_lines.h"
#include "platform/clock/software_clocks.h"

namespace sc::test {
namespace {

using Api = PageTest;

TEST_F(Api, ADeadAgentsSpanWidensUntilItIsRefused) {
  const Era hasty{1, kLargestPpm, kLargestPpm, 10ms};
  Host(page).sync(0ns, 0ns, hasty);
  const spanclk::Clock clock(page);
  clock.set_limit(1h);
  std::this_thread::sleep_for(kDelay + 5ms);  // until then, it may narrow
  Duration last{};
  EXPECT_TRUE(eventually([&] {
    const auto span = clock.try_now();
    if (!span) return true;
    EXPECT_GT(span->half_width(), last);
    last = span->half_width();
    return last > hasty.refuse;
  }));
  EXPECT_LE(last, hasty.refuse);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_TOO_WIDE);
}

TEST_F(Api, ALowerLimitBindsOneHandle) {
  Host(page).sync(5ms);
  const spanclk::Clock strict(page);
  EXPECT_EQ(settled_read(strict), SPANCLOCK_OK);
  strict.set_limit(4ms);
  std::error_code why;
  EXPECT_FALSE(strict.try_now(&why));
  EXPECT_EQ(why, SPANCLOCK_ERR_TOO_WIDE);
  EXPECT_THAT([&] { strict.now(); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("refusal limit")));
  EXPECT_EQ(settled_read(spanclk::Clock(page)), SPANCLOCK_OK);
}

TEST(EdgeLines, LieOutsideTheChordAndHoldOnlyOnTheirTerms) {
  const auto span = [](int64_t earliest, int64_t latest) {
    return Span{ClusterTime{Duration{earliest}}, ClusterTime{Duration{latest}}};
  };
  constexpr uint64_t kStart = UINT64_MAX - 5;
  const EdgeLines::Terms terms{8, 2, 5ms};
  EdgeLines lines;
  lines.draw(kStart, terms, lines.version(), {}, span(100, 200), span(1101, 1301));
  const uint64_t version = lines.version();
  Span out;
  ASSERT_TRUE(lines.at(kStart + EdgeLines::kCycles / 2, terms, version, out));
  EXPECT_EQ(out, span(600, 751));
  EXPECT_FALSE(lines.at(kStart - 1, terms, version, out));
  EXPECT_FALSE(lines.at(kStart + EdgeLines::kCycles, terms, version, out));
  for (const EdgeLines::Terms other :
       {EdgeLines::Terms{9, 2, 5ms}, {8, 3, 5ms}, {8, 2, 4ms}, {9, 3, 5ms}})
    EXPECT_FALSE(lines.at(kStart, other, version, out));
  lines.draw(kStart, terms, version, {}, span(0, 1), span(2, 3));
  EXPECT_FALSE(lines.at(kStart, terms, version, out));
}

TEST_F(Api, CommitWaitEndsOnlyWhenTheStampIsPast) {
  auto clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  clocks.set_rate(0, 100);
  prctl(PR_SET_TIMERSLACK, 77'000UL);
  for (const std::string& software : {std::string(), clocks.name(0)}) {
    Host host(page, {software});
    const spanclk::Clock clock(page);
    for (const Duration half_width : {0us, 200us, 3000us, 20'000us}) {
      host.sync(half_width);
      const spanclk::Span stamp = clock.now();
      clock.wait_past(stamp.latest);
      EXPECT_EQ(compare(stamp, clock.now()), spanclk::Order::before);
      EXPECT_EQ(clock.until_past(stamp.latest), 0ns);
    }
  }
  EXPECT_EQ(prctl(PR_GET_TIMERSLACK), 77'000);
}

TEST_F(Api, WaitsTimeOutAndTakeAnyTime) {
  Host(page).sync(1ms);
  const spanclk::Clock clock(page);
  const ClusterTime start = true_time();
  EXPECT_FALSE(clock.wait_past(spanclk::Time::max(), 20ms));
  EXPECT_GE(true_time() - start, 18ms);  // timeouts are on a clock that may be slewed
  EXPECT_FALSE(clock.wait_past(spanclk::Time::max(), -1s));
  EXPECT_TRUE(clock.wait_past(spanclk::Time::min(), 0s));
  EXPECT_TRUE(clock.wait_ready(Duration::max()));
  EXPECT_THAT(clock.until_past(clock.now().latest + 1h),
              testing::AllOf(testing::Gt(59min), testing::Lt(61min)));
}

TEST_F(Api, AWaitRidesOutARefusal) {
  Host host(page);
  host.sync(1s);
  const spanclk::Clock clock(page);
  const spanclk::Time now{true_time().time_since_epoch()};
  EXPECT_FALSE(clock.wait_past(now - 1h, 5ms));
  const std::jthread agent([&] { host.sync(); });
  EXPECT_TRUE(clock.wait_past(now, 30s));
}

TEST_F(Api, TheMonotonicCenterHoldsWhenThePlainOneGoesBack) {
  Host host(page);
  const spanclk::Clock clock(page);
  host.sync(0ms, 400ms);
  const spanclk::Span first = clock.now_monotonic();
  host.sync();
  EXPECT_GE(clock.now_monotonic().center(), first.center());
  EXPECT_EQ(checked_read(clock, spanclock_now_monotonic), SPANCLOCK_OK);

  const spanclk::Clock strict(page);
  host.sync(0ms, 1h, {1, 100, 150, 1h});
  strict.now_monotonic();
  host.sync();
  EXPECT_EQ(checked_read(strict, spanclock_now_monotonic), SPANCLOCK_ERR_TOO_WIDE);
}

TEST_F(Api, ThreadsShareAHandleFromBeforeThePageExists) {
  const spanclk::Clock clock(page);
  std::atomic<spanclk::Time> highest{};
  std::vector<std::jthread> readers(4);
  std::atomic<int> finished = 0;
  for (std::jthread& reader : readers)
    reader = std::jthread([&] {
      EXPECT_TRUE(clock.wait_ready(30s));
      for (int i = 0; i < 20'000 && !HasFailure(); ++i) {
        EXPECT_EQ(checked_read(clock), SPANCLOCK_OK);
        const spanclk::Time seen = highest;
        const spanclk::Time center = clock.now_monotonic().center();
        EXPECT_GE(center, seen);
        highest = center;
      }
      ++finished;
    });
  Host host(page);
  for (Random random(1); finished < 4;)
    host.sync(Duration{random.below(100'000)}, Duration{random.below(100'000)});
}

TEST_F(PageTest, ACancelWaitsUntilAThreadHasLeftItsRead) {
  const spanclk::Clock clock(page);
  Host(page).sync();
  bool read = false;
  std::thread([&] {
    pthread_cancel(pthread_self());
    read = clock.try_now().has_value();  // which opens and closes files
    spanclock_id id{};
    read = spanclock_next_id(clock.handle(), &id) == SPANCLOCK_OK && read;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_TRUE(read);
}

TEST_F(Api, AHandleWorksAcrossFork) {
  const spanclk::Clock early(page);
  Host host(page);
  host.sync();
  const spanclk::Clock clock(page);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  EXPECT_EQ(Child([&] { return settled_read(clock) + settled_read(early); }).wait(), 0);
}

TEST_F(Api, TheDoubtfulWindowIsPassedOn) {
  Host host(page);
  const spanclk::Clock clock(page);
  host.sync();
  EXPECT_FALSE(clock.doubtful());
  host.publish(
      {host.clock().baseline(), kEra, std::nullopt, {2, ClusterTime{5s}, ClusterTime{6s}}});
  const spanclk::Doubt doubt = clock.doubtful().value_or(spanclk::Doubt{});
  EXPECT_EQ(doubt.count, 2);
  EXPECT_EQ(doubt.window.earliest, spanclk::Time{5s});
  EXPECT_EQ(doubt.window.latest, spanclk::Time{6s});
}

TEST_F(Api, ThePageMayComeFromTheEnvironmentAndBeRelative) {
  Host(page).sync();
  Child child([&] {
    std::filesystem::current_path(folder / ".");
    setenv("SPANCLOCK_PAGE", "page", 1);  // NOLINT(concurrency-mt-unsafe): it has one thread
    return settled_read(spanclk::Clock());
  });
  EXPECT_EQ(child.wait(), 0);
}

TEST(Compare, SpansThatTouchAreUncertain) {
  EXPECT_EQ(spanclock_compare({1, 2}, {3, 4}), SPANCLOCK_BEFORE);
  EXPECT_EQ(spanclock_compare({3, 4}, {1, 2}), SPANCLOCK_AFTER);
  EXPECT_EQ(spanclock_compare({1, 2}, {2, 3}), SPANCLOCK_UNCERTAIN);
  EXPECT_EQ(spanclock_compare({2, 3}, {1, 2}), SPANCLOCK_UNCERTAIN);
  EXPECT_EQ(spanclock_compare({INT64_MIN, INT64_MAX}, {0, 0}), SPANCLOCK_UNCERTAIN);
}

TEST_F(Api, NullArgumentsAreErrorsAndEveryErrorHasItsOwnText) {
  const spanclk::Clock clock(page);
  spanclock_span span{};
  for (const int error :
       {spanclock_open(page.c_str(), nullptr), open_error(""), spanclock_now(nullptr, &span),
        spanclock_now(clock.handle(), nullptr), spanclock_now_monotonic(nullptr, &span),
        spanclock_wait_ready(nullptr, 0), spanclock_until_past(clock.handle(), 0, nullptr),
        spanclock_set_limit(clock.handle(), 0), spanclock_doubtful(clock.handle(), nullptr),
        spanclock_remote_now(nullptr, 0, &span)})
    EXPECT_EQ(error, SPANCLOCK_ERR_ARGUMENT);
  std::set<std::string> texts;
  for (int error = -1; error <= SPANCLOCK_ERR_CLOSED; ++error)
    texts.insert(spanclock_strerror(error));
  EXPECT_EQ(texts.size(), SPANCLOCK_ERR_CLOSED + 2);
}

}  // namespace
}  // namespace sc::test

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <set>

#include "fixture.h"
#include "platform/clock/software_clocks.h"
#include "support/late.h"

namespace sc::test {
namespace {

using Ids = PageTest;
using spanclk::Id;

// From now on the kernel answers that system call with `error`, which may be 0, and does nothing.
void skip_system_call(uint32_t number, uint32_t error) {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{steps.size(), steps.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1UL, 0UL, 0UL, 0UL), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, uint64_t{SECCOMP_MODE_FILTER}, &filter), 0);
}

TEST_F(Ids, RiseInEachThreadAndNeverRepeatWhileSpansNarrow) {
  Host host(page);
  host.sync();
  const std::array clocks{spanclk::Clock(page), spanclk::Clock(page)};
  std::array<std::vector<Id>, 4> made;
  std::atomic<size_t> finished = 0;
  {
    std::vector<std::jthread> threads;
    threads.reserve(made.size());
    for (std::vector<Id>& ids : made) {
      threads.emplace_back([&] {
        for (size_t n = 0; n < 50'000; ++n) {
          const spanclk::Clock& clock = clocks.at(n % 2);
          const ClusterTime before = true_time();
          ids.push_back(clock.next_id());
          EXPECT_GE(ids.back().time.time_since_epoch(), before.time_since_epoch());
          if (n % 100 == 0) std::ranges::copy(clock.next_ids(16), std::back_inserter(ids));
        }
        ++finished;
      });
    }
    for (Random random(1); finished < made.size(); std::this_thread::sleep_for(100us))
      host.sync(0ns, Duration{random.below(50'000'000)});
  }
  std::set<Id> all;
  for (const std::vector<Id>& ids : made) {
    EXPECT_EQ(std::ranges::adjacent_find(ids, std::greater_equal{}), ids.end());
    all.insert(ids.begin(), ids.end());
  }
  EXPECT_EQ(all.size(), 4 * 58'000);
}

// Each copy is held at the same time as its parent, so only `unique` can tell their ids apart.
void expect_forked_copies_to_differ(const std::string& page) {
  Host host(page);
  host.sync(0ns, 400ms);
  const spanclk::Clock clock(page);
  constexpr size_t kCopies = 20;
  void* memory = mmap(nullptr, kCopies * sizeof(Id), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::span ids(static_cast<Id*>(memory), kCopies);
  clock.next_id();
  host.sync();
  std::set<uint64_t> uniques;
  for (Id& id : ids) {
    clock.next_id();
    // Not `fork`, so that no handler of the C library runs.
    const auto child = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
    if (child == 0) {
      id = clock.next_id();
      _exit(0);
    }
    const Id own = clock.next_id();
    waitpid(child, nullptr, 0);
    EXPECT_NE(id, own);
    uniques.insert(id.unique);
  }
  EXPECT_EQ(uniques.size(), kCopies);
  munmap(memory, ids.size_bytes());
}

TEST_F(Ids, DifferBetweenForkedCopiesOfAThread) { expect_forked_copies_to_differ(page); }

// The library asks the kernel once, so each of these runs in a process that has taken no id yet.
TEST(IdsDeathTest, DifferAfterAForkWhereTheKernelIgnoresOrRejectsAdvice) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto forks = [](uint32_t answer) {
    skip_system_call(SYS_madvise, answer);
    expect_forked_copies_to_differ(TempFolder() / "page");
    _exit(static_cast<int>(testing::Test::HasFailure()));
  };
  EXPECT_EXIT(forks(0), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(forks(EINVAL), testing::ExitedWithCode(0), "");
}

TEST_F(Ids, AreAnErrorWithoutRandomNumbers) {
  Host(page).sync();
  Child child([&] {
    skip_system_call(SYS_getrandom, EPERM);
    const spanclk::Clock clock(page);
    spanclock_id id{};
    for (int i = 0; i < 3; ++i)
      EXPECT_EQ(spanclock_next_id(clock.handle(), &id), SPANCLOCK_ERR_SYSTEM);
    return settled_read(clock);
  });
  EXPECT_EQ(child.wait(), 0);
}

// In more timescales than a thread has room for, and then again after its destructors have run.
TEST_F(Ids, RiseInEachOfManyTimescalesUntilTheThreadIsGone) {
  struct Stamper {
    std::vector<spanclk::Clock> clocks;
    std::vector<Id> last;

    void stamp() {
      for (size_t n = 0; n < 3 * clocks.size(); ++n) {
        const size_t which = n % clocks.size();
        spanclock_id id{};
        ASSERT_EQ(spanclock_next_id(clocks[which].handle(), &id), SPANCLOCK_OK);
        EXPECT_GT(Id(id), std::exchange(last[which], Id(id)));
      }
    }
    ~Stamper() { stamp(); }
  };
  for (const size_t clusters : {2, 20}) {
    std::jthread([&] {
      static thread_local Stamper stamper;  // made first, and so destroyed last
      for (size_t i = 0; i < clusters; ++i) {
        const std::string path = folder / std::to_string(i);
        Host host(path);
        host.scopes.cluster += i;
        host.sync(0ns, 400ms - i * 10ms);
        stamper.last.push_back(stamper.clocks.emplace_back(path).next_id());
        host.sync();
      }
      stamper.stamp();
    }).join();
  }
}

TEST_F(Ids, OfNineClustersDoNotRaiseEachOther) {
  std::vector<spanclk::Clock> clocks;
  for (int i = 0; i < 9; ++i) {
    const std::string path = folder / std::to_string(i);
    Host host(path);
    host.scopes.cluster += i;
    host.leads.cluster() = i * 1h;
    host.sync();
    clocks.emplace_back(path);
  }
  std::jthread([&] {
    spanclock_id id{};
    for (int n = 0; n < 27; ++n)
      EXPECT_EQ(spanclock_next_id(clocks[n % 9].handle(), &id), SPANCLOCK_OK) << n;
  }).join();
}

TEST_F(Ids, ComeWithTheSpanThatWasReadForThem) {
  Host host(page);
  host.sync(0ns, 400ms);
  const spanclk::Clock clock(page);
  const auto [wide, wide_span] = clock.next_id_span();
  EXPECT_GE(wide.time, wide_span.latest);
  host.sync();
  const Duration before = true_time().time_since_epoch();
  const auto [id, span] = clock.next_id_span();
  EXPECT_LE(span.earliest.time_since_epoch(), true_time().time_since_epoch());
  EXPECT_GE(span.latest.time_since_epoch(), before);
  EXPECT_LT(span.half_width(), 50ms)
      << kLate << "the id is raised above the last, and the span is not";
  EXPECT_GT(id, wide);

  spanclock_id unset{};
  spanclock_span unread{};
  EXPECT_EQ(spanclock_next_id_span(clock.handle(), &unset, nullptr), SPANCLOCK_ERR_ARGUMENT);
  EXPECT_EQ(spanclock_next_id_span_after(clock.handle(), (id.time + 1h).time_since_epoch().count(),
                                         &unset, &unread),
            SPANCLOCK_ERR_TOO_WIDE);
  EXPECT_TRUE(unset.time_ns == 0 && unread.latest_ns == 0);
}

// A restored snapshot has the thread's memory, and nothing in it says that it is a copy.
TEST_F(Ids, TakeANewRandomNumberAtEachSlotAndEachTick) {
  const auto clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  for (const std::string& software : {std::string(), clocks.name(0)}) {
    Host host(page, {software});
    const spanclk::Clock clock(page);
    std::set<uint64_t> uniques;
    for (int i = 0; i < 5; ++i) {
      host.sync();
      uniques.insert(clock.next_id().unique);
      const Duration tick = system_clock(CLOCK_REALTIME_COARSE);
      ASSERT_TRUE(eventually([&] { return system_clock(CLOCK_REALTIME_COARSE) != tick; }));
      uniques.insert(clock.next_id().unique);
    }
    EXPECT_EQ(uniques.size(), 10);
  }
}

TEST_F(Ids, OfOneTimescaleDoNotPushThoseOfAnotherAhead) {
  Host host(page);
  Host other(folder / "other");
  ++other.scopes.cluster;
  const spanclk::Clock clock(page);
  const spanclk::Clock foreign(folder / "other");
  host.sync(0ns, 400ms);
  const Id wide = clock.next_id();
  host.sync();
  other.sync();
  const Id apart = foreign.next_id();
  EXPECT_LT(apart.time, foreign.now().latest + 1ms);
  EXPECT_GT(clock.next_id(), wide);
}

TEST_F(Ids, FollowAGivenTimeUpToTheRefusalLimit) {
  Host(page).sync();
  const spanclk::Clock clock(page);
  const int64_t now = clock.now().latest.time_since_epoch().count();
  spanclock_id id{};
  const auto after = [&](int64_t time) {
    return spanclock_next_ids_after(clock.handle(), time, &id, 1);
  };
  EXPECT_EQ(after(now + Duration{1h}.count()), SPANCLOCK_ERR_TOO_WIDE);
  EXPECT_EQ(after(INT64_MAX), SPANCLOCK_ERR_ARGUMENT);
  EXPECT_EQ(after(INT64_MIN), SPANCLOCK_OK);
  EXPECT_EQ(after(now + Duration{400ms}.count()), SPANCLOCK_OK);
  EXPECT_GT(id.time_ns, now + Duration{400ms}.count());
  EXPECT_EQ(spanclock_next_ids(clock.handle(), &id, SPANCLOCK_LARGEST_BATCH + 1),
            SPANCLOCK_ERR_ARGUMENT);
  EXPECT_TRUE(clock.next_ids(0).empty());
}

TEST(IdForms, LoseNothingAndKeepTheOrder) {
  Random random(1);
  // Of every size, so that neighbours differ in low digits as well as in high ones.
  const auto drawn = [&](int bits) { return random() >> (64 - bits) >> random.below(bits); };
  constexpr uint64_t kLargestUnique = (uint64_t{1} << 54) - 1;
  std::set<Id> ids{Id({0, 0}), Id({INT64_MAX, kLargestUnique})};
  while (ids.size() < 20'000) {
    const uint64_t base = random.below(2) * 1'800'000'000'000'000'000;
    ids.emplace(spanclock_id{static_cast<int64_t>(base + drawn(62)), drawn(54)});
  }
  std::string last_text;
  Id::Uuid last_uuid{};
  for (const Id& id : ids) {
    ASSERT_EQ(Id::from_text(id.text()), id);
    ASSERT_EQ(Id::from_uuid(id.uuid()), id);
    ASSERT_LT(std::exchange(last_text, id.text()), id.text());
    ASSERT_LT(std::exchange(last_uuid, id.uuid()), id.uuid());
  }
  EXPECT_LT(spanclock_id_compare({1, 9}, {2, 0}), 0);
  EXPECT_GT(spanclock_id_compare({1, 9}, {1, 8}), 0);
  EXPECT_EQ(spanclock_id_compare({1, 9}, {1, 9}), 0);
}

TEST(IdForms, AreADateAndAVersion7Uuid) {
  const Id id({1'645'557'742'000'999'999, 0xabc});
  EXPECT_EQ(id.text(), "2022-02-22T19:22:22.000999999Z-00000000000abc");
  EXPECT_EQ(Id::from_text("2022-02-22t19:22:22.000999999z-00000000000ABC"), id);
  EXPECT_EQ(id.uuid(), (Id::Uuid{0x01, 0x7f, 0x22, 0xe2, 0x79, 0xb0, 0x7f, 0x42, 0x8f, 0xc0, 0, 0,
                                 0, 0, 0x0a, 0xbc}));
}

TEST(IdForms, RejectAllElse) {
  spanclock_id id{};
  for (const char* text : {"", "2022-02-22T19:22:22.000999999Z-00000000000abc ",
                           "2022-02-30T19:22:22.000999999Z-00000000000abc",
                           "2022-02-22T24:22:22.000999999Z-00000000000abc",
                           "2022-02-22T19:22:22.000999999Z-40000000000abc",
                           "2022-02-22T19:22:22.00099999xZ-00000000000abc",
                           "1969-12-31T23:59:59.000999999Z-00000000000abc",
                           "9999-02-22T19:22:22.000999999Z-00000000000abc"})
    EXPECT_EQ(spanclock_id_from_text(text, &id), SPANCLOCK_ERR_ARGUMENT) << text;
  const Id::Uuid sound = Id({1'645'557'742'000'999'999, 0xabc}).uuid();
  // A date past 2262, version 4, a millionth nanosecond, and another variant.
  for (const auto& [at, byte] : {std::pair{0, 0xff}, {6, 0x4f}, {7, 0x43}, {8, 0xcf}}) {
    Id::Uuid uuid = sound;
    uuid.at(at) = byte;
    EXPECT_EQ(spanclock_id_from_uuid(uuid.data(), &id), SPANCLOCK_ERR_ARGUMENT) << at;
  }
  EXPECT_THROW(Id({-1, 0}).text(), std::system_error);
  EXPECT_THROW(Id({1, uint64_t{1} << 54}).uuid(), std::system_error);
}

}  // namespace
}  // namespace sc::test

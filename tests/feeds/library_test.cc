#include <dlfcn.h>

#include "fixture.h"
#include "library/libclockbound/abi.h"

namespace sc::test {
namespace {

using namespace clockbound;

// As a compiler lays out ClockBound's own header.
static_assert(sizeof(Error) == 16 && offsetof(Error, number) == 4 && offsetof(Error, detail) == 8);
static_assert(sizeof(Now) == 40 && offsetof(Now, latest) == 16 && offsetof(Now, status) == 32);

ClusterTime time_of(timespec time) { return ClusterTime{time.tv_sec * 1s + time.tv_nsec * 1ns}; }

::spanclock* open_on(const Path& page, Error* error = nullptr) {
  setenv("SPANCLOCK_PAGE", page.c_str(), 1);
  return clockbound_vmclock_open("/var/run/clockbound/shm0", "/dev/vmclock0", error);
}

TEST(ClockBoundLibrary, GivesSpansInOrderWithOtherHosts) {
  const TestCluster cluster({.servers = 1, .hosts = 2, .drift_ppm = 100});
  const spanclk::Clock other(cluster.page("h2"));
  ::spanclock* clock = open_on(cluster.page("h1"));
  ASSERT_NE(clock, nullptr);
  for (int i = 0; i < 10'000; ++i) {
    const Span before = read_now(other);
    Now now;
    ASSERT_EQ(clockbound_now(clock, &now), nullptr);
    ASSERT_EQ(static_cast<int>(now.status), 1);
    ASSERT_LE(before.earliest, time_of(now.latest));
    ASSERT_LE(time_of(now.earliest), read_now(other).latest);
    ASSERT_LT(time_of(now.latest) - time_of(now.earliest), 500ms);
  }
  EXPECT_EQ(clockbound_close(clock), nullptr);
}

TEST(ClockBoundLibrary, ARefusalLeavesNothingUsable) {
  const TempFolder folder;
  Error error;
  EXPECT_EQ(open_on(folder / "absent/page", &error), nullptr);
  EXPECT_EQ(error.kind, ErrorKind::syscall);
  EXPECT_EQ(error.number, ENOENT);

  ::spanclock* clock = open_on(folder / "page");
  ASSERT_NE(clock, nullptr);
  Now now{{5, 0}, {6, 0}, Status::synchronized};
  const Error* refusal = clockbound_now(clock, &now);
  ASSERT_NE(refusal, nullptr);
  EXPECT_STREQ(refusal->detail, spanclock_strerror(SPANCLOCK_ERR_NO_PAGE));
  EXPECT_EQ(static_cast<int>(now.status), 0);
  EXPECT_EQ(time_of(now.latest) - time_of(now.earliest), Duration::max());
  EXPECT_NE(clockbound_now(nullptr, &now), nullptr);
  EXPECT_NE(clockbound_now(clock, nullptr), nullptr);
  clockbound_close(clock);
}

// A program for version 3 calls it with one argument, and leaves anything in the second's register.
TEST(ClockBoundLibrary, ThePlainOpenLeavesItsErrorToTheFirstRead) {
  setenv("SPANCLOCK_PAGE", (TempFolder() / "absent/page").c_str(), 1);
  Error untouched;
  ::spanclock* clock = clockbound_open("", &untouched);
  EXPECT_EQ(untouched.kind, ErrorKind::none);
  Now now;
  const Error* refusal = clockbound_now(clock, &now);
  ASSERT_NE(refusal, nullptr);
  EXPECT_EQ(refusal->number, ENOENT);
  clockbound_close(clock);
}

TEST(ClockBoundLibrary, Version3FillsInTheCallersRecord) {
  static_assert(sizeof(Error3) == 136 && offsetof(Error3, detail) == 8);
  void* library = dlopen(CLOCKBOUND3_LIBRARY, RTLD_NOW);
  ASSERT_NE(library, nullptr);
  const auto open = reinterpret_cast<::spanclock* (*)(const char*, const char*, Error3*)>(
      dlsym(library, "clockbound_open_with"));
  const auto read =
      reinterpret_cast<Error3* (*)(::spanclock*, Now*, Error3*)>(dlsym(library, "clockbound_now"));
  const auto close =
      reinterpret_cast<Error3* (*)(::spanclock*, Error3*)>(dlsym(library, "clockbound_close"));
  const TestCluster cluster({.servers = 1, .hosts = 1});
  Error3 error;
  Now now;

  setenv("SPANCLOCK_PAGE", (cluster.dir() / "absent/page").c_str(), 1);
  EXPECT_EQ(open("", "", &error), nullptr);
  EXPECT_EQ(error.number, ENOENT);

  setenv("SPANCLOCK_PAGE", (cluster.dir() / "to-come").c_str(), 1);
  ::spanclock* clock = open("", "", nullptr);
  error = {};
  EXPECT_EQ(read(clock, &now, &error), &error);
  EXPECT_STREQ(error.detail.data(), spanclock_strerror(SPANCLOCK_ERR_NO_PAGE));
  EXPECT_NE(read(clock, &now, nullptr), nullptr);
  EXPECT_EQ(close(clock, &error), nullptr);

  setenv("SPANCLOCK_PAGE", cluster.page("h1").c_str(), 1);
  clock = open("", "", &error);
  const spanclk::Clock own;
  const Span before = read_now(own);
  ASSERT_EQ(read(clock, &now, &error), nullptr);
  EXPECT_EQ(now.status, Status::synchronized);
  EXPECT_LE(before.earliest, time_of(now.latest));
  EXPECT_LE(time_of(now.earliest), read_now(own).latest);
  EXPECT_EQ(close(clock, &error), nullptr);
}

}  // namespace
}  // namespace sc::test

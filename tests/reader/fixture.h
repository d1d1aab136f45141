#pragma once

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <spanclock/spanclock.hpp>
#include <thread>

#include "host.h"

namespace sc::test {

// One read. It returns the error, and fails the test if a span misses the truth.
inline int checked_read(const spanclk::Clock& clock,
                        int (*read)(spanclock*, spanclock_span*) = spanclock_now) {
  spanclock_span span{};
  const ClusterTime before = true_time();
  const int error = read(clock.handle(), &span);
  const ClusterTime after = true_time();
  if (error != SPANCLOCK_OK) {
    EXPECT_TRUE(span.earliest_ns == 0 && span.latest_ns == 0) << "an error gives no span";
    return error;
  }
  EXPECT_LE(span.earliest_ns, after.time_since_epoch().count());
  EXPECT_GE(span.latest_ns, before.time_since_epoch().count());
  return error;
}

// Later reads take a shorter way than the first, and all must agree.
inline int settled_read(const spanclk::Clock& clock) {
  const int first = checked_read(clock);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(checked_read(clock), first);
  return first;
}

inline int open_error(const std::string& page) {
  spanclock* clock = nullptr;
  const int error = spanclock_open(page.c_str(), &clock);
  EXPECT_EQ(clock == nullptr, error != SPANCLOCK_OK);
  spanclock_close(clock);
  return error;
}

// A forked process. It exits with what `body` returns, or with 1 if an expectation failed there.
class Child {
 public:
  explicit Child(const std::function<int()>& body) : pid_(fork()) {
    if (pid_ < 0) throw std::runtime_error("can't fork");
    if (pid_ > 0) return;
    int code = 1;
    try {
      code = body();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
    _exit(testing::Test::HasFailure() ? 1 : code);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    wait();
  }

  int wait() {
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

 private:
  pid_t pid_;
};

class PageTest : public testing::Test {
 protected:
  TempFolder folder;
  std::string page = folder / "page";
};

}  // namespace sc::test

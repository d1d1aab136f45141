#include "platform/os/process.h"

#include <gmock/gmock.h>

#include <thread>

#include "platform/os/entropy.h"
#include "platform/os/log.h"
#include "platform/os/signals.h"
#include "support/basics.h"

namespace sc::test {
namespace {

TEST(Child, GetsItsWordsEnvironmentAndOutputAndReportsItsCode) {
  const TempFolder folder;
  const Path output = folder.write("log", "before\n");
  auto child = Child::spawn({"sh", "-c", R"(echo "$1|$HOME"; echo err >&2; exit 3)", "sh", "a $b"},
                            {.output = output, .environment = {"HOME=/else"}});
  ASSERT_TRUE(child);
  EXPECT_EQ(child->wait().code, 3);
  EXPECT_EQ(child->poll().value_or(Exit{}).code, 3);
  EXPECT_EQ(read_file(output).value(), "before\na $b|/else\nerr\n");
}

TEST(Child, AMissingProgramIsAnErrorAtOnce) {
  EXPECT_EQ(error_of(Child::spawn({"/no/such"})),
            "can't start /no/such: No such file or directory");
  EXPECT_FALSE(ended_child());
}

TEST(Child, HearsASignalThatItsParentBlocks) {
  const Signals blocked{SIGUSR1};
  Child child = Child::spawn({"sleep", "100"}).value();
  EXPECT_FALSE(child.wait_for(5ms));
  child.signal(SIGUSR1);
  while (ended_child() != child.pid()) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(child.wait().signal, SIGUSR1);
}

TEST(Child, EndsWithItsOwner) {
  pid_t dropped = 0;
  {
    const Child child = Child::spawn({"sleep", "100"}).value();
    dropped = child.pid();
  }
  EXPECT_FALSE(exists(Path{"/proc"} / std::to_string(dropped)));

  Child orphan;
  std::thread([&] { orphan = Child::spawn({"sleep", "100"}).value(); }).join();
  EXPECT_EQ(orphan.wait_for(20s).value_or(Exit{}).signal, SIGKILL);
}

TEST(Signals, BecomeInput) {
  const Signals signals{SIGUSR2};
  EXPECT_FALSE(signals.next());
  ASSERT_EQ(raise(SIGUSR2), 0);
  EXPECT_TRUE(wait_readable(signals.fd(), 10s));
  EXPECT_EQ(signals.next(), SIGUSR2);
  EXPECT_FALSE(signals.next());
}

TEST(Waker, StaysReadableUntilCleared) {
  const Waker waker;
  EXPECT_FALSE(wait_readable(waker.fd(), -1s));
  std::thread([&] { waker.wake(); }).join();
  EXPECT_TRUE(wait_readable(waker.fd(), std::nullopt));
  waker.clear();
  EXPECT_FALSE(wait_readable(waker.fd(), 1ms));
}

TEST(Log, ANameCannotForgeALine) {
  EXPECT_THAT(log_line(Level::warning, "a\nb {}"),
              testing::MatchesRegex(R"(20[0-9-]{8}T[0-9:.]{12}Z warning: a\\x0ab \{\}.)"));
}

TEST(Entropy, DoesNotRepeat) { EXPECT_NE(random_u64(), random_u64()); }

}  // namespace
}  // namespace sc::test

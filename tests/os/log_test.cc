#include "platform/os/log.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "support/basics.h"

namespace sc::test {
namespace {

TEST(Log, AStalledReaderCostsLinesButNoTime) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd reading(ends[0]);
  const Fd writing(ends[1]);
  const Fd own_log(dup(STDERR_FILENO));
  dup2(writing.get(), STDERR_FILENO);
  // Far more than the pipe and the queue hold: a write that waited would hang here.
  for (int n = 0; n < 10'000; ++n) log(Level::info, "line {:100}", n);
  std::string text;
  std::array<char, 4096> block{};
  while (
      wait_readable(reading.get(), text.find("dropped") == std::string::npos ? kPatience : 200ms)) {
    text.append(block.data(),
                std::max<ssize_t>(read(reading.get(), block.data(), block.size()), 0));
  }
  dup2(own_log.get(), STDERR_FILENO);
  EXPECT_THAT(text, testing::HasSubstr(fmt::format("line {:100}\n", 0)));
  EXPECT_THAT(text, testing::HasSubstr("log lines were dropped"));
  EXPECT_LT(text.size(), 10'000 * 100);
}

}  // namespace
}  // namespace sc::test

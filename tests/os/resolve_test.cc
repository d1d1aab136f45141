#include "platform/os/resolve.h"

#include <gmock/gmock.h>

namespace sc::test {
namespace {

std::string first_of(std::string_view text) {
  const auto found = resolve(text);
  return found ? found->front().text() : found.error();
}

TEST(Resolve, TakesNumbersWithAndWithoutAPort) {
  EXPECT_EQ(first_of("192.0.2.1"), "192.0.2.1:7340");
  EXPECT_EQ(first_of("192.0.2.1:99"), "192.0.2.1:99");
  EXPECT_EQ(first_of("2001:DB8::1"), "[2001:db8::1]:7340");
  EXPECT_EQ(first_of("[2001:db8::1]"), "[2001:db8::1]:7340");
  EXPECT_EQ(first_of("[::1]:65535"), "[::1]:65535");
}

TEST(Resolve, FindsANameAlsoWithoutPlugins) {
  const auto loopback = testing::AnyOf("127.0.0.1:80", "[::1]:80");
  EXPECT_THAT(first_of("localhost:80"), loopback);
  resolve_without_plugins();
  EXPECT_THAT(first_of("LocalHost:80"), loopback);
}

TEST(Resolve, NamesWhatIsWrong) {
  using testing::HasSubstr;
  for (const char* text : {"", ":80", "a b", "[::1", "[::1]80", "udp://a", "a,b"}) {
    EXPECT_THAT(first_of(text), testing::AnyOf(HasSubstr("no address"), HasSubstr("bad port")))
        << text;
  }
  for (const char* text : {"a:", "a:65536", "a:-1", "a:80x"}) {
    EXPECT_THAT(first_of(text), HasSubstr("bad port")) << text;
  }
  for (const char* text : {"10.0.1", "010.0.0.1", "256.0.0.1", "7340", "1::2::3"}) {
    EXPECT_THAT(first_of(text), HasSubstr("no valid IP address")) << text;
  }
}

}  // namespace
}  // namespace sc::test

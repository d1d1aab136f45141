#include "common/base/secrets.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

std::string repeated(std::string_view part, int times) {
  std::string all;
  while (times-- > 0) all += part;
  return all;
}

TEST(Secrets, AreHiddenInHexAndInBase64) {
  for (const std::string& secret : {repeated("0f", 32), repeated("0f", 25), repeated("Zz9+", 60),
                                    repeated(repeated("Zz9+", 19) + '\n', 4)}) {
    EXPECT_EQ(without_secrets("can't read \"" + secret + "\": no"),
              "can't read \"<hidden, since it looks like a key>\": no");
  }
}

TEST(Secrets, AreHiddenInBase64WhoseLinesWereFolded) {
  for (const char* between : {" ", "  ", "\r ", "\t", "\\n"}) {
    const std::string secret = repeated(repeated("Zz9+", 16) + between, 4) + "Zz9";
    EXPECT_EQ(without_secrets("can't read " + secret + " at all"),
              "can't read <hidden, since it looks like a key> at all");
  }
}

TEST(Secrets, PathsTokensAndLongNamesAreNot) {
  for (const std::string& text :
       {std::string{}, repeated("/var/lib/spanclock2", 8) + "/host.keys", repeated("a", 300),
        repeated("server s1 and ", 30), "sc1" + repeated("-0123456789abcdef", 4)})
    EXPECT_EQ(without_secrets(text), text);
}

}  // namespace
}  // namespace sc

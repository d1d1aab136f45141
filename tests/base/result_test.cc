#include "common/base/result.h"

#include <gtest/gtest.h>

#include <memory>

#include "common/base/number.h"

namespace sc {
namespace {

using Token = std::shared_ptr<int>;

Result<Token> pass(const Token& token, bool works) {
  if (!works) return fail("refused");
  return token;
}

Result<Token> pass_twice(const Token& token, bool first, bool second) {
  Token held = TRY(pass(token, first));
  TRY(pass(*std::make_shared<Token>(held), second).map([](const Token& /*same*/) {}));
  return held;
}

TEST(Try, GivesTheValueOrReturnsTheErrorAndLeaksNothing) {
  const Token token = std::make_shared<int>();
  EXPECT_EQ(pass_twice(token, true, true), token);
  EXPECT_EQ(pass_twice(token, false, true), fail("refused"));
  EXPECT_EQ(pass_twice(token, true, false), fail("refused"));
  EXPECT_EQ(token.use_count(), 1);
}

TEST(ParseNumber, TakesOnlyAWholeTextThatFits) {
  EXPECT_EQ(parse_number<uint16_t>("65535"), 65535);
  EXPECT_EQ(parse_number<uint64_t>("ff", 16), 255);
  EXPECT_EQ(parse_number<double>("-1.5"), -1.5);
  for (const char* bad : {"", "65536", "-1", "1x", " 1"})
    EXPECT_EQ(parse_number<uint16_t>(bad), std::nullopt) << bad;
}

}  // namespace
}  // namespace sc

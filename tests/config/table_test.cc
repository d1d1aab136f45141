#include "platform/config/table.h"

#include <gmock/gmock.h>

#include "support/basics.h"

namespace sc::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

std::string verdict(std::string_view content) {
  const auto top = Table::parse(content, "f.toml");
  if (!top) return top.error();
  top->require({"name"});
  top->text("name");
  top->integer("count", 0, 10);
  top->choice("mode", {"kept", "empty"});
  top->table("inner").duration("wait_ms", 1ms, 0, 100);
  for (const Table& item : top->tables("item")) item.flag("on");
  return error_of(top->finish());
}

TEST(Table, ReadsEveryKindOfValue) {
  const Table top = Table::parse(R"(
      on = true
      big = 9223372036854775807
      whole = 3e6
      ms = 0.25
      one = "a"
      pair = [1, 2.5]
      near = "x/../keys"
      far = "/keys")",
                                 "/etc/f.toml")
                        .value();
  EXPECT_EQ(top.flag("on"), true);
  EXPECT_EQ(top.integer("big", 0, INT64_MAX), INT64_MAX);
  EXPECT_EQ(top.integer("whole", 0, INT64_MAX), 3'000'000);
  EXPECT_EQ(top.duration("ms", 1ms, 0, 1), 250us);
  EXPECT_THAT(top.texts("one"), Optional(ElementsAre("a")));
  EXPECT_THAT(top.numbers("pair", 0, 3), Optional(ElementsAre(1, 2.5)));
  EXPECT_EQ(top.path("near"), "/etc/keys");
  EXPECT_EQ(top.path("far"), "/keys");
  EXPECT_EQ(top.text("absent"), std::nullopt);
  EXPECT_TRUE(top.finish());
}

TEST(Table, AMisspeltKeyIsNamedRatherThanTheOneThatIsMissing) {
  EXPECT_EQ(verdict("\nnmae = 'a'"), "f.toml:2: unknown key `nmae`; did you mean `name`?");
  EXPECT_EQ(verdict("NAME = 'a'"), "f.toml:1: unknown key `NAME`; did you mean `name`?");
  EXPECT_EQ(verdict("count = 1"), "f.toml:1: the file lacks `name`; add it");
  EXPECT_EQ(verdict("name = 'a'\n[inner]\nwait_s = 1"),
            "f.toml:3: unknown key `wait_s` in [inner]; did you mean `wait_ms`?");
  EXPECT_EQ(verdict("name = 'a'\n[[item]]\n[[item]]\ncolour = 1"),
            "f.toml:4: unknown key `colour` in [[item]]; use one of: on");
}

TEST(Table, ABadValueNamesItsLineAndWhatWouldDo) {
  for (const char* value : {"11", "-1", "1.5", "'3'", "true", "nan", "inf"}) {
    EXPECT_EQ(verdict(fmt::format("name = 'a'\ncount = {}", value)),
              "f.toml:2: `count` must be a whole number from 0 to 10, without quotes");
  }
  EXPECT_EQ(verdict("name = 'a'\nmode = 'emtpy'"),
            "f.toml:2: `mode` can't be \"emtpy\"; did you mean `empty`?");
  EXPECT_THAT(verdict("name = 'a'\n[item]"), HasSubstr("write [[item]]"));
  EXPECT_THAT(verdict("name = 'a'\n[[inner]]"), HasSubstr("write [inner] once"));
  EXPECT_THAT(verdict(R"(name = "a\u0000")"), HasSubstr("must be a text"));
  EXPECT_THAT(verdict("name = 'a'\nname = 'b'"), HasSubstr("f.toml:2: not valid TOML"));
}

TEST(Table, ABrokenHeaderIsAnErrorLikeAnyOther) {
  using namespace std::string_view_literals;
  for (const auto header : {"[="sv, "[[\0"sv, "[]"sv, "[[a]"sv}) {
    EXPECT_THAT(verdict(header), HasSubstr("f.toml:1: not valid TOML"));
  }
}

TEST(Table, NoNestingOverflowsTheStack) {
  const auto key = [](size_t dots) {
    std::string text = "a";
    while (text.size() < 2 * dots) text += ".a";
    return text;
  };
  EXPECT_THAT(verdict(fmt::format("\n{} = 1", key(300'000))),
              HasSubstr("f.toml:2: the line has more"));
  std::string nested = fmt::format("[{}]\n", key(4000));
  for (int level = 0; level < 200; ++level) nested += key(4000) + " = [\n{";
  EXPECT_THAT(verdict(nested), HasSubstr("not valid TOML"));
  EXPECT_THAT(verdict(fmt::format("[{0}]\n{0} = 1", key(4000))), HasSubstr("unknown key"));
}

TEST(Table, ReadsAFileAsWindowsSavesIt) {
  EXPECT_EQ(verdict("\xef\xbb\xbfname = 'a'\r\n\r\n[inner] # x\r\n\twait_ms = 1 \r\n"),
            "(no error)");
  EXPECT_EQ(verdict("\xff\xfen"), "f.toml: the file is UTF-16; save it as UTF-8");
}

TEST(Table, AnyTextSurvivesBeingWritten) {
  const std::string text = "a\"b\\c\n\x7f\t# Zürich";
  EXPECT_EQ(Table::parse("x = " + toml_string(text), "f").value().text("x"), text);
}

}  // namespace
}  // namespace sc::test

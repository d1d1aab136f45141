#include "tools/admin/text.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

TEST(Text, KeepsOrdinaryNames) {
  for (const char* name : {"", "s1", "Zürich", "東京", "🕰", R"(<a href="\">)"})
    EXPECT_EQ(printable(name), name);
}

TEST(Text, SpellsOutWhatCouldSteerATerminal) {
  EXPECT_EQ(printable("a\x1b[2J\r\n"), R"(a\x1b[2J\x0d\x0a)");
  EXPECT_EQ(printable("\u009b"), R"(\xc2\x9b)");
  EXPECT_EQ(printable("\u202e\u202c"), R"(\xe2\x80\xae\xe2\x80\xac)");
}

TEST(Text, SpellsOutWhatIsNotUtf8) {
  EXPECT_EQ(printable("Z\xfcrich"), R"(Z\xfcrich)");
  EXPECT_EQ(printable("\xc0\xaf"), R"(\xc0\xaf)");
  EXPECT_EQ(printable("\xed\xa0\x80"), R"(\xed\xa0\x80)");
  EXPECT_EQ(printable("\xe6\x9d"), R"(\xe6\x9d)");
}

TEST(Text, Durations) {
  EXPECT_EQ(duration_text(0ns), "0");
  EXPECT_EQ(duration_text(41'234ns), "41.2 µs");
  EXPECT_EQ(duration_text(999'700ns), "1 ms");
  EXPECT_EQ(duration_text(-4'080us), "-4.08 ms");
  EXPECT_EQ(duration_text(17min), "17 min");
  EXPECT_EQ(duration_text(1000h), "1000.0 h");
}

TEST(Text, Dates) {
  EXPECT_EQ(date_text(ClusterTime{1'000'000'000s + 5ns}), "2001-09-09T01:46:40.000000005Z");
  EXPECT_EQ(date_text(ClusterTime{-1ns}), "1969-12-31T23:59:59.999999999Z");
}

}  // namespace
}  // namespace sc

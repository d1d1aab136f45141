#include <sys/stat.h>

#include "fixture.h"

namespace sc::ledger {
namespace {

using Formats = LedgerFiles;
using testing::AllOf;
using testing::HasSubstr;

// Each spelling holds the same two events, one nanosecond apart: doubles would make them overlap.
TEST_F(Formats, EverySpellingReadsAlike) {
  for (const std::string_view spelling : {
           R"({{"id":"a","earliest_ns":{},"latest_ns":{}}})"
           "\n"
           R"({{"id":"b","earliest_ns":{},"latest_ns":{}}})",
           "\xEF\xBB\xBF\r\n"
           R"( {{"ID":"a","Earliest_NS":"{}","latest_ns":" {} ","x":{{"latest_ns":1.5}}}})"
           "\r\n\r\n"
           R"({{"seq":null,"id":"b","earliest_ns":{},"latest_ns":{}}})"
           "\r\n",
           "id,earliest_ns,latest_ns\na,{},{}\nb,{},{}",
           "\xEF\xBB\xBF\"ID\",\"Earliest "
           "ns\",\"LATEST_NS\"\r\n\"a\",\"{}\",\"{}\"\r\n,,\r\nb,{},{}\r\n",
           "Trades of \"Monday\n\nid;earliest_ns;latest_ns;\na; {} ;+{};\nb;{};{}\n\n",
           "id\tearliest_ns\tlatest_ns\na\t{}\t{}\nid\tearliest_ns\tlatest_ns\nb\t{}\t{}\n",
           "note,id,earliest_ns,latest_ns\n\"x,\n\"\"y\"\"\",a,{},{}\n5\" disk,b,{},{}\n",
       }) {
    SCOPED_TRACE(spelling);
    constexpr int64_t kTime = 1'800'000'000'000'000'001;
    EXPECT_EQ(
        outcome_of(fmt::format(fmt::runtime(spelling), kTime - 5, kTime, kTime + 1, kTime + 9)),
        "1/0/0");
    const auto pair = check_pair(options, "a", "b");
    ASSERT_TRUE(pair) << pair.error();
    EXPECT_EQ(pair->distance_ns, 1);
    EXPECT_EQ(pair->second.latest, kTime + 9);
  }
}

TEST_F(Formats, ErrorsNameTheLineAndTheCause) {
  const std::string csv = "id,earliest_ns,latest_ns\n\"two\nlines\",1,2\n";
  const std::string json = "{\"earliest_ns\":1,\"latest_ns\":2}\n\n\n";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {csv + "b,1.8E+18,1.8E+18\n", "spreadsheet"},
           {csv + "b,\"1,800,000\",1900000\n", "spreadsheet"},
           {csv + "b,3,9223372036854775808\n", "64 bits"},
           {csv + "b,2027-01-05,4\n", "whole number"},
           {csv + "b,+-3,4\n", "whole number"},
           {csv + "b,4,3\n", "swapped"},
           {csv + "b,3\n", "2 cells"},
           {csv + "b,c,3,4\n", "4 cells"},
           {csv + "b,,4\n", "no earliest_ns"},
           {csv + "\"b,3,4\n", "never closed"},
           {csv + "\"b\"c,3,4\n", "closing quote"},
           {csv + "\"" + std::string(2 * kBlockSize, '\n'), "limit of 1 MiB"},
           {json + R"({"earliest_ns":1.8e18,"latest_ns":2})", "spreadsheet"},
           {json + R"({"earliest_ns":1,"latest_ns":9223372036854775808})", "64 bits"},
           {json + R"({"earliest_ns":1,"latest_ns":99999999999999999999})", "64 bits"},
           {json + R"({"earliest_ns":1,"latest_ns":true})", "whole number"},
           {json + R"({"earliest_ns":1,"latest_ns":2)", "cut short"},
           {json + R"({"earliest_ns":1,"latest_ns":2,"latest_ns":3})", "two fields"},
           {json + R"({"earliest_ns":1,"end":2})", "--latest-field"},
       })
    EXPECT_THAT(outcome_of(text), AllOf(HasSubstr("/0:4: "), HasSubstr(cause)));
}

TEST_F(Formats, ANumberOfAnySizeMayStandWhereNoIntegerIsNeeded) {
  EXPECT_EQ(
      outcome_of(
          R"({"id":"\"99999999999999999999\\","x":[-1e999,true],"earliest_ns":1,"latest_ns":2})"
          "\n"
          R"({"id":99999999999999999999,"earliest_ns":1800000000000000001,)"
          R"("wei":123456789012345678901234567890,"latest_ns":1800000000000000001})"),
      "1/0/0");
  const auto pair = check_pair(options, R"("99999999999999999999\)", "99999999999999999999");
  ASSERT_TRUE(pair) << pair.error();
  EXPECT_EQ(pair->distance_ns, 1'799'999'999'999'999'999);
  EXPECT_THAT(outcome_of(R"({"x":99999999999999999999-,"earliest_ns":1,"latest_ns":2})"),
              HasSubstr("malformed"));
}

// Work that is quadratic in a cell's quotes would take an hour here.
TEST_F(Formats, ACellMayBeFullOfQuotes) {
  std::string text = "payload\tearliest_ns\tlatest_ns\n";
  for (int i = 0; i < 20; ++i)
    text += fmt::format("x{}\t{}\t{}\n", std::string(900'001, '"'), 3 * i, 3 * i + 1);
  EXPECT_EQ(outcome_of(text), "19/0/0");
}

TEST_F(Formats, FilesOfOtherKindsAreNamed) {
  EXPECT_THAT(outcome_of(std::string("\xFF\xFEi\0d\0", 6)), HasSubstr("UTF-16"));
  EXPECT_THAT(outcome_of("[{\"earliest_ns\":1}]"), HasSubstr("JSON array"));
  EXPECT_THAT(outcome_of("earliest_ns,latest_ns\r1,2\r"), HasSubstr("carriage return"));
  EXPECT_THAT(outcome_of("from,to\n1,2\n"), HasSubstr("--earliest-field"));
  EXPECT_THAT(outcome_of("earliest_ns,latest_ns,latest_ns\n"), HasSubstr("two columns"));
  EXPECT_THAT(outcome_of("\n"), HasSubstr("no events"));
  options.paths = {folder + "/absent"};
  EXPECT_THAT(outcome(), HasSubstr("absent: No such file"));
  options.paths = {folder};
  EXPECT_THAT(outcome(), HasSubstr("Is a directory"));
}

TEST_F(Formats, FieldsMayHaveOtherNames) {
  options.names = {"txn", "node", "lo", "hi", "n", "parent"};
  EXPECT_EQ(outcome_of("txn,node,n,lo,hi\nx,h1,2,1,2\ny,h2,1,3,4\n"), "0/0/1");
  EXPECT_EQ(findings.examples[0].second.id, "x");
  EXPECT_EQ(findings.examples[0].second.host, "h1");
}

TEST_F(Formats, ACommitStampIsOneInstant) {
  options.names[kEarliest] = "latest_ns";
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns\n1,5\n2,6\n3,6\n0,4\n"), "1/1/1");
}

std::string long_csv(int rows) {
  std::string text = "id,note,earliest_ns,latest_ns\n";
  for (int i = 1; i <= rows; ++i)
    text += fmt::format("e{},\"{:300}\n\"\"\n\",{},{}\n", i, "", 10 * i, 10 * i + 1);
  return text;
}

TEST_F(Formats, LinesAndIdsAreRightFarIntoAFile) {
  EXPECT_EQ(outcome_of(long_csv(40'000) + "late,,1,2\n"), "39999/0/1");
  ASSERT_EQ(findings.examples.size(), 1);
  EXPECT_EQ(findings.examples[0].first->id, "e40000");
  EXPECT_EQ(findings.examples[0].second.id, "late");
  EXPECT_EQ(findings.examples[0].second.line, 120'002);
}

TEST_F(Formats, TheFirstErrorIsReportedWhicheverThreadFindsIt) {
  const std::string rows = long_csv(9'000);
  EXPECT_THAT(outcome_of(rows + "x,,2,1\n" + rows + "y,,z,1\n"), HasSubstr(":27002: "));
}

TEST_F(Formats, APipeIsReadOnce) {
  options.paths = {folder + "/pipe"};
  ASSERT_EQ(mkfifo(options.paths[0].c_str(), 0600), 0);
  const std::jthread writer(
      [&] { std::ofstream(options.paths[0]) << long_csv(40'000) << "late,,1,2\n"; });
  EXPECT_EQ(outcome(), "39999/0/1");
  ASSERT_EQ(findings.examples.size(), 1);
  EXPECT_EQ(findings.examples[0].second.line, 120'002);
}

}  // namespace
}  // namespace sc::ledger

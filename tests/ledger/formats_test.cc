#include <sys/stat.h>

#include <thread>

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
           "id,earliest_ns,latest_ns,note\ra,{},{},\"two\nlines\"\rb,{},{},\r",
           R"({{"id":"a","earliest_ns":{},"latest_ns":{}}})"
           "\r"
           R"({{"id":"b","earliest_ns":{},"latest_ns":{}}})",
           // psql -A, psql, the mysql client, and COPY.
           "SET\nid|earliest_ns|latest_ns\na|{}|{}\nb|{}|{}\n(2 rows)\n",
           " id | earliest_ns | latest_ns \n----+---+---\n a  | {} | {}\n b  | {} | {}\n(2 "
           "Zeilen)\n\n",
           "+----+--+--+\n| id | earliest_ns | latest_ns |\n+----+--+--+\n| a | {} | {} |\n"
           "| b | {} | {} |\n+----+--+--+\n2 rows in set (0.01 sec)\n",
           "id\tseq\tearliest_ns\tlatest_ns\na\t\\N\t{}\t{}\nb\t\\N\t{}\t{}\n",
           // Whatever the ignored fields hold.
           "id\tnote\tearliest_ns\tlatest_ns\na\t\"Soon,\" she said\t{}\t{}\nb\t\"cut "
           "sho\t{}\t{}\n",
           R"({{"id":"a","x":[NaN,Infinity,-Infinity],"earliest_ns":{},"latest_ns":{}}})"
           "\n"
           R"({{"id":"b","x":"\ude00 \\ud83d \ud83d","earliest_ns":{},"latest_ns":{}}})",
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
           {csv + "b,3", "cut short"},
           {json + R"({"earliest_ns":1,"end":2})", "--latest-field"},
       })
    EXPECT_THAT(outcome_of(text), AllOf(HasSubstr("/0:4: "), HasSubstr(cause)));
}

TEST_F(Formats, AWholeRecordIsNotCalledCutShort) {
  const std::string csv = "earliest_ns|latest_ns|note\n1|2|\n";
  const std::string json = "{\"earliest_ns\":1,\"latest_ns\":2}\n";
  const auto with_note = [&](const std::string& note) {
    return json + R"({"earliest_ns":3,"latest_ns":4,"note":)" + note + "}\n";
  };
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {csv + "Time: 0.3 ms\n", "\"Time: 0.3 ms\" has 1 cells"},
           {csv + "3|4|two\nlines\n", "line break"},
           {csv + "3|4|a|b\n", "holds a \"|\""},
           {csv + "3|4|\r5|6|\r", "bare carriage return"},
           {csv + std::string(kBlockSize, 'x') + "\n", "limit of 1 MiB"},
           {json + "done\n", "not a JSON object"},
           {json + "{}{}\n", "exactly one"},
           {json + "{},\n", "comma"},
           {with_note("\"a\tb\""), "control character"},
           {with_note(R"("C:\windows")"), "backslash"},
           {with_note("\"caf\xE9\""), "UTF-8"},
           {with_note(std::string(2000, '[') + std::string(2000, ']')), "nested"},
       })
    EXPECT_THAT(outcome_of(text), AllOf(HasSubstr(cause), testing::Not(HasSubstr("cut short"))));
}

TEST_F(Formats, ASurrogatePairSurvivesBesideHalfOfOne) {
  add_file(R"({"id":"\ud83d\ude00","x":"\ud83d","earliest_ns":1,"latest_ns":2})"
           "\n"
           R"({"id":"b","earliest_ns":3,"latest_ns":4})");
  EXPECT_TRUE(check_pair(options, "\U0001F600", "b"));
}

TEST_F(Formats, QuotesHideNoRowThatLacksItsSpan) {
  const std::string header = "id|earliest_ns|latest_ns|note\n";
  for (const std::string_view missing : {"", "\\N", "NULL"})
    EXPECT_THAT(outcome_of(header + fmt::format("a|1|2|\"x\nb|{0}|{0}|y\"\nc|3|4|\n", missing)),
                HasSubstr("look like rows"));
  EXPECT_EQ(outcome_of("Trades|||\n" + header + "a|1|2|\"x\n\ny||\"\nc|3|4|\n"), "1/0/0");
}

TEST_F(Formats, QuotesHideNoRowBesideANoteOfTwoLines) {
  const std::string start = "id,earliest_ns,latest_ns,note,desk\na,5,6,\"as agreed\nby phone,fx\n";
  for (const char* note : {"pipes of 5\"", "pipes\nof 5\""})
    EXPECT_THAT(outcome_of(start + "b,1,2," + note + ",fx\n"), HasSubstr("look like rows")) << note;
}

TEST_F(Formats, BesideRealDatesOnlyADateBeginsARowInANote) {
  const std::string span = "1800000000000000005,1800000000000000006,";
  const std::string start = "earliest_ns,latest_ns,id,note,desk\n" + span + "a,\"as agreed\n";
  EXPECT_EQ(outcome_of(start + "100,200,\n0,0,\nby phone\",fx\n" +
                       "1800000000000000007,1800000000000000008,b,,fx\n"),
            "1/0/0");
  EXPECT_THAT(outcome_of(start + "by phone,fx\n" + span + "b,pipes\nof 5\",fx\n"),
              HasSubstr("look like rows"));
}

TEST_F(Formats, QuotesHideNoRows) {
  for (const std::string_view rows : {
           "1,ok,50,60\n2,\"cut sho,70,80\n3,ok,10,20\n4,pipe 5\",90,99\n",
           "1,ok,50,60\n2,\"cut sho,10,20\n3,pipe 5\",90,99\n",
           "1,ok,50,60\n2,\"cut, sho,10,20\n3,pipe, 5\",90,99\n",
           "1,ok,50,60\n2,\",10,20\n3,\",90,99\n",
       })
    for (const char separator : {',', ';', '\t', '|'}) {
      std::string text = fmt::format("seq,memo,earliest_ns,latest_ns\n{}", rows);
      std::ranges::replace(text, ',', separator);
      EXPECT_THAT(outcome_of(text), HasSubstr("/0:3: quotes join this line")) << text;
    }
  EXPECT_THAT(outcome_of("earliest_ns,latest_ns,memo\n5,6,\"a\n1,2,b\"\n7,8,c\n"),
              HasSubstr("quotes join"));
}

TEST_F(Formats, AStrayQuoteIsTextWhereverABlockEnds) {
  for (const int every : {1, 997, 150'000}) {
    std::string text = "memo\tearliest_ns\tlatest_ns\n";
    for (int i = 0; i < 300'000; ++i)
      text += fmt::format("{}\t{}\t{}\n", i % every == 0 ? "\"a" : "b", 3 * i, 3 * i + 1);
    EXPECT_EQ(outcome_of(text), "299999/0/0") << every;
  }
}

TEST_F(Formats, ARowAboveTheHeaderIsNoTitle) {
  const std::string rest = "earliest_ns,latest_ns\n1,2\n3,4\n";
  for (const std::string_view row : {"8,9", R"("8","9")", R"({"earliest_ns":8,"latest_ns":9})"})
    EXPECT_THAT(outcome_of(fmt::format("Trades\n{}\n{}", row, rest)),
                AllOf(HasSubstr("line 2"), HasSubstr("above the header")));
}

// Taken as they stand, the cells would give the second event the span [0, 3].
TEST_F(Formats, AnUnquotedSeparatorShiftsNoStamp) {
  EXPECT_THAT(outcome_of("sum,earliest_ns,latest_ns,note\n7,1,2,\n1,000,3,9,\n7,5,6,\n"),
              AllOf(HasSubstr(":3: "), HasSubstr("5 cells")));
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
  EXPECT_THAT(outcome_of(std::string("i\0d\0", 4)), HasSubstr("UTF-16"));
  EXPECT_THAT(outcome_of(std::string("PK\3\4\24\0", 6)), HasSubstr("workbook"));
  EXPECT_THAT(outcome_of(std::string("PAR1\0\1", 6)), HasSubstr("not known"));
  for (const size_t hole : {70, 40'000'000})
    EXPECT_THAT(outcome_of(std::string(hole, '\0') + "{\"earliest_ns\":1}\n"), HasSubstr("hole"));
  EXPECT_THAT(outcome_of("[{\"earliest_ns\":1}]"), HasSubstr("JSON array"));
  EXPECT_THAT(outcome_of("[\n  {\"earliest_ns\":1}\n]"), HasSubstr("JSON array"));
  EXPECT_THAT(outcome_of("[info] started\n"), HasSubstr("starts with \"[info] started\""));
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

TEST_F(Formats, BareCarriageReturnsEndLinesFarIntoAFile) {
  std::string text = long_csv(40'000) + "late,,1,2\n";
  std::ranges::replace(text, '\n', '\r');
  EXPECT_EQ(outcome_of(text), "39999/0/1");
  ASSERT_EQ(findings.examples.size(), 1);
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

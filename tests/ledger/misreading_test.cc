// Ledgers that could be mistaken for other ledgers. Each is judged as it was meant, or refused.

#include "fixture.h"
#include "support/programs.h"

namespace sc::ledger {
namespace {

using Misreading = LedgerFiles;
using testing::HasSubstr;

TEST_F(Misreading, AMarkBesideATitleHidesNoColumn) {
  for (const char* title : {"# seq", "#seq", R"(# "seq")", "seq\u00A0", "\u200B# \u00A0seq "})
    EXPECT_EQ(outcome_of(fmt::format("{},earliest_ns,latest_ns\n2,1,2\n1,3,4\n", title)), "0/0/1");
  EXPECT_EQ(outcome_of("# earliest_ns,latest_ns\n1,2\n3,4\n"), "1/0/0");
}

TEST_F(Misreading, StampsBesideOnlyASitesTimescaleNeedTheirsNamed) {
  options.names[kStamp] = "stamp";
  add_file("id,stamp,site_earliest_ns,site_latest_ns,site_timescale\na,2,1,2,nj\nb,4,3,4,chi\n");
  EXPECT_THAT(outcome(), HasSubstr("--timescale-field"));
  EXPECT_FALSE(check_pair(options, "a", "b"));
  options.names[kTimescale] = "site_timescale";
  EXPECT_EQ(outcome(), "0/0/0/1");
  options.names[kTimescale] = "";
  EXPECT_EQ(outcome(), "1/0/0");
}

TEST_F(Misreading, ASiteSpanNeedsNoSpanInTheCluster) {
  constexpr std::string_view kHeader =
      "earliest_ns,latest_ns,timescale,site_earliest_ns,site_latest_ns,site_timescale\n";
  for (const char* none : {",,", "0,0,0000000000000000/0/cluster"}) {
    EXPECT_EQ(outcome_of(fmt::format("{0}{1},1,2,nj\n{1},3,4,nj\n", kHeader, none)), "1/0/0");
    EXPECT_EQ(outcome_of(fmt::format("{0}{1},3,4,nj\n{1},1,2,chi\n", kHeader, none)), "0/0/0/1");
    EXPECT_THAT(outcome_of(fmt::format("id,{0}a,{1},,,\n", kHeader, none)), HasSubstr(":2: "));
  }
}

TEST_F(Misreading, AWideSpanInTheSiteHidesNothingThatTheClustersShows) {
  constexpr std::string_view kHeader =
      "earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n";
  EXPECT_EQ(outcome_of(fmt::format("{}30,40,1,99,nj\n10,20,2,98,nj\n", kHeader)), "0/0/1");
  EXPECT_EQ(findings.examples.at(0).scope, Scope::cluster);
  EXPECT_EQ(outcome_of(fmt::format("{}10,20,1,99,nj\n30,40,2,98,nj\n", kHeader)), "1/0/0");
  EXPECT_EQ(outcome_of(fmt::format("{}30,40,1,2,nj\n10,20,3,4,nj\n", kHeader)), "0/0/1");
}

TEST_F(Misreading, AListOfReferencesIsNeverTakenForOneMissingId) {
  constexpr std::string_view kRows = "id|after|earliest_ns|latest_ns\na| NULL |1|2\nb|a|5|6\n";
  EXPECT_EQ(outcome_of(kRows), "1/0/0");
  for (const char* list : {R"(["a", "b"])", "{a,b}", "{b}", "a,b", "a b", "a\tb", "\"a\nb\""})
    EXPECT_THAT(outcome_of(fmt::format("{}c|{}|3|4\n", kRows, list)), HasSubstr(":4: after holds"));
  EXPECT_EQ(outcome_of(fmt::format("{}{{c}}|b|7|8\nd|{{c}}|9|10\n", kRows)), "3/0/0");
}

TEST_F(Misreading, IdsThatHoldSeparatorsHideNoListAndAreNotTakenForOne) {
  constexpr std::string_view kRows =
      "id|after|earliest_ns|latest_ns\na||1|2\nb|a|3|4\nsale a|b|5|6\nLee, J|sale a|7|8\n";
  const auto outcome_after = [&](const char* id, const char* after) {
    return outcome_of(fmt::format("{}{}|{}|9|10\n", kRows, id, after));
  };
  for (const char* list : {"{x}", "a b", "x b", "x, b", "('b','x')"})
    EXPECT_THAT(outcome_after("c", list), HasSubstr(":6: after holds")) << list;
  EXPECT_THAT(outcome_after("sale b", "x,sale a"), HasSubstr(":6: after holds"));
  EXPECT_EQ(outcome_after("c", "sale a"), "4/0/0");
  const std::string one_missing = outcome_after("c", "x");
  EXPECT_EQ(outcome_after("c", "sale x"), one_missing);
  EXPECT_EQ(outcome_after("refund a", "sale b"), one_missing);
}

TEST_F(Misreading, ReferencesThatAllMissAreAnError) {
  EXPECT_THAT(outcome_of("id,after,earliest_ns,latest_ns\n1,,3,4\n2,1.0,1,2\n"),
              HasSubstr("no after names the id of an event"));
}

TEST_F(Misreading, NoCutOfTheLastCellChangesTheVerdict) {
  options.names[kId] = "name";
  for (const std::string_view whole :
       {"earliest_ns,latest_ns,seq\n1,2,11\n3,4,123\n",
        "name,earliest_ns,latest_ns,after\nt1,1,2,\nt12,5,6,t1\nt3,3,4,t12\n",
        "latest_ns,earliest_ns\n200,190\n400,390\n"}) {
    const std::string verdict = outcome_of(whole);
    for (size_t cut = 1; cut <= 4; ++cut)
      EXPECT_THAT(outcome_of(whole.substr(0, whole.size() - cut)),
                  testing::AnyOf(verdict, HasSubstr("/0:")))
          << whole << cut;
  }
}

TEST_F(Misreading, ALastCellThatIsPlainlyWholeNeedsNoLineBreak) {
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns,host\n1,2,h1\n3,4,h2"), "1/0/0");
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns,seq\n1,2,1\n3,4,\"2\""), "1/0/0");
  options.names[kStamp] = "stamp";
  EXPECT_EQ(outcome_of("stamp\n1800000000000000000\n1800000000000000001"), "1/0/0");
  EXPECT_THAT(outcome_of("stamp\n1800000000000000000\n180000000000000000"), HasSubstr("cut short"));
}

TEST_F(Misreading, NumbersOnTheCommandLineAreDecimal) {
  std::string rows = "earliest_ns,latest_ns\n";
  for (int i = 0; i < 20; ++i) rows += "1,2\n";
  add_file(rows);
  const test::Ran ran = test::spanclock({"order", "--json", "--examples", "010", options.paths[0]});
  EXPECT_EQ(ran.json()["examples"].size(), 10);
  EXPECT_EQ(test::spanclock({"order", "--examples", "0x10", options.paths[0]}).code, 2);
}

}  // namespace
}  // namespace sc::ledger

// A list of doubtful windows that may be incomplete proves nothing.

#include "fixture.h"
#include "tools/ledger/report.h"

namespace sc::ledger {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class Lists : public LedgerFiles {
 protected:
  void set_list(std::string_view rows) {
    options.doubtful_paths = {folder + "/list"};
    std::ofstream(options.doubtful_paths[0]) << columns << "\n" << rows;
  }
  // The host `sure` stamps at 0, and then `h` does.
  std::string outcome_at(int64_t earliest, int64_t latest, std::string_view rows) {
    set_list(fmt::format("{}\n{}", sures_row, rows));
    return outcome_of(
        fmt::format("id,host,earliest_ns,latest_ns\na,sure,0,0\nb,h,{},{}\n", earliest, latest));
  }

  std::string columns = "host,kind,from_ns,to_ns";
  std::string sures_row = "sure,clear,-9,9";
};

TEST_F(Lists, AStampCountsOnlyWhollyInsideItsHostsList) {
  constexpr std::string_view kList = "h,clear,100,199\nh,doubtful,200,299\nh,clear,300,399\n";
  EXPECT_EQ(outcome_at(100, 399, kList), "1/0/0");
  EXPECT_EQ(outcome_at(250, 260, kList), "1/0/0");
  EXPECT_EQ(findings.doubtful, 1);
  EXPECT_EQ(findings.unlisted, 0);
  EXPECT_EQ(outcome_at(99, 101, kList), "0/1/0");
  EXPECT_EQ(outcome_at(398, 400, kList), "0/1/0");
  EXPECT_EQ(findings.unlisted, 1);
  EXPECT_THAT(to_text(findings), AllOf(HasSubstr("Unlisted: 1 of them"), HasSubstr("\"h\"")));
  EXPECT_THAT(to_json(findings), HasSubstr(R"("unlisted":1)"));
  EXPECT_THAT(to_json(check_pair(options, "a", "b").value()),
              AllOf(HasSubstr(R"("order":"uncertain")"), HasSubstr(R"("unlisted":true)")));
}

class Margins : public Lists {
 protected:
  Margins() {
    columns += ",margin_ns,version";
    sures_row += ",,";
  }
};

TEST_F(Margins, ASpanIsPaddedByTheLargestThatItTouches) {
  constexpr std::string_view kList = "h,clear,1,99,10,2\nh,clear,100,999,150,2\n";
  EXPECT_EQ(outcome_at(10, 20, kList), "0/1/0");
  EXPECT_EQ(outcome_at(11, 99, kList), "1/0/0");
  EXPECT_EQ(outcome_at(90, 100, kList), "0/1/0");
  EXPECT_EQ(outcome_at(151, 999, kList), "1/0/0");
  EXPECT_EQ(findings.doubtful + findings.unlisted, 0);
  EXPECT_THAT(to_json(check_pair(options, "a", "b").value()),
              AllOf(HasSubstr(R"("gap_ns":1,)"), HasSubstr(R"("padded":true)")));
}

TEST_F(Margins, OfSeveralListsTheLargestHolds) {
  EXPECT_EQ(outcome_at(50, 60, "h,clear,1,99,50,2\nh,clear,1,999,,\nh,clear,40,70,9,2\n"), "0/1/0");
  EXPECT_EQ(outcome_at(100, 110, "h,clear,1,99,500,2\nh,clear,1,999,,\n"), "1/0/0");
}

TEST_F(Margins, OneThatAdjoinsAWindowCountsForIt) {
  EXPECT_EQ(outcome_at(150, 160, "h,clear,1,99,100,2\nh,doubtful,100,199,,2\n"), "0/1/0");
}

TEST_F(Margins, TheyLeaveTheSerialOrderOfCommitStamps) {
  set_list("h,clear,-1000000000,1000000000,5000,2\n");
  options.names[kStamp] = "stamp";
  EXPECT_EQ(outcome_of("id,host,stamp\na,h,100\nb,h,101\n"), "1/0/0");
}

TEST_F(Margins, ANegativeOneAndALaterVersionAreRefused) {
  EXPECT_THAT(outcome_at(50, 60, "h,clear,1,99,-1,2\n"), HasSubstr("negative"));
  EXPECT_THAT(outcome_at(50, 60, "h,clear,1,99,1,4\n"), HasSubstr("version 4"));
}

TEST_F(Lists, AFieldThatTheHostPrintedMustNotBeMissing) {
  columns +=
      ",version,margin_ns,unbroken_since_ns,scope,reboot_from_ns,reboot_to_ns,"
      "reboot_drift_ppm";
  sures_row += ",,,,,,,";
  const auto outcome_with = [&](std::string_view fields) {
    return outcome_at(900'000'000, 900'000'001, fmt::format("h,clear,1,999999999,{}\n", fields));
  };
  EXPECT_EQ(outcome_with("3,5,0,cluster,1,2,350"), "1/0/0");
  EXPECT_THAT(outcome_with("3,,0,cluster,1,2,350"), HasSubstr("list:3: this record has no margin"));
  EXPECT_THAT(outcome_with("3,5,0,,1,2,350"), HasSubstr("has no scope"));
  EXPECT_THAT(outcome_with("3,5,0,cluster,,,"), HasSubstr("has no reboot_from_ns"));
  EXPECT_THAT(outcome_with("3,5,0,cluster,1,2,0"), HasSubstr("must be positive"));
  EXPECT_THAT(outcome_with("2,NULL,,,,,"), HasSubstr("has no margin_ns"));
  EXPECT_THAT(outcome_with(",,0,,,,"), HasSubstr("has no margin_ns"));
  EXPECT_THAT(outcome_with(",,,cluster,1,2,350"), HasSubstr("has no margin_ns"));
  EXPECT_EQ(outcome_with("1,,,,,,"), "1/0/0");
}

TEST_F(Lists, WhatIsMissingOnlyTakesProofsAway) {
  for (const std::string_view rows :
       {"",                                       // the host didn't answer
        "h,,200,299\n",                           // the latest window alone
        "h,clear,100,199\nh,clear,300,399\n",     // a lost line, or a reboot
        "h,clear,100,150\nh,doubtful,200,299\n",  // nor need this be the only one since
        "hh,clear,0,999\n"}) {                    // misspelt
    EXPECT_EQ(outcome_at(250, 260, rows), "0/1/0") << rows;
  }
  set_list("");
  EXPECT_EQ(outcome(), "0/1/0");
  EXPECT_EQ(findings.unlisted, 2);
}

TEST_F(Lists, ListsJoinAndAWindowOutweighsAClearTime) {
  EXPECT_EQ(outcome_at(150, 260, "h,clear,100,199\nH,clear,200,299\n"), "1/0/0");
  EXPECT_EQ(outcome_at(150, 160, "h,clear,0,199\nh,doubtful,0,155\n"), "0/1/0");
  EXPECT_EQ(findings.doubtful, 1);
}

class Reboots : public Lists {
 protected:
  static constexpr int64_t kBooted = 10'000'000'000;

  // How early `h` may have read this. Its list begins at a reboot.
  int64_t earliest_of(int64_t earliest, int64_t latest) {
    options.doubtful_paths = {folder + "/list"};
    std::ofstream(options.doubtful_paths[0])
        << columns << ",scope,reboot_from_ns,reboot_to_ns,reboot_drift_ppm,margin_ns\n"
        << "sure,clear,-9,9,,,,,\nh,clear,100,199,cluster,,,,\n"
        << fmt::format("h,clear,{0},{1},cluster,{0},{2},350,0\n", kBooted, 9 * kBooted,
                       kBooted + 420'000'000);
    outcome_of(
        fmt::format("id,host,earliest_ns,latest_ns\na,sure,0,0\nb,h,{},{}\n", earliest, latest));
    return check_pair(options, "a", "b").value().second.earliest;
  }
};

TEST_F(Reboots, ASpanThatIsWideEnoughToHaveJumpedOverOneReachesBackToItsLastSync) {
  constexpr int64_t kLater = kBooted + 2'420'000'000;
  EXPECT_EQ(earliest_of(kLater, kLater + 1'399'999), kLater);
  EXPECT_EQ(earliest_of(kLater, kLater + 1'400'000), kBooted);
  EXPECT_EQ(earliest_of(kLater, kLater + 7'000'000), kLater - 10'420'000'000);
  EXPECT_EQ(earliest_of(kBooted, kBooted), kBooted - 420'000'000);
  EXPECT_EQ(findings.unlisted, 0);
  EXPECT_EQ(earliest_of(110, 190), 110) << "the list that was saved before still holds";
}

TEST_F(Reboots, TheFirstCommitStampsAfterOneAreListed) {
  EXPECT_EQ(earliest_of(kBooted - 9, kBooted - 1), INT64_MIN);
  options.names[kStamp] = "stamp";
  options.paths.clear();
  EXPECT_EQ(outcome_of(fmt::format("host,stamp\nh,{}\nh,{}\n", kBooted + 1, kBooted + 2)), "1/0/0");
  EXPECT_EQ(findings.unlisted, 0);
}

TEST_F(Lists, ASpanThatTheyLeaveOutIsCountedAndNamedAsTheCause) {
  columns += ",scope";
  set_list("g,clear,0,99,site\nh,clear,0,99,cluster\n");
  outcome_of(
      "host,timescale,earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n"
      "g,c/1/cluster,1,2,1,2,c/1/site:a\nh,c/1/cluster,5,6,,,\n");
  EXPECT_EQ(findings.partly_listed, 1);
  EXPECT_THAT(to_text(findings), AllOf(HasSubstr("lists leave them no spans in one timescale"),
                                       HasSubstr("Partly listed: 1")));
}

TEST_F(Lists, SpansThatNameNoTimescaleMayCrossAResumeOfTheirListsScope) {
  columns += ",scope,margin_ns,unbroken_since_ns";
  add_file("id,host,earliest_ns,latest_ns\na,h,10,10\nb,h,900000010,900000010\n");
  const auto gap_with = [&](std::string_view rows) {
    set_list(rows);
    return check_pair(options, "a", "b").value().distance_ns;
  };
  EXPECT_EQ(gap_with("h,clear,0,999999999,site,0,500\n"), 100'000'000);
  EXPECT_EQ(gap_with("h,clear,0,999999999,site,0,5\n"), 900'000'000);
  EXPECT_EQ(gap_with("h,clear,0,999999999,cluster,0,\n"), 900'000'000);
}

TEST_F(Lists, AListThatNamesItsScopeServesOnlyThatOne) {
  const auto outcome_with = [&](std::string_view rows, std::string_view ledger) {
    options.doubtful_paths = {folder + "/list"};
    std::ofstream(options.doubtful_paths[0]) << "host,scope,kind,from_ns,to_ns\n" << rows;
    return outcome_of(std::string(ledger));
  };
  constexpr std::string_view kInSite =
      "host,earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n"
      "h,,,10,10,s\nh,,,20,20,s\n";
  EXPECT_EQ(outcome_with("h,cluster,clear,-9000000000,9000000000\n", kInSite), "0/1/0");
  EXPECT_EQ(outcome_with("h,cluster,doubtful,0,30\nh,site,clear,10,20\n", kInSite), "1/0/0");
  EXPECT_EQ(outcome_with("h,site,doubtful,5,30\nh,site,clear,0,4\n", kInSite), "0/1/0");
  EXPECT_EQ(findings.doubtful, 2);
  EXPECT_EQ(outcome_with("h,,doubtful,900,999\nh,site,clear,10,20\n", kInSite), "0/1/0");

  constexpr std::string_view kUnnamed = "host,earliest_ns,latest_ns\nh,10,10\nh,20,20\n";
  EXPECT_EQ(outcome_with("h,site,clear,0,30\n", kUnnamed), "1/0/0");
  EXPECT_EQ(outcome_with("h,site,clear,0,30\nh,cluster,clear,0,5\n", kUnnamed), "0/1/0");
  EXPECT_THAT(outcome_with("h,rack,clear,0,30\n", kUnnamed), HasSubstr("cluster, region or site"));
}

TEST_F(Lists, ACommitStampOrANarrowerScopeNeedsMoreOfTheList) {
  set_list("h,clear,0,2000000000\n");
  const auto in_site = [&](int64_t first, int64_t second) {
    return outcome_of(
        fmt::format("host,earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n"
                    "h,,,{0},{0},s\nh,,,{1},{1},s\n",
                    first, second));
  };
  EXPECT_EQ(in_site(500'000'000, 1'500'000'000), "1/0/0");
  EXPECT_EQ(in_site(499'999'999, 1'500'000'000), "0/1/0");
  EXPECT_EQ(in_site(500'000'000, 1'500'000'001), "0/1/0");
  options.names[kStamp] = "stamp";
  EXPECT_EQ(outcome_of("host,stamp\nh,510000001\nh,2000000000\n"), "1/0/0");
  EXPECT_EQ(outcome_of("host,stamp\nh,510000000\nh,2000000000\n"), "0/1/0");
}

TEST_F(Lists, AnEventInAGapLeavesItsHostNoProofOfAPair) {
  set_list("sure,clear,-9,9\nh,clear,100,199\nh,clear,300,399\n");
  const auto pair_beside = [&](int64_t other) {
    outcome_of(fmt::format("id,host,earliest_ns,latest_ns\na,sure,0,0\nb,h,350,351\nc,h,{0},{0}\n",
                           other));
    return check_pair(options, "a", "b").value().verdict;
  };
  EXPECT_EQ(pair_beside(150), Verdict::proved);
  EXPECT_EQ(pair_beside(50), Verdict::unproved);
  EXPECT_EQ(pair_beside(250), Verdict::unproved);
  EXPECT_EQ(pair_beside(450), Verdict::proved);  // the ledger has grown since the list was taken
}

TEST_F(Lists, APairNamesTheEventThatShowsALostList) {
  set_list("h,clear,100,199\nh,clear,300,399\n");
  add_file("id,host,earliest_ns,latest_ns\na,h,101,102\nb,h,103,104\nlogout,h,250,251\n");
  EXPECT_THAT(to_text(check_pair(options, "a", "b").value()),
              AllOf(HasSubstr(R"("a" on "h"  its host's lists have a gap)"),
                    HasSubstr(R"("logout" on "h"  outside its host's list)")));
}

TEST_F(Lists, AnUnlistedEventLeavesALedgerUnprovedThoughNoClaimNamesIt) {
  set_list("h,clear,100,199\n");
  EXPECT_EQ(
      outcome_of("id,host,after,earliest_ns,latest_ns\nx,h,,1,2\na,h,,101,102\nb,h,a,103,104\n"),
      "1/0/0");
  EXPECT_EQ(findings.verdict(), Verdict::unproved);
  EXPECT_EQ(findings.resolution_ns, kNoResolution);
  outcome_of("host,earliest_ns,latest_ns\nh,101,102\nh,103,104\n");
  EXPECT_EQ(findings.verdict(), Verdict::proved);
  add_file("host,earliest_ns,latest_ns\nh,1,2\n");
  EXPECT_EQ(outcome(), "1/0/0");
  EXPECT_EQ(findings.verdict(), Verdict::unproved);
}

TEST_F(Lists, EachScopesSpanIsJudgedByThatScopesList) {
  const auto outcome_with = [&](std::string_view rows, std::string_view events) {
    options.doubtful_paths = {folder + "/list"};
    std::ofstream(options.doubtful_paths[0]) << "host,scope,kind,from_ns,to_ns\n" << rows;
    return outcome_of(fmt::format(
        "host,earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n{}", events));
  };
  constexpr std::string_view kSiteProves = "h,1,30,10,10,s\nh,1,30,20,20,s\n";
  EXPECT_EQ(outcome_with("h,cluster,clear,0,40\nh,site,clear,0,40\n", kSiteProves), "1/0/0");
  EXPECT_EQ(outcome_with("h,,clear,0,40\nh,,doubtful,41,50\n", kSiteProves), "1/0/0");
  EXPECT_EQ(outcome_with("h,cluster,clear,0,40\n", kSiteProves), "0/1/0");
  for (const std::string_view clear :
       {"h,cluster,clear,0,40\nh,site,clear,0,4\n", "h,,clear,0,40\n"}) {
    EXPECT_EQ(outcome_with(fmt::format("{}h,site,doubtful,5,30\n", clear), kSiteProves), "0/1/0");
    EXPECT_EQ(findings.doubtful, 2);
  }
  constexpr std::string_view kClusterProves = "h,10,10,1,30,s\nh,20,20,1,30,s\n";
  EXPECT_EQ(outcome_with("h,cluster,clear,0,40\n", kClusterProves), "1/0/0");
  EXPECT_EQ(outcome_with("h,site,clear,0,40\n", kClusterProves), "0/1/0");
}

TEST_F(Lists, TwinsAreComparedAsTheyWereWritten) {
  for (const std::string_view rows : {"h,clear,0,9\nh,doubtful,10,99\n", "h,clear,0,9\n"}) {
    set_list(rows);
    const std::string start = "id,seq,host,earliest_ns,latest_ns\na,1,h,1,2\nb,2,h,20,21\n";
    EXPECT_THAT(outcome_of(start + "b,2,h,20,21\n"), testing::MatchesRegex("[01/]+"));
    EXPECT_THAT(outcome_of(start + "b,2,h,30,31\n"), HasSubstr("has the same seq"));
    EXPECT_FALSE(check_pair(options, "a", "b"));
  }
}

TEST_F(Lists, AnUnknownKindIsRefused) {
  EXPECT_THAT(outcome_at(1, 2, "h,clean,0,9\n"), HasSubstr("list:3: kind is \"clean\""));
}

}  // namespace
}  // namespace sc::ledger

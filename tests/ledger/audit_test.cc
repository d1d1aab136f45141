// Long ledgers: merging in place of sorting, the resolution, many pairs, and joined parts.

#include <fmt/format.h>

#include "common/base/random.h"
#include "fixture.h"
#include "support/programs.h"
#include "tools/ledger/merge.h"
#include "tools/ledger/report.h"

namespace sc::ledger {
namespace {

using testing::HasSubstr;

struct Row {
  int64_t seq = 0;
  Edges span;
  char timescale = 'a';
};

// Numbers come densely or with huge gaps, and may reach both ends of their range.
std::vector<Row> random_rows(Random& random) {
  const auto below = [&](uint64_t bound) { return static_cast<int64_t>(random.below(bound)); };
  std::vector<Row> rows(4 + random.below(400));
  const uint64_t width = 1 + random.below(30);
  const uint64_t jitter = 1 + random.below(30);
  const uint64_t gap_bits = 1 + random.below(54);
  const bool eras = random.below(8) == 0;
  int64_t seq = random.below(4) == 0 ? INT64_MIN : -below(100);
  for (int64_t time = 1; Row & row : rows) {
    const int64_t start = (time += 10) + below(jitter);
    row = {seq, {start, start + below(width)}, eras && random.below(50) == 0 ? 'b' : 'a'};
    seq += 1 + below(uint64_t{1} << random.below(gap_bits));
  }
  if (random.below(4) == 0) rows.back().seq = INT64_MAX;
  return rows;
}

// Compares every pair, and shares no code with the checker. Gives the counts and the resolution.
std::pair<std::string, uint64_t> brute_force(const std::vector<Row>& rows) {
  std::array<uint64_t, 4> counts{};
  uint64_t resolution = 0;
  for (size_t j = 1; j < rows.size(); ++j) {
    int worst = 0;
    for (const Row& earlier : std::span(rows).first(j)) {
      if (earlier.timescale != rows[j].timescale) {
        worst = std::max(worst, 2);
        resolution = UINT64_MAX;
      } else if (earlier.span.latest >= rows[j].span.earliest) {
        worst = std::max(worst, rows[j].span.latest < earlier.span.earliest ? 3 : 1);
        resolution = std::max<uint64_t>(resolution, earlier.span.latest - rows[j].span.earliest);
      }
    }
    ++counts[worst];
  }
  return {counts_text(counts[0], counts[1], counts[3], counts[2]), resolution};
}

// In one of the ways that programs save files.
std::string saved(std::span<const Row> rows, Random& random) {
  const bool json = random.below(4) == 0;
  const std::string end = std::array{"\n", "\r\n", "\r"}[random.below(rows.size() < 2 ? 2 : 3)];
  std::string text = random.below(2) == 0 ? "\xEF\xBB\xBF" : "";
  if (!json) text += "seq,earliest_ns,latest_ns,timescale,note" + end;
  const std::array<std::string, 5> notes{"", "5\" disk", fmt::format(R"("a,{0}""b""{0}{0}")", end),
                                         "\"\"", std::string(200, 'x')};
  for (const auto& [seq, span, timescale] : rows) {
    text += json ? fmt::format(R"({{"seq":{},"earliest_ns":{},"latest_ns":{},"timescale":"{}"}})",
                               seq, span.earliest, span.latest, timescale)
                 : fmt::format("{},\"{}\",{},{},{}", seq, span.earliest, span.latest, timescale,
                               notes[random.below(notes.size())]);
    text += random.below(20) == 0 ? end + end : end;
  }
  if (!rows.empty() && random.below(2) == 0) text.resize(text.size() - end.size());
  return text;
}

class Audit : public LedgerFiles {
 protected:
  // Hosts log evenly or in bursts, and some events are logged again.
  void deal(const std::vector<Row>& rows, Random& random, bool in_order) {
    std::vector<std::vector<Row>> hosts(1 + random.below(12));
    const uint64_t burst = uint64_t{1} << random.below(7);
    size_t host = 0;
    for (const Row& row : rows) {
      if (random.below(burst) == 0) host = random.below(hosts.size());
      hosts[host].push_back(row);
      auto& other = hosts[random.below(hosts.size())];
      if (random.below(20) == 0) other.insert(other.end(), random.below(9), row);
    }
    if (!in_order) hosts[host].push_back(rows[random.below(rows.size() - 1)]);
    options.paths.clear();
    for (const auto& logged : hosts) add_file(saved(logged, random));
    options.by = By::seq;
    options.threads = 1 + random.below(5);
    options.memory_bytes = size_t{1} << (9 + random.below(12));
  }

  bool merges() {
    Input input(options.paths, options.names);
    return merge_by_seq(input, options.threads, options.memory_bytes, [](auto...) {})
        .value()
        .in_order;
  }

  // Checks each text apart, and leaves the reports as the files.
  void report_on(const std::vector<std::string>& parts) {
    std::vector<std::string> reports;
    for (const std::string& part : parts) {
      EXPECT_THAT(outcome_of(part), testing::MatchesRegex("[0-9/]+"));
      reports.push_back(to_json(findings));
    }
    options.paths.clear();
    for (const std::string& report : reports) add_file(report);
  }
};

TEST_F(Audit, MergingAndSortingAgreeWithBruteForce) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::vector<Row> rows = random_rows(random);
    const bool in_order = seed % 4 != 0;
    deal(rows, random, in_order);
    const auto [counts, resolution] = brute_force(rows);
    ASSERT_EQ(outcome(), counts);
    ASSERT_EQ(findings.resolution_ns, resolution);
    ASSERT_EQ(merges(), in_order);

    // Lines, examples and the count of events don't depend on where the chunks end either.
    options.threads = 1;
    options.memory_bytes = size_t{1} << 30;
    ASSERT_EQ(to_json(findings), to_json(check_order(options).value()));
  }
}

TEST_F(Audit, OnlyDigitsAreReadAsDigits) {
  const auto with = [&](const std::string& latest) {
    return outcome_of("earliest_ns,latest_ns\n0," + latest + "\n0,0\n");
  };
  const std::string digits = "1234567890987654321";
  for (size_t size = 1; size <= digits.size(); ++size) {
    ASSERT_EQ(with(digits.substr(0, size)), "0/1/0");
    EXPECT_EQ(std::to_string(findings.resolution_ns), digits.substr(0, size));
    for (const char other : {'/', ':', '?', '\xB5', '\xCF'})
      EXPECT_THAT(with(std::string(digits).replace(size - 1, 1, 1, other)),
                  HasSubstr("plain digits"));
  }
  EXPECT_THAT(with("9223372036854775808"), HasSubstr("does not fit"));
}

TEST_F(Audit, TheResolutionShowsAReversalThatNoSpanContradicts) {
  const auto ledger = [](int reversed) {
    std::string text = "earliest_ns,latest_ns\n";
    for (int i = 0; i < 70; ++i) {
      const int time = 10 + i / reversed * reversed + (reversed - 1 - i % reversed);
      text += fmt::format("{},{}\n", time - 4, time + 4);
    }
    return text;
  };
  EXPECT_EQ(outcome_of(ledger(1)), "0/69/0");
  EXPECT_EQ(findings.resolution_ns, 7);
  EXPECT_EQ(outcome_of(ledger(7)), "0/69/0");
  EXPECT_THAT(to_text(findings), HasSubstr("Resolution: 0.000014 ms."));
}

TEST_F(Audit, ANarrowerScopeSharpensTheResolutionButExcusesNoContradiction) {
  const std::string first =
      "earliest_ns,latest_ns,site_earliest_ns,site_latest_ns,site_timescale\n100,200,50,55,s\n";
  EXPECT_EQ(outcome_of(first + "110,210,53,58,s\n"), "0/1/0");
  EXPECT_EQ(findings.resolution_ns, 2);
  EXPECT_EQ(outcome_of(first + "110,210,53,58,t\n"), "0/1/0");
  EXPECT_EQ(findings.resolution_ns, 90);
  EXPECT_EQ(outcome_of(first + "10,20,60,65,s\n"), "0/0/1");
  EXPECT_EQ(findings.resolution_ns, 190);
}

TEST_F(Audit, TheResolutionSpeaksOnlyOfThePairsThatWereJudged) {
  // The last event is provably 6 ns before the first, which it follows through the others.
  EXPECT_EQ(outcome_of("id,after,earliest_ns,latest_ns\n"
                       "a,,30,32\nb,a,28,30\nc,b,26,28\nd,c,24,26\ne,d,22,24\n"),
            "0/4/0");
  EXPECT_THAT(to_text(findings), HasSubstr("0.000004 ms. Directly linked events"));
  outcome_of("earliest_ns,latest_ns\n30,32\n31,33\n");
  add_file("earliest_ns,latest_ns\n1,3\n2,4\n");
  EXPECT_EQ(outcome(), "0/2/0");
  EXPECT_THAT(to_text(findings), HasSubstr("0.000001 ms. Events of one file"));
}

TEST_F(Audit, WhatCannotBeComparedHasNoResolution) {
  EXPECT_EQ(outcome_of("id,after,earliest_ns,latest_ns\na,,1,5\nb,a,3,6\n"), "0/1/0");
  EXPECT_EQ(findings.resolution_ns, 2);
  EXPECT_EQ(outcome_of("id,after,earliest_ns,latest_ns\na,z,1,2\nb,a,3,4\n"), "1/1/0");
  EXPECT_THAT(to_json(findings), HasSubstr(R"("resolution_ns":null)"));
  add_file("host,kind,from_ns,to_ns\nh1,clear,0,9\n");
  options.doubtful_paths = {options.paths.back()};
  EXPECT_EQ(outcome_of("host,earliest_ns,latest_ns\nh1,1,2\nh2,3,4\n"), "0/1/0");
  EXPECT_THAT(to_text(findings), HasSubstr("Resolution: none"));
}

TEST_F(Audit, TheFirstBadLineOfTheInputIsNamedThoughTheMergeMeetsAnotherFirst) {
  std::string text = "seq,earliest_ns,latest_ns,note\n";
  for (int seq = 10; seq < 1000; ++seq) text += fmt::format("{},1,2,\"a\nb\"\n", seq);
  add_file(text + "1000,x,2,\n");
  add_file("seq,earliest_ns,latest_ns\n1,y,2\n");
  options.by = By::seq;
  options.memory_bytes = 4096;
  EXPECT_THAT(outcome(), HasSubstr("/0:1982: earliest_ns is \"x\""));
}

TEST_F(Audit, LookingAheadPassesOverNoRecordThatIsTooLong) {
  add_file("earliest_ns,latest_ns\n1,2\n" + std::string(kLongestRecord + 1, '3'));
  add_file("earliest_ns,latest_ns\n1,y\n");
  EXPECT_THAT(outcome(), HasSubstr("/0:3: this record is longer"));
}

TEST_F(Audit, AFileThatIsRotatedWhileItIsReadIsRefused) {
  for (const bool replaced : {false, true}) {
    options.paths.clear();
    add_file("seq,earliest_ns,latest_ns\n1,1,2\n2,3,4\n");
    Input input(options.paths, options.names);
    ASSERT_TRUE(input.open_all());
    add_file("seq,earliest_ns,latest_ns\n3,5,6\n4,7,8\n");
    if (replaced)
      std::filesystem::rename(options.paths[1], options.paths[0]);
    else
      std::filesystem::resize_file(options.paths[0], 32);
    const auto scanned = input.scan(2, [](auto&&...) { return Result<>{}; });
    ASSERT_FALSE(scanned);
    EXPECT_THAT(scanned.error(), HasSubstr("/0: the file was replaced or cut short"));
  }
}

TEST_F(Audit, AFileMayGrowWhileItIsReadButNotBeWrittenAnew) {
  for (const std::ios::openmode mode : {std::ios::app, std::ios::trunc}) {
    options.paths.clear();
    std::string text = "earliest_ns,latest_ns\r";
    while (text.size() < 3 * kBlockSize) text += "1,2\r";
    add_file(text);
    Input input(options.paths, options.names);
    const auto scanned = input.scan(
        1, [](auto&&...) { return Result<>{}; },
        [&](unsigned /*worker*/, uint64_t block) {
          std::ranges::replace(text, '2', '3');
          if (block == 0) std::ofstream(options.paths[0], mode) << text;
        });
    EXPECT_EQ(scanned.has_value(), mode == std::ios::app);
    if (scanned)
      EXPECT_EQ(*scanned, std::ranges::count(text, '1'));
    else
      EXPECT_THAT(scanned.error(), HasSubstr("/0: the file was replaced"));
  }
}

// As 0.5.0 printed them, for ids with these times.
TEST_F(Audit, ReportsWithBareNumbersAreJoinedAsFarAsRoundingAllows) {
  const auto verdict_on = [&](int64_t first, int64_t second, int unlisted = 0) {
    options.paths.clear();
    for (const int64_t ns : {first, second})
      add_file(fmt::format(
          R"({{"verdict":"proved","judged":"serial_order","by":"file","events":2,"unlisted":{1},)"
          R"("resolution_ns":0,"outline":{{"version":1,"origins":[{{"cluster":{{"timescale":"",)"
          R"("first_start":[{0},1],"first_end":[{0},1],"last_start":[{0},2],"last_end":[{0},2])"
          R"(}}}}]}}}})",
          1'800'000'000'000'000'000 + ns, unlisted));
    return join_reports(options.paths).value().verdict;
  };
  EXPECT_EQ(verdict_on(1, 2), Verdict::proved);
  EXPECT_EQ(verdict_on(2, 1), Verdict::contradicted);
  EXPECT_EQ(verdict_on(1, 2, 1), Verdict::unproved);
  EXPECT_EQ(verdict_on(0, 1), Verdict::unproved);
  EXPECT_EQ(verdict_on(256, 255), Verdict::unproved);
  EXPECT_EQ(verdict_on(0, 10'000), Verdict::proved);
}

TEST_F(Audit, JoinedPartsGiveTheVerdictAndResolutionOfTheWhole) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Row> rows = random_rows(random);
    rows.resize(std::min<size_t>(rows.size() / 2, 2 + seed % 4) * 2);
    std::vector<std::string> parts;
    for (size_t i = 0; i < rows.size(); i += 2)
      parts.push_back(saved(std::span(rows).subspan(i, 2), random));
    std::ranges::shuffle(parts, random);
    report_on(parts);
    const Joined joined = join_reports(options.paths).value();
    const auto [counts, resolution] = brute_force(rows);
    ASSERT_EQ(outcome_of(saved(rows, random)), counts);
    ASSERT_EQ(joined.verdict, findings.verdict());
    ASSERT_EQ(joined.resolution_ns, resolution);
    ASSERT_EQ(joined.events, rows.size());
  }
}

TEST_F(Audit, TheCommandJoinsOnlyWhatFitsTogether) {
  const auto join = [&](int code) {
    const test::Ran ran = test::spanclock({"order", "--join", options.paths[0], options.paths[1]});
    EXPECT_EQ(ran.code, code) << ran;
    return ran.out + ran.err;
  };
  const std::string first = "seq,earliest_ns,latest_ns\n1,1,2\n3,7,8\n";
  report_on({first, "seq,earliest_ns,latest_ns\n4,9,10\n5,11,12\n"});
  EXPECT_THAT(join(0), HasSubstr("Joined 2 reports of 4 events."));
  report_on({first, "seq,earliest_ns,latest_ns\n4,3,4\n5,11,12\n"});
  EXPECT_THAT(join(1), HasSubstr("/1:1: that this part follows the earlier ones is contradicted"));
  report_on({first, "seq,earliest_ns,latest_ns\n3,9,10\n5,11,12\n"});
  EXPECT_THAT(join(2), HasSubstr("/1:1: this part starts at seq 3"));
  report_on({first, "earliest_ns,latest_ns\n9,10\n11,12\n"});
  EXPECT_THAT(join(2), HasSubstr("another --by"));
  std::string rounded = to_json(findings);
  std::ofstream(options.paths[1]) << rounded.replace(rounded.find("[\"9\","), 4, "[9e0");
  EXPECT_THAT(join(2), HasSubstr("rounded"));
  std::ofstream(options.paths[1]) << first;
  EXPECT_THAT(join(2), HasSubstr("/1:1: this is not a line that"));
  std::filesystem::resize_file(options.paths[1], 0);  // as a check that was refused leaves it
  EXPECT_THAT(join(2), HasSubstr("/1: this has no report"));
}

TEST_F(Audit, PairsAreAnsweredAsEachAloneWouldBe) {
  add_file("id,earliest_ns,latest_ns\na,1,2\nb,3,6\n\"c, d\",5,8\n");
  const std::string ledger = options.paths[0];
  const auto ask = [&](std::string_view pairs) {
    add_file(pairs);
    return test::spanclock({"order", "--json", "--pairs", options.paths.back(), ledger});
  };
  const std::string each = test::spanclock({"order", "--json", ledger, "--pair", "b", "c, d"}).out +
                           test::spanclock({"order", "--json", ledger, "--pair", "a", "b"}).out;
  for (const char* pairs :
       {"b,\"c, d\"\na,b\n", "\uFEFFFirst;Second\r\nb;c, d\r\n\r\na;b", "\nb\tc, d\na\tb\n",
        "b  \"c, d\"\ra b\r", "first;second\nb;c, d\nfirst;second\na;b\n"}) {
    const test::Ran ran = ask(pairs);
    EXPECT_EQ(ran.out, each) << pairs << ran;
    EXPECT_EQ(ran.code, 3);
  }
  EXPECT_EQ(ask("a,b\n").code, 0);
  EXPECT_EQ(ask("b,a\na,b\n").code, 1);
  EXPECT_THAT(ask("a,b\na,z\n").err, HasSubstr(":2: none of the 3 events has the id \"z\""));
  EXPECT_THAT(ask("a,b\na,b,c\n").err, HasSubstr(":2: a row must have two ids"));
  EXPECT_THAT(ask("a,b\n\na,a\n").err, HasSubstr(":3: \"a\" is given twice"));
  EXPECT_EQ(ask("\n").code, 2);
}

}  // namespace
}  // namespace sc::ledger

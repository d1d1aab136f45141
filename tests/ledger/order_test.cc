#include <numeric>

#include "common/base/random.h"
#include "fixture.h"
#include "tools/ledger/report.h"

namespace sc::ledger {
namespace {

using Order = LedgerFiles;
using testing::AllOf;
using testing::HasSubstr;

TEST_F(Order, SpansThatTouchProveNothing) {
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns\n1,5\n5,9\n"), "0/1/0");
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns\n5,9\n1,5\n"), "0/1/0");
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns\n1,5\n6,9\n"), "1/0/0");
  EXPECT_EQ(outcome_of("earliest_ns,latest_ns\n6,9\n1,5\n"), "0/0/1");
}

TEST_F(Order, AWideSpanHidesNoContradiction) {
  EXPECT_EQ(outcome_of("id,earliest_ns,latest_ns\na,50,60\nwide,0,100\nc,10,20\n"), "0/1/1");
  EXPECT_THAT(to_text(findings), AllOf(HasSubstr("at least 0.000030 ms"), HasSubstr(":2  \"a\""),
                                       HasSubstr(":4  \"c\""), HasSubstr("is contradicted")));
}

TEST_F(Order, LineOrderClaimsNothingBetweenFiles) {
  add_file("earliest_ns,latest_ns\n10,11\n12,13\n");
  add_file("");
  add_file("earliest_ns,latest_ns\n1,2\n3,4\n");
  EXPECT_EQ(outcome(), "2/0/0");
}

TEST_F(Order, ReferencesReachAcrossFilesAndFormats) {
  add_file(R"({"id":1,"earliest_ns":10,"latest_ns":20})");
  add_file(R"({"id":"c","after":[1,"b"],"earliest_ns":25,"latest_ns":28})");
  add_file("id,after,earliest_ns,latest_ns\nb,1; gone,30,40\n");
  EXPECT_EQ(outcome(), "2/1/1");
  EXPECT_EQ(findings.by, By::after);
  EXPECT_THAT(to_text(findings), HasSubstr("not in the ledger"));
}

TEST_F(Order, DoubtfulClaimsAreErrors) {
  EXPECT_THAT(outcome_of("seq,earliest_ns,latest_ns\n1,1,2\n1,3,4\n"), HasSubstr("same seq"));
  EXPECT_THAT(outcome_of("seq,earliest_ns,latest_ns\n1,1,2\n,3,4\n"), HasSubstr("no seq"));
  const std::string header = "id,after,earliest_ns,latest_ns\n";
  EXPECT_THAT(outcome_of(header + "a,,1,2\na,,3,4\nb,a,5,6\n"), HasSubstr("same id"));
  EXPECT_THAT(check_pair(options, "a", "b").error(), HasSubstr("same id"));
  EXPECT_THAT(outcome_of(header + "a,a,1,2\n"), HasSubstr("itself"));
  EXPECT_THAT(outcome_of(header + "a,,1,2\n"), HasSubstr("nothing to check"));
  EXPECT_THAT(check_pair(options, "a", "z").error(), HasSubstr("\"z\""));
  EXPECT_THAT(outcome_of(header + std::string(kBlockSize, '\n') + "a,b,1,2\n"), HasSubstr("--by"));
}

TEST_F(Order, ACopyOfAnEventCountsOnce) {
  EXPECT_EQ(outcome_of("seq,earliest_ns,latest_ns\n1,1,2\n2,3,4\n1,1,2\n"), "1/0/0");
}

TEST_F(Order, AFieldThatIsNotUsedMayHoldAnything) {
  options.by = By::file;
  EXPECT_EQ(outcome_of("seq,earliest_ns,latest_ns\nx,1,2\nx,3,4\n"), "1/0/0");
}

TEST_F(Order, APairIsExactAtTheEndsOfTheRange) {
  add_file(fmt::format("id,earliest_ns,latest_ns\n\"a\x1b\xff\",{0},{0}\nb,{1},{1}\nc,0,{1}\n",
                       INT64_MIN, INT64_MAX));
  const Claim after = check_pair(options, "b", "a\x1b\xff").value();
  EXPECT_THAT(to_json(after), AllOf(HasSubstr(R"("order":"after")"),
                                    HasSubstr(R"("gap_ns":18446744073709551615)")));
  EXPECT_THAT(to_text(after), testing::Not(HasSubstr("\x1b")));
  EXPECT_THAT(to_text(check_pair(options, "a\x1b\xff", "b").value()), HasSubstr("before: "));
  EXPECT_THAT(to_text(check_pair(options, "b", "c").value()), HasSubstr("uncertain: "));
}

TEST_F(Order, ATemporaryFolderThatIsMissingIsNamed) {
  options.memory_bytes = 1;
  add_file("seq,earliest_ns,latest_ns\n2,3,4\n1,1,2\n");
  EXPECT_EXIT(
      {
        setenv("TMPDIR", (folder + "/absent").c_str(), 1);
        std::fputs(outcome().c_str(), stderr);
        std::_Exit(0);
      },
      testing::ExitedWithCode(0), "Set TMPDIR");
}

struct Drawn {
  int64_t earliest;
  int64_t latest;
  size_t after;
};

// Compares every pair that is claimed.
std::string by_brute_force(const std::vector<Drawn>& events, By by) {
  std::array<int, 3> counts{};
  for (size_t j = 1; j < events.size(); ++j) {
    int worst = 0;
    for (size_t i = 0; i < j; ++i) {
      if (by == By::after && i != events[j].after) continue;
      if (events[i].latest >= events[j].earliest) worst = std::max(worst, 1);
      if (events[i].earliest > events[j].latest) worst = 2;
    }
    ++counts[worst];
  }
  return fmt::format("{}/{}/{}", counts[0], counts[1], counts[2]);
}

TEST_F(Order, AgreesWithBruteForceInAnyAmountOfMemory) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Drawn> events(2 + random.below(700));
    std::vector<std::string> lines;
    for (size_t i = 0; i < events.size(); ++i) {
      const auto earliest = static_cast<int64_t>(10 * i + random.below(40));
      events[i] = {earliest, earliest + static_cast<int64_t>(random.below(1 + seed)),
                   i - 1 - random.below(std::min<size_t>(i, 3))};
      lines.push_back(fmt::format("e{},{},{},{},{}\n", i, 3 * static_cast<int64_t>(i) - 99,
                                  i == 0 ? "" : fmt::format("e{}", events[i].after),
                                  events[i].earliest, events[i].latest));
    }
    const std::string header = "id,seq,after,earliest_ns,latest_ns\n";
    options.memory_bytes = size_t{1} << (8 + seed % 10);
    options.by = By::file;
    EXPECT_EQ(outcome_of(std::accumulate(lines.begin(), lines.end(), header)),
              by_brute_force(events, By::file));

    if (seed % 2 == 0) std::ranges::shuffle(lines, random);
    std::vector<std::string> files(1 + random.below(5), header);
    for (const std::string& line : lines) files[random.below(files.size())] += line;
    options.paths.clear();
    for (const std::string& file : files) add_file(file);
    for (const By by : {By::seq, By::after}) {
      options.by = by;
      EXPECT_EQ(outcome(), by_brute_force(events, by));
    }
  }
}

}  // namespace
}  // namespace sc::ledger

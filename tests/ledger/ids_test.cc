// The serial order of ids is that of spanclock_id_compare.

#include "fixture.h"
#include "tools/ledger/report.h"

namespace sc::ledger {
namespace {

using testing::HasSubstr;

class Ids : public LedgerFiles {
 protected:
  Ids() { options.names[kStamp] = "stamp"; }

  // Ids of one nanosecond, each claimed after the last. 0 stands for that time as an integer.
  std::string outcome_for(const std::vector<uint64_t>& uniques) {
    std::string text = "id,seq,after,stamp\n";
    for (size_t i = 0; i < uniques.size(); ++i) {
      const std::string id = fmt::format("2027-01-15T08:00:00.000000000Z-{:014x}", uniques[i]);
      text += fmt::format("{0},{0},{1},{2}\n", i, i == 0 ? "" : std::to_string(i - 1),
                          uniques[i] == 0 ? "1800000000000000000" : id);
    }
    return outcome_of(text);
  }
};

TEST_F(Ids, UniqueOrdersThoseOfOneNanosecond) {
  for (const By by : {By::seq, By::after, By::file}) {
    options.by = by;
    EXPECT_EQ(outcome_for({1, 2, uint64_t{1} << 40}), "2/0/0");
    EXPECT_EQ(outcome_for({2, 2}), "0/1/0");
    EXPECT_EQ(outcome_for({2, 1}), "0/0/1");
    EXPECT_THAT(to_text(findings), HasSubstr("the same time and a lower `unique`"));
  }
}

TEST_F(Ids, AnIntegerTiesWithEveryIdOfItsTimeButHidesNoContradiction) {
  EXPECT_EQ(outcome_for({1, 0, 2}), "0/2/0");
  EXPECT_EQ(outcome_for({2, 0, 1}), "0/1/1");
}

TEST_F(Ids, UniqueSaysNothingOfTheRealOrder) {
  outcome_for({1, 2});
  const Claim pair = check_pair(options, "1", "0").value();
  EXPECT_EQ(pair.serial, Verdict::contradicted);
  EXPECT_EQ(pair.verdict, Verdict::unproved);
}

}  // namespace
}  // namespace sc::ledger

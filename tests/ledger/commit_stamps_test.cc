// The serial order of commit stamps, apart from the real order of their events.

#include "fixture.h"
#include "tools/ledger/report.h"

namespace sc::ledger {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class CommitStamps : public LedgerFiles {
 protected:
  CommitStamps() { options.names[kStamp] = "stamp"; }

  // The verdicts on "a before b": in real time, and in the serial order.
  std::pair<Verdict, Verdict> orders_of(std::string_view text) {
    options.paths.clear();
    add_file(text);
    pair = check_pair(options, "a", "b").value();
    return {pair.verdict, pair.serial.value()};
  }

  Claim pair;
};

TEST_F(CommitStamps, StampsThatMayOverlapGiveOnlyASerialOrder) {
  EXPECT_EQ(orders_of("id,stamp\na,0\nb,510000001\n"),
            std::pair(Verdict::unproved, Verdict::proved));
  EXPECT_THAT(to_text(pair), AllOf(HasSubstr("uncertain: "), HasSubstr("the first has the lower"),
                                   Not(HasSubstr("came at least"))));
  EXPECT_EQ(orders_of("id,stamp\na,9\nb,8\n"), std::pair(Verdict::unproved, Verdict::contradicted));
  EXPECT_EQ(orders_of("id,stamp\na,9\nb,9\n"), std::pair(Verdict::unproved, Verdict::unproved));
}

TEST_F(CommitStamps, StampsFurtherApartThanAnySpanGiveTheRealOrderToo) {
  EXPECT_EQ(orders_of("id,stamp\na,0\nb,510000002\n"), std::pair(Verdict::proved, Verdict::proved));
  EXPECT_EQ(pair.distance_ns, 1);
}

TEST_F(CommitStamps, ARecordWithAStampAndASpanProvesBothOrders) {
  const std::string header = "id,stamp,earliest_ns,latest_ns\n";
  EXPECT_EQ(orders_of(header + "a,20,10,20\nb,40,30,40\n"),
            std::pair(Verdict::proved, Verdict::proved));
  EXPECT_EQ(pair.distance_ns, 10);
  EXPECT_EQ(orders_of(header + "a,20,10,20\nb,40,15,40\n"),
            std::pair(Verdict::unproved, Verdict::proved));
  EXPECT_EQ(orders_of(header + "a,20,10,20\nb,40,,\n"),
            std::pair(Verdict::unproved, Verdict::proved));
  // An id stays above its thread's last one, also after the span has narrowed.
  EXPECT_EQ(orders_of(header + "a,50,10,20\nb,40,30,40\n"),
            std::pair(Verdict::proved, Verdict::contradicted));
  EXPECT_THAT(to_json(pair), AllOf(HasSubstr(R"("order":"before")"), HasSubstr(R"("stamp_ns":50)"),
                                   HasSubstr(R"("serial_order":"after")")));
}

TEST_F(CommitStamps, TheStampMayBeTheSpansLatestEdge) {
  options.names[kStamp] = "latest_ns";
  EXPECT_EQ(orders_of(R"({"id":"a","earliest_ns":10,"latest_ns":20})"
                      "\n"
                      R"({"id":"b","earliest_ns":15,"latest_ns":40})"),
            std::pair(Verdict::unproved, Verdict::proved));
  EXPECT_EQ(pair.distance_ns, 5);
}

TEST_F(CommitStamps, OneFieldForBothEdgesIsAStamp) {
  options.names = {"id", "", "at", "at"};
  EXPECT_EQ(orders_of("id,at\na,1\nb,2\n"), std::pair(Verdict::unproved, Verdict::proved));
}

TEST_F(CommitStamps, StampsOfTwoTimescalesHaveNoSerialOrder) {
  EXPECT_EQ(orders_of("id,stamp,timescale\na,1,one\nb,2,two\n"),
            std::pair(Verdict::unrelated, Verdict::unrelated));
}

TEST_F(CommitStamps, AnIdWithTwoStampsIsAnError) {
  add_file("id,stamp,earliest_ns,latest_ns\na,2,1,2\na,9,1,2\nb,4,3,4\n");
  EXPECT_THAT(check_pair(options, "a", "b").error(), HasSubstr("same id"));
}

TEST_F(CommitStamps, ACheckOfStampsSpeaksOnlyOfTheSerialOrder) {
  EXPECT_EQ(outcome_of("stamp\n9\n6\n"), "0/0/1");
  EXPECT_THAT(to_text(findings),
              AllOf(HasSubstr("stamp is 0.000003 ms below"), Not(HasSubstr("came at least"))));
  EXPECT_EQ(outcome_of("stamp\n6\n9\n(2 rows)\n"), "1/0/0");
  EXPECT_THAT(to_text(findings), AllOf(HasSubstr("The serial order of the stamps is proved"),
                                       Not(HasSubstr("The order is"))));
}

}  // namespace
}  // namespace sc::ledger

#include "judge/severity.h"

#include <gtest/gtest.h>

#include <vector>

#include "judge/report.h"

namespace sc::lab {
namespace {

TEST(Severity, OnlyAFiniteWidthOrADeadlineIsAMissedLimit) {
  EXPECT_EQ(severity_of("headline_half_width_ms = 4.25, but the run had 4.6"), Severity::limit);
  EXPECT_EQ(severity_of("max_recovery_s = 3, but the run had 3.2"), Severity::limit);
  EXPECT_EQ(severity_of("final_half_width_ms = 5, but the run had inf"), Severity::outage);
  EXPECT_EQ(severity_of("a limit was broken: no answer against 1.400 ms"), Severity::outage);
  EXPECT_EQ(severity_of("reads refused with no fault in force = 2"), Severity::outage);
  EXPECT_EQ(severity_of("order_violations = 1; first: h1"), Severity::wrong);
  EXPECT_EQ(severity_of("a check that is yet to be written"), Severity::wrong);
}

TEST(Severity, TheWorstFailureGivesTheExitStatus) {
  Report report;
  EXPECT_EQ(publish(report, ""), 0);
  report.failures.emplace_back("max_half_width_ms = 5, but the run had 6");
  EXPECT_EQ(publish(report, ""), 1);
  report.failures.emplace_back("lost_changes = 1; first: s4");
  report.failures.emplace_back("not settled at the end: nobody steers");
  EXPECT_EQ(publish(report, ""), 4);
}

}  // namespace
}  // namespace sc::lab

#include "scenario/recording.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scenario/scenario.h"
#include "support/basics.h"

namespace sc::lab {
namespace {

using testing::HasSubstr;

const std::string kHeader = "site,machine,server,sent_us,out_us,back_us\n";

TEST(Recording, GivesTheNearestExchangeAndRepeats) {
  const Recording recording = test::must(Recording::parse(
      kHeader + "0,3,0,1700,2,20\n0,3,0,1100,1,10\n0,3,1,1000,0,0\n0,3,1,1999,0,0"));
  for (const Duration lap : {0ms, 1ms, 7ms}) {
    EXPECT_EQ(recording.at(0, 0, 0, lap).out, 1us);
    EXPECT_EQ(recording.at(0, 0, 0, lap + 399us).back, 10us);
    EXPECT_EQ(recording.at(0, 0, 0, lap + 401us).back, 20us);
    EXPECT_EQ(recording.at(0, 0, 0, lap + 899us).out, 2us);
    EXPECT_EQ(recording.at(0, 0, 0, lap + 901us).out, 1us);
  }
}

TEST(Recording, ReadsAFileAsSpreadsheetsSaveIt) {
  for (const char* text : {
           "\xEF\xBB\xBFsite,machine,server,sent_us,out_us,back_us\r\n\r\n,,,,,\r\n0,0,0,0,5,6\r\n",
           "\n\"Back_us\", OUT_US,note,site,machine,server,sent_us\n\"6\", 5,x,0,0,0,0",
           "site,machine,server,sent_us,out_us,back_us\r0,0,0,0,5,6\r",
       }) {
    EXPECT_EQ(test::must(Recording::parse(text)).at(0, 0, 0, 0s), (Recording::Delays{5us, 6us}));
  }
}

TEST(Recording, AScenarioNamesWhatIsWrongWithItsTrace) {
  const test::TempFolder folder;
  const auto scenario = folder.write("a.toml", R"(duration_s = 1
    site = [{name = "a", servers = 2, hosts = 1}]
    machines = {trace = "hosts.csv"})");
  const auto error_with = [&](const std::string& text) {
    folder.write("hosts.csv", text);
    return test::error_of(load_scenario(scenario));
  };
  EXPECT_THAT(test::error_of(load_scenario(scenario)), HasSubstr("hosts.csv"));
  EXPECT_THAT(error_with(kHeader), HasSubstr("no exchanges"));
  EXPECT_THAT(error_with("site;machine\n"), HasSubstr("line 1: no column is named site"));
  EXPECT_THAT(error_with(kHeader + "\n0,0,0,0,-1,1"), HasSubstr("line 3: out_us is \"-1\""));
  EXPECT_THAT(error_with(kHeader + "0,0,0,0,1.5,1"), HasSubstr("not a whole number"));
  EXPECT_THAT(error_with(kHeader + "0,0,0,0,1"), HasSubstr("back_us is \"\""));
  EXPECT_THAT(error_with(kHeader + "1,0,0,0,1,1"), HasSubstr("no site 0"));
  EXPECT_THAT(error_with(kHeader + "0,4,0,0,1,1"), HasSubstr("never asked server 1"));
  EXPECT_EQ(error_with(kHeader + "0,4,0,0,1,1\n0,4,1,0,1,1"), "(no error)");
}

}  // namespace
}  // namespace sc::lab

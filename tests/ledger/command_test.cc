#include "fixture.h"
#include "support/programs.h"

namespace sc::ledger {
namespace {

using Command = LedgerFiles;

TEST_F(Command, UnrelatedStampsAreNeverAllowed) {
  add_file("id,earliest_ns,latest_ns,clock\na,1,2,one\nb,3,4,two\n");
  const std::string& file = options.paths[0];
  EXPECT_EQ(test::spanclock({"order", file}).code, 0);
  EXPECT_EQ(test::spanclock({"order", "--timescale-field", "clock", "--allow-unproved", file}).code,
            3);
  const test::Ran pair =
      test::spanclock({"order", file, "--timescale-field=clock", "--json", "--pair", "a", "b"});
  EXPECT_EQ(pair.code, 3);
  EXPECT_EQ(pair.json()["order"], "unrelated");
}

TEST_F(Command, EachDoubtfulOptionTakesOneFile) {
  add_file("host,from_ns,to_ns\nh1,0,9\n");
  add_file(R"({"host":"h2","from_ns":4,"to_ns":9})");
  add_file("host,earliest_ns,latest_ns\nh1,1,2\nh2,3,4\n");
  const auto& paths = options.paths;
  const test::Ran ran = test::spanclock(
      {"order", "--json", "--doubtful", paths[0], "--doubtful", paths[1], paths[2]});
  EXPECT_EQ(ran.code, 3) << ran;
  EXPECT_EQ(ran.json()["doubtful"], 2);
}

}  // namespace
}  // namespace sc::ledger

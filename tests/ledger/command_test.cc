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
  add_file("host,kind,from_ns,to_ns\nh1,,0,9\nh1,clear,10,20\nh2,clear,0,3\n");
  add_file(R"({"host":"h2","from_ns":4,"to_ns":9})");
  add_file("host,earliest_ns,latest_ns\nh1,1,2\nh2,3,4\n");
  const auto& paths = options.paths;
  const test::Ran ran = test::spanclock(
      {"order", "--json", "--doubtful", paths[0], "--doubtful", paths[1], paths[2]});
  EXPECT_EQ(ran.code, 3) << ran;
  EXPECT_EQ(ran.json()["doubtful"], 2);
}

// An event that can't be judged could hide a contradiction.
TEST_F(Command, UnlistedEventsAreNeverAllowed) {
  add_file("host,kind,from_ns,to_ns\nh1,clear,0,9\n");
  add_file("id,host,earliest_ns,latest_ns\na,h1,3,4\nb,h2,1,2\n");
  const auto& paths = options.paths;
  const test::Ran all =
      test::spanclock({"order", "--allow-unproved", "--doubtful", paths[0], paths[1]});
  EXPECT_EQ(all.code, 3) << all;
  const test::Ran pair = test::spanclock(
      {"order", "--allow-unproved", "--doubtful", paths[0], paths[1], "--pair", "a", "b"});
  EXPECT_EQ(pair.code, 3) << pair;
  for (const std::string& said : {all.out, pair.out})
    EXPECT_THAT(said, testing::HasSubstr("list of doubtful windows may be incomplete"));
}

// Reading it for the windows would leave nothing of the ledger's second file.
TEST_F(Command, StandardInputIsNotReadTwice) {
  add_file("host,earliest_ns,latest_ns\nh1,1,2\nh2,3,4\n");
  options.paths.emplace_back("-");
  options.doubtful_paths = {"-"};
  EXPECT_THAT(outcome(), testing::HasSubstr("only once"));
}

// The cause's host has the wider span, so its stamp is above that of the effect.
TEST_F(Command, StampsAloneDoNotPutAnEffectBeforeItsCause) {
  add_file("id,seq,stamp\ncause,1,1800000000004000000\neffect,2,1800000000001000000\n");
  const std::string& file = options.paths[0];
  const test::Ran pair = test::spanclock(
      {"order", file, "--stamp-field=stamp", "--json", "--pair", "effect", "cause"});
  EXPECT_EQ(pair.code, 3);
  EXPECT_EQ(pair.json()["order"], "uncertain");
  EXPECT_EQ(pair.json()["serial_order"], "before");
  const test::Ran all = test::spanclock({"order", file, "--stamp-field=stamp", "--json"});
  EXPECT_EQ(all.code, 1);
  EXPECT_EQ(all.json()["judged"], "serial_order");
}

TEST_F(Command, TheZerosOfAFailedReadAreNoTime) {
  add_file("id,earliest_ns,latest_ns\na,0,0\nb,1800000000000000000,1800000000000000009\n");
  for (std::vector<std::string> words : std::vector<std::vector<std::string>>{
           {}, {"--pair", "a", "b"}, {"--stamp-field", "latest_ns"}}) {
    words.insert(words.begin(), {"order", options.paths[0]});
    const test::Ran ran = test::spanclock(words);
    EXPECT_EQ(ran.code, 2) << ran;
    EXPECT_THAT(ran.err, testing::HasSubstr("/0:2: this event's span or stamp is zero"));
  }
}

}  // namespace
}  // namespace sc::ledger

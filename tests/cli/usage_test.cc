// Arguments and files that are wrong.

#include "checks.h"

namespace sc::test {
namespace {

TEST(Usage, EveryCommandHasHelp) {
  const std::vector<Words> commands{{},
                                    {"init"},
                                    {"cluster", "up"},
                                    {"key", "issue"},
                                    {"key", "rotate"},
                                    {"key", "list"},
                                    {"now"},
                                    {"wait"},
                                    {"why"},
                                    {"health"},
                                    {"metrics"},
                                    {"status"},
                                    {"member", "add"},
                                    {"member", "remove"},
                                    {"member", "list"},
                                    {"steer", "transfer"},
                                    {"settings", "show"},
                                    {"settings", "set"},
                                    {"recover"}};
  for (Words words : commands) {
    std::string usage = "Usage: spanclock";
    for (const std::string& word : words) usage += ' ' + word;
    words.emplace_back("--help");
    EXPECT_TRUE(ended(spanclock(words), 0, usage));
  }
  EXPECT_TRUE(ended(spanclock({"--version"}), 0, "spanclock "));
}

TEST(Usage, BadArgumentsExitWithTwoAndNameTheCause) {
  const TempFolder folder;
  const std::string dir = folder / "new";
  const std::vector<std::pair<Words, const char*>> cases{
      {{}, "Usage: spanclock"},
      {{"member"}, "remove"},
      {{"stauts"}, "stauts"},
      {{"status", "--jsno"}, "--jsno"},
      {{"status", "--timeout", "nan"}, "not a number"},
      {{"status", "--timeout", "-1"}, "not a number"},
      {{"status", "--config", dir}, "No such file"},
      {{"member", "remove"}, "name"},
      {{"member", "add", "s9", "--site", "a", "--config", dir}, "--address"},
      {{"settings", "set"}, "name a setting"},
      {{"settings", "set", "--floor", "a,b"}, "SITE,SITE,MS"},
      {{"settings", "set", "--place", "a,91,0"}, "from -90 to 90"},
      {{"wait", "soon"}, "not a number"},
      {{"wait", "--", "soon"}, "not a number"},
      {{"wait", "5", "--ready"}, "excludes"},
      {{"now", "--remote", "--config", dir}, "No such file"},
      {{"metrics", "--serve", "--listen", "nowhere"}, "--listen"},
      {{"key", "rotate", "twice", "--dir", dir}, "retire"},
      {{"key", "list", "--dir", dir}, "cluster.keys"},
      {{"cluster", "up"}, "--dir"},
      {{"cluster", "up", "--dir", ""}, "--dir"},
      {{"cluster", "up", "--dir", dir, "--servers", "0"}, "from 1 to 256"},
      {{"cluster", "up", "--dir", dir, "--servers", "257"}, "from 1 to 256"},
      {{"cluster", "up", "--dir", dir, "--servers", "2.5"}, "--servers"},
      {{"cluster", "up", "--dir", dir, "--hosts", "-1"}, "--hosts"},
      {{"cluster", "up", "--dir", dir, "--drift-ppm", "1e9"}, "--drift-ppm"}};
  for (const auto& [words, cause] : cases) EXPECT_TRUE(ended(spanclock(words), 2, cause));
  EXPECT_FALSE(exists(Path(dir)));
}

TEST(Usage, AMissingPageIsARefusalWithItsPath) {
  const TempFolder folder;
  const std::string page = folder / "page";
  const Ran now = spanclock({"now", "--json", "--page", page});
  EXPECT_TRUE(ended(now, 1, page));
  EXPECT_EQ(now.out, "");
  EXPECT_TRUE(ended(spanclock({"why", "--page", page}), 1, page));
  EXPECT_TRUE(ended(spanclock({"health", "--page", page}), 4, page));
  EXPECT_TRUE(ended(spanclock({"wait", "--timeout", "0.05", "--page", page}), 3, page));
  EXPECT_TRUE(ended(spanclock({"metrics", "--page", page}), 0, "spanclock_host_readable 0\n"));
}

TEST(Usage, NamesCannotSteerTheTerminal) {
  const Ran ran = spanclock({"now", "--page", "/nowhere/\x1b[2J"});
  EXPECT_TRUE(ended(ran, 1, R"(\x1b[2J)"));
  EXPECT_THAT(ran.err, Not(HasSubstr("\x1b")));
}

}  // namespace
}  // namespace sc::test

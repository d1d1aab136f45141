// The files beside admin.toml: what commands have seen, and the folder from `init`.

#include "checks.h"
#include "platform/config/layout.h"
#include "programs/cli/founding_record.h"
#include "protocol/quorum/io.h"

namespace sc::test {
namespace {

TEST(Seen, ThatIsDamagedStopsAWordThatRestsOnItAndIsLeftAsItIs) {
  TestCluster cluster({.servers = 1});
  lower_feature_level(cluster);
  const Path seen = cluster.dir() / "admin.toml.seen";
  must(replace_file(seen, as_bytes(""), Sync::none));
  EXPECT_TRUE(ended(cluster.admin({"status"}), 0, "admin.toml.seen can't be kept"));
  EXPECT_TRUE(ended(cluster.admin({"found"}), 2, "delete it"));
  EXPECT_TRUE(
      ended(cluster.admin({"recover", "--no-host-survived", "--trust-wall-clocks", "--yes"}), 2,
            "delete it"));
  EXPECT_EQ(must(read_file(seen)), "");
  remove(seen);
  EXPECT_TRUE(
      ended(cluster.admin({"recover", "--no-host-survived", "--trust-wall-clocks", "--yes"}), 0));
  EXPECT_EQ(cluster.admin({"found"}).err, "");
}

TEST(Seen, IsKeptBesideADamagedLatestWhichIsWrittenAnew) {
  const TestCluster cluster({.servers = 1});
  const Path seen = cluster.dir() / "admin.toml.seen";
  const Path latest = cluster.dir() / "admin.toml.latest";
  remove(seen);
  must(replace_file(latest, as_bytes("saved = "), Sync::none));
  EXPECT_TRUE(ended(cluster.admin({"member", "list"}), 0, "admin.toml.latest"));
  EXPECT_TRUE(exists(seen));
  EXPECT_EQ(cluster.admin({"member", "list"}).err, "");
}

TEST(Seen, ThatIsDamagedLeavesStraysKnownByLatest) {
  const TestCluster cluster({.servers = 1});
  const Path latest = cluster.dir() / "admin.toml.latest";
  ASSERT_TRUE(ended(cluster.admin({"member", "list"}), 0));
  std::string text = must(read_file(latest));
  text.replace(text.find("addresses"), std::string::npos,
               "addresses = [\"127.0.0.1:1\"]\nsaved = 99\nbranch = 1\n");
  for (const Path& file : {latest, cluster.dir() / "admin.toml.vouched"})
    must(replace_file(file, as_bytes(text), Sync::none));
  must(replace_file(cluster.dir() / "admin.toml.seen", as_bytes(""), Sync::none));
  EXPECT_TRUE(ended(cluster.admin({"member", "list"}), 3, "only strays answer"));
}

// Gives the file another last change, and keeps its addresses.
void set_change(const Path& file, std::string_view change) {
  std::string text = must(read_file(file));
  text.replace(text.find("saved ="), std::string::npos, change);
  must(replace_file(file, as_bytes(text), Sync::none));
}

TEST(Seen, TakesNoEarlierChangeFromAnOlderCommandUntilLatestIsDeleted) {
  const TestCluster cluster({.servers = 1});
  const Path latest = cluster.dir() / "admin.toml.latest";
  const Path copy = cluster.dir() / "admin.toml.vouched";
  ASSERT_TRUE(ended(cluster.admin({"member", "list"}), 0));
  set_change(copy, "saved = 901\nbranch = 900\n");
  EXPECT_TRUE(ended(cluster.admin({"member", "list"}), 0, "lack change 901"));
  set_change(copy, "saved = 901\nbranch = 900\n");
  remove(latest);
  EXPECT_EQ(cluster.admin({"member", "list"}).err, "");
}

TEST(Seen, TellsStraysByAnOlderCommandsChangeOnALaterBranch) {
  const TestCluster cluster({.servers = 1});
  const Path latest = cluster.dir() / "admin.toml.latest";
  ASSERT_TRUE(ended(cluster.admin({"member", "list"}), 0));
  std::string text = must(read_file(latest));
  text.replace(text.find("addresses"), std::string::npos,
               "addresses = [\"127.0.0.1:1\"]\nsaved = 14\nbranch = 900\n");
  must(replace_file(latest, as_bytes(text), Sync::none));
  EXPECT_TRUE(ended(cluster.admin({"member", "list"}), 3, "only strays answer"));
}

TEST(Seen, TellsOfALostChangeUntilRecoverIsRun) {
  const TestCluster cluster({.servers = 1});
  ASSERT_TRUE(ended(cluster.admin({"member", "list"}), 0));
  for (const char* file : {"admin.toml.latest", "admin.toml.vouched"})
    set_change(cluster.dir() / file, "saved = 7\nbranch = 1\n");
  EXPECT_TRUE(ended(cluster.admin({"status"}), 0, "lack change 7"));
  EXPECT_TRUE(ended(cluster.admin({"settings", "set", "--poll-ms", "150"}), 0, "lack change 7"));
  EXPECT_TRUE(ended(cluster.admin({"recover"}), 0, "lack change 7"));
  EXPECT_EQ(cluster.admin({"member", "list"}).err, "");
}

TEST(Seen, ThatCannotBeWrittenIsReported) {
  const TestCluster cluster({.servers = 1});
  remove(cluster.dir() / "admin.toml.seen");
  create_directory(cluster.dir() / "admin.toml.seen.new");
  EXPECT_TRUE(ended(cluster.admin({"member", "list"}), 0, "admin.toml.seen can't be kept"));
}

TEST(Seen, ThatCannotBeWrittenStopsAWordThatRestsOnItButNoRepeatOfFound) {
  TestCluster cluster({.servers = 1});
  lower_feature_level(cluster);
  create_directory(cluster.dir() / "admin.toml.seen.new");
  EXPECT_TRUE(
      ended(cluster.admin({"recover", "--no-host-survived", "--trust-wall-clocks", "--yes"}), 1,
            "nothing was done"));
  cluster.kill("s1");
  cluster.up();
  EXPECT_TRUE(ended(cluster.admin({"found"}), 0));
}

TEST(FoundingRecord, LeavesTheFolderOfAServerThatIsNoMember) {
  const TestCluster cluster({.servers = 4});
  const Layout layout(cluster.dir());
  const Path spare = state_file(layout.data_dir("gone"));
  Roster first{1};
  first.members.push_back({"gone", "a", Address::v4(1, 7340), Address::v4(1, 7340)});
  const Bytes record =
      founding_record(must(load_server_keys(layout.cluster_keys())).cluster, first);
  must(make_folder(spare.parent_path()));
  must(replace_file(spare, record, Sync::none));
  ASSERT_TRUE(ended(cluster.admin({"member", "remove", "s4", "--timeout", "60"}), 0));
  EXPECT_FALSE(exists(spare));
  EXPECT_EQ(must(read_file(layout.founding_record())), as_text(record));
  EXPECT_TRUE(exists(state_file(layout.data_dir("s4"))));  // a server has written that one
}

TEST(FoundingRecord, IsFoundThroughALinkToTheConfiguration) {
  const TestCluster cluster({.servers = 1});
  const Path link = cluster.dir() / "etc" / "admin.toml";
  must(make_folder(link.parent_path()));
  create_symlink(cluster.dir() / "admin.toml", link);
  EXPECT_TRUE(equivalent(cli::layout_beside(link).folder(), cluster.dir()));
}

}  // namespace
}  // namespace sc::test

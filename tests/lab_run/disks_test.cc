#include "run/disks.h"

#include <gtest/gtest.h>

#include "platform/os/process.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

class Disk : public testing::Test {
 protected:
  Disk() { EXPECT_TRUE(make_folder(state.parent_path())); }

  void store(std::string_view text) {
    ASSERT_TRUE(replace_file(state, as_bytes(text), Sync::none));
  }
  std::string after(DiskFate fate) {
    EXPECT_TRUE(disks.impose(0, fate));
    return read_file(state).value_or("(no file)");
  }
  // `sync FILE` makes one fsync.
  int sync_as(NodeId server) {
    const SpawnOptions options{.output = "/dev/null", .environment = disks.environment(server)};
    return Child::spawn({"sync", state}, options).value().wait().code;
  }

  Scenario scenario = parse_scenario(R"(name = "disks"
                        duration_s = 1
                        site = [{name = "a", servers = 2, hosts = 1}])",
                                     "disks.toml")
                          .value();
  std::unique_ptr<Workspace> workspace = Workspace::create({}).value();
  Testbed testbed{scenario, *workspace};
  Disks disks = Disks::open(testbed, DISK_SHIM).value();
  FilePath state = state_file(testbed.layout().data_dir("s1"));
};

TEST_F(Disk, ComesBackKeptOldOrEmpty) {
  store("at the start");
  ASSERT_TRUE(disks.take_copies());
  store("later");
  EXPECT_EQ(after(DiskFate::kept), "later");
  EXPECT_EQ(after(DiskFate::old), "at the start");
  EXPECT_EQ(after(DiskFate::empty), "(no file)");
  EXPECT_EQ(after(DiskFate::old), "at the start");
}

TEST_F(Disk, ComesBackTornOrCorrupt) {
  const std::string whole(100, 'x');
  store(whole);
  const std::string torn = after(DiskFate::torn);
  EXPECT_LT(torn.size(), whole.size());
  EXPECT_TRUE(whole.starts_with(torn));
  store(whole);
  const std::string corrupt = after(DiskFate::corrupt);
  EXPECT_EQ(corrupt.size(), whole.size());
  EXPECT_NE(corrupt, whole);
}

TEST_F(Disk, IsSlowOrBrokenForOneServerAlone) {
  store("record");
  disks.switches(0).fsync_ns = Duration{300ms}.count();
  const Duration began = true_now();
  EXPECT_EQ(sync_as(0), 0);
  EXPECT_GE(true_now() - began, 290ms);

  disks.switches(0).fsync_ns = 0;
  disks.switches(0).broken = true;
  EXPECT_NE(sync_as(0), 0);
  EXPECT_EQ(sync_as(1), 0);
  EXPECT_EQ(disks.fsyncs(), 3);
}

}  // namespace
}  // namespace sc::lab

#include "platform/os/server_mark.h"

#include <sys/fsuid.h>
#include <unistd.h>

#include <gtest/gtest.h>

#include "platform/os/entropy.h"
#include "support/basics.h"

namespace sc::test {
namespace {

TEST(ServerMark, LastsAsLongAsItsDescriptor) {
  const uint64_t cluster = random_u64();
  Fd mark = mark_server(cluster);
  EXPECT_EQ(server_runs_here(cluster, "/"), true);
  EXPECT_EQ(server_runs_here(cluster + 1, "/"), false);
  mark = Fd();
  EXPECT_EQ(server_runs_here(cluster, "/"), false);
}

TEST(ServerMark, OfAnotherUserCountsOnlyIfThatOneHasTheServersFolder) {
  constexpr uid_t kNobody = 65534;
  const TempFolder folder;
  if (chown(folder.path().c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "this takes root";
  const uint64_t cluster = random_u64();
  const int own = setfsuid(kNobody);  // which owns new sockets
  const Fd mark = mark_server(cluster);
  setfsuid(own);
  EXPECT_EQ(server_runs_here(cluster, "/"), false);
  EXPECT_EQ(server_runs_here(cluster, folder.path()), true);
  const Fd own_mark = mark_server(cluster);
  EXPECT_EQ(server_runs_here(cluster, "/"), true) << "the other user's mark does not hide it";
}

}  // namespace
}  // namespace sc::test

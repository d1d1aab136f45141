// The view of the fleet, with real servers and agents.

#include "checks.h"
#include "platform/clock/software_clocks.h"
#include "platform/config/key_files.h"
#include "platform/config/layout.h"
#include "support/http_client.h"

namespace sc::test {
namespace {

Ran with(const Path& config, Words words) {
  words.insert(words.end(), {"--config", config});
  return spanclock(words);
}

TEST(ReadOnlyKey, LooksAndChangesNothing) {
  const TestCluster cluster;
  const Layout layout(cluster.dir());
  ASSERT_TRUE(ended(spanclock({"key", "read-only", "--dir", cluster.dir()}), 0, "Wrote"));
  const Path config = layout.read_only_config();
  EXPECT_TRUE(eventually([&] { return with(config, {"status", "--check"}).code == 0; }));
  EXPECT_TRUE(ended(with(config, {"hosts"}), 0, "No host is in trouble"));
  EXPECT_TRUE(ended(with(config, {"member", "list"}), 0, "s3"));
  EXPECT_EQ(with(config, {"settings", "show"}).code, 0);
  EXPECT_TRUE(ended(with(config, {"member", "wait-to-stop", "s1"}), 0, "may stop"));
  EXPECT_TRUE(ended(spanclock({"key", "list", "--dir", cluster.dir()}), 0, "read-only.keys"));

  const Words change{"settings", "set", "--poll-ms", "777"};
  for (const Words& words : {change, {"steer", "transfer"}, {"hosts", "--forget-silent"}})
    EXPECT_TRUE(ended(with(config, words), 1, "this key is read-only"));

  // Servers refuse as well, should a command not know that its key is read-only.
  AdminKeys relabelled = must(load_admin_keys(layout.read_only_keys()));
  relabelled.read_only = false;
  must(write_keys(layout.read_only_keys(), relabelled));
  Words briefly = change;
  briefly.insert(briefly.end(), {"--timeout", "2"});
  EXPECT_EQ(with(config, briefly).code, 3);
  EXPECT_THAT(cluster.admin({"settings", "show"}).out, testing::Not(testing::HasSubstr("777")));
}

}  // namespace
}  // namespace sc::test

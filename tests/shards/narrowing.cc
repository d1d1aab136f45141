// A snapshot must hold a local commit that ended before it began, even if the region's span has
// narrowed since, as after an outage. Only the local commit's wait sees to that. While widths are
// steady, the converted bounds reach past the commit's stamp anyway.

#include <future>
#include <iostream>

#include "shard.h"

namespace {

using namespace std::chrono_literals;

bool snapshot_holds_the_commit() {
  const spanclk::FakeClock cluster(spanclk::Time{1s}, 1ms);
  const spanclk::FakeClock region = cluster.add_scope(spanclk::Scope::site, "east", -3ms, 20ms);
  shards::Shard shard(cluster, region);
  auto commit = std::async(std::launch::async, [&] {
    auto from = shard.lock("ann");
    auto to = shard.lock("bob");
    shard.commit_local(from, to, 5);
  });
  while (commit.wait_for(1ms) != std::future_status::ready) cluster.advance(5ms);

  region.widen(100us);
  const std::string token = shard.global_stamp().text;
  cluster.advance(3ms);  // the snapshot's own wait
  const auto balance = shard.read_at("bob", token);
  return balance && balance->amount == 5;
}

}  // namespace

// If the committing thread stalls, the clock may pass its stamp with no wait. So it tries again.
int main() try {
  for (int tries = 0; tries < 20; ++tries) {
    if (snapshot_holds_the_commit()) continue;
    std::cout << "a snapshot lacks an earlier commit\n";
    return 1;
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}

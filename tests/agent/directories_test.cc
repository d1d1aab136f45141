// The two sizes of a request for a directory.

#include "site.h"

namespace sc::test {
namespace {

TEST(Directories, PassTheNarrowestPath) {
  World world;
  world.add_servers("a", 20);
  world.add_servers("b", 3);
  for (FakeServer& server : world.servers) server.largest_request = kLargestDatagram;
  world.on_reply = [](const World::Packet& reply) {
    EXPECT_LE(reply.bytes.size(), kLargestDatagram);
  };
  world.add_hosts("a", 5);
  world.run(1s);
  EXPECT_TRUE(healthy(world.run(1s)));
}

}  // namespace
}  // namespace sc::test

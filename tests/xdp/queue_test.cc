#include <gtest/gtest.h>

#include "platform/xdp/port.h"
#include "rig/network.h"

namespace sc::test {
namespace {

// A reader that never sleeps returns frames while the kernel is still busy handing them over.
TEST(XdpQueue, AReaderThatKeepsUpGetsEveryDatagramOnceAndInOrder) {
  if (const auto why = Network::forbidden()) GTEST_SKIP() << *why;
  constexpr uint64_t kDatagrams = 500'000;
  constexpr uint64_t kMostAhead = 128;
  const Network network(1);
  const Interface near = must(Interface::find(Network::peer(0)));
  Flow flow{.from_link = near.link_address,
            .from = Address::v4(Network::kHosts, 1),
            .to = Network::address(0)};
  XdpPort port;
  network.within(0, [&] {
    flow.to_link = must(Interface::find(Network::kInterface)).link_address;
    port = must(XdpPort::open(Network::kInterface, flow.to));
  });

  std::atomic<uint64_t> taken = 0;
  const std::jthread sender(
      [&, queue = must(XdpQueue::open(near, 0))](const std::stop_token& stop) mutable {
        for (uint64_t sent = 0; !stop.stop_requested(); queue.flush()) {
          if (sent < taken + kMostAhead && queue.stage(flow, encode(std::array<uint64_t, 8>{sent})))
            ++sent;
        }
      });
  // A starved machine gets less far.
  const auto end = std::chrono::steady_clock::now() + 3s;
  while (taken < kDatagrams && std::chrono::steady_clock::now() < end) {
    for (const Received& datagram : port.queues[0].receive()) {
      ASSERT_EQ(decode<uint64_t>(datagram.bytes.first(8)), taken++);
    }
  }
  EXPECT_TRUE(taken >= kDatagrams || wait_readable(port.queues[0].fd(), kPatience));
}

}  // namespace
}  // namespace sc::test

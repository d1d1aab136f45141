#include <csignal>
#include <thread>

#include "protocol/sync/ticket.h"
#include "rig/load.h"
#include "running_cluster.h"

namespace sc::test {
namespace {

class Flood : public RunningCluster {
 protected:
  void SetUp() override {
    bring_up({.servers = 1, .adjust = [](ServerConfig& config) { config.reply_threads = 1; }});
    keys = load_host_keys(rig->layout().host_keys(Rig::kSite)).value();
  }

  ClusterTime time() { return rig->ask(0, keys).value_or(HostReply{}).time(); }

  // Whether a request is answered that comes when `flood` has filled a stopped server's queue.
  bool outlasts(const Bytes& request, const std::vector<Bytes>& flood) {
    const Address& server = rig->member(0).address;
    LoadSource source = LoadSource::open(server, 4, flood).value();
    const UdpSocket host = UdpSocket::open(kAnyAddress).value();
    rig->process(0).signal(SIGSTOP);
    source.send(server, 50'000);
    host.send(server, request);
    rig->process(0).signal(SIGCONT);
    wait_readable(host.fd(), 300ms);
    ReceiveBuffer buffer(1);
    return !host.receive(buffer).empty();
  }

  HostKeys keys;
};

TEST_F(Flood, ATicketGetsARequestPastJunkLoadAndReplays) {
  std::vector<Bytes> captured(2000);
  const ClusterTime then = time();
  for (uint64_t n = 0; n < captured.size(); ++n)
    captured[n] = seal_request({.nonce = n}, keys, then);
  std::this_thread::sleep_for(2 * kTicketPeriod);

  for (const auto& flood :
       {garbage(keys.cluster, 1000), valid_requests({keys}, id_of(Rig::kSite), 1000), captured}) {
    for (const Listing listing : {Listing::none, Listing::hosts_site}) {
      EXPECT_TRUE(eventually(
          [&] { return outlasts(seal_request({.listing = listing}, keys, time()), flood); }));
    }
    EXPECT_TRUE(eventually([&] { return !outlasts(seal_request({}, keys), flood); }))
        << "the flood fills no queue";
  }
}

TEST_F(Flood, AStaleTicketIsAnsweredWhileThereIsRoom) {
  const UdpSocket host = UdpSocket::open(kAnyAddress).value();
  ReceiveBuffer buffer(1);
  EXPECT_TRUE(eventually([&] {
    host.send(rig->member(0).address, seal_request({}, keys, time() - 1h));
    return !host.receive(buffer).empty();
  }));
}

}  // namespace
}  // namespace sc::test

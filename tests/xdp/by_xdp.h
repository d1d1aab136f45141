#pragma once

// Real servers with an `xdp_interface`, each in a network namespace.

#include <sys/wait.h>

#include "platform/config/key_files.h"
#include "rig/network.h"
#include "running_cluster.h"
#include "support/http_client.h"
#include "support/programs.h"

namespace sc::test {

inline constexpr unsigned kQueues = 3;  // for the rig's two reply threads
inline constexpr uint16_t kHttpPort = 7342;

class ByXdp : public RunningCluster {
 protected:
  void SetUp() override {
    if (const auto why = Network::forbidden()) GTEST_SKIP() << *why;
  }

  RigOptions connect(size_t servers, const std::function<void(ServerConfig&)>& adjust = {},
                     bool ipv6 = false) {
    network.emplace(servers, kQueues);
    return network->host({.adjust =
                              [adjust](ServerConfig& config) {
                                config.xdp_interface = Network::kInterface;
                                config.http = Address{.port = kHttpPort};
                                if (adjust) adjust(config);
                              }},
                         ipv6);
  }

  std::string shell_in(size_t server, const std::string& script) {
    std::string output;
    network->within(server, [&] { output = Network::shell(script); });
    return output;
  }

  static uint64_t count(size_t server, std::string_view name) {
    const Address http{Network::address(server).ip, kHttpPort};
    const std::string text = http_get(fmt::format("http://{}/metrics", http.text())).body;
    const size_t at = text.find(fmt::format("\nspanclock_server_{}_total", name));
    if (at == std::string::npos) throw std::runtime_error("no such count in:\n" + text);
    return std::stoull(text.substr(text.find(' ', at)));
  }

  // Sockets would give the same answers, so the count is what shows the way that they took.
  void expect_all_to_serve_by_xdp() {
    expect_all_to_serve();
    for (size_t server = 0; server < rig->size(); ++server) {
      const uint64_t before = count(server, "xdp_requests");
      EXPECT_TRUE(eventually(
          [&] { return rig->serves(server) && count(server, "xdp_requests") > before; }));
    }
  }

  void pause(size_t server) {
    rig->process(server).signal(SIGSTOP);
    siginfo_t info{};
    ASSERT_EQ(waitid(P_PID, rig->process(server).pid(), &info, WSTOPPED), 0);
  }

  // Of three servers. `expect_all_back` follows the end of each fault.
  void kill_pause_and_cut_off_the_steerer(const std::function<void()>& expect_all_back) {
    const auto expect_a_successor = [&](size_t lost) {
      EXPECT_TRUE(eventually([&] { return steerer() != lost && rig->serves((lost + 1) % 3); }));
      EXPECT_FALSE(rig->serves(lost));
    };
    size_t lost = steerer();
    rig->kill(lost);
    expect_a_successor(lost);
    rig->start(lost);
    expect_all_back();

    pause(lost = steerer());
    expect_a_successor(lost);
    rig->process(lost).signal(SIGCONT);
    expect_all_back();

    lost = steerer();
    Network::shell(fmt::format("ip link set {} down", Network::peer(lost)));
    expect_a_successor(lost);
    Network::shell(fmt::format("ip link set {} up", Network::peer(lost)));
    expect_all_back();
  }

  HostKeys keys() { return host_keys_of(rig->keys(), 1); }
  Bytes request() { return seal_request({.site = id_of(Rig::kSite)}, keys()); }

  // The payload of the next datagram, or nothing.
  static Bytes next(const UdpSocket& socket, Duration patience = kPatience) {
    ReceiveBuffer buffer(1);
    wait_readable(socket.fd(), patience);
    const auto got = socket.receive(buffer);
    return got.empty() ? Bytes{} : Bytes(got[0].bytes.begin(), got[0].bytes.end());
  }

  // Whether a socket at `address`, in the first server's namespace, gets a request unchanged.
  bool reaches_a_socket(const Address& address) {
    std::optional<UdpSocket> other;
    network->within(0, [&] { other = must(UdpSocket::open(address)); });
    must(UdpSocket::open(kAnyAddress)).send(address, request());
    return next(*other) == request();
  }

  std::optional<Network> network;
};

}  // namespace sc::test

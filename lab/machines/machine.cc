#include "machines/machine.h"

#include <cmath>
#include <random>
#include <thread>

#include "base/random.h"
#include "config/node_config.h"
#include "machines/checker.h"
#include "machines/hosts.h"
#include "os/resolve.h"
#include "os/signals.h"
#include "os/udp.h"
#include "run/true_clock.h"
#include "wire/codec.h"

namespace sc::lab {
namespace {

constexpr Duration kTick = 5ms;
constexpr Duration kChainEvery = 20ms;
constexpr int64_t kLeastReadsPerSecond = 10;

// Chains carry no key: they belong to the test, and a false one can only make it fail.
struct Chain {
  uint64_t era = 0;
  ClusterTime highest;

  void fields(auto& visit) { visit(era, highest); }
};

std::discrete_distribution<size_t> zipf_over(size_t hosts, double exponent) {
  std::vector<double> weights;
  for (size_t rank = 1; rank <= hosts; ++rank) weights.push_back(std::pow(rank, -exponent));
  return {weights.begin(), weights.end()};
}

class MachineLoad {
 public:
  MachineLoad(const MachineOptions& options, MachineHosts& hosts, const Era& era, UdpSocket socket,
              std::vector<Address> peers)
      : options_(options),
        hosts_(hosts),
        era_(era.id),
        checker_(era),
        socket_(std::move(socket)),
        peers_(std::move(peers)),
        busiest_(zipf_over(options.hosts, options.zipf)) {}

  MachineRecord run(const Signals& stop) {
    const auto first = std::chrono::ceil<std::chrono::seconds>(read_clock(CLOCK_REALTIME));
    std::this_thread::sleep_for(first - read_clock(CLOCK_REALTIME));
    origin_ = true_now();
    hosts_.new_requests();
    MachineRecord& record = checker_.record();
    record.first_second = first.count();
    while (record.seconds.size() < options_.seconds && !stop.next()) {
      const Duration elapsed = true_now() - origin_;
      if (elapsed >= std::chrono::seconds{record.seconds.size() + 1}) {
        checker_.end_second(hosts_.new_requests());
        continue;
      }
      take_chains();
      read_until(elapsed);
      if (elapsed >= next_chain_) send_chain(elapsed);
      wait_readable(socket_.fd(), kTick);
    }
    return record;
  }

 private:
  void read(size_t host) {
    const Duration began = true_now() - origin_;
    const auto span = hosts_.read(host);
    checker_.on_read(began, true_now() - origin_, span);
  }

  void read_until(Duration elapsed) {
    const double seconds = to_seconds(elapsed);
    const auto watches = static_cast<uint64_t>(seconds * kLeastReadsPerSecond * options_.hosts);
    const auto stamps = static_cast<uint64_t>(seconds * options_.stamps_per_s);
    for (; watched_ < watches; ++watched_) read(watched_ % options_.hosts);
    for (; stamped_ < stamps; ++stamped_) read(busiest_(random_));
  }

  void take_chains() {
    for (const Received& packet : socket_.receive(buffer_)) {
      const auto chain = decode<Chain>(packet.bytes);
      if (!chain || chain->era != era_) continue;
      checker_.on_chain(chain->highest);
      read(random_.below(options_.hosts));
    }
  }

  void send_chain(Duration elapsed) {
    next_chain_ = elapsed + kChainEvery;
    if (peers_.empty()) return;
    read(random_.below(options_.hosts));
    socket_.send(peers_[random_.below(peers_.size())], encode(Chain{era_, checker_.highest()}));
  }

  const MachineOptions& options_;
  MachineHosts& hosts_;
  uint64_t era_;
  MachineChecker checker_;
  UdpSocket socket_;
  ReceiveBuffer buffer_{16};
  std::vector<Address> peers_;
  Random random_{std::random_device{}()};
  std::discrete_distribution<size_t> busiest_;
  Duration origin_{};
  Duration next_chain_{};
  uint64_t watched_ = 0;
  uint64_t stamped_ = 0;
};

}  // namespace

Result<MachineRecord> run_machine(const MachineOptions& options) {
  const auto config = load_agent_config(options.config);
  if (!config) return tl::unexpected(config.error());
  std::vector<Address> peers;
  for (const std::string& peer : options.peers) {
    const auto found = resolve(peer);
    if (!found) return tl::unexpected(found.error());
    peers.push_back(found->front());
  }
  auto socket = resolve(options.listen).and_then([](const auto& found) {
    return UdpSocket::open(found.front());
  });
  if (!socket) return tl::unexpected(socket.error());

  MachineHosts hosts;
  const auto era = hosts.start(options);
  if (!era) return tl::unexpected(era.error());
  const Signals stop{SIGINT, SIGTERM};
  MachineRecord record =
      MachineLoad(options, hosts, *era, std::move(*socket), std::move(peers)).run(stop);
  record.site = config->site;
  record.hosts = options.hosts;
  return record;
}

}  // namespace sc::lab

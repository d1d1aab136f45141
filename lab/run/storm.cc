#include "run/storm.h"

#include <netinet/in.h>

#include <algorithm>

#include "platform/os/entropy.h"
#include "protocol/sync/messages.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kTick = 1ms;
constexpr Duration kLongestBacklog = 10ms;
constexpr Duration kRenewRequestAfter = 200ms;  // so that it follows a rotation of the keys
constexpr double kRequestsPerThread = 100'000;
constexpr size_t kBatch = 64;

Bytes new_request(const Testbed& testbed) {
  const auto keys = load_host_keys(testbed.layout().host_keys(testbed.site_name(0)));
  return keys ? seal_request({.nonce = random_u64(), .host = random_u64()}, *keys) : Bytes{};
}

}  // namespace

Storm::Storm(const Testbed& testbed, const Addresses& addresses)
    : testbed_(testbed), addresses_(addresses), rates_(testbed.first_host()) {}

Result<> Storm::set_rate(NodeId server, double requests_per_s) {
  rates_[server] = requests_per_s;
  return threads_.empty() ? start() : Result<>{};
}

Result<> Storm::start() {
  double most = 0;
  for (const Fault& fault : testbed_.scenario().faults) most = std::max(most, fault.requests_per_s);
  const unsigned threads = std::min(1 + static_cast<unsigned>(most / kRequestsPerThread),
                                    testbed_.placement().cores_for(Work::agents));
  for (unsigned n = 0; n < threads; ++n) {
    auto opened = UdpSocket::open(Address::v4(INADDR_LOOPBACK, 0), {.receive_bytes = 4 << 20});
    if (!opened) return tl::unexpected(opened.error());
    threads_.emplace_back(
        [this, threads, socket = std::move(*opened)](const std::stop_token& stop) {
          testbed_.placement().enter(threads == 1 ? Work::lab : Work::agents);
          set_up_thread("storm", testbed_.placement().nice(Work::lab));
          blow(stop, socket, 1.0 / threads);
        });
  }
  return {};
}

void Storm::blow(const std::stop_token& stop, const UdpSocket& socket, double share) {
  ReceiveBuffer replies(kBatch);
  std::vector<double> owed(rates_.size());
  std::vector<Sending> batch;
  Bytes request;
  Duration renewed{};
  for (Duration last = true_now(); !stop.stop_requested();) {
    std::this_thread::sleep_for(last + kTick - true_now());
    const Duration elapsed = true_now() - last;
    last += elapsed;
    if (last > renewed + kRenewRequestAfter) {
      request = new_request(testbed_);
      renewed = last;
    }
    batch.clear();
    for (NodeId server = 0; server < rates_.size(); ++server) {
      const double rate = rates_[server] * share;
      asked_ += rate * to_seconds(elapsed);
      owed[server] += rate * to_seconds(std::min(elapsed, kLongestBacklog));
      const auto due = static_cast<size_t>(owed[server]);
      owed[server] -= static_cast<double>(due);
      batch.insert(batch.end(), due, {addresses_.lan(server), request});
    }
    sent_ += socket.send(batch);
    while (const size_t count = socket.receive(replies).size()) answered_ += count;
  }
}

Storm::Counts Storm::stop() {
  threads_.clear();
  return {static_cast<uint64_t>(asked_), sent_, answered_};
}

}  // namespace sc::lab

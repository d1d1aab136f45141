// Tells three real servers the cards of many hosts, and times `spanclock hosts --json`.
// Usage: fleet_bench [HOSTS]

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>

#include "common/base/random.h"
#include "common/base/version.h"
#include "platform/config/key_files.h"
#include "platform/os/udp.h"
#include "rig/rig.h"
#include "support/programs.h"

namespace sc::test {
namespace {

constexpr size_t kBurst = 64;
constexpr size_t kRuns = 5;

// Every host tells every server. The first `wide` of them are in trouble.
void send_cards(const Rig& rig, size_t hosts, size_t wide) {
  const HostKeys keys = host_keys_of(rig.keys(), 1);
  const UdpSocket socket = must(UdpSocket::open(Address::v4(0x7f000001, 0)));
  for (size_t n = 0; n < hosts; ++n) {
    HostRequest request{.nonce = n, .host = n + 1, .site = id_of(Rig::kSite)};
    request.era = {1, 100, 150, 250ms};
    request.times.cluster() = {kClusterScope, Span{}.padded(1ms)};
    request.card = {.id = Random(n)(),
                    .name = fmt::format("gateway-{:07}.example.com", n),
                    .site = Rig::kSite,
                    .version = std::string(version()),
                    .newest_key = keys.ring.front().generation,
                    .poll_ms = 60'000,  // so that one card lasts the whole run
                    .syncing = true,
                    .wide = n < wide,
                    .run = 1,
                    .serial = 1,
                    .half_width = 1ms};
    const Bytes packet = seal_request(request, keys);
    for (size_t server = 0; server < rig.size(); ++server)
      socket.send(rig.member(server).address, packet);
    if (n % kBurst == 0) std::this_thread::sleep_for(1ms);
  }
}

void measure(const Rig& rig, size_t hosts, size_t wide) {
  send_cards(rig, hosts, wide);
  std::this_thread::sleep_for(1s);
  std::vector<double> seconds;
  size_t listed = 0;
  while (seconds.size() < kRuns) {
    const auto start = std::chrono::steady_clock::now();
    const Ran ran = spanclock({"hosts", "--json", "--config", rig.layout().admin_config()});
    seconds.push_back(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
    listed = ran.json().at("hosts").size();
  }
  std::ranges::sort(seconds);
  fmt::print("{} hosts, {} in trouble, {} listed: median {:.3f} s, slowest {:.3f} s\n", hosts, wide,
             listed, seconds[kRuns / 2], seconds.back());
}

void run_with(size_t hosts) {
  Rig rig(
      {.software_clocks = false, .adjust = [](ServerConfig& config) { config.reply_threads = 1; }});
  rig.start_all();
  if (!eventually([&] { return rig.all_serve(); }))
    throw std::runtime_error("no server gives time");
  const uint64_t before = rig.resident(0);
  const auto epoch = [&] { return rig.administer(Look{}).value().epoch(); };
  const Epoch first_epoch = epoch();
  measure(rig, hosts, 0);
  fmt::print("a server holds {} bytes for each host\n", (rig.resident(0) - before) * 1024 / hosts);
  measure(rig, hosts, std::min<size_t>(hosts, 200));
  measure(rig, hosts, std::min<size_t>(hosts, 20'000));
  fmt::print("the steerer {}\n", epoch() == first_epoch ? "stayed in office" : "CHANGED");
}

}  // namespace
}  // namespace sc::test

int main(int argc, char** argv) {
  try {
    sc::test::run_with(argc > 1 ? std::max(std::stoul(std::span(argv, argc)[1]), 1UL) : 20'000);
    return 0;
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}

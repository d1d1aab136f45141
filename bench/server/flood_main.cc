// Floods the steerer and the anchor of a five-server cluster, each server on one core, while real
// agents sync. It fails on a takeover, a host past 5 ms, reads out of order or growing memory.

#include <spanclock/spanclock.h>

#include <CLI/CLI.hpp>

#include "common/wire/codec.h"
#include "pressure.h"
#include "rig/rig.h"

namespace sc::test {
namespace {

constexpr unsigned kServers = 5;
constexpr size_t kHosts = 50;
constexpr uint64_t kMostGrowthKb = 1024;

struct Flood {
  bool at_steerer = false;  // or else at the anchor
  bool at_control = false;  // or else at the hosts' port
  bool valid = false;
};

// Real agents, read through the library.
class Hosts {
 public:
  explicit Hosts(const Rig& rig) {
    AgentConfig config = load_agent_config(rig.layout().agent_config(Rig::kSite)).value();
    for (size_t n = 0; n < kHosts; ++n) {
      const Path file = rig.memory() / fmt::format("h{}.toml", n);
      config.page = Path{file}.replace_extension("page");
      check(write_config(file, config, Sync::none).has_value(), "an agent's file can be written");
      agents_.push_back(
          Child::spawn({AGENT, "--config", file}, {.output = rig.memory() / "agents.log"}).value());
      spanclock* clock = nullptr;
      check(eventually([&] { return spanclock_open(config.page.c_str(), &clock) == 0; }),
            "an agent makes its page");
      clocks_.emplace_back(clock, spanclock_close);
      check(spanclock_wait_ready(clock, Duration{30s}.count()) == 0, "an agent syncs");
    }
  }

  // Reads each in turn. Returns the largest half-width; a refusal or a wrong order is the largest.
  Duration widest() {
    Duration widest{};
    for (const auto& clock : clocks_) {
      spanclock_span span{};
      if (spanclock_now(clock.get(), &span) != 0 || span.latest_ns < passed_)
        return Duration::max();
      passed_ = std::max(passed_, span.earliest_ns);
      widest = std::max(widest, Duration{(span.latest_ns - span.earliest_ns) / 2});
    }
    return widest;
  }

 private:
  std::vector<Child> agents_;
  std::vector<std::unique_ptr<spanclock, decltype(&spanclock_close)>> clocks_;
  int64_t passed_ = 0;
};

Traffic traffic_of(const Flood& flood, const ServerKeys& keys) {
  if (!flood.valid) return {garbage(keys.cluster, 4096), [](ByteView) { return false; }};
  if (!flood.at_control) return host_traffic(keys, id_of(Rig::kSite), 20'000);
  Traffic traffic{.is_right = [keys](ByteView reply) {
    return open_sealed(reply, Channel::admin_reply, keys.cluster, keys.admin).has_value();
  }};
  for (uint64_t nonce = 0; nonce < 4096; ++nonce) {
    traffic.datagrams.push_back(seal(Channel::admin_request, keys.cluster, keys.admin.front(),
                                     encode(AdminRequest{nonce, AskStatus{}})));
  }
  return traffic;
}

const Member* anchor_in(const ClusterView& view) { return view.anchor_of(id_of(Rig::kSite)); }

ClusterView settled_view(const Rig& rig) {
  ClusterView view;
  check(eventually([&] {
          view = rig.administer(Look{}).value_or(ClusterView{});
          return view.statuses.size() == kServers && view.steerer() && anchor_in(view);
        }),
        "every server answers, and the cluster has a steerer and an anchor");
  return view;
}

bool survives(const Flood& flood, Rig& rig, Hosts& hosts, unsigned senders, Duration length) {
  const ClusterView before = settled_view(rig);
  const Member& anchor = *anchor_in(before);
  const Member& target = flood.at_steerer ? *before.steerer() : anchor;
  const uint64_t memory = rig.resident(rig.index_of(target.id()));
  Duration widest{};
  const Throughput result =
      Pressure(flood.at_control ? target.address.control() : target.address,
               traffic_of(flood, rig.keys()), {kServers + 1, senders})
          .during([&] { keep_doing([&] { widest = std::max(widest, hosts.widest()); }, length); });
  std::this_thread::sleep_for(200ms);  // or the next flood's ports may get this one's last replies
  const ClusterView after = settled_view(rig);
  const uint64_t memory_after = rig.resident(rig.index_of(target.id()));
  const Epoch takeovers = after.epoch() - before.epoch();
  const bool same_anchor = *anchor_in(after) == anchor;
  fmt::print("{:<9}{:<9}{:<8}{:>10.0f}{:>10.0f}{:>6}{:>10}  {:<8}{:>10.3f}{:>7} ->{:>5}\n",
             flood.at_steerer ? "steerer" : "anchor", flood.at_control ? "control" : "hosts",
             flood.valid ? "valid" : "garbage", result.offered, result.answered, result.wrong,
             takeovers, same_anchor ? "kept" : "changed", widest / 1.0ms, memory, memory_after);
  std::fflush(stdout);
  return takeovers == 0 && same_anchor && widest < kPromisedHalfWidth && result.wrong == 0 &&
         memory_after <= memory + kMostGrowthKb;
}

int run(int argc, char** argv) {
  std::string server = SPANCLOCK_SERVER;
  unsigned senders = 8;
  unsigned seconds = 10;
  CLI::App app{
      "Floods a cluster's steerer and anchor. It needs six cores more than it has senders."};
  app.add_option("--server", server, "Another build to measure")->check(CLI::ExistingFile);
  app.add_option("--senders", senders, "Threads that flood")->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds, "Of each flood")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  raise_file_limit();

  Rig rig({.servers = kServers,
           .program = server,
           .software_clocks = false,
           .adjust = [](ServerConfig& config) { config.reply_threads = 1; }});
  for (unsigned n = 0; n < kServers; ++n) on_cores({n}, [&] { rig.start(n); });
  rig.found();
  check(eventually([&] { return rig.all_serve(); }), "the cluster comes up");
  std::optional<Hosts> hosts;
  on_cores({kServers}, [&] { hosts.emplace(rig); });

  fmt::print(
      "target   port     traffic  offered/s replies/s wrong takeovers  anchor   widest ms  memory, "
      "kB\n");
  bool passed = true;
  for (unsigned kind = 0; kind < 8; ++kind) {
    const Flood flood{kind < 4, kind % 4 >= 2, kind % 2 == 0};
    passed = hosts && survives(flood, rig, *hosts, senders, seconds * 1s) && passed;
  }
  fmt::print("{}\n", passed ? "passed" : "FAILED");
  return passed ? 0 : 1;
}

}  // namespace
}  // namespace sc::test

int main(int argc, char** argv) try {
  return sc::test::run(argc, argv);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}

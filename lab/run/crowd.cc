#include "run/crowd.h"

#include <algorithm>

#include "platform/config/key_files.h"
#include "platform/os/seeds.h"
#include "run/lan.h"
#include "run/veth.h"
#include "scenario/targets.h"

namespace sc::lab {
namespace {

constexpr size_t kFewestHostsPerThread = 5000;
// The judge takes all threads' reads under one lock, so a large crowd is watched more slowly.
constexpr double kMostWatchesPerSecond = 2e6;

bool may_hit_hosts(const Fault& fault) {
  using Kind = Target::Kind;
  const Kind kind = fault.target.kind;
  return (kind == Kind::hosts || kind == Kind::site || kind == Kind::rack || kind == Kind::frozen ||
          kind == Kind::steerer_site) &&
         !hits_only_servers(fault.action);
}

Result<CrowdSite> site_of(const Testbed& testbed, const std::string& name) {
  auto config = load_agent_config(testbed.layout().agent_config(name));
  if (!config) return tl::unexpected(config.error());
  const auto seeds = SeedList::of(config->seeds);
  if (!seeds) return tl::unexpected(seeds.error());
  return load_server_keys(testbed.layout().cluster_keys()).map([&](const ServerKeys& keys) {
    return CrowdSite{*config, seeds->addresses(), keys};
  });
}

}  // namespace

std::optional<std::string> Crowd::obstacle(const Scenario& scenario) {
  for (const Fault& fault : scenario.faults) {
    if (may_hit_hosts(fault) || fault.action == Action::isolate || is_partial(fault.action) ||
        fault.action == Action::rotate_keys) {
      return fmt::format("the {} at {:g} s, which would have to change hosts",
                         name_of(fault.action), to_seconds(fault.at));
    }
  }
  if (scenario.clocks.pattern == DriftPattern::flip) return "clocks that flip";
  if (scenario.load.scopes) return "stamps in scopes";
  const auto filtered = [](const Site& site) {
    return site.lan.loss > 0 && !has_relayed_lan(site);
  };
  if (std::ranges::any_of(scenario.sites, filtered)) return "loss in a site on loopback";
  return std::nullopt;
}

Crowd::Crowd(const Testbed& testbed)
    : testbed_(testbed),
      watch_period_(std::max(kWatchPeriod, scaled(1s, static_cast<double>(testbed.all_hosts()) /
                                                          kMostWatchesPerSecond))) {}

// A thread may be waiting in the judge for another to finish.
Crowd::~Crowd() {
  for (const auto& thread : threads_) thread->request_stop();
}

Result<std::unique_ptr<Crowd>> Crowd::open(const Testbed& testbed, const Addresses& addresses) {
  std::unique_ptr<Crowd> crowd(new Crowd(testbed));
  const size_t cores = testbed.placement().cores_for(Work::agents);
  NodeId first = testbed.first_host();
  for (const Site& site : testbed.scenario().sites) {
    const NodeId end = first + site.hosts;
    const size_t threads = std::min(cores * site.hosts / std::max<size_t>(testbed.all_hosts(), 1),
                                    site.hosts / kFewestHostsPerThread);
    for (size_t left = std::max<size_t>(threads, 1); first < end; --left) {
      auto port = CrowdPort::open(Address::v4(Addresses::lan_ip(first), 0));
      if (!port) return tl::unexpected(port.error());
      const auto hosts = static_cast<NodeId>((end - first) / left);
      crowd->shares_.push_back({first, hosts, std::move(*port)});
      first += hosts;
    }
  }
  for (NodeId server = 0; testbed.by_xdp() && server < testbed.first_host(); ++server) {
    if (auto laid = crowd->lay_cable(server, addresses.lan(server)); !laid)
      return tl::unexpected(laid.error());
  }
  return crowd;
}

Result<> Crowd::lay_cable(NodeId server, const Address& address) {
  const auto ours = std::ranges::equal_range(
      shares_, testbed_.node(server).site, {},
      [this](const Share& share) { return testbed_.node(share.first).site; });
  // Replies are told apart by their queues, so any one address will do.
  const Address hosts = Address::v4(Addresses::lan_ip(testbed_.first_host()), 1);
  if (auto added = add_pair(server, testbed_.first_host(), std::max<size_t>(ours.size(), 1));
      !added)
    return added;
  const auto near = Interface::find(hosts_end(server));
  const auto far = Interface::find(servers_end(server));
  if (!near || !far) return tl::unexpected(near ? far.error() : near.error());
  return XdpPort::open(near->name, hosts).map([&](XdpPort port) {
    for (size_t n = 0; n < ours.size(); ++n) {
      ours[static_cast<ptrdiff_t>(n)].port.add_queue(
          {near->link_address, far->link_address, hosts, address}, std::move(port.queues[n]));
    }
    xdp_ports_.push_back(std::move(port));
  });
}

Result<> Crowd::start() {
  for (Share& share : std::exchange(shares_, {})) {
    auto site = site_of(testbed_, testbed_.site_name(share.first));
    if (!site) return tl::unexpected(site.error());
    threads_.push_back(std::make_unique<CrowdThread>(testbed_, std::move(*site), share.first,
                                                     share.hosts, std::move(share.port)));
  }
  return {};
}

size_t Crowd::unready() const {
  size_t hosts = 0;
  for (const auto& thread : threads_) hosts += thread->unready();
  return hosts;
}

void Crowd::begin(Judge& judge, Duration origin) {
  const Scenario& scenario = testbed_.scenario();
  Random seeds = random_for(scenario.seed, "stamps");
  // Every feed must be open before the first one records.
  std::vector<Stamper> stampers;
  stampers.reserve(threads_.size());
  while (stampers.size() < threads_.size())
    stampers.emplace_back(judge, scenario, origin, Random{seeds()}, watch_period_);
  for (size_t n = 0; n < threads_.size(); ++n)
    threads_[n]->begin(judge, origin, std::move(stampers[n]));
}

void Crowd::stop(Usage& usage) {
  for (const auto& thread : threads_) thread->request_stop();
  Duration hops{};
  for (const auto& thread : threads_) {
    const CrowdThread::Counts counts = thread->join();
    usage.stampers.merge(counts.stamper);
    usage.crowd_cpu += counts.agents_cpu;
    hops += counts.hop;
  }
  usage.host_hop = hops / std::max<ptrdiff_t>(std::ssize(threads_), 1);
  usage.watch_period = watch_period_;
}

}  // namespace sc::lab

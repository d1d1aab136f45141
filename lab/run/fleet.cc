#include "run/fleet.h"

#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

#include "run/lan.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr uint64_t kBytesPerAgent = 2 << 20;  // with the kernel's share, and as much to spare
// Waking a process costs three times what a packed agent does. The rest of a run needs two cores.
constexpr uint64_t kAgentsPerCore = 700;
constexpr uint64_t kAgentsOnTwoCores = 200;
constexpr uint64_t kSparePids = 2000;
constexpr size_t kHostsPerWarden = 500;
constexpr Duration kKeepersLastWords = 30s;

uint64_t number_in(const char* file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? number : UINT64_MAX;
}

std::string last_line(const FilePath& log) {
  std::ifstream file(log);
  std::string last = "(nothing)";
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

}  // namespace

uint32_t fitting_hosts_per_process(size_t hosts, unsigned cores) {
  struct sysinfo machine{};
  sysinfo(&machine);
  rlimit own{};
  getrlimit(RLIMIT_NPROC, &own);
  const uint64_t pids = std::min({number_in("/proc/sys/kernel/pid_max"),
                                  number_in("/sys/fs/cgroup/pids.max"), uint64_t{own.rlim_cur}});
  const uint64_t memory = std::min(uint64_t{machine.totalram} * machine.mem_unit,
                                   number_in("/sys/fs/cgroup/memory.max"));
  if (hosts + machine.procs + std::min(kSparePids, pids / 4) <= pids &&
      hosts <= memory / kBytesPerAgent &&
      hosts <= kAgentsOnTwoCores + (std::max(cores, 2U) - 2) * kAgentsPerCore) {
    return 1;
  }
  return std::clamp<size_t>(hosts / cores / 2, 2, kLargestPack);
}

Fleet::Fleet(const Testbed& testbed, const Disks& disks, Crew& crew, uint32_t hosts_per_process)
    : testbed_(testbed),
      disks_(disks),
      crew_(crew),
      packed_(hosts_per_process > 1),
      block_size_(packed_ ? hosts_per_process : kHostsPerWarden),
      servers_(testbed.first_host()),
      keepers_((testbed.hosts() + block_size_ - 1) / block_size_) {}

// A warden that is killed takes its agents with it too, but leaves it to others to reap them.
Fleet::~Fleet() {
  for (const Process& server : servers_) server.child.signal(SIGKILL);
  for (const Keeper& keeper : keepers_) keeper.child.signal(SIGTERM);
  const Duration deadline = true_now() + kKeepersLastWords;
  for (Keeper& keeper : keepers_) keeper.child.wait_for(deadline - true_now());
}

NodeId Fleet::first_of_block(size_t block) const {
  return std::min<size_t>(testbed_.first_host() + block * block_size_, testbed_.end());
}

const Fleet::Keeper& Fleet::keeper_of(NodeId host) const {
  return keepers_[(host - testbed_.first_host()) / block_size_];
}

HostSlot& Fleet::slot_of(NodeId host) const {
  return keeper_of(host).slots.get()[(host - testbed_.first_host()) % block_size_];
}

void Fleet::order(NodeId host, uint32_t wanted) {
  slot_of(host).wanted = wanted;
  keeper_of(host).child.signal(kSlotSignal);
}

// With autogroups, a session's share of the machine is spread over its runnable threads. Among
// thousands of agents, a server or the relay would lose its core to any other program.
Result<> Fleet::spawn(Process& process, Work work, const std::vector<std::string>& argv,
                      SpawnOptions options) const {
  options.nice = testbed_.placement().nice(work);
  if (testbed_.lans() == Lans::endpoints)
    options.environment.push_back(lan_delays_setting(testbed_.scenario(), testbed_.nodes()));
  options.own_session = testbed_.placement().divided();
  return Child::spawn(argv, options).map([&](Child child) {
    process.child = std::move(child);
    process.up = true;
  });
}

Result<> Fleet::start_keepers() {
  return crew_.for_each(keepers_.size(), [this](size_t block) { return start_keeper(block); });
}

Result<> Fleet::start_keeper(size_t block) {
  const NodeId first = first_of_block(block);
  Block own{testbed_.workspace().memory() / fmt::format("slots-{}", block),
            testbed_.config(first).parent_path(), testbed_.log(first).parent_path()};
  for (NodeId host = first; host < first_of_block(block + 1); ++host) {
    own.hosts.push_back(testbed_.node(host).name);
  }
  std::vector<std::string> argv{sibling_program("spanclock-lab"), packed_ ? "pack" : "warden",
                                own.slot_file, own.config_folder, own.log_folder};
  argv.insert(argv.end(), own.hosts.begin(), own.hosts.end());
  return own.map_slots().and_then([&](std::shared_ptr<HostSlot> slots) {
    keepers_[block].slots = std::move(slots);
    testbed_.placement().enter(Work::agents);
    return spawn(keepers_[block], Work::agents, argv, {.output = testbed_.log(first)});
  });
}

Result<> Fleet::start(std::span<const NodeId> nodes) {
  std::vector<NodeId> servers;
  for (const NodeId node : nodes) {
    if (is_server(node)) {
      servers.push_back(node);
    } else {
      order(node, ++host_starts_);
    }
  }
  return crew_.for_each(servers.size(), [&](size_t n) {
    const NodeId server = servers[n];
    testbed_.placement().enter_server(server);
    return spawn(servers_[server], Work::servers,
                 {sibling_program("spanclock-server"), "--config", testbed_.config(server)},
                 {.output = testbed_.log(server), .environment = disks_.environment(server)});
  });
}

void Fleet::kill(NodeId node) {
  if (!is_server(node)) {
    order(node, HostSlot::kDown);
  } else if (Process& server = servers_[node]; std::exchange(server.up, false)) {
    server.past_cpu += cpu_time(server.child.pid());
    server.child.signal(SIGKILL);
  }
}

void Fleet::await_end(NodeId server) { servers_[server].child.wait(); }

void Fleet::set_paused(NodeId node, bool paused) {
  if (is_server(node)) {
    servers_[node].child.signal(paused ? SIGSTOP : SIGCONT);
  } else if (is_up(node)) {
    const uint32_t run = slot_of(node).wanted & ~HostSlot::kPaused;
    order(node, paused ? run | HostSlot::kPaused : run);
  }
}

void Fleet::reload_keys(NodeId node) {
  if (is_server(node)) {
    servers_[node].child.signal(SIGHUP);
  } else {
    slot_of(node).keys_changed = true;
    keeper_of(node).child.signal(kSlotSignal);
  }
}

bool Fleet::is_up(NodeId node) const {
  return is_server(node) ? servers_[node].up : slot_of(node).wanted != HostSlot::kDown;
}

std::optional<pid_t> Fleet::process_of(NodeId node) const {
  if (!is_up(node)) return std::nullopt;
  if (is_server(node)) return servers_[node].child.pid();
  const HostSlot& slot = slot_of(node);
  const pid_t process = slot.done == slot.wanted ? slot.process.load() : 0;
  return process != 0 ? std::optional{process} : std::nullopt;
}

std::string Fleet::obituary(NodeId node, int exit_code) const {
  const bool signalled = exit_code > 128;
  return fmt::format("{} ended by itself, with {} {}; its log ends: {}", testbed_.node(node).name,
                     signalled ? "signal" : "exit code", signalled ? exit_code - 128 : exit_code,
                     last_line(testbed_.log(node)));
}

std::vector<std::string> Fleet::reap() {
  std::vector<std::string> deaths;
  const auto collect = [&](Process& process, NodeId node) {
    const auto exit = process.child.poll();
    if (exit && std::exchange(process.up, false)) deaths.push_back(obituary(node, exit->code));
  };
  if (ended_child()) {
    for (NodeId server = 0; server < servers_.size(); ++server) collect(servers_[server], server);
    for (size_t n = 0; n < keepers_.size(); ++n) collect(keepers_[n], first_of_block(n));
  }
  for (NodeId host = testbed_.first_host(); host < testbed_.end(); ++host) {
    std::atomic<int>& code = slot_of(host).exit_code;
    if (code != 0) deaths.push_back(obituary(host, code.exchange(0) - 1));
  }
  return deaths;
}

size_t Fleet::processes() const {
  const auto has_run = [](const Process& server) { return server.child.pid() != 0; };
  return std::ranges::count_if(servers_, has_run) + (packed_ ? keepers_.size() : testbed_.hosts());
}

CpuTimes Fleet::cpu_times() const {
  const auto used_by = [](const Process& process) {
    return process.past_cpu + (process.up ? cpu_time(process.child.pid()) : 0ns);
  };
  CpuTimes times;
  for (const Process& server : servers_) times.servers += used_by(server);
  if (packed_) {
    for (const Keeper& pack : keepers_) times.agents += used_by(pack);
    return times;
  }
  for (NodeId host = testbed_.first_host(); host < testbed_.end(); ++host) {
    times.agents += Duration{slot_of(host).past_cpu_ns} + cpu_time(slot_of(host).process);
  }
  return times;
}

}  // namespace sc::lab

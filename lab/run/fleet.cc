#include "run/fleet.h"

#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

#include "run/shared_array.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr uint64_t kBytesPerAgent = 2 << 20;  // with the kernel's share, and as much to spare
constexpr uint64_t kAgentsPerCore = 1000;     // beyond this, switching between them fills a core
constexpr uint64_t kSparePids = 2000;

uint64_t number_in(const char* file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? number : UINT64_MAX;
}

Duration cpu_time(pid_t pid) {
  clockid_t clock{};
  return clock_getcpuclockid(pid, &clock) == 0 ? read_clock(clock) : 0ns;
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
      hosts <= memory / kBytesPerAgent && hosts <= cores * kAgentsPerCore) {
    return 1;
  }
  return std::clamp<size_t>(hosts / cores / 2, 2, kLargestPack);
}

Fleet::Fleet(const Testbed& testbed, const Disks& disks, Crew& crew, uint32_t hosts_per_process)
    : testbed_(testbed), disks_(disks), crew_(crew), pack_size_(hosts_per_process) {
  for (NodeId first = 0; first < testbed.end(); first += processes_.back().nodes) {
    processes_.push_back(
        {first, is_packed(first) ? std::min(pack_size_, testbed.end() - first) : 1});
  }
}

// All die at once, before the first is waited for.
Fleet::~Fleet() {
  for (const Process& process : processes_) process.child.signal(SIGKILL);
}

size_t Fleet::index_of(NodeId node) const {
  const NodeId servers = testbed_.first_host();
  return node < servers ? node : servers + (node - servers) / pack_size_;
}

PackSlot& Fleet::slot_of(NodeId host) const {
  const Process& pack = processes_[index_of(host)];
  return pack.slots.get()[host - pack.first];
}

void Fleet::order(NodeId host, uint32_t wanted) {
  slot_of(host).wanted = wanted;
  processes_[index_of(host)].child.signal(kPackSignal);
}

FilePath Fleet::slot_file(const Process& pack) const {
  return testbed_.workspace().memory() / ("pack-" + testbed_.node(pack.first).name);
}

Result<> Fleet::spawn(Process& process) const {
  const NodeId id = process.first;
  const bool server = id < testbed_.first_host();
  std::vector<std::string> argv{sibling_program(server ? "spanclock-server" : "spanclock-agent"),
                                "--config"};
  if (is_packed(id)) argv = {sibling_program("spanclock-lab"), "pack", slot_file(process)};
  for (NodeId node = id; node < id + process.nodes; ++node) argv.push_back(testbed_.config(node));
  SpawnOptions options{.output = testbed_.log(id), .nice = server ? 0 : Placement::kAgentNice};
  if (server) options.environment = disks_.environment(id);

  process.child.wait();  // its last run holds the page or the ports until it is gone
  testbed_.placement().enter(server ? Work::servers : Work::agents);
  return Child::spawn(argv, options).map([&](Child&& child) {
    process.child = std::move(child);
    process.up = true;
  });
}

Result<> Fleet::start(std::span<const NodeId> nodes) {
  std::vector<size_t> spawning;
  for (const NodeId node : nodes) {
    Process& process = processes_[index_of(node)];
    const bool needs_process = !is_packed(node) || !process.slots;
    if (is_packed(node) && needs_process) {
      auto slots = map_shared<PackSlot>(slot_file(process), process.nodes);
      if (!slots) return tl::unexpected(slots.error());
      process.slots = *slots;
    }
    if (is_packed(node)) order(node, ++packed_starts_);
    if (!needs_process) continue;
    if (process.child.pid() == 0) ++started_;
    by_pid_.erase(process.child.pid());
    spawning.push_back(index_of(node));
  }
  Result<> done =
      crew_.for_each(spawning.size(), [&](size_t n) { return spawn(processes_[spawning[n]]); });
  for (const size_t index : spawning) by_pid_[processes_[index].child.pid()] = index;
  return done;
}

void Fleet::kill(NodeId node) {
  Process& process = processes_[index_of(node)];
  if (is_packed(node)) {
    order(node, PackSlot::kDown);
  } else if (std::exchange(process.up, false)) {
    process.past_cpu += cpu_time(process.child.pid());
    process.child.signal(SIGKILL);
  }
}

void Fleet::await_end(NodeId server) { processes_[server].child.wait(); }

void Fleet::set_paused(NodeId node, bool paused) {
  if (!is_packed(node)) {
    processes_[index_of(node)].child.signal(paused ? SIGSTOP : SIGCONT);
  } else if (const uint32_t run = slot_of(node).wanted & ~PackSlot::kPaused;
             run != PackSlot::kDown) {
    order(node, paused ? run | PackSlot::kPaused : run);
  }
}

void Fleet::reload_keys(NodeId node) {
  if (is_packed(node)) ++slot_of(node).reloads;
  processes_[index_of(node)].child.signal(is_packed(node) ? kPackSignal : SIGHUP);
}

bool Fleet::is_up(NodeId node) const {
  return processes_[index_of(node)].up &&
         !(is_packed(node) && slot_of(node).wanted == PackSlot::kDown);
}

std::optional<pid_t> Fleet::process_of(NodeId node) const {
  if (!is_up(node) || (is_packed(node) && slot_of(node).done != slot_of(node).wanted)) return {};
  return processes_[index_of(node)].child.pid();
}

std::vector<std::string> Fleet::reap() {
  std::vector<std::string> deaths;
  while (const auto pid = ended_child()) {
    const auto entry = by_pid_.extract(*pid);
    if (!entry) break;  // not one of ours
    Process& process = processes_[entry.mapped()];
    const Exit exit = process.child.wait();
    if (!std::exchange(process.up, false)) continue;
    deaths.push_back(fmt::format(
        "{} ended by itself, with {} {}; its log ends: {}", testbed_.node(process.first).name,
        exit.signal != 0 ? "signal" : "exit code", exit.signal != 0 ? exit.signal : exit.code,
        last_line(testbed_.log(process.first))));
  }
  return deaths;
}

CpuTimes Fleet::cpu_times() const {
  CpuTimes times;
  for (const Process& process : processes_) {
    (process.first < testbed_.first_host() ? times.servers : times.agents) +=
        process.past_cpu + (process.up ? cpu_time(process.child.pid()) : 0ns);
  }
  return times;
}

}  // namespace sc::lab

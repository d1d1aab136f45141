#include "run/costs.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr double kCloseEnough = 0.95;
constexpr Duration kTolerableExcess = 100us;
constexpr double kDisturbingShare = 0.1;  // of all cores

double to_us(Duration d) { return to_ms(d) * 1000; }

void note_shortfalls(const Usage& usage, const Scenario& scenario, RunFacts& facts) {
  const double stamps = facts.stamps_per_s.value_or(0);
  if (stamps < kCloseEnough * scenario.load.stamps_per_s) {
    facts.notes.push_back(fmt::format(
        "only {:.0f} of {:.0f} stamps a second were made; on a small machine, try --scale", stamps,
        scenario.load.stamps_per_s));
  }
  if (static_cast<double>(usage.storm.sent) <
      kCloseEnough * static_cast<double>(usage.storm.asked)) {
    facts.notes.push_back(fmt::format("only {} of the storms' {} requests could be sent",
                                      usage.storm.sent, usage.storm.asked));
  }
  if (const Duration late = usage.after.relay.host_excess.median; late > kTolerableExcess) {
    facts.notes.push_back(fmt::format(
        "the relay fell behind, and held hosts' packets {:.2f} ms too long as a rule; try --scale",
        to_ms(late)));
  }
  if (usage.stampers.longest_gap > usage.watch_period + (kLongestReadGap - kWatchPeriod)) {
    facts.notes.push_back(
        fmt::format("the machine was so busy that a host once went unread for "
                    "{:.0f} ms",
                    to_ms(usage.stampers.longest_gap)));
  }
}

// A result may be the machine's doing, and not the product's.
void note_disturbance(const Usage& usage, const Scenario& scenario, RunFacts& facts) {
  const auto foreign = [](const Meters& meters) {
    return meters.machine.busy - meters.machine.lab - meters.cpu.servers - meters.cpu.agents;
  };
  const auto cores = [&](Duration used) {
    return to_seconds(used) / to_seconds(scenario.duration);
  };
  const double others = std::max(0.0, cores(foreign(usage.after) - foreign(usage.before)));
  const double stolen = cores(usage.after.machine.stolen - usage.before.machine.stolen);
  if (others + stolen > kDisturbingShare * usage.after.machine.cores) {
    facts.notes.push_back(fmt::format(
        "the machine was not quiet: other programs took {:.1f} cores, and a hypervisor {:.1f}",
        others, stolen));
  }
}

}  // namespace

MachineTimes MachineTimes::now(const Placement& placement) {
  MachineTimes times{.lab = cpu_time(getpid()), .cores = placement.cores()};
  const Duration tick = Duration{1s} / sysconf(_SC_CLK_TCK);
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // the sum of all cores
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream words(line.substr(3));
    std::array<int64_t, 9> numbers{};
    for (int64_t& number : numbers) words >> number;
    const auto [core, user, nice, system, idle, iowait, irq, softirq, steal] = numbers;
    if (!placement.uses(core)) continue;
    times.busy += tick * (user + nice + system + irq + softirq);
    times.stolen += tick * steal;
  }
  return times;
}

std::string describe_processes(uint32_t hosts_per_process, const Placement& placement) {
  std::string hosts = "each server and each host's agent was a process of its own";
  if (hosts_per_process == 0) {
    hosts = "each server was a process of its own, and the agents ran as a crowd inside the lab";
  } else if (hosts_per_process > 1) {
    hosts = fmt::format("each server was a process of its own, and up to {} real agents shared one",
                        hosts_per_process);
  }
  const std::string confined =
      placement.server_cores() == 0
          ? ""
          : fmt::format("; each server was held to {} of them", placement.server_cores());
  return fmt::format("{}, on {} cores{}", hosts, placement.cores(), confined);
}

void add_usage(const Usage& usage, const Scenario& scenario, RunFacts& facts) {
  const auto per_s = [&](uint64_t count) {
    return static_cast<double>(count) / to_seconds(scenario.duration);
  };
  const Meters& before = usage.before;
  const Meters& after = usage.after;
  facts.stamps_per_s = per_s(usage.stampers.stamps);
  facts.costs = {
      {"server_cpu_s", to_seconds(after.cpu.servers - before.cpu.servers)},
      {"agent_cpu_s", to_seconds(after.cpu.agents - before.cpu.agents + usage.crowd_cpu)},
      {"stamper_cpu_s", to_seconds(usage.stampers.cpu)},
      {"lab_cpu_s",
       to_seconds(after.machine.lab - before.machine.lab - usage.stampers.cpu - usage.crowd_cpu)},
      {"fsyncs_per_s", per_s(after.fsyncs - before.fsyncs)},
      {"wan_control_packets_per_s",
       per_s(after.relay.control_packets - before.relay.control_packets)},
      {"wan_host_packets_per_s", per_s(after.relay.host_packets - before.relay.host_packets)},
      {"wan_dropped_packets", static_cast<double>(after.relay.dropped - before.relay.dropped)},
      {"relay_excess_median_us", to_us(after.relay.control_excess.median)},
      {"relay_excess_p99_us", to_us(after.relay.control_excess.p99)},
      {"relay_host_excess_median_us", to_us(after.relay.host_excess.median)},
      {"relay_host_excess_p99_us", to_us(after.relay.host_excess.p99)},
      {"host_hop_us", to_us(usage.host_hop)},
      {"storm_requests", static_cast<double>(usage.storm.sent)},
      {"storm_replies", static_cast<double>(usage.storm.answered)},
  };
  if (usage.watch_period != kWatchPeriod) {
    facts.notes.push_back(fmt::format("besides its stamps, each host was read every {:.0f} ms",
                                      to_ms(usage.watch_period)));
  }
  note_shortfalls(usage, scenario, facts);
  note_disturbance(usage, scenario, facts);
}

}  // namespace sc::lab

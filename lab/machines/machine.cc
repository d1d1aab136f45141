#include "machines/machine.h"

#include <cmath>
#include <map>
#include <random>
#include <thread>

#include "common/base/random.h"
#include "common/wire/codec.h"
#include "machines/checker.h"
#include "machines/hosts.h"
#include "machines/survey.h"
#include "platform/config/node_config.h"
#include "platform/os/resolve.h"
#include "platform/os/signals.h"
#include "platform/os/udp.h"
#include "run/placement.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kTick = 5ms;
constexpr Duration kChainEvery = 20ms;
constexpr int64_t kLeastReadsPerSecond = 10;

// Chains carry no key: they belong to the test, and a false one can only make it fail.
struct Chain {
  uint64_t era = 0;
  PerScope<ScopeId> scopes;  // 0 where the sender stamps in none
  PerScope<ClusterTime> highest;

  void fields(auto& visit) { visit(era, scopes, highest); }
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
        checkers_{{MachineChecker(era), MachineChecker(era), MachineChecker(era)}},
        socket_(std::move(socket)),
        peers_(std::move(peers)),
        busiest_(zipf_over(options.hosts, options.zipf)) {
    for (const Scope scope : kScopes) {
      if (!options.scopes()[scope].empty()) scopes_.push_back(scope);
    }
  }

  MachineRecord run(const Signals& stop) {
    const auto first = std::chrono::ceil<std::chrono::seconds>(read_clock(CLOCK_REALTIME));
    for (Duration left{}; (left = first - read_clock(CLOCK_REALTIME)) > 0ns; hosts_.watch_start())
      std::this_thread::sleep_for(std::min(left, MachineHosts::kWatchEvery));
    origin_ = true_now();
    hosts_.new_requests();
    MachineRecord record{.first_second = first.count()};
    while (record.requests.size() < options_.seconds && !stop.next()) {
      const Duration elapsed = true_now() - origin_;
      if (elapsed >= std::chrono::seconds{record.requests.size() + 1}) {
        record.requests.push_back(hosts_.new_requests());
        for (const Scope scope : scopes_) checkers_[scope].end_second();
        if (options_.survey) survey(record.first_second + std::ssize(record.requests));
        continue;
      }
      take_chains();
      read_until(elapsed);
      if (elapsed >= next_chain_) send_chain(elapsed);
      wait_readable(socket_.fd(), finish_waits());
    }
    for (const Scope scope : scopes_) {
      record.scopes[scope] = checkers_[scope].record();
      record.scopes[scope].id = scope_ids_[scope];
    }
    return record;
  }

 private:
  struct CommitWait {
    size_t host = 0;
    Scope scope{};
    ClusterTime stamp;
    Duration began{};
  };

  PerScope<Answer> read(size_t host) {
    const Duration began = true_now() - origin_;
    const PerScope<Answer> answers = hosts_.clock(host).read(scopes_.size() > 1);
    const Duration ended = true_now() - origin_;
    for (const Scope scope : scopes_) {
      checkers_[scope].on_read(began, ended, answers[scope].span);
      if (answers[scope].span) scope_ids_[scope] = answers[scope].scope;
    }
    return answers;
  }

  void stamp(size_t host) {
    const PerScope<Answer> answers = read(host);
    if (random_.fraction() * 100 >= options_.commit_wait_percent) return;
    const Duration now = true_now();
    for (const Scope scope : scopes_) {
      if (const auto& span = answers[scope].span)
        waits_.emplace(now, CommitWait{host, scope, span->latest, now});
    }
  }

  // Returns how long it may sleep. A wait on a host that refuses is given up.
  Duration finish_waits() {
    while (!waits_.empty() && waits_.begin()->first <= true_now()) {
      const CommitWait wait = waits_.extract(waits_.begin()).mapped();
      const auto left = hosts_.clock(wait.host).until_past(wait.scope, wait.stamp);
      if (left == 0ns) {
        checkers_[wait.scope].on_commit_wait(wait.stamp, true_now() - wait.began);
      } else if (left) {
        waits_.emplace(true_now() + *left, wait);
      }
    }
    return waits_.empty() ? kTick : std::clamp(waits_.begin()->first - true_now(), 0ns, kTick);
  }

  void read_until(Duration elapsed) {
    const double seconds = to_seconds(elapsed);
    const auto watches = static_cast<uint64_t>(seconds * kLeastReadsPerSecond * options_.hosts);
    const auto stamps = static_cast<uint64_t>(seconds * options_.stamps_per_s);
    for (; watched_ < watches; ++watched_) read(watched_ % options_.hosts);
    for (; stamped_ < stamps; ++stamped_) stamp(busiest_(random_));
  }

  void survey(int64_t second) {
    const Scope narrowest = scopes_.back();
    std::vector<SurveyedHost> surveyed;
    surveyed.reserve(options_.hosts);
    for (size_t host = 0; host < options_.hosts; ++host) {
      const auto span = read(host)[narrowest].span;
      auto report = hosts_.report(host);
      if (span && report) surveyed.push_back({span->half_width(), std::move(*report)});
    }
    fmt::print("{}", survey_line(std::move(surveyed), narrowest, second));
  }

  void take_chains() {
    for (const Received& packet : socket_.receive(buffer_)) {
      const auto chain = decode<Chain>(packet.bytes);
      if (!chain || chain->era != era_) continue;
      for (const Scope scope : scopes_) {
        if (chain->scopes[scope] != 0 && chain->scopes[scope] == scope_ids_[scope])
          checkers_[scope].on_chain(chain->highest[scope]);
      }
      read(random_.below(options_.hosts));
    }
  }

  void send_chain(Duration elapsed) {
    next_chain_ = elapsed + kChainEvery;
    if (peers_.empty()) return;
    read(random_.below(options_.hosts));
    Chain chain{era_, scope_ids_};
    for (const Scope scope : scopes_) chain.highest[scope] = checkers_[scope].highest();
    socket_.send(peers_[random_.below(peers_.size())], encode(chain));
  }

  const MachineOptions& options_;
  MachineHosts& hosts_;
  uint64_t era_;
  std::vector<Scope> scopes_;  // in which it stamps
  PerScope<ScopeId> scope_ids_;
  PerScope<MachineChecker> checkers_;
  std::multimap<Duration, CommitWait> waits_;  // by when to look again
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
  set_up_thread("machine");
  const Signals stop{SIGINT, SIGTERM};
  MachineRecord record =
      MachineLoad(options, hosts, *era, std::move(*socket), std::move(peers)).run(stop);
  record.site = config->site;
  record.hosts = options.hosts;
  record.widest_at_start = hosts.widest_at_start();
  return record;
}

}  // namespace sc::lab

#include "run/stampers.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <random>

#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kTick = 500us;
// Each host is read once in this time, whatever it stamps. The slack is for a late thread.
constexpr Duration kWatchPeriod = kLongestReadGap * 7 / 10;
constexpr Duration kLongestBacklog = 100ms;  // stamps that are further behind are left out
constexpr Duration kLongestCommitWait = 10s;
constexpr Duration kShortestSleep = 20us;
constexpr double kReadsPerThread = 800'000;

// Counts things that fall due at a steady rate.
class Pace {
 public:
  explicit Pace(double per_s) : per_s_(per_s) {}

  void advance(Duration elapsed) {
    owed_ =
        std::min(owed_ + per_s_ * to_seconds(elapsed), 1 + per_s_ * to_seconds(kLongestBacklog));
  }
  bool take() {
    if (owed_ < 1) return false;
    owed_ -= 1;
    return true;
  }

 private:
  double per_s_;
  double owed_ = 0;
};

// A region that a fault changes or ends owes a host no answer.
PerScope<ScopeId> owed_scopes(const Scenario& scenario, SiteIndex site) {
  PerScope<ScopeId> scopes = stamped_scopes(scenario, site);
  if (std::ranges::count(scenario.faults, Action::regions, &Fault::action) > 0)
    scopes[Scope::region] = 0;
  return scopes;
}

PerScope<std::string> scope_names(const Scenario& scenario, SiteIndex site) {
  const PerScope<ScopeId> scopes = stamped_scopes(scenario, site);
  PerScope<std::string> names;
  if (scopes[Scope::site] != 0) names[Scope::site] = "site";
  for (const Region& region : scenario.settings.regions) {
    if (id_of(region.name) == scopes[Scope::region]) names[Scope::region] = region.name;
  }
  return names;
}

}  // namespace

// One thread, with its share of the hosts. It is an event loop, so commit waits hold up nothing.
class Stampers::Stamper {
 public:
  Stamper(Judge& judge, const Scenario& scenario, Duration origin, Random random)
      : feed_(judge.open_feed()), scenario_(scenario), origin_(origin), random_(random) {}

  void adopt(NodeId id, const Node& node, const HostClock& clock,
             const std::atomic<bool>& powered_off) {
    hosts_.push_back({id, &clock, &powered_off, owed_scopes(scenario_, node.site)});
    weights_.push_back(node.stamps_per_s);
    stamps_per_s_ += node.stamps_per_s;
  }
  double reads_per_s() const { return stamps_per_s_ + watch_per_s(); }

  void run(const std::stop_token& stop) {
    std::discrete_distribution<size_t> draw_host;
    if (stamps_per_s_ > 0) draw_host = {weights_.begin(), weights_.end()};
    Pace stamps(stamps_per_s_);
    Pace watch(watch_per_s());
    RunTime tick{};
    size_t watched = 0;
    while (look_at_clock() < scenario_.duration && !stop.stop_requested()) {
      finish_waits();
      if (now_ >= tick + kTick) {
        stamps.advance(now_ - tick);
        watch.advance(now_ - tick);
        tick = now_;
        while (watch.take()) keep_watch(hosts_[watched++ % hosts_.size()]);
        while (now_ < tick + kTick && stamps.take()) stamp(hosts_[draw_host(random_)]);
        feed_->idle(now_);
      }
      const RunTime wake = std::min(tick + kTick, waits_.empty() ? kEndOfTime : waits_.top().due);
      if (wake - look_at_clock() > kShortestSleep) std::this_thread::sleep_for(wake - now_);
    }
    for (const Host& host : hosts_) {
      counts_.longest_gap = std::max(counts_.longest_gap, scenario_.duration - host.watched);
    }
    feed_.reset();
    counts_.cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
  }

  const Counts& counts() const { return counts_; }

 private:
  struct Host {
    NodeId id = 0;
    const HostClock* clock = nullptr;
    const std::atomic<bool>* powered_off = nullptr;
    PerScope<ScopeId> owed;
    RunTime watched{};
  };
  struct CommitWait {
    RunTime due;
    RunTime began;
    const Host* host = nullptr;
    Scope scope{};
    ClusterTime latest;

    bool operator>(const CommitWait& other) const { return due > other.due; }
  };

  double watch_per_s() const {
    return static_cast<double>(hosts_.size()) / to_seconds(kWatchPeriod);
  }
  RunTime look_at_clock() { return now_ = true_now() - origin_; }

  PerScope<Answer> read(const Host& host) {
    const RunTime began = look_at_clock();
    if (*host.powered_off) return {};
    const PerScope<Answer> answers = host.clock->read(scenario_.load.scopes);
    look_at_clock();
    for (const Scope scope : kScopes) {
      const Answer& answer = answers[scope];
      const Read read{host.id,     began, now_,
                      answer.span, scope, scope == Scope::region ? answer.scope : 0};
      if (host.owed[scope] != 0 || (answer.span && host.clock->handle(scope) != nullptr)) {
        feed_->record(read);
      } else if (answer.span) {
        feed_->record_probe(read);
      }
    }
    return answers;
  }

  void keep_watch(Host& host) {
    read(host);
    counts_.longest_gap = std::max(counts_.longest_gap, now_ - std::exchange(host.watched, now_));
    finish_waits();
  }

  void stamp(const Host& host) {
    const PerScope<Answer> answers = read(host);
    if (!answers.cluster().span) return;
    ++counts_.stamps;
    if (random_.fraction() < scenario_.load.commit_wait) {
      for (const Scope scope : kScopes) {
        if (answers[scope].span && host.clock->handle(scope) != nullptr)
          waits_.push({now_, now_, &host, scope, answers[scope].span->latest});
      }
    }
    finish_waits();
  }

  // A wait on a host that refuses is given up: the refusal is what counts.
  void finish_waits() {
    for (const RunTime until = now_; !waits_.empty() && waits_.top().due <= until;) {
      CommitWait wait = waits_.top();
      waits_.pop();
      if (*wait.host->powered_off) continue;
      const auto left = wait.host->clock->until_past(wait.scope, wait.latest);
      if (!left) continue;
      wait.due = look_at_clock() + *left;
      if (*left == 0ns || wait.due - wait.began > kLongestCommitWait) {
        feed_->record_commit_wait(wait.host->id, wait.due - wait.began, wait.scope);
      } else {
        waits_.push(wait);
      }
    }
  }

  std::unique_ptr<Feed> feed_;
  const Scenario& scenario_;
  Duration origin_;
  Random random_;
  std::vector<Host> hosts_;
  std::vector<double> weights_;
  double stamps_per_s_ = 0;
  std::priority_queue<CommitWait, std::vector<CommitWait>, std::greater<>> waits_;
  RunTime now_{};  // at the last look
  Counts counts_;
};

Stampers::Stampers(const Testbed& testbed)
    : testbed_(testbed), powered_off_(testbed.end()), unready_(testbed.first_host()) {}
Stampers::~Stampers() = default;

size_t Stampers::mappings(const Testbed& testbed) {
  size_t count = 0;
  for (NodeId host = testbed.first_host(); host < testbed.end(); ++host) {
    const PerScope<ScopeId> scopes = stamped_scopes(testbed.scenario(), testbed.node(host).site);
    count += kScopes.size() - std::ranges::count(scopes.all, 0);
  }
  return count;
}

Result<std::unique_ptr<Stampers>> Stampers::open(const Testbed& testbed) {
  std::unique_ptr<Stampers> stampers(new Stampers(testbed));
  for (NodeId host = testbed.first_host(); host < testbed.end(); ++host) {
    auto clock = HostClock::open(testbed.page(host),
                                 scope_names(testbed.scenario(), testbed.node(host).site));
    if (!clock) return tl::unexpected(clock.error());
    stampers->clocks_.push_back(std::move(*clock));
  }
  return stampers;
}

std::optional<NodeId> Stampers::first_unready() {
  while (unready_ < testbed_.end() && clocks_[unready_ - testbed_.first_host()].is_ready())
    ++unready_;
  return unready_ < testbed_.end() ? std::optional{unready_} : std::nullopt;
}

void Stampers::start(Judge& judge, Duration origin) {
  const Scenario& scenario = testbed_.scenario();
  const Placement& placement = testbed_.placement();
  const double reads_per_s =
      scenario.load.stamps_per_s + static_cast<double>(testbed_.hosts()) / to_seconds(kWatchPeriod);
  const unsigned room =
      placement.divided() ? placement.cores_for(Work::stampers) : (placement.cores() + 1) / 2;
  const double spans_per_s = reads_per_s * (scenario.load.scopes ? double{kScopes.size()} : 1);
  const unsigned threads = std::min(1 + static_cast<unsigned>(spans_per_s / kReadsPerThread), room);
  Random seeds = random_for(scenario.seed, "stamps");
  for (unsigned n = 0; n < threads; ++n) {
    stampers_.push_back(std::make_unique<Stamper>(judge, scenario, origin, Random{seeds()}));
  }

  // The busiest hosts first, each to the thread with the least to do.
  std::vector<NodeId> hosts(testbed_.hosts());
  std::iota(hosts.begin(), hosts.end(), testbed_.first_host());
  const auto rate = [&](NodeId host) { return testbed_.node(host).stamps_per_s; };
  std::ranges::sort(hosts, std::greater{}, rate);
  for (const NodeId host : hosts) {
    (*std::ranges::min_element(stampers_, {}, &Stamper::reads_per_s))
        ->adopt(host, testbed_.node(host), clocks_[host - testbed_.first_host()],
                powered_off_[host]);
  }
  for (const auto& stamper : stampers_) {
    threads_.emplace_back([&placement, own = stamper.get()](const std::stop_token& stop) {
      placement.enter(Work::stampers);
      set_up_thread("stamper", placement.nice(Work::stampers));
      own->run(stop);
    });
  }
}

void Stampers::set(const Situation& situation) {
  for (NodeId id = 0; id < powered_off_.size(); ++id)
    powered_off_[id] = !situation.nodes[id].powered;
}

Stampers::Counts Stampers::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  Counts sum;
  for (const auto& stamper : stampers_) {
    sum.stamps += stamper->counts().stamps;
    sum.longest_gap = std::max(sum.longest_gap, stamper->counts().longest_gap);
    sum.cpu += stamper->counts().cpu;
  }
  return sum;
}

}  // namespace sc::lab

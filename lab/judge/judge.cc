#include "judge/judge.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "common/base/vectors.h"
#include "judge/claims.h"
#include "judge/epochs.h"
#include "judge/expectations.h"
#include "judge/hosts.h"
#include "judge/order.h"
#include "judge/timeline.h"
#include "judge/timescales.h"
#include "judge/width_limits.h"

namespace sc::lab {
namespace {

constexpr size_t kBatch = 8192;
constexpr size_t kLongestBacklog = 1U << 21U;  // reads of one feed, 40 bytes each
constexpr Duration kIdleFlush = 20ms;
constexpr size_t kMostFailures = 20;

int64_t second_of(RunTime at) { return std::chrono::floor<std::chrono::seconds>(at).count(); }

CommitWaits commit_waits_of(const Histogram& waits) {
  return {waits.quantile_ms(0.5), waits.quantile_ms(0.99), waits.quantile_ms(0.999)};
}

}  // namespace

struct Judge::State {
  State(const Scenario& scenario_to_judge, const std::vector<Node>& its_nodes)
      : scenario(scenario_to_judge),
        nodes(its_nodes),
        hosts(scenario, nodes),
        timescales(scenario),
        epochs(nodes),
        claims(nodes),
        timelines{{Timeline(scenario), Timeline(scenario), Timeline(scenario)}},
        sample_hosts(scenario.sites.size()) {
    for (NodeId id = 0; id < nodes.size(); ++id) {
      if (nodes[id].is_host()) sample_hosts[nodes[id].site] = id;
    }
    for (size_t i = 0; i < timescales.size(); ++i) {
      orders.emplace_back(
          [this, scope = timescales.kind(i)](const Stamp& blamed, const Stamp& other) {
            on_disorder(scope, blamed, other);
          });
    }
  }

  // All reads that ended before this are judged.
  RunTime watermark() const { return orders.front().watermark(); }

  void on_disorder(Scope scope, const Stamp& blamed, const Stamp& other) {
    if (blamed.exposed) {
      ++exposure.wrong_reads;
      exposure.longest =
          std::max(exposure.longest, blamed.ended - hosts.exposed_since(blamed.host));
      wrong_hosts.insert(blamed.host);
      return;
    }
    disorder.add([&] {
      return fmt::format(
          "{}'s upper bound at {:.6f} s was {} ns below {}'s lower bound at {:.6f} s",
          name_in_scope(nodes[blamed.host], scope), to_seconds(blamed.began),
          (other.span.earliest - blamed.span.latest).count(), nodes[other.host].name,
          to_seconds(other.ended));
    });
  }

  void take(int64_t second, const Tally& tally) {
    for (const Scope scope : kScopes) {
      timelines[scope].add(second, tally.sites[scope]);
      for (const auto& [site, waits] : tally.commit_waits[scope])
        total.commit_waits[scope][site].merge(waits);
    }
    total.closing.merge(tally.closing);
    total.reads += tally.reads;
    total.measured_reads += tally.measured_reads;
    total.exposed_reads += tally.exposed_reads;
    total.healthy_refusals += tally.healthy_refusals;
    total.growth.merge(tally.growth);
    total.overwide.merge(tally.overwide);
    total.strays.merge(tally.strays);
    total.recovery = std::max(total.recovery, tally.recovery);
  }

  void look_for_changes(const std::vector<NodeId>& members) {
    std::erase_if(settled_changes, [&](const std::pair<const NodeId, bool>& change) {
      if (change.second == (std::ranges::count(members, change.first) != 0)) return false;
      lost.add([&] {
        return fmt::format("the {} of {} was acknowledged, but is gone",
                           change.second ? "addition" : "removal", nodes[change.first].name);
      });
      return true;
    });
  }

  void fill_safety(Report& report, const RunFacts& facts) const {
    const auto count = [&](const Violations& found, std::string_view key) {
      if (found.count > 0)
        report.failures.push_back(fmt::format("{} = {}; first: {}", key, found.count, found.first));
      return found.count;
    };
    std::vector<std::string> misrule = epochs.violations();
    std::ranges::reverse_copy(claims.violations(), std::back_inserter(misrule));
    report.order_violations = count(disorder, "order_violations");
    report.growth_violations = count(total.growth, "growth_violations");
    report.overwide_reads = count(total.overwide, "overwide_reads");
    report.epoch_violations =
        count({misrule.size(), misrule.empty() ? "" : misrule.back()}, "epoch_violations");
    count(total.strays, "answers in a scope that the scenario never had");
    report.lost_changes = count(lost, "lost_changes");
    if (!facts.members && !settled_changes.empty())
      report.notes.emplace_back("no steerer was in office at the end, so no change was looked for");
    report.exposure = exposure;
    report.exposure.reads = total.exposed_reads;
    report.exposure.hosts = exposed_hosts.size();
    report.exposure.hosts_wrong = wrong_hosts.size();
    report.exposure.hosts_reported = std::ranges::count_if(
        wrong_hosts, [this](NodeId host) { return doubting_hosts.contains(host); });
  }

  // Returns those of all sites together.
  CommitWaits fill_waits(std::vector<SiteReport>& sites, Scope scope) const {
    Histogram all;
    for (const auto& [site, waits] : total.commit_waits[scope]) {
      sites.at(site).commit_wait = commit_waits_of(waits);
      all.merge(waits);
    }
    return commit_waits_of(all);
  }

  void fill_widths(Report& report) {
    for (Timeline& timeline : timelines.all) timeline.close_before(kEndOfTime);
    timelines.cluster().fill(report, steerer_crashes);
    report.commit_wait = fill_waits(report.sites, Scope::cluster);
    if (!scenario.load.scopes) return;
    for (const Scope scope : {Scope::region, Scope::site}) {
      ScopeReport& added = report.scopes.emplace_back(timelines[scope].widths());
      added.kind = scope;
      added.commit_wait = fill_waits(added.sites, scope);
      std::erase_if(added.sites,
                    [](const SiteReport& site) { return std::isnan(site.half_width.max); });
    }
  }

  const Scenario& scenario;
  const std::vector<Node>& nodes;
  HostCheck hosts;
  const Timescales timescales;

  mutable std::mutex mutex;  // guards all below
  std::condition_variable backlog_shrank;
  std::vector<OrderCheck> orders;  // by timescale; a feed has the same lane in each
  EpochCheck epochs;
  ClaimCheck claims;
  PerScope<Timeline> timelines;
  std::map<KnownWidth, Violations> known_widths;
  Tally total;
  Violations disorder;
  Violations lost;
  Exposure exposure;
  std::set<NodeId> exposed_hosts;
  std::set<NodeId> wrong_hosts;
  std::set<NodeId> doubting_hosts;
  std::vector<std::optional<NodeId>> sample_hosts;  // one of each site
  std::map<NodeId, bool> settled_changes;           // acknowledged, with no later one asked for
  uint64_t acknowledged_changes = 0;
  uint64_t alarms = 0;
  std::vector<FaultReport> faults;
  std::set<const Fault*> fired;
  std::vector<RunTime> steerer_crashes;
  std::vector<std::string> failures;
};

struct Feed::State {
  State(Judge::State& its_judge, Handing handing)
      : judge(its_judge), on_call(handing == Handing::on_call) {
    if (handing == Handing::in_background) courier = std::jthread([this] { carry(); });
  }

  void note(const Read& read) {
    advance(read.began);  // the same call's spans in other scopes may be yet to come
    ++tally.reads;
    if (!read.span) return;
    const bool exposed = judge.hosts.exposed(read);
    tally.exposed_reads += exposed ? 1 : 0;
    if (const auto timescale = judge.timescales.of(read, judge.nodes[read.host].site)) {
      stamps[*timescale].push_back({read.began, read.ended, *read.span, read.host, exposed});
    } else {
      tally.strays.add([&] { return name_in_scope(judge.nodes[read.host], read.scope); });
    }
  }

  void advance(RunTime now) {
    if (now >= second_ends || (tally.reads >= kBatch && !on_call)) {
      flush();
      second_ends = (second_of(now) + 1) * 1s;
    }
    watermark = std::max(watermark, now);
  }

  void flush() {
    if (!courier.joinable()) {
      hand_in_what_waits();
      close_batch();
      closed_is_full = true;
      if (!on_call || watermark == kEndOfTime) hand_in_what_waits();
      return;
    }
    std::unique_lock lock(mutex);
    changed.wait(lock, [this] { return !closed_is_full; });
    close_batch();
    closed_is_full = true;
    changed.notify_one();
  }

  void hand_in_what_waits() {
    if (std::exchange(closed_is_full, false)) hand_in();
  }

  void close_batch() {
    std::swap(tally, closed.tally);
    stamps.swap(closed.stamps);
    closed.second = second_ends / 1s - 1;
    closed.watermark = flushed = watermark;
  }

  void carry() {
    std::unique_lock lock(mutex);
    do {
      changed.wait(lock, [this] { return closed_is_full; });
      hand_in();
      closed_is_full = false;
      changed.notify_one();
    } while (closed.watermark != kEndOfTime);
  }

  void hand_in() {
    std::unique_lock lock(judge.mutex);
    judge.take(closed.second, closed.tally);
    for (size_t i = 0; i < closed.stamps.size(); ++i)
      judge.orders[i].add(lane, closed.stamps[i], closed.watermark);
    for (Timeline& timeline : judge.timelines.all) timeline.close_before(judge.watermark());
    judge.backlog_shrank.notify_all();
    judge.backlog_shrank.wait(lock, [this] {
      size_t backlog = 0;
      for (const OrderCheck& order : judge.orders) backlog += order.backlog(lane);
      return backlog < kLongestBacklog || judge.watermark() >= closed.watermark;
    });
    lock.unlock();
    for (std::vector<Stamp>& handed_in : closed.stamps) handed_in.clear();
    closed.tally = empty_tally(judge.scenario);
  }

  struct Batch {
    Tally tally;
    std::vector<std::vector<Stamp>> stamps;
    int64_t second = 0;
    RunTime watermark{};
  };

  Judge::State& judge;
  bool on_call;
  size_t lane = 0;
  Tally tally = empty_tally(judge.scenario);
  std::vector<std::vector<Stamp>> stamps{judge.orders.size()};  // by timescale
  RunTime watermark = -kEndOfTime;
  RunTime flushed = -kEndOfTime;
  RunTime second_ends = -kEndOfTime;  // the second that `tally` belongs to

  std::mutex mutex;  // guards the next two, if there is a courier
  Batch closed{tally, stamps};
  bool closed_is_full = false;
  std::condition_variable changed;
  std::jthread courier;
};

Feed::Feed(std::unique_ptr<State> state) : state_(std::move(state)) {}

Feed::~Feed() {
  state_->watermark = kEndOfTime;
  state_->flush();
}

void Feed::record(const Read& read, std::optional<Duration> leeway) {
  record_probe(read);
  state_->judge.hosts.measure(read, leeway, state_->tally);
}

void Feed::record_probe(const Read& read) {
  state_->note(read);
  state_->judge.hosts.check(read, state_->tally);
}

void Feed::record_commit_wait(NodeId host, Duration took, Scope scope) {
  const RunTime began = state_->watermark - took;
  if (began >= 0s && state_->judge.hosts.healthy(host, scope, began))
    state_->tally.commit_waits[scope][state_->judge.nodes[host].site].add(took);
}

void Feed::idle(RunTime now) {
  state_->advance(now);
  if (now - kIdleFlush >= state_->flushed) state_->flush();
}

void Feed::hand_in() { state_->hand_in_what_waits(); }

Judge::Judge(const Scenario& scenario, const std::vector<Node>& nodes)
    : state_(std::make_unique<State>(scenario, nodes)) {}
Judge::~Judge() = default;

std::unique_ptr<Feed> Judge::open_feed(Feed::Handing handing) {
  const std::scoped_lock lock(state_->mutex);
  auto feed = std::make_unique<Feed::State>(*state_, handing);
  for (OrderCheck& order : state_->orders) feed->lane = order.open_lane();
  return std::unique_ptr<Feed>(new Feed(std::move(feed)));
}

void Judge::on_situation(RunTime now, const Situation& situation) {
  const std::scoped_lock lock(state_->mutex);
  state_->hosts.on_situation(now, situation);
  for (NodeId id = 0; id < situation.nodes.size(); ++id) {
    if (situation.nodes[id].host && situation.nodes[id].wild) state_->exposed_hosts.insert(id);
  }
  // `recover` may give up a server whose addition was acknowledged.
  std::erase_if(state_->settled_changes, [&](const std::pair<const NodeId, bool>& change) {
    return change.second && !situation.nodes[change.first].member;
  });
}

void Judge::on_strike(size_t number, const Strike& strike) {
  const std::scoped_lock lock(state_->mutex);
  const Fault& fault = *strike.fault;
  state_->fired.insert(&fault);
  state_->faults.resize(std::max(state_->faults.size(), number + 1));
  state_->faults[number] = {std::string(name_of(fault.action)), strike.text, strike.began,
                            strike.ended};
  if (!strike.ended && fault.action == Action::kill && fault.target.kind == Target::Kind::steerer)
    state_->steerer_crashes.push_back(strike.began);
}

void Judge::on_event(NodeId server, RunTime at, const Event& event) {
  const std::scoped_lock lock(state_->mutex);
  state_->epochs.on_event(server, at, event);
  state_->claims.on_event(server, at, event);
  if (event.kind == Event::Kind::alarm) ++state_->alarms;
}

void Judge::on_change_asked(NodeId server) {
  const std::scoped_lock lock(state_->mutex);
  state_->settled_changes.erase(server);
}

void Judge::on_change_acknowledged(NodeId server, bool member) {
  const std::scoped_lock lock(state_->mutex);
  state_->settled_changes[server] = member;
  ++state_->acknowledged_changes;
}

void Judge::on_members(const std::vector<NodeId>& members) {
  const std::scoped_lock lock(state_->mutex);
  state_->look_for_changes(members);
}

void Judge::on_doubt_reported(NodeId host) {
  const std::scoped_lock lock(state_->mutex);
  state_->doubting_hosts.insert(host);
  if (!state_->hosts.may_doubt(host) && state_->failures.size() < kMostFailures) {
    state_->failures.push_back(
        fmt::format("a sound host reported a doubtful window: {}", state_->nodes[host].name));
  }
}

void Judge::count_requests(RunTime at, uint64_t requests) {
  const std::scoped_lock lock(state_->mutex);
  state_->timelines.cluster().add_requests(at, requests);
}

void Judge::on_width_parts(SiteIndex site, const WidthParts& parts, Scope scope) {
  const std::scoped_lock lock(state_->mutex);
  const std::optional<NodeId> host = state_->sample_hosts[site];
  if (host && state_->hosts.healthy(*host, scope, state_->watermark()))
    state_->timelines[scope].add_parts(site, parts);
}

void Judge::on_failure(std::string what) {
  const std::scoped_lock lock(state_->mutex);
  if (state_->failures.size() < kMostFailures) state_->failures.push_back(std::move(what));
}

void Judge::on_known_width(KnownWidth kind, const Violations& reads) {
  const std::scoped_lock lock(state_->mutex);
  state_->known_widths[kind].merge(reads);
}

void Judge::prolong_exposure(NodeId host, RunTime now) {
  state_->hosts.prolong_exposure(host, now);
}

void Judge::on_span_replaced(NodeId host) { state_->hosts.on_span_replaced(host); }

void Judge::prefetch(NodeId host) const { state_->hosts.prefetch(host); }

bool Judge::exposed(NodeId host, RunTime at) const { return state_->hosts.exposed(host, at); }

std::optional<NodeId> Judge::site_steerer(SiteIndex site) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->claims.steerer({Scope::site, id_of(state_->scenario.sites[site].name)});
}

std::vector<Moment> Judge::last_second(Scope scope) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->timelines[scope].last_second();
}

std::string Judge::progress(RunTime now) const {
  std::string widths;
  for (const Moment& site : last_second())
    widths += std::isnan(site.p999) ? " -" : fmt::format(" {:.3f}", site.p999);
  const std::scoped_lock lock(state_->mutex);
  return fmt::format(
      "{:.0f} of {:.0f} s: steerer {}, {} reads, {} out of order, p99.9 by site{} ms",
      to_seconds(now), to_seconds(state_->scenario.duration), state_->epochs.steerer(),
      state_->total.reads, state_->disorder.count, widths.empty() ? " -" : widths);
}

Report Judge::finish(const RunFacts& facts) {
  const std::scoped_lock lock(state_->mutex);
  State& state = *state_;
  const Scenario& scenario = state.scenario;
  const Tally& total = state.total;
  Report report{scenario.name, facts.runner, scenario.seed, scenario.duration};
  for (const Site& site : scenario.sites) {
    report.hosts += site.hosts;
    report.servers += site.servers;
  }
  report.processes = facts.processes;
  report.costs = facts.costs;
  report.notes = facts.notes;
  for (const Fault& fault : scenario.faults) {
    if (state.fired.contains(&fault)) continue;
    report.notes.push_back(
        fmt::format("the {} at {:g} s never happened: the run ended first, or "
                    "its target never took office",
                    name_of(fault.action), to_seconds(fault.at)));
  }
  report.utc_offset = facts.utc_offset;
  if (facts.members) state.look_for_changes(*facts.members);
  state.fill_safety(report, facts);
  report.failures.insert(report.failures.end(), state.failures.begin(), state.failures.end());
  report.reads_checked = total.reads;
  report.acknowledged_changes = state.acknowledged_changes;
  report.healthy_refusals = total.healthy_refusals;
  report.frames = state.epochs.frames();
  report.alarms = state.alarms;
  report.recovery = total.recovery;
  report.unrecovered_hosts = state.hosts.unrecovered();
  report.final_half_width_ms = total.closing.quantile_ms(1);
  report.stamps_per_s = facts.stamps_per_s.value_or(static_cast<double>(total.measured_reads) /
                                                    to_seconds(scenario.duration));
  report.faults = state.faults;
  report.takeovers = state.epochs.takeovers();
  state.fill_widths(report);
  check_expectations(scenario.expect, report);
  check_favoured_waits(scenario, report);
  check_width_limits(scenario, state.timelines, report);
  check_known_widths(scenario.expect, state.known_widths, report);
  return report;
}

}  // namespace sc::lab

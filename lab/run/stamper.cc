#include "run/stamper.h"

#include <algorithm>

#include "common/base/prefetch.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kTick = 500us;
constexpr Duration kBetweenTakes = 100us;
constexpr Duration kLongestBacklog = 100ms;  // stamps that are further behind are left out
constexpr Duration kLongestCommitWait = 10s;
constexpr size_t kReadsAhead = 2;

// A region that a fault changes or ends owes a host no answer.
PerScope<ScopeId> owed_scopes(const Scenario& scenario, SiteIndex site) {
  PerScope<ScopeId> scopes = stamped_scopes(scenario, site);
  if (std::ranges::count(scenario.faults, Action::regions, &Fault::action) > 0)
    scopes[Scope::region] = 0;
  return scopes;
}

}  // namespace

void Stamper::Counts::merge(const Counts& other) {
  stamps += other.stamps;
  early_waits += other.early_waits;
  longest_gap = std::max(longest_gap, other.longest_gap);
  cpu += other.cpu;
}

void Stamper::Pace::advance(Duration elapsed) {
  owed = std::min(owed + per_s * to_seconds(elapsed), 1 + per_s * to_seconds(kLongestBacklog));
}

bool Stamper::Pace::take() {
  if (owed < 1) return false;
  owed -= 1;
  return true;
}

Stamper::Stamper(Judge& judge, const Scenario& scenario, Duration origin, Random random,
                 Duration watch_period)
    : feed_(judge.open_feed(Feed::Handing::in_background)),
      scenario_(scenario),
      origin_(origin),
      random_(random),
      watch_period_(watch_period) {}

void Stamper::adopt(NodeId id, const Node& node, const HostTime& time,
                    const std::atomic<bool>& powered_off) {
  hosts_.push_back({id, &time, &powered_off, owed_scopes(scenario_, node.site)});
  weights_.push_back(node.stamps_per_s);
  stamps_.per_s += node.stamps_per_s;
  watch_.per_s += 1 / to_seconds(watch_period_);
}

void Stamper::add_gateway(Scope scope, Gateway gateway) {
  queued_.push_back({hosts_.size() - 1, scope, std::move(gateway)});
  hosts_.back().gateways[scope] = &queued_.back().gateway;
}

std::optional<Duration> Stamper::take_turn() {
  if (const auto weights = std::exchange(weights_, {}); !weights.empty() && stamps_.per_s > 0)
    draw_host_ = {weights.begin(), weights.end()};
  if (look_at_clock() >= scenario_.duration) return std::nullopt;
  finish_waits();
  if (now_ >= tick_ + kTick) {
    stamps_.advance(now_ - tick_);
    watch_.advance(now_ - tick_);
    tick_ = now_;
    for (; watch_.take(); ++watched_) {
      prefetch(hosts_[(watched_ + 2 * kReadsAhead) % hosts_.size()].time);
      hosts_[(watched_ + kReadsAhead) % hosts_.size()].time->expect_read();
      keep_watch(hosts_[watched_ % hosts_.size()]);
    }
    for (const RunTime until = now_ + kTick; now_ < until && stamps_.take();)
      stamp(hosts_[draw_host_(random_)]);
    feed_->idle(now_);
  }
  return origin_ +
         std::min({tick_ + kTick, next_take_, waits_.empty() ? kEndOfTime : waits_.top().due});
}

Stamper::Counts Stamper::finish() {
  for (const Host& host : hosts_) {
    counts_.longest_gap = std::max(counts_.longest_gap, scenario_.duration - host.watched);
  }
  for (const Queued& queued : queued_) counts_.early_waits += queued.gateway.early();
  feed_.reset();
  return counts_;
}

RunTime Stamper::look_at_clock() { return now_ = true_now() - origin_; }

PerScope<Answer> Stamper::read(const Host& host) {
  const RunTime began = look_at_clock();
  if (*host.powered_off) return {};
  const PerScope<Answer> answers = host.time->read(scenario_.load.scopes);
  look_at_clock();
  for (const Scope scope : kScopes) {
    const Answer& answer = answers[scope];
    const Read read{host.id,     began, now_,
                    answer.span, scope, scope == Scope::region ? answer.scope : 0};
    if (host.owed[scope] != 0 || (answer.span && host.time->waits_in(scope))) {
      feed_->record(read);
    } else if (answer.span) {
      feed_->record_probe(read);
    }
  }
  return answers;
}

void Stamper::keep_watch(Host& host) {
  read(host);
  counts_.longest_gap = std::max(counts_.longest_gap, now_ - std::exchange(host.watched, now_));
  finish_waits();
}

void Stamper::stamp(const Host& host) {
  const PerScope<Answer> answers = read(host);
  const auto has_span = [](const Answer& answer) { return answer.span.has_value(); };
  if (std::ranges::none_of(answers.all, has_span)) return;
  ++counts_.stamps;
  if (random_.fraction() < scenario_.load.commit_wait) {
    for (const Scope scope : kScopes) {
      const auto& span = answers[scope].span;
      if (!span || !host.time->waits_in(scope)) continue;
      const RunTime due = now_ + (span->latest - span->earliest);
      if (Gateway* gateway = host.gateways[scope]) {
        gateway->push({now_, span->latest});
        next_take_ = std::min(next_take_, due);
      } else {
        waits_.push({due, now_, &host, scope, span->latest});
      }
    }
  }
  finish_waits();
}

// A wait on a host that refuses is given up: the refusal is what counts.
void Stamper::finish_waits() {
  if (next_take_ <= now_) take_from_gateways();
  for (const RunTime until = now_; !waits_.empty() && waits_.top().due <= until;) {
    CommitWait wait = waits_.top();
    waits_.pop();
    if (*wait.host->powered_off) continue;
    const auto left = wait.host->time->until_past(wait.scope, wait.latest);
    if (!left) continue;
    wait.due = look_at_clock() + *left;
    if (*left == 0ns || wait.due - wait.began > kLongestCommitWait) {
      feed_->record_commit_wait(wait.host->id, wait.due - wait.began, wait.scope);
    } else {
      waits_.push(wait);
    }
  }
}

// The queues' own timers would interrupt the machine for each of hundreds of hosts, so they stay
// unused.
void Stamper::take_from_gateways() {
  next_take_ = kEndOfTime;
  for (auto& [index, scope, gateway] : queued_) {
    if (gateway.empty() || *hosts_[index].powered_off) continue;
    const auto released = gateway.take();
    look_at_clock();
    for (const Gateway::Wait& wait : released)
      feed_->record_commit_wait(hosts_[index].id, now_ - wait.began, scope);
    if (!gateway.empty()) next_take_ = std::min(next_take_, now_ + kBetweenTakes);
  }
}

}  // namespace sc::lab

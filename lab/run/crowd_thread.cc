#include "run/crowd_thread.h"

#include "common/base/prefetch.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

// Agents are served this often, so that requests leave in batches and no reply has to wake the
// thread. The kernel's stamps keep the wait out of the round trip.
constexpr Duration kTurn = 2ms;
// Their replies must fit the socket's queue.
constexpr size_t kMostTimersAtOnce = 128;
// Hosts that have started and have no reading yet.
constexpr size_t kMostCold = 256;
constexpr Duration kTellEvery = 100ms;

Duration thread_cpu() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace

CrowdThread::CrowdThread(const Testbed& testbed, CrowdSite site, NodeId first, NodeId hosts,
                         CrowdPort port)
    : testbed_(testbed),
      site_(std::move(site)),
      first_(first),
      size_(hosts),
      port_(std::move(port)),
      timers_(hosts, true_now()),
      has_read_(hosts),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void CrowdThread::begin(Judge& judge, Duration origin, Stamper stamper) {
  measurement_.emplace(Measurement{&judge, origin, std::move(stamper)});
  begun_ = true;
}

CrowdThread::Counts CrowdThread::join() {
  thread_.join();
  return counts_;
}

void CrowdThread::run(const std::stop_token& stop) {
  testbed_.placement().enter(Work::agents);
  set_up_thread("crowd", testbed_.placement().nice(Work::agents));
  hosts_.reserve(size_);
  for (bool stopped = false; !stopped && !begun_; stopped = stop.stop_requested()) {
    start_hosts();
    serve_agents();
    std::this_thread::sleep_for(next_turn_ - true_now());
  }
  if (begun_ && measurement_) counts_ = measure(*measurement_, stop);
}

CrowdThread::Counts CrowdThread::measure(Measurement& measurement, const std::stop_token& stop) {
  static const std::atomic<bool> kPoweredOff = false;
  auto& [judge, origin, stamper] = measurement;
  for (NodeId index = 0; index < size_; ++index)
    stamper.adopt(first_ + index, testbed_.node(first_ + index), hosts_[index], kPoweredOff);
  const Duration cpu_before = thread_cpu();
  Counts counts;
  requests_ = 0;
  int64_t told = 0;
  for (std::optional<Duration> next_read;
       !stop.stop_requested() && (next_read = stamper.take_turn());) {
    if (true_now() >= next_turn_) {
      const Duration before = thread_cpu();
      serve_agents();
      counts.agents_cpu += thread_cpu() - before;
    }
    if (const RunTime now = true_now() - origin; now >= (told + 1) * kTellEvery) {
      judge->count_requests(now - kTellEvery / 2, std::exchange(requests_, 0));
      const HostWidth sample = hosts_[told++ % size_].agent().report().width.cluster();
      judge->on_width_parts(testbed_.node(first_).site, sample.server);
      counts.hop += (sample.hop - counts.hop) / told;
    }
    std::this_thread::sleep_for(std::min(*next_read, next_turn_) - true_now());
  }
  counts.stamper = stamper.finish();
  counts.stamper.cpu = thread_cpu() - cpu_before - counts.agents_cpu;
  for (NodeId index = 0; index < size_; ++index) {
    if (hosts_[index].agent().counts().jumps > 0) judge->on_doubt_reported(first_ + index);
  }
  return counts;
}

// Replies come first, or a late thread would take servers for silent.
void CrowdThread::serve_agents() {
  const Duration began = true_now();
  take_replies();
  const bool all_rung = ring_timers();
  requests_ += port_.flush([this](NodeId index, uint64_t tag, Duration before) {
    hosts_[index].on_departure(tag, before);
  });
  next_turn_ = all_rung ? began + kTurn : began;
}

void CrowdThread::start_hosts() {
  while (hosts_.size() < std::min<size_t>(size_, ready_ + kMostCold)) {
    const auto index = static_cast<NodeId>(hosts_.size());
    const Duration now = true_now();
    hosts_.emplace_back(first_ + index, testbed_.node(first_ + index), site_, now);
    after_event(index, now);
  }
}

void CrowdThread::take_replies() {
  port_.drain([this](std::span<const CrowdPort::Reply> replies) {
    batch_.clear();
    // A host rejects a packet that is not for it.
    for (const auto& reply : replies) {
      const uint64_t index = peek(reply.bytes).value_or(Header{}).host_key - first_;
      batch_.push_back(static_cast<NodeId>(std::min(index, hosts_.size() - 1)));
    }
    prefetch_batch();
    const Duration now = true_now();
    for (size_t n = 0; n < replies.size(); ++n) {
      hosts_[batch_[n]].on_reply(replies[n].from, replies[n].bytes, replies[n].arrived, now,
                                 outbox_);
      after_event(batch_[n], now);
    }
  });
}

void CrowdThread::prefetch_batch() const {
  for (const NodeId index : batch_) prefetch(&hosts_[index]);
  for (int depth = 0; depth < Agent::kDepths; ++depth) {
    for (const NodeId index : batch_) hosts_[index].agent().prefetch(depth);
  }
}

bool CrowdThread::ring_timers() {
  for (size_t rung = 0; rung < kMostTimersAtOnce; rung += batch_.size()) {
    const Duration now = true_now();
    if (!timers_.take_step(now, batch_)) return true;
    prefetch_batch();
    for (const NodeId index : batch_) {
      hosts_[index].on_timer(now, outbox_);
      after_event(index, now);
    }
  }
  return false;
}

void CrowdThread::after_event(NodeId index, Duration now) {
  for (Outgoing& request : outbox_) port_.put(index, std::move(request));
  outbox_.clear();
  timers_.set(index, hosts_[index].next_timer(now));
  if (!has_read_[index] && hosts_[index].read(false).cluster().span) {
    has_read_[index] = true;
    ++ready_;
  }
}

}  // namespace sc::lab

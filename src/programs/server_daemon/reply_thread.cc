#include "programs/server_daemon/reply_thread.h"

#include "common/base/version.h"
#include "platform/os/log.h"
#include "platform/os/threads.h"

namespace sc {
namespace {

using Stopwatch = std::chrono::steady_clock;

// On a shared core the control thread then gets two and a half times a reply thread's share.
constexpr int kNiceSteps = 4;
// Requests that wait at once.
constexpr size_t kBacklog = 16;
// The kernel answers several times as fast as a thread, but less narrowly. So it gets prepared
// replies only from a backlog or this load on, which is still too low to slow hosts down, and until
// the next.
constexpr double kCrowdedLoad = 0.5;
constexpr double kCalmLoad = 0.2;
// Renewing this often takes a fifth of a core. A server that is slowing its hosts down costs them
// more width than older replies do, so it renews less often.
constexpr Duration kRenewal = 50us;
constexpr Duration kRenewalWhilePacing = 200us;

}  // namespace

ReplyCounts& ReplyCounts::operator+=(const ReplyCounts& other) {
  responder.answered += other.responder.answered;
  responder.timeless += other.responder.timeless;
  responder.directories += other.responder.directories;
  responder.rejected += other.responder.rejected;
  responder.expired += other.responder.expired;
  responder.old_key_reads += other.responder.old_key_reads;
  unsent += other.unsent;
  unclocked += other.unclocked;
  dropped_cards += other.dropped_cards;
  by_xdp += other.by_xdp;
  by_kernel += other.by_kernel;
  busy += other.busy;
  requests_per_s += other.requests_per_s;
  pace = std::max(pace, other.pace);
  capacity = std::min(capacity, other.capacity);
  return *this;
}

ReplyThread::ReplyThread(const UdpSocket& common, const UdpSocket& ticketed,
                         std::vector<XdpSource> sources, ThreadClock clock, const Briefing& first,
                         const Waker& control, FleetThread::Inlet& fleet)
    : control_(&control),
      fleet_(&fleet),
      common_(&common),
      ticketed_(&ticketed),
      sources_(std::move(sources)),
      clock_(std::move(clock)),
      keys_(first.keys),
      responder_(*keys_) {
  responder_.declare_capacity(first.declared_capacity);
  briefing_.put(first);
  thread_ = std::thread([this] { run(); });
}

ReplyThread::~ReplyThread() {
  stopping_ = true;
  stop_.wake();
  thread_.join();
}

void ReplyThread::run() {
  name_this_thread("reply");
  lower_this_thread(kNiceSteps);
  std::vector<pollfd> fds{{common_->fd(), POLLIN}, {ticketed_->fd(), POLLIN}, {stop_.fd(), POLLIN}};
  for (const XdpSource& source : sources_) fds.push_back({source.queue.fd(), POLLIN});
  // Or else a prepared reply could run out within one time slice of the kernel's thread that
  // receives.
  if (!sources_.empty()) hasten_this_thread();
  auto period_start = Stopwatch::now();
  Duration busy{};
  while (!stopping_.load(std::memory_order_relaxed)) {
    const auto start = Stopwatch::now();
    const bool more = serve_sources();
    const auto end = Stopwatch::now();
    busy += end - start;
    last_turn_.store(start, std::memory_order_relaxed);
    if (end - period_start >= Responder::kLoadPeriod) {
      report_load(std::exchange(busy, 0ns), end - period_start);
      period_start = end;
    }
    if (!more) wait_for(fds, Responder::kLoadPeriod);
  }
}

bool ReplyThread::serve_sources() {
  bool more = false;
  for (XdpSource& source : sources_) {
    if (source.preparer) {
      source.preparer->take_kept([this](const Address& from, ByteView request) {
        pass_on(responder_.sighting_in(request), from);
      });
    }
    const auto batch = source.queue.receive();
    if (batch.empty()) continue;
    counts_.by_xdp += batch.size();
    serve(batch, &source.queue, *common_);
    crowded_ = crowded_ || batch.size() >= kBacklog;
    if (source.preparer) source.preparer->replace(prepare(*source.preparer));
    more = more || batch.size() == kBatch;
  }
  // Even an empty batch samples the wall clock, which later stamps are placed by.
  const auto known = ticketed_->receive(requests_);
  serve(known, nullptr, *ticketed_);
  const auto others = common_->receive(requests_);
  if (!others.empty()) serve(others, nullptr, *common_);
  return more || known.size() == kBatch || others.size() == kBatch;
}

void ReplyThread::serve(std::span<const Received> batch, XdpQueue* queue, const UdpSocket& socket) {
  const Briefing& briefing = briefing_.get();
  if (briefing.keys != keys_) {
    keys_ = briefing.keys;
    responder_.set_keys(*keys_);
  }
  if (!clock_.now_after_packets(briefing.baseline)) {
    counts_.unclocked += batch.size();
    control_->wake();
    return;
  }
  responder_.set_wall_steps(clock_.wall_steps());
  // A reply's wait for those ahead of it in one system call is width for its host. So each goes
  // alone, until a backlog makes the calls that it saves worth more.
  const size_t group = batch.size() >= kBacklog ? batch.size() / 4 : 1;
  for (size_t first = 0; first < batch.size(); first += group) {
    answer(batch.subspan(first, std::min(group, batch.size() - first)), queue, socket, briefing);
  }
}

// One that has never had the time sends no card, so `status` can't name it.
void ReplyThread::warn_of_old_agent(const Address& host) {
  if (Stopwatch::now() < next_warning_) return;
  next_warning_ = Stopwatch::now() + 1min;
  log(Level::warning, "the agent at {} is from before {}, and so gets no time; upgrade it",
      host.text(), kOldestServedAgent);
}

void ReplyThread::answer(std::span<const Received> group, XdpQueue* queue, const UdpSocket& socket,
                         const Briefing& briefing) {
  const auto now = clock_.now(briefing.baseline);
  if (!now) {
    counts_.unclocked += group.size();
    return;
  }
  std::array<Sending, kLargestGroup> sendings;
  size_t count = 0;
  for (const Received& request : group) {
    const LocalTime received = clock_.received(request.stamp);
    Response response =
        responder_.respond(request.bytes, received, *now, briefing.service, replies_[count]);
    if (response.handback) {
      response.handback->from = request.from;
      handbacks_.push(*response.handback);
    }
    const auto key = key_of(response.reply);
    if (key && key != last_key_ && used_keys_.push(*key)) last_key_ = key;
    pass_on(std::move(response.sighting), request.from);
    if (response.to_old_agent) warn_of_old_agent(request.from);
    if (response.reply.empty()) continue;
    if (!queue) {
      sendings[count++] = {request.from, response.reply, request.to};
    } else if (!queue->stage(queue->way_back(request), response.reply)) {
      ++counts_.unsent;
    }
  }
  if (queue) queue->flush();
  counts_.unsent += count - socket.send({sendings.data(), count});
}

void ReplyThread::pass_on(std::optional<Sighting>&& sighting, const Address& from) {
  if (!sighting) return;
  sighting->from = from;
  if (!fleet_->put(std::move(*sighting))) ++counts_.dropped_cards;
}

std::optional<Prepared> ReplyThread::prepare(const Preparer& preparer) {
  const Briefing& briefing = briefing_.get();
  if (!crowded_ || !briefing.may_prepare) return std::nullopt;
  const Duration before = preparer.boot_time();
  const auto now = clock_.now(briefing.baseline);
  const Duration after = preparer.boot_time();
  if (!now) return std::nullopt;
  responder_.set_wall_steps(clock_.wall_steps());
  const auto common = responder_.common_reply(*now, briefing.service);
  if (!common) return std::nullopt;
  return prepared_from(*common, *briefing.keys, {before, after},
                       responder_.pace() > 0ns ? kRenewalWhilePacing : kRenewal);
}

void ReplyThread::report_load(Duration busy, Duration over) {
  const uint64_t before = counts_.replies();
  for (XdpSource& source : sources_) {
    if (!source.preparer) continue;
    const KernelWork work = source.preparer->new_work();
    counts_.by_kernel += work.replies;
    busy += work.busy;
  }
  const double load = static_cast<double>(busy.count()) / static_cast<double>(over.count());
  crowded_ = load > (crowded_ ? kCalmLoad : kCrowdedLoad);
  last_key_.reset();
  responder_.follow(briefing_.get().pace);
  responder_.assume_capacity(briefing_.get().assumed_capacity);
  responder_.on_load(load, over);
  counts_.capacity = responder_.known_capacity();
  counts_.pace = responder_.need();
  counts_.responder = responder_.counts();
  counts_.busy += busy;
  counts_.requests_per_s =
      static_cast<double>(counts_.replies() - before) / std::chrono::duration<double>(over).count();
  published_counts_.put(counts_);
}

}  // namespace sc

#include "programs/server_daemon/fleet_thread.h"

#include "common/base/version.h"
#include "common/time/wall_steps.h"
#include "platform/os/entropy.h"
#include "platform/os/threads.h"

namespace sc {
namespace {

constexpr int kNiceSteps = 8;
constexpr Duration kLongestSleep = 500ms;
constexpr Duration kMeasurePeriod = 1s;

Duration steady_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

bool FleetThread::Inlet::put(Sighting sighting) {
  // A wake-up costs as much as a reply does.
  if (++count_ % (kCapacity / 4) == 0) waker_->wake();
  return queue_.push({std::move(sighting), steady_now()});
}

FleetThread::FleetThread(ServerId self, const std::shared_ptr<const ServerKeys>& keys,
                         const UdpSocket& socket, size_t inlets, bool restarted,
                         Duration host_expiry)
    : socket_(&socket), table_(self, std::string(version()), *keys), reached_(steady_now()) {
  table_.begin(steady_now() + (restarted ? kCardsReturnIn : 0s), random_u64());
  table_.set_expiry(host_expiry);
  keys_.put(keys);
  while (inlets_.size() < inlets) inlets_.emplace_back(waker_);
  thread_ = std::thread([this] { run(); });
}

FleetThread::~FleetThread() {
  stopping_ = true;
  waker_.wake();
  thread_.join();
}

bool FleetThread::take(const Received& packet) {
  const auto header = peek(packet.bytes);
  if (!header || header->channel != Channel::fleet_request) return false;
  requests_.push({packet.from, packet.to, {packet.bytes.begin(), packet.bytes.end()}});
  waker_.wake();
  return true;
}

Duration FleetThread::reach(Duration now) {
  if (const Duration late = now - reached_ - kLongestSleep; late > kLongestAbsence)
    table_.on_pause(late, now);
  reached_ = std::max(reached_, now);
  return now;
}

void FleetThread::take_cards() {
  for (Inlet& inlet : inlets_) {
    for (size_t taken = 0; taken < Inlet::kCapacity; ++taken) {
      auto sighting = inlet.queue_.pop();
      if (!sighting) break;
      table_.add(std::move(sighting->first), reach(sighting->second));
    }
  }
}

void FleetThread::run() {
  name_this_thread("fleet");
  lower_this_thread(kNiceSteps);
  std::shared_ptr<const ServerKeys> keys;
  Duration next_measure{};
  while (!stopping_) {
    take_cards();
    if (const auto& newest = keys_.get(); newest != keys) {
      keys = newest;
      table_.set_keys(*keys);
    }
    if (const Duration start = reach(steady_now()); start >= next_measure) {
      table_.measure(start);
      silent_reader_.put(table_.silent_reader());
      // Cards that come meanwhile may be dropped, so a large table is measured less often.
      next_measure = start + std::max(kMeasurePeriod, 20 * (steady_now() - start));
    }
    slowest_poll_ = table_.slowest_poll();
    const auto request = requests_.pop();
    if (!request) {
      wait_readable(waker_.fd(), kLongestSleep);
      waker_.clear();
    } else if (const auto reply = table_.respond(request->bytes, reach(steady_now()))) {
      if (request->from != Address{}) socket_->send(request->from, *reply, request->to);
    }
  }
}

}  // namespace sc

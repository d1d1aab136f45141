#include "pressure.h"

#include "platform/config/key_files.h"
#include "protocol/sync/kernel_form.h"

namespace sc {
namespace {

using Stopwatch = std::chrono::steady_clock;

constexpr size_t kPortsEach = 64;
constexpr size_t kSocketBurst = 32;
constexpr size_t kCableBurst = 32;
constexpr Duration kCountingPeriod = 100ms;
constexpr Duration kLostAfter = 5ms;
constexpr Duration kExpired = 200ms;  // a server answers no request that is older

bool is_from_kernel(ByteView packet) {
  return packet.size() == kTimePacket && Channel{packet[1]} == Channel::kernel_reply;
}

// Each thread has a copy of its own.
class ReplyJudge {
 public:
  ReplyJudge(std::vector<HostKeys> hosts, int scopes) : hosts_(std::move(hosts)), scopes_(scopes) {}

  bool operator()(ByteView packet) {
    const Header header = peek(packet).value_or(Header{});
    const HostKeys& host = hosts_[header.host_key % hosts_.size()];
    const bool by_kernel = is_from_kernel(packet);
    if (by_kernel && header.cluster == host.cluster &&
        std::ranges::equal(common_part(packet), common_)) {
      return has_kernel_mac(packet, digest_, host.ring.front().secret) &&
             decode<uint64_t>(packet.subspan(kHeaderSize, sizeof(uint64_t))) == host.id &&
             decode<ReplyAge>(packet.subspan(kReplyAgeAt, sizeof(ReplyAge)));
    }
    const auto reply = open_reply(packet, host);
    const auto given = [](const ScopeAnswer& time) { return time.id != 0; };
    const bool right = reply && reply->offer == Offer::time && reply->nonce == host.id &&
                       std::ranges::count_if(reply->times.all, given) >= scopes_;
    if (right && by_kernel) {
      common_.assign(common_part(packet).begin(), common_part(packet).end());
      digest_ = digest_of_common(packet);
    }
    return right;
  }

 private:
  std::vector<HostKeys> hosts_;
  int scopes_;
  // Of the kernel's last reply that was right. Hashing and decoding these same bytes for every
  // reply would make the judges slower than the server.
  Bytes common_;
  CommonDigest digest_{};
};

double seconds_since(Stopwatch::time_point start) {
  return std::chrono::duration<double>(Stopwatch::now() - start).count();
}

}  // namespace

void keep_doing(const std::function<void()>& step, Duration length) {
  for (const auto end = Stopwatch::now() + length; Stopwatch::now() < end;) {
    step();
    std::this_thread::sleep_for(1ms);
  }
}

// Holds one sender to its rate and to its lane's window.
class Pressure::Throttle {
 public:
  Throttle(Lane& lane, double per_second, size_t window)
      : lane_(&lane), per_second_(per_second), window_(static_cast<int64_t>(window)) {}

  // How many to send now, up to `burst`. They count as offered.
  size_t take(size_t burst) {
    if (per_second_ > 0) {
      burst = std::min(burst, static_cast<size_t>(seconds_since(start_) * per_second_) - taken_);
    }
    if (window_ > 0 && !has_room(static_cast<int64_t>(burst))) return 0;
    taken_ += burst;
    lane_->offered += burst;
    return burst;
  }

 private:
  // Lost requests would shrink the window for good. So in each period the senders let it empty
  // once, and write off what doesn't come back.
  bool has_room(int64_t burst) {
    const auto waiting = static_cast<int64_t>(lane_->offered - lane_->answered - lane_->lost);
    const Duration now = Stopwatch::now().time_since_epoch();
    if (now / kCountingPeriod == lane_->period) return waiting + burst <= window_;
    if (waiting > 0 && now % kCountingPeriod < kLostAfter) return false;
    if (lane_->period.exchange(now / kCountingPeriod) != now / kCountingPeriod) {
      lane_->lost += waiting;
    }
    return false;
  }

  Lane* lane_;
  double per_second_;
  int64_t window_;
  size_t taken_ = 0;
  Stopwatch::time_point start_ = Stopwatch::now();
};

Pressure::Pressure(const Address& target, Traffic traffic, Cores cores, unsigned server_threads)
    : traffic_(std::move(traffic)), lanes_(cores.count) {
  const size_t window = traffic_.window * server_threads / cores.count;
  for (unsigned n = 0; n < cores.count; ++n) {
    start(cores.nth(n), [=, this](const std::stop_token& stop) {
      // Hosts have addresses of their own, and the kernel keeps some state by address.
      const Address own = Address::v4(0x7f010000 + n, 0);
      // With a window, every round must be short, and it reads every port.
      const size_t ports = window > 0 ? size_t{4} * server_threads : kPortsEach;
      LoadSource source = LoadSource::open(own, ports, traffic_.datagrams).value();
      const auto is_right = traffic_.is_right;
      Lane& lane = lanes_[n];
      Throttle throttle(lane, traffic_.per_second / cores.count, window);
      while (!stop.stop_requested()) {
        for (size_t port = 0; port < ports; ++port)
          source.send(target, throttle.take(kSocketBurst));
        source.drain([&](ByteView reply) { ++(is_right(reply) ? lane.answered : lane.wrong); });
      }
    });
  }
}

Pressure::Pressure(test::Cable& cable, Traffic traffic, const Seating& seats)
    : traffic_(std::move(traffic)), lanes_(cable.queues()) {
  const std::vector<Bytes>& datagrams = traffic_.datagrams;
  for (size_t next = 0; next < datagrams.size() + kCableBurst; ++next) {
    append(end_to_end_, datagrams[next % datagrams.size()]);
  }
  const bool paced = traffic_.per_second > 0;
  if (!paced) cable.reflector().reflect(datagrams);
  for (unsigned n = 0; paced && n < cable.senders(); ++n) {
    start(seats.paced_senders.nth(n),
          [=, this, &cable](const std::stop_token& stop) { send_paced(cable, n, stop); });
  }
  for (unsigned n = 0; n < lanes_.size(); ++n) {
    start(seats.judges.nth(n),
          [=, this, &cable](const std::stop_token& stop) { judge(cable, n, stop); });
  }
}

ByteView Pressure::burst(size_t first, size_t count) const {
  first %= traffic_.datagrams.size();
  return ByteView{end_to_end_}.subspan(first * kTimePacket, count * kTimePacket);
}

void Pressure::send_paced(const test::Cable& cable, unsigned sender, const std::stop_token& stop) {
  Throttle throttle(lanes_[cable.queue_of_this_core()], traffic_.per_second / cable.senders(),
                    traffic_.window);
  for (size_t next = traffic_.datagrams.size() * sender / cable.senders();
       !stop.stop_requested();) {
    const size_t count = throttle.take(kCableBurst);
    if (count > 0) cable.send(sender, burst(next, count));
    next += count;
  }
}

// Unless requests are paced, it also keeps a window of them going round.
void Pressure::judge(test::Cable& cable, unsigned queue, const std::stop_token& stop) {
  test::Reflector& reflector = cable.reflector();
  Lane& lane = lanes_[queue];
  const auto is_right = traffic_.is_right;
  uint64_t sent = 0;
  uint64_t lost = 0;
  auto last_heard = Stopwatch::now();
  while (!stop.stop_requested()) {
    size_t right = 0;
    size_t by_kernel = 0;
    const size_t replies = reflector.take(queue, [&](ByteView reply) {
      right += is_right(reply) ? 1 : 0;
      by_kernel += is_from_kernel(reply) ? 1 : 0;
    });
    lane.answered += right;
    lane.by_kernel += by_kernel;
    lane.wrong += replies - right;
    if (traffic_.per_second > 0) continue;
    // Looking more often would only take cache lines from the reflector.
    std::this_thread::sleep_for(100us);

    const uint64_t retired = reflector.retired(queue);
    if (replies > 0) last_heard = Stopwatch::now();
    if (Stopwatch::now() - last_heard > kExpired) {
      lost = sent - retired;
      last_heard = Stopwatch::now();
    }
    for (; sent + kCableBurst <= traffic_.window + retired + lost; sent += kCableBurst) {
      cable.send(queue, burst(sent, kCableBurst));
    }
    lane.offered.store(sent + reflector.reflected(queue));
  }
}

void Pressure::start(Cores cores, const std::function<void(const std::stop_token&)>& work) {
  on_cores(cores, [&] { threads_.emplace_back(work); });
}

uint64_t Pressure::total(Count Lane::* count) const {
  uint64_t sum = 0;
  for (const Lane& lane : lanes_) sum += lane.*count;
  return sum;
}

Throughput Pressure::during(const std::function<void()>& work) const {
  const auto start = Stopwatch::now();
  const uint64_t offered = total(&Lane::offered);
  const uint64_t answered = total(&Lane::answered);
  const uint64_t by_kernel = total(&Lane::by_kernel);
  work();
  const auto offered_since = static_cast<double>(total(&Lane::offered) - offered);
  const auto answered_since = static_cast<double>(total(&Lane::answered) - answered);
  const double seconds = seconds_since(start);
  return {offered_since / seconds, answered_since / seconds, total(&Lane::wrong), seconds,
          static_cast<double>(total(&Lane::by_kernel) - by_kernel) / answered_since};
}

Traffic host_traffic(const ServerKeys& keys, SiteId site, size_t count, int scopes,
                     size_t per_card) {
  std::vector<HostKeys> hosts(count);
  for (size_t id = 0; id < count; ++id) hosts[id] = host_keys_of(keys, id);
  std::vector<Bytes> requests;
  requests.reserve(count);
  for (uint64_t id = 0; id < count; ++id) {
    // A server gives no time to a host whose request has no attendance.
    HostRequest request{.nonce = id, .host = id, .site = site, .attendance = Attendance{}};
    if (per_card > 0 && id % per_card == 0) {
      request.card = HostCard{.id = id,
                              .name = fmt::format("host-{:06}", id),
                              .site = "site",
                              .version = "0.7.1",
                              .run = 1,
                              .serial = 1};
    }
    requests.push_back(seal_request(request, hosts[id]));
  }
  return {std::move(requests), ReplyJudge(std::move(hosts), scopes)};
}

}  // namespace sc

#include "pressure.h"

#include "config/key_files.h"
#include "sync/leased.h"

namespace sc {
namespace {

using Stopwatch = std::chrono::steady_clock;

constexpr size_t kPortsEach = 64;
constexpr size_t kSocketBurst = 32;
constexpr size_t kCableBurst = 32;
constexpr Duration kCountingPeriod = 100ms;
constexpr Duration kLostAfter = 5ms;

bool is_leased(ByteView packet) {
  return packet.size() == kTimePacket && Channel{packet[1]} == Channel::leased_reply;
}

// Each thread has a copy of its own.
class ReplyJudge {
 public:
  ReplyJudge(std::vector<HostKeys> hosts, int scopes) : hosts_(std::move(hosts)), scopes_(scopes) {}

  bool operator()(ByteView packet) {
    const Header header = peek(packet).value_or(Header{});
    const HostKeys& host = hosts_[header.host_key % hosts_.size()];
    const bool leased = is_leased(packet);
    if (leased && header.cluster == host.cluster &&
        std::ranges::equal(common_part(packet), common_)) {
      return has_leased_mac(packet, digest_, host.ring.front().secret) &&
             decode<uint64_t>(packet.subspan(kHeaderSize, sizeof(uint64_t))) == host.id &&
             decode<LeaseAge>(packet.subspan(kLeaseAgeAt, sizeof(LeaseAge)));
    }
    const auto reply = open_reply(packet, host);
    const auto given = [](const ScopeAnswer& time) { return time.id != 0; };
    const bool right = reply && reply->offer == Offer::time && reply->nonce == host.id &&
                       std::ranges::count_if(reply->times.all, given) >= scopes_;
    if (right && leased) {
      common_.assign(common_part(packet).begin(), common_part(packet).end());
      digest_ = digest_of_common(packet);
    }
    return right;
  }

 private:
  std::vector<HostKeys> hosts_;
  int scopes_;
  // Of the last leased reply that was right. Hashing and decoding these same bytes for every reply
  // would make the judges slower than the server.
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
    : traffic_(std::move(traffic)), lanes_(cable.inlets().size()) {
  for (unsigned n = 0; n < cable.senders(); ++n) {
    start(seats.senders.nth(n), [=, this, &cable](const std::stop_token& stop) {
      send(cable, n, seats.senders == seats.judges, stop);
    });
  }
  for (unsigned n = 0; n < lanes_.size(); ++n) {
    start(seats.judges.nth(n), [=, this, &cable](const std::stop_token& stop) {
      judge(cable.inlets()[n], lanes_[n], seats.judges == seats.receivers, stop);
    });
  }
}

void Pressure::send(const test::Cable& cable, unsigned sender, bool shares_core,
                    const std::stop_token& stop) {
  const std::vector<Bytes>& datagrams = traffic_.datagrams;
  Bytes all;
  for (size_t next = 0; next < datagrams.size() + kCableBurst; ++next) {
    append(all, datagrams[next % datagrams.size()]);
  }
  Throttle throttle(lanes_[cable.queue_of_this_core()], traffic_.per_second / cable.senders(),
                    traffic_.window);
  for (size_t next = datagrams.size() * sender / cable.senders(); !stop.stop_requested();) {
    const size_t count = throttle.take(kCableBurst);
    if (count > 0)
      cable.send(sender, ByteView{all}.subspan(next * kTimePacket, count * kTimePacket));
    if (count == 0 && shares_core) std::this_thread::yield();
    next = (next + count) % datagrams.size();
  }
}

void Pressure::judge(XdpQueue& inlet, Lane& lane, bool shares_core,
                     const std::stop_token& stop) const {
  const auto is_right = traffic_.is_right;
  while (!stop.stop_requested()) {
    const auto batch = inlet.receive();
    // By reference: the judge holds every host's key.
    const size_t right = std::ranges::count_if(batch, std::cref(is_right), &Received::bytes);
    if (right > 0) lane.answered += right;
    if (right > 0) lane.leased += std::ranges::count_if(batch, is_leased, &Received::bytes);
    if (right < batch.size()) lane.wrong += batch.size() - right;
    if (batch.empty() && shares_core) wait_readable(inlet.fd(), kLostAfter);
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
  const uint64_t leased = total(&Lane::leased);
  work();
  const auto offered_since = static_cast<double>(total(&Lane::offered) - offered);
  const auto answered_since = static_cast<double>(total(&Lane::answered) - answered);
  const double seconds = seconds_since(start);
  return {offered_since / seconds, answered_since / seconds, total(&Lane::wrong), seconds,
          static_cast<double>(total(&Lane::leased) - leased) / answered_since};
}

Traffic host_traffic(const ServerKeys& keys, SiteId site, size_t count, int scopes,
                     size_t per_card) {
  std::vector<HostKeys> hosts(count);
  for (size_t id = 0; id < count; ++id) hosts[id] = host_keys_of(keys, id);
  std::vector<Bytes> requests = valid_requests(hosts, site, count);
  for (uint64_t id = 0; per_card > 0 && id < count; id += per_card) {
    const HostCard card{id, fmt::format("host-{:06}", id), "site", "0.2.0"};
    requests[id] = seal_request({.nonce = id, .host = id, .site = site, .card = card}, hosts[id]);
  }
  return {std::move(requests), ReplyJudge(std::move(hosts), scopes)};
}

}  // namespace sc

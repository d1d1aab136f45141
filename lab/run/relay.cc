#include "run/relay.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "os/entropy.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr size_t kBatch = 32;
constexpr size_t kMostHeld = 1 << 20;       // by one lane; more are dropped, as by a full router
constexpr size_t kExcessBuckets = 100'000;  // of a microsecond each
// Below the ports that the kernel hands out, so that a restarted server finds its own free.
constexpr uint16_t kLowestPort = 10000;
constexpr uint16_t kPortBlocks = 2000;

// A wildcard socket answers for every WAN address at once. Its device keeps it off other networks.
Result<UdpSocket> open_on_loopback(uint16_t port) {
  auto socket =
      UdpSocket::open(Address::v4(INADDR_ANY, port), {.stamps = true, .receive_bytes = 64 << 20});
  if (socket && setsockopt(socket->fd(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2) != 0) {
    return fail("can't tie a socket to the loopback device: {}", last_error());
  }
  return socket;
}

// The wall clock less the true one; rather too low than too high.
Duration wall_offset() {
  const Duration wall = read_clock(CLOCK_REALTIME);
  return wall - true_now();
}

}  // namespace

// One thread's share of the relay.
class Relay::Lane {
 public:
  // A thread that sleeps wakes late, so it spins for the last `spin` before a packet is due.
  Lane(Relay& relay, bool control, Random random, Duration spin)
      : relay_(relay),
        socket_(control ? relay.control_ : relay.hosts_),
        control_(control),
        random_(random),
        spin_(spin) {}

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const bool drained = receive();
      deliver();
      if (drained) rest();
    }
  }

  void add_to(RelayCounts& counts) const {
    (control_ ? counts.control_packets : counts.host_packets) += delivered_;
    counts.dropped += dropped_;
    Excess& excess = control_ ? counts.control_excess : counts.host_excess;
    excess.median = std::max(excess.median, excess_quantile(0.5));
    excess.p99 = std::max(excess.p99, excess_quantile(0.99));
  }

 private:
  struct Held {
    Address to;
    uint32_t from_ip = 0;
    Bytes bytes;
  };

  bool receive() {
    const Duration offset = wall_offset();
    const auto packets = socket_.receive(buffer_);
    if (version_ != relay_.version_) {
      const std::lock_guard lock(relay_.mutex_);
      version_ = relay_.version_;
      situation_ = relay_.situation_;
    }
    // The delay counts from the kernel's stamp, so this thread's waking up is part of it and not
    // added to it. Across a step of the wall clock, the lower offset gives the later arrival.
    const Duration safe_offset = std::min(drained_offset_, wall_offset());
    const Duration now = true_now();
    for (const Received& packet : packets) {
      route(packet, packet.stamp ? std::min(now, *packet.stamp - safe_offset) : now);
    }
    if (packets.size() == kBatch) return false;
    drained_offset_ = offset;
    return true;
  }

  std::optional<NodeId> known(std::optional<uint32_t> node) const {
    return node && *node < situation_->nodes.size() ? node : std::nullopt;
  }

  Address inside_address(NodeId node) const {
    if (situation_->nodes[node].host) {
      return Address::v4(Addresses::lan_ip(node), relay_.host_ports_[node]);
    }
    const Address address = relay_.addresses_.lan(node);
    return control_ ? address.control() : address;
  }

  void route(const Received& packet, Duration arrived) {
    const uint32_t to_ip = v4_of(packet.to);
    const auto from = known(Addresses::node_at_lan(v4_of(packet.from.ip)));
    const auto to = known(Addresses::node_at_wan(to_ip));
    if (from && to) {
      if (situation_->nodes[*from].host) relay_.host_ports_[*from] = packet.from.port;
      cross(*from, *to, packet.bytes, arrived);
    } else if (to && situation_->nodes[*to].deaf == 0) {
      hold(arrived, inside_address(*to), Addresses::kGuestBase + packet.from.port, packet.bytes);
    } else if (from && situation_->nodes[*from].mute == 0 &&
               to_ip - Addresses::kGuestBase <= UINT16_MAX) {
      const auto port = static_cast<uint16_t>(to_ip - Addresses::kGuestBase);
      hold(arrived, Address::v4(INADDR_LOOPBACK, port), Addresses::wan_ip(*from), packet.bytes);
    } else {
      ++dropped_;
    }
  }

  void cross(NodeId from, NodeId to, ByteView bytes, Duration arrived) {
    const Path& path = situation_->path(situation_->nodes[from].site, situation_->nodes[to].site);
    if (situation_->blocked(from, to) || random_.fraction() < path.loss) {
      ++dropped_;
      return;
    }
    for (int copies = random_.fraction() < path.duplicate ? 2 : 1; copies > 0; --copies) {
      const Duration due = arrived + path.delay + exponential(random_, path.jitter);
      hold(due, inside_address(to), Addresses::wan_ip(from), bytes);
    }
  }

  void hold(Duration due, const Address& to, uint32_t from_ip, ByteView bytes) {
    if (held_.size() == kMostHeld) {
      ++dropped_;
      return;
    }
    held_.emplace(due, Held{to, from_ip, Bytes(bytes.begin(), bytes.end())});
  }

  void deliver() {
    const Duration now = true_now();
    sendings_.clear();
    auto next = held_.begin();
    for (; next != held_.end() && next->first <= now && sendings_.size() < kBatch; ++next) {
      const Held& held = next->second;
      sendings_.push_back({held.to, held.bytes, Address::v4(held.from_ip, 0).ip});
      ++excess_[std::min(static_cast<size_t>((now - next->first) / 1us), kExcessBuckets - 1)];
    }
    if (sendings_.empty()) return;
    delivered_ += socket_.send(sendings_);
    held_.erase(held_.begin(), next);
  }

  void rest() {
    std::optional<Duration> timeout;
    if (!held_.empty()) timeout = held_.begin()->first - spin_ - true_now();
    if (timeout && *timeout <= 0ns) return;
    std::array<pollfd, 2> fds{{{socket_.fd(), POLLIN}, {relay_.stopping_.fd(), POLLIN}}};
    wait_for(fds, timeout);
  }

  Duration excess_quantile(double share) const {
    const auto all = static_cast<double>(std::accumulate(excess_.begin(), excess_.end(), 0UL));
    uint64_t seen = 0;
    size_t bucket = 0;
    while (static_cast<double>(seen += excess_[bucket]) < all * share) ++bucket;
    return std::chrono::microseconds{bucket};
  }

  Relay& relay_;
  const UdpSocket& socket_;
  bool control_;
  Random random_;
  Duration spin_;
  std::shared_ptr<const Situation> situation_;
  uint64_t version_ = 0;
  ReceiveBuffer buffer_{kBatch};
  Duration drained_offset_ = wall_offset();  // from before any packet now in the socket's queue
  std::multimap<Duration, Held> held_;       // by the time that they are due
  std::vector<Sending> sendings_;
  std::array<std::atomic<uint64_t>, kExcessBuckets> excess_{};
  std::atomic<uint64_t> delivered_ = 0;
  std::atomic<uint64_t> dropped_ = 0;
};

Result<std::unique_ptr<Relay>> Relay::open(const Situation& situation, uint64_t seed,
                                           const Placement& placement) {
  std::string last_refusal;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const auto first =
        static_cast<uint16_t>(kLowestPort + random_u64() % kPortBlocks * Addresses::kPorts);
    // The upper two are only tried: the servers will bind them.
    std::vector<UdpSocket> sockets;
    for (uint16_t port = first; port < first + Addresses::kPorts; ++port) {
      auto socket = open_on_loopback(port);
      if (!socket) {
        last_refusal = socket.error();
        break;
      }
      sockets.push_back(std::move(*socket));
    }
    if (sockets.size() < Addresses::kPorts) continue;
    std::unique_ptr<Relay> relay(
        new Relay(std::move(sockets[0]), std::move(sockets[1]), situation));
    relay->start(seed, placement);
    return relay;
  }
  return fail("found no free ports for the relay: {}", last_refusal);
}

Relay::Relay(UdpSocket hosts, UdpSocket control, const Situation& situation)
    : addresses_(hosts.local().port),
      hosts_(std::move(hosts)),
      control_(std::move(control)),
      host_ports_(situation.nodes.size()),
      situation_(std::make_shared<Situation>(situation)) {}

Relay::~Relay() {
  for (std::jthread& thread : threads_) thread.request_stop();
  stopping_.wake();
}

void Relay::start(uint64_t seed, const Placement& placement) {
  Random seeds = random_for(seed, "relay");
  // On a core of its own the control lane never sleeps while it holds a packet.
  const Duration shared_spin = placement.cores() >= 8 ? 150us : 30us;
  const unsigned host_lanes =
      placement.divided() ? std::max(placement.cores_for(Work::host_relay), 2U) : 1;
  for (unsigned lane = 0; lane <= host_lanes; ++lane) {
    const bool control = lane == 0;
    const Duration spin = control && placement.divided() ? 1s : shared_spin;
    lanes_.push_back(std::make_unique<Lane>(*this, control, Random{seeds()}, spin));
    threads_.emplace_back(
        [&placement, control, own = lanes_.back().get()](const std::stop_token& stop) {
          placement.enter(control ? Work::relay : Work::host_relay);
          set_up_thread(control ? "relay-control" : "relay-hosts");
          own->run(stop);
        });
  }
}

void Relay::set(const Situation& situation) {
  auto copy = std::make_shared<const Situation>(situation);
  const std::lock_guard lock(mutex_);
  situation_.swap(copy);
  ++version_;
}

RelayCounts Relay::counts() const {
  RelayCounts counts;
  for (const auto& lane : lanes_) lane->add_to(counts);
  return counts;
}

}  // namespace sc::lab

// Remote handles in drawn clusters, with drawn pasts: timeouts, idle spells, lost packets, old
// seeds and lost sites. Whatever its past, an open handle must do as well as a new one.

#include <map>
#include <set>

#include "fixture.h"
#include "protocol/client/remote_read.h"

namespace sc::test {
namespace {

constexpr uint64_t kDraws = 1000;
constexpr Duration kPythonsTimeout = 1s;

class DrawnCluster {
 public:
  struct Handle {
    RemoteRead read;
    std::multimap<LocalTime, Bytes> arriving;
  };

  explicit DrawnCluster(uint64_t seed) : random_(seed) {
    std::vector<std::pair<std::string, int>> sites;
    for (uint64_t n = 0, count = 2 + random_.below(6); n < count; ++n) {
      const int servers = pick({n == 0 ? 0 : 3, 1, 2, 3, 5});
      sites.emplace_back(std::string(1, static_cast<char>('a' + n)),
                         n == 1 ? servers + 1 : servers);
      const Duration trip = n == 0 ? 300us : pick<Duration>({1ms, 8ms, 40ms, 70ms, 150ms});
      for (int server = 0; server < sites.back().second; ++server) {
        if (server < 3) seeds_.push_back(Address::v4(n == 0 ? 1 : 2, trips_.size()));
        trips_.push_back(trip);
      }
    }
    roster_ = roster_of(sites);
    for (int old = pick({0, 0, 1, 3}); old > 0; --old) seeds_.push_back(Address::v4(2, 900 + old));
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return *(choices.begin() + random_.below(choices.size()));
  }

  Handle open() { return {{host_keys(), id_of("a"), seeds_, "cluster", random_()}, {}}; }
  void idle(Duration length) { now_ += length; }
  LocalTime now() const { return now_; }

  // Servers and whole sites.
  void draw_faults() {
    down_.clear();
    const double share = pick({0.0, 0.2, 0.5, 1.0});
    std::map<std::string, bool> lost;
    for (size_t n = 0; n < trips_.size(); ++n) {
      const bool with_site = lost.try_emplace(site_of(n), random_.fraction() < share).first->second;
      if (with_site || random_.fraction() < share / 2) down_.insert(n);
    }
    loss_ = pick({0.0, 0.0, 0.3});
  }

  // Until two working servers of some site are among the seeds.
  void draw_lasting_faults() {
    std::map<std::string, int> working;
    while (std::ranges::none_of(working, [](const auto& site) { return site.second > 1; })) {
      draw_faults();
      working.clear();
      for (const Address& seed : seeds_) {
        if (works(seed.port)) ++working[site_of(seed.port)];
      }
    }
    loss_ = 0;
  }

  // Enough for a vote at any site that works, and for a canvass before it.
  Duration shortest_timeout() const {
    Duration longest{};
    for (size_t n = 0; n < trips_.size(); ++n)
      longest = std::max(longest, works(n) ? trips_[n] : 0ns);
    return (roster_->settings.unmasked_sites.empty() ? 1 : 2) * longest * 5 / 4 + 1ms;
  }
  bool has_unmasked_sites() const { return !roster_->settings.unmasked_sites.empty(); }

  // As the library drives it.
  bool read(Handle& handle, Duration timeout) {
    auto& [read, arriving] = handle;
    for (; !arriving.empty() && arriving.begin()->first <= now_; arriving.erase(arriving.begin()))
      read.on_late_packet(arriving.begin()->second, arriving.begin()->first);
    const LocalTime began = now_;
    std::vector<Outgoing> out;
    read.start(random_(), now_, out);
    for (;;) {
      for (const Outgoing& request : std::exchange(out, {})) send(request, handle);
      if (read.result()) break;
      const LocalTime arrival = arriving.empty() ? LocalTime::max() : arriving.begin()->first;
      now_ = std::max(now_, std::min({arrival, read.due(), began + timeout}));
      if (arrival <= now_) {
        read.on_packet(arriving.extract(arriving.begin()).mapped(), now_, out);
      } else if (now_ < began + timeout) {
        read.on_silence(now_, out);
      } else {
        read.give_up(now_);
        break;
      }
    }
    if (const auto& got = read.result()) {
      EXPECT_FALSE(intersect(got->span, {time_at(began), time_at(now_)}).crossed());
    }
    return read.result().has_value();
  }

 private:
  static ClusterTime time_at(LocalTime now) { return kNoon + now.time_since_epoch(); }
  const std::string& site_of(size_t server) const { return roster_->members[server].site; }
  bool works(size_t server) const { return server < trips_.size() && !down_.contains(server); }

  void send(const Outgoing& request, Handle& handle) {
    const size_t server = request.to.port;
    if (!works(server) || random_.fraction() < loss_) return;
    const Duration trip = scaled(trips_[server], 1 + random_.fraction() / 10);
    const ClusterTime time = time_at(now_ + trip / 2);
    Service service = service_of(roster_, server);
    service.times.cluster().estimate = {kNow.ticks, Span{time, time}.padded(20us), time};
    ReplyBuffer buffer;
    const ByteView reply =
        responder_.respond(request.bytes, kNow.ticks, kNow, service, buffer).reply;
    handle.arriving.emplace(now_ + trip, Bytes(reply.begin(), reply.end()));
  }

  Random random_;
  std::shared_ptr<Roster> roster_;
  std::vector<Duration> trips_;  // to each server
  std::vector<Address> seeds_;
  std::set<size_t> down_;
  double loss_ = 0;
  Responder responder_{server_keys()};
  LocalTime now_{1h};
};

DrawnCluster::Handle with_a_past(DrawnCluster& cluster) {
  DrawnCluster::Handle handle = cluster.open();
  for (int spells = cluster.pick({1, 2, 4}); spells > 0; --spells) {
    cluster.draw_faults();
    const auto timeout = cluster.pick<Duration>({0ms, 5ms, 50ms, 150ms, 1s, 10s});
    const auto gap = cluster.pick<Duration>({0ms, 20ms, 1500ms, 70s});
    for (int reads = cluster.pick({1, 3, 20}); reads > 0; --reads) {
      cluster.read(handle, timeout);
      cluster.idle(gap);
    }
  }
  cluster.draw_lasting_faults();
  return handle;
}

TEST(RemoteDraws, ANewHandleReadsWithinASecond) {
  for (uint64_t seed = 0; seed < kDraws; ++seed) {
    DrawnCluster cluster(seed);
    cluster.draw_lasting_faults();
    DrawnCluster::Handle handle = cluster.open();
    const LocalTime began = cluster.now();
    cluster.read(handle, 1min);
    EXPECT_LT((cluster.now() - began) / 1ms, kPythonsTimeout / 1ms) << "seed " << seed;
  }
}

TEST(RemoteDraws, SoDoesAnOpenOne) {
  for (uint64_t seed = 0; seed < kDraws; ++seed) {
    DrawnCluster cluster(seed);
    DrawnCluster::Handle handle = with_a_past(cluster);
    const LocalTime began = cluster.now();
    cluster.read(handle, 1min);
    EXPECT_LT((cluster.now() - began) / 1ms, kPythonsTimeout / 1ms) << "seed " << seed;
  }
}

TEST(RemoteDraws, ShortReadsAddUpToASearchAtAnyRate) {
  for (uint64_t seed = 0; seed < kDraws / 10; ++seed) {
    DrawnCluster cluster(seed);
    DrawnCluster::Handle handle = with_a_past(cluster);
    // After an idle second, a read that rests on one server waits for the silent again.
    const auto gap = cluster.has_unmasked_sites()
                         ? cluster.pick<Duration>({0ms, 20ms, 500ms})
                         : cluster.pick<Duration>({0ms, 20ms, 1500ms, 70s});
    const LocalTime settled = cluster.now() + 3s;
    for (int reads = 0; reads < 15 || cluster.now() < settled; ++reads, cluster.idle(gap))
      cluster.read(handle, cluster.shortest_timeout());
    int failed = 0;
    for (int reads = 0; reads < 20; ++reads, cluster.idle(gap))
      failed += cluster.read(handle, cluster.shortest_timeout()) ? 0 : 1;
    EXPECT_LE(failed, 2) << "seed " << seed;  // a move to a nearer site may cost those
  }
}

}  // namespace
}  // namespace sc::test

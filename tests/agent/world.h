#pragma once

// Real agents and responders on a made-up network. Servers are told the true time, give or take
// what a test sets, so that each test can wrong one thing. Every event checks the host's span.

#include <deque>
#include <functional>
#include <map>

#include "common/base/random.h"
#include "protocol/agent/agent.h"
#include "protocol/responder/responder.h"

namespace sc::test {

inline constexpr Era kEra{1, 100, 150, 250ms};

struct FakeServer {
  Member member;
  Responder responder;
  bool up = true;
  bool reachable = true;  // by hosts
  bool has_time = true;
  bool is_member = true;
  bool anchor = false;
  size_t largest_request = kLargestReceived;  // that the path to it carries
  bool wants_handback = false;
  PerScope<Challenge> challenges;
  std::optional<Duration> blind_spot;
  Outage outage;
  std::optional<std::vector<ServerId>> unheard;  // as in Service
  std::optional<Duration> heard_within = 0ns;    // the others have answered the steerer
  Forks forks;
  ChangeCount changes;
  std::shared_ptr<const Roster> own_roster;  // if it has an older one
  Era era = kEra;
  OwnEras own_eras;
  PerScope<bool> lacks;                   // time in that scope
  Duration cut_off{};                     // adds to the half-width in the cluster's scope
  Duration far{};                         // does so too, but as geography
  Duration frames_late{};                 // by so much, though they go on
  std::optional<ClusterTime> last_frame;  // if no more come
  // While set, it gives leased spans in its region and site, and its base spans are wider by this.
  std::optional<Duration> base_excess;
  bool has_base = true;
  std::optional<ClusterTime> last_mark;  // of its site's frames, if no more come
  ClusterTime unbroken_since;            // of its site's time
  std::optional<UtcOffset> utc;
  Duration error{};          // of its time
  Duration cluster_error{};  // adds to that in the cluster's scope
  Duration half_width = 20us;
  Duration takeover{};     // adds to that
  Duration cost{};         // of a request; it works through them one at a time
  Duration hidden_cost{};  // the same, ahead of the request's stamp
  Duration detour{};       // each way
  OscillatorId oscillator = 1;
  uint64_t requests = 0;
  std::vector<Handback> handbacks;
  std::vector<Sighting> sightings;
  Duration free_at{};
  Duration interface_free_at{};
  Duration worked{};
};

struct FakeHost {
  SiteId site = 0;
  Agent agent;
  double ppm = 0;
  Duration offset{};  // of its counter
  Duration wall_steps{};
  Duration detour{};  // each way
  Duration jitter{};  // beyond the network's
  OscillatorId oscillator = 1;
  uint64_t timer = 0;
  Duration narrowed_at{};  // when the span last changed
  Duration wake_delay{};   // of its timers
};

// Since the last `World::run`.
struct Seen {
  uint64_t requests = 0;
  uint64_t wrong = 0;   // spans that missed the true time
  uint64_t growth = 0;  // events that widened a span
  uint64_t blank = 0;   // events before which a host had no span
  Duration widest{};    // without the margin
  Duration oldest{};
  Duration worst{};       // by how much a span missed
  Duration last_wrong{};  // how far into the run one last missed by more than the margin
};

class World {
 public:
  struct Packet {
    size_t host = 0;
    size_t server = 0;
    Bytes bytes;
  };

  World();

  // Servers are named s0, s1, ... in the order of their adding. A site of one is declared unmasked.
  void add_servers(const std::string& site, size_t count);
  void remove_server(size_t index);
  void change_settings(const std::function<void(Settings&)>& change);
  // Their seeds are the first three servers.
  void add_hosts(const std::string& site, size_t count, Duration poll = {});
  void set_keys(const KeyRing& masters, bool on_hosts);
  // Gives all hosts the present members as their seeds.
  void reload_seeds();
  // Gives all hosts these servers as their seeds.
  void set_seeds(const std::vector<size_t>& indexes);
  void hide_machine(FakeHost& host);
  void restart(FakeHost& host);
  void set_rate(FakeHost& host, double ppm) const;
  // Tells the host's agent that its counter is no longer the same one.
  void wake(FakeHost& host);
  void deliver(const Packet& reply, Duration delay = {});

  Seen run(Duration length);

  std::shared_ptr<const Roster> roster() const { return roster_; }
  ClusterTime truth(Scope scope = Scope::cluster) const;
  Instant instant(const FakeHost& host) const;
  std::optional<Span> span(const FakeHost& host, Scope scope = Scope::cluster) const;
  size_t hosts_in(AgentState state) const;
  uint64_t total(uint64_t AgentCounts::* count) const;

  std::deque<FakeServer> servers;
  std::deque<FakeHost> hosts;
  Duration lan = 20us;
  Duration jitter = 5us;
  std::map<std::pair<std::string, std::string>, Duration>
      wan;                // host's site, server's; default 5 ms
  double outbound = 0.5;  // the share of the least round trip that requests take
  // Rates against real time. Set them before the first run.
  double cluster_ppm = 0;
  double servers_ppm = 0;
  double loss = 0;
  Duration site_step{};                         // by resumes
  Duration send_delay{};                        // between an agent's reading and the departure
  std::function<void(const Packet&)> on_reply;  // as it is sent

 private:
  void at(Duration delay, std::function<void()> action);
  void happen(size_t index, const std::function<void(Agent&, const Instant&, Outbox&)>& event);
  void send(size_t host, const Outgoing& packet);
  void enqueue(const Packet& request);
  void arrive(const Packet& request);
  void lease(const FakeServer& server, Scope scope, ScopeTime& time) const;
  void answer(const Packet& request, Duration arrived);
  void report_load();
  void check_span(const FakeHost& host);
  Duration flight(const Packet& packet, double share);
  std::shared_ptr<const AgentSetup> setup(SiteId site, Duration poll) const;

  Random random_{7};
  Duration now_{};
  Duration run_began_{};
  std::multimap<Duration, std::function<void()>> events_;
  std::shared_ptr<Roster> roster_;
  ServerKeys keys_;
  KeyRing hosts_masters_;
  std::map<SiteId, std::string> site_names_;
  Seen seen_;
};

}  // namespace sc::test

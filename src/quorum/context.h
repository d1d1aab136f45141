#pragma once

// What the parts of one server's quorum share.

#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "quorum/store.h"
#include "quorum/transport.h"

namespace sc::quorum {

// Every timeout follows from one setting. None of them bears on safety.
struct Timing {
  Duration takeover;

  // The longest gap between heartbeats. Frames usually come sooner, and serve as well.
  Duration heartbeat() const { return takeover / 4; }
  // Silence after which a member is also sent its heartbeats through a relay.
  Duration relay_after() const { return takeover * 2 / 5; }
  // Silence after which a follower no longer stands by its steerer.
  Duration stickiness() const { return takeover / 2; }
  // Between the turns of two servers in the order of succession.
  Duration turn() const { return takeover / 10; }
  // How long a steerer may go unanswered by a majority before others may replace it.
  Duration quorum_check() const { return takeover * 2; }
  // The same, before it resigns by itself.
  Duration resign_after() const { return takeover * 8; }
  // The longest round trip that is waited for.
  Duration longest_round_trip() const { return takeover * 4; }
  // How long servers that hear nobody else take their network to be down.
  Duration unheard_listening() const { return takeover * 240; }
};

struct Context {
  explicit Context(const ServerSetup& setup)
      : self(setup.self.id()),
        random(setup.random_seed),
        store(setup, fresh_id()),
        transport(setup, store) {}
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  uint64_t fresh_id() { return random() | 1; }
  Timing timing() const {
    return {store.roster() ? store.roster()->settings.takeover_after : Settings{}.takeover_after};
  }
  // Only for those that know there is one.
  const Membership& membership() const { return *store.membership(); }
  void notice(std::string text) {
    events.push_back({Event::Kind::notice, store.head().position.epoch, 0, std::move(text)});
  }
  // Going on by the disks is of use only to hosts and administrators. Until one is heard, the
  // network may be down, and with it every witness that the disks are old.
  bool contacted() const { return listens_until <= now + timing().quorum_check(); }
  void note_contact() { listens_until = std::min(listens_until, now + timing().quorum_check()); }

  // Whether frames have stopped, or have yet to begin for this server.
  bool stalled() const {
    return store.frameless() >= timing().quorum_check() || store.head().untried() || !had_steerer;
  }
  // Starts or ends the watch. It follows every event.
  void keep_watch();
  // This server's own; nothing while frames come.
  std::optional<Watch> watch() const;
  std::optional<Stall> stall() const;
  void note_hosts_time(const std::optional<HostTime>& agreed);

  ServerId self;
  Random random;
  Store store;
  Transport transport;
  std::vector<Event> events;
  // Counts only the time in which this process was running, so that its own pause isn't taken for
  // the silence of others.
  LocalTime now;
  LocalTime listens_until = now + timing().unheard_listening();  // before it may go on by the disks
  bool had_steerer = false;                                      // since this process began
  std::optional<Watcher> watcher;
  std::optional<WallEstimate> hosts_estimate;  // from the last heartbeat
  OwnTimeNews own_time;
  Duration wall{};
};

}  // namespace sc::quorum

#pragma once

// A whole server but for its replies to hosts, as one pure state machine.
// The daemon and the simulator both drive this.

#include <memory>

#include "protocol/quorum/quorum.h"
#include "protocol/server/now.h"
#include "protocol/sync/card.h"
#include "protocol/sync/service.h"

namespace sc {

class Server {
 public:
  Server(const ServerSetup& setup, const Now& now);
  Server(Server&& other) noexcept;
  Server& operator=(Server&& other) noexcept;
  ~Server();

  void on_packet(const Incoming& packet, const Now& now, Actions& out);  // from the control port
  void on_departure(const Departure& departure, const Now& now);
  void on_timer(const Now& now, Actions& out);
  void on_saved(uint64_t serial, bool succeeded, const Now& now, Actions& out);
  void on_handback(const Handback& handback, const Now& now);
  // For as long as a thread that reads hosts' requests has not run for kLongestAbsence. Their
  // silence then proves nothing, so no operator's word is taken until they have been heard again.
  void on_hosts_unheard();
  void on_reference(const ReferenceNews& news, const Now& now, Actions& out);
  // Before the first event on the new oscillator. Without it, a new oscillator starts blank.
  void on_parting(const Parting& parting);
  // How many requests of hosts it has lately answered. The steerer pins more of a busy site's
  // servers.
  void set_load(double requests_per_s, Duration pace);
  // Takes the requests a second that its network is known to carry, and returns what its site's
  // other servers know of theirs. Each is infinite if unknown.
  double share_capacity(double own);
  // The responders' count so far.
  void set_old_key_reads(uint64_t count);
  void set_slowest_poll(Duration poll);
  void set_silent_reader(const std::optional<SilentReader>& host);
  void set_knows_wall_rate(bool knows);  // only for its status
  void set_keys(const ServerKeys& keys);
  void set_seeds(std::vector<Address> seeds);

  // On the oscillator of the last event. If that changes, call `on_timer` at once.
  LocalTime next_timer() const;
  // As of the last event. Hand it to the responders after each batch, once the note is stored.
  const Service& service() const;
  ServerStatus status(const Now& now) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sc

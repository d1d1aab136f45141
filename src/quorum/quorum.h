#pragma once

// Election, the replicated register, membership and recovery, as one pure state machine. The
// register carries a payload that it never looks into: the newest frame.
//
// It guarantees that no epoch is won twice, that a committed entry is in the register of every
// later epoch, and that an acknowledged change of roster survives the loss of power everywhere. A
// recovery that can't promise the second says so, by `payload_incomplete`. spec/ checks these in a
// model.
//
// The protocol is Raft with a log of one entry, and with pre-votes, leader stickiness, joint
// configurations and leadership transfer. The steerer is Raft's leader, and an epoch is its term.
// What it adds is distrust of disks. A vote belongs to one incarnation of a server, which ends when
// the server may have forgotten anything; the others then have to seat the next.
//
// Read on in this order: register.h, membership.h, store.h, tally.h, leader.h, election.h.

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "cluster/outage.h"
#include "cluster/roster.h"
#include "cluster/status.h"
#include "quorum/register.h"
#include "quorum/watch.h"
#include "wire/datagram.h"
#include "wire/keys.h"

namespace sc {

namespace quorum {
class Node;
}

// Of a message of the layer above. The largest is an anchor's report.
inline constexpr size_t kLargestBody = size_t{8} << 10;

// A record to put on disk in place of the last one, with fsync, and then report by its serial.
struct Save {
  uint64_t serial = 0;
  Bytes record;
};

// One batch of work. The note must be stored before any datagram leaves.
struct Actions {
  std::optional<Bytes> note;  // replaces the note in memory-backed storage, atomically
  std::optional<Save> save;   // runs in the background; at most one is under way
  std::vector<Outgoing> sends;
  std::vector<Event> events;
};

struct ServerSetup {
  Member self;
  ServerKeys keys;
  std::vector<Address> seeds;  // for a start with an empty disk or a new address
  std::optional<Bytes> disk;   // as found: perhaps old, torn or corrupt
  std::optional<Bytes> note;   // only if written since this boot
  uint64_t random_seed = 0;    // never the same for two starts
};

// What `init` puts on each founding server's disk. A test may say where the counters start, but
// then each founding from that record has the same epoch. With `wall`, servers can tell that the
// record is too new to have been used, and need not listen for its hosts.
Bytes founding_record(ClusterId cluster, const Roster& roster,
                      std::optional<uint64_t> first_counter = std::nullopt, Duration wall = {});

// A message of the layer above, carried between servers (relayed around cuts if need be).
struct Delivery {
  ServerId from = 0;
  Bytes body;
  bool relayed = false;
};

// A request for this server's status, to be answered through `send_status`.
struct StatusQuery {
  Address from;
  uint64_t nonce = 0;
  uint32_t generation = 0;
};

// What a packet held for the layer above.
struct Upcall {
  std::optional<Delivery> delivery;
  std::optional<StatusQuery> status_query;
};

// What the layer above knows of the time.
struct OwnTimeNews {
  Era era;                                    // that of the newest payload
  std::optional<WallEstimate> wall_estimate;  // of the present instant, if the server has a span
  bool readable = false;
};

enum class Route : uint8_t { direct, any };

// Every `now` is on a timeline that never goes back, and runs at about the rate of real time.
class Quorum {
 public:
  Quorum(const ServerSetup& setup, LocalTime now);
  Quorum(Quorum&& other) noexcept;
  Quorum& operator=(Quorum&& other) noexcept;
  ~Quorum();

  Upcall on_packet(const Incoming& packet, LocalTime now, Actions& out);
  void on_timer(LocalTime now, Actions& out);
  void on_saved(uint64_t serial, bool succeeded, LocalTime now, Actions& out);
  LocalTime next_timer() const;
  void set_keys(const ServerKeys& keys);
  void set_seeds(std::vector<Address> seeds);
  // Since the Unix epoch. It helps to choose an epoch that no lost disk knew, and to estimate the
  // time.
  void set_wall(Duration wall);
  void set_own_time(const OwnTimeNews& news);
  // For each host's request, while this server has no time or keeps a watch. The next event acts on
  // it.
  void hear_host(const HighWaterMark& heard, const HostClaim& claim = {});

  // For a payload that can't be decoded. The server resigns, takes no more part until it restarts,
  // and leaves its disk as it is.
  void obstruct(Wait why, LocalTime now, Actions& out);

  // Sends at most kLargestBody bytes to a member. By Route::any they may arrive twice.
  // More than about 1,100 take several datagrams, and arrive only if all of those do; fragments
  // from repeats of the same bytes add up. `tag` goes with the first datagram.
  void send(ServerId to, ByteView body, Route route, uint64_t tag, LocalTime now, Actions& out);
  void send_status(const StatusQuery& query, const ServerStatus& status, Actions& out);

  // Null until known. The pointer changes whenever the roster does.
  const std::shared_ptr<const Roster>& roster() const;
  ChangeCount changes() const;
  Standing standing() const;
  // Fills in the standing and the roster version. A steerer shows only what outlives a takeover.
  void describe(ServerStatus& status) const;
  Epoch epoch() const;
  ServerId steerer() const;
  std::optional<Wait> wait(LocalTime now) const;
  uint64_t rejected_packets() const;
  KeyStage key_stage() const;
  // Rises when this server finds that the cluster's history is not the one that it had a seat in.
  // Whatever it derived from the payloads until then is void.
  uint64_t histories_left() const;
  // Whether somebody knows of a saved change of roster that this server lacks.
  bool contradicted() const;

  // The newest payload that this server holds, committed or not. Empty in a new cluster.
  const Bytes& payload() const;
  // Rises with each change of that, from 1.
  uint64_t payloads() const;
  // True from a recovery that may have lost committed payloads (those not proposed as durable, or
  // any after `spanclock recover`) until the next proposal. It survives a change of steerer.
  bool payload_incomplete() const;
  // True while `payload_incomplete()` may have cost durable ones too: after `spanclock recover`,
  // or with a majority of the disks emptied or seen to have gone back.
  bool durable_payload_lost() const;
  // What an operator has vouched for, until the next durable proposal.
  Word word() const;

  // Whether frames have stopped coming, so that the hosts are worth hearing.
  bool stalled() const;
  // Nothing unless stalled. The steerer's has what all the members that answer it have seen.
  std::optional<Watch> watch() const;
  // Why they have stopped. All servers that hear the steerer give its account.
  Outage::Cause outage() const;
  // At least this long has passed since the last payload was proposed, lost ones included. The
  // steerer goes by what a majority have counted, so no one counter can hasten it.
  Duration frameless() const;

  // These are for the steerer alone.
  // Whether `payload()` is committed in this epoch, so that the next may be proposed.
  bool settled() const;
  // Needs `settled()`. A cluster's first payload is always saved before it commits. The wish for a
  // save travels with its payload, so no successor can inherit one without the other.
  void propose(Bytes payload, Durability durability, LocalTime now, Actions& out);
  // Whether every save that a proposal has asked for so far, under any steerer, is done.
  bool payload_saved() const;
  // An upper edge for the present time of that era, by the wall estimates of a majority. With no
  // era on the disks, it is their wall clock.
  std::optional<ClusterTime> wall_bound(uint64_t era) const;
  // The wall clock that is furthest ahead, of the servers that answer.
  ClusterTime furthest_wall() const;
  // Whether a member is caught up, and was heard from within `within`. True of the steerer itself.
  bool responsive(ServerId server, Duration within, LocalTime now) const;

 private:
  std::unique_ptr<quorum::Node> node_;
};

}  // namespace sc

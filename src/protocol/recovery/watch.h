#pragma once

// What a server sees while no frames come. Hosts go on asking it for the time, and their requests
// show whether old spans can still be read, and whether somebody else still steers. The servers
// pool this, and an operator's word is tested against it.

#include <optional>
#include <string>
#include <vector>

#include "common/time/awake_time.h"
#include "common/time/oscillator.h"
#include "common/wire/address.h"
#include "common/wire/later.h"
#include "protocol/cluster/roster.h"
#include "protocol/cluster/silence.h"
#include "protocol/recovery/heard_readers.h"
#include "protocol/recovery/other_clocks.h"
#include "protocol/recovery/wall_estimate.h"
#include "protocol/recovery/word.h"

namespace sc {

// Every host in reach asks again within this time, even if it loses a round.
inline constexpr Duration kHostsReturnIn = 3s;
static_assert(kLongestSilence + kLongestFirstRetry < kHostsReturnIn);
// Twice the longest poll period that a host may set.
inline constexpr Duration kLongestSearchRound = 2min;
// Servers also listen for two of the longest polls that they know of.
inline Duration hosts_return_in(Duration poll) { return std::max(kHostsReturnIn, 2 * poll); }

// How long ago something happened, by this server's counter.
struct Age {
  Duration least{};
  Duration most = kLongestElapsed;

  // It happened between `from` and `until`. Nothing is known of an instant of another counter.
  static Age between(const std::optional<Instant>& from, const Instant& until, const Instant& now);
};

// One exchange with a host bounds its time from both sides, however long the packets took.
struct HostBounds {
  OscillatorId oscillator = 0;  // the server's, which counted `received` and `replied`
  LocalTime received;           // of the host's request
  ClusterTime earliest;         // by then
  LocalTime replied;            // of an earlier reply to it
  ClusterTime latest;           // back then
};

// The cluster's time as one request of a host shows it.
struct HostClaim {
  Address from;
  Era era;  // id 0: it holds none
  Span span;
  ClusterTime basis;
  bool live = false;              // the request is no replay
  bool ahead = false;             // it derives from a frame that the server lacks
  OscillatorId clock = 0;         // 0: unknown
  Duration searching{};           // it may yet find frames elsewhere, and will say so within this
  bool reads_in_a_scope = false;  // narrower than the cluster's, where spans stay readable longer
  std::optional<HostBounds> bounds;
  Duration wall{};  // these two as in HostRequest
  LastEra last_era;
  Instant received;
};

// The middle of a host's span, aged to the present.
struct HostTime {
  Address from;
  Era era;
  ClusterTime time;
  OscillatorId clock = 0;

  bool is_of_host(const HostTime& other) const {
    return from.ip == other.from.ip || (clock != 0 && clock == other.clock);
  }
  void fields(auto& visit) { visit(from, era, time, clock, retired<bool>()); }
  bool valid() const { return WallEstimate::dated(time.time_since_epoch()); }
};

struct Watch {
  bool listened = false;          // long enough for every host to look for frames and tell
  bool keeps_time = false;        // the server's own span is readable
  std::vector<HostTime> readers;  // a few hosts that lately had a readable span
  std::optional<Address> fed;     // a host that lately had news of a frame
  // The newest that any host has shown. A host only copies these, so its clocks can't falsify them.
  uint64_t era = 0;
  ClusterTime basis;
  Epoch epoch = 0;
  // Only an `Ack` carries these three.
  std::optional<Address> once_read;  // a host that may have fallen silent since; see HeardReaders
  bool readers_disagree = false;     // a server has heard just two, which can't both be right
  bool had_frames = false;           // as in `OutageMonitor`
  // Packets take time, so each reader may be up to this much further on. It travels beside this.
  Duration lag{};

  // `other` was taken `age` ago, and its readers' times have run on since.
  void add(const Watch& other, const Age& age);
  // Whether there are just two readers, which can't both be right.
  bool has_two_that_disagree() const;
  // What contradicts the word, and what to do instead. Going on without the silent servers is
  // Word::none, and every other word includes that.
  std::optional<std::string> objection(Word word) const;

  void fields(auto& visit) { visit(listened, keeps_time, readers, fed, era, basis, epoch); }
  bool valid() const {
    return readers.size() <= kEnoughHosts && std::max(era, epoch) <= kLargestCounter &&
           WallEstimate::dated(basis.time_since_epoch());
  }
};

// Keeps one server's watch, from the moment that frames stopped.
class Watcher {
 public:
  // `period`: the longer of the slowest poll and the time between frames, since a host shows a
  // steerer elsewhere only by two frames. `new_cluster`: no host can have backed off from it yet.
  Watcher(AwakeTime now, Duration period, bool new_cluster)
      : began_(now),
        window_(hosts_return_in(period)),
        listens_until_(now + (new_cluster ? 0ns : window_)) {}

  void hear(const HostClaim& claim, AwakeTime now);
  // What the hosts showed before a pause says nothing of the present.
  void listen_again(AwakeTime now) { listens_until_ = std::max(listens_until_, now + window_); }
  // Whether a host has come that would have shown any frames from elsewhere.
  bool has_witness() const { return has_witness_; }
  void on_peers_witness() { has_witness_ = true; }
  void run_on(AwakeTime now) { heard_.forget_expired(now); }
  Watch watch(AwakeTime now, const Instant& instant) const;

 private:
  struct Reader {
    AwakeTime heard;  // its last request; the rest may be of an earlier one
    HostTime said;
    Instant received;
    Duration lag{};  // as in `Watch`
    std::optional<HostBounds> bounds;
  };

  struct Search {
    OscillatorId host = 0;
    AwakeTime until;
  };

  void hear_search(OscillatorId host, bool searching, AwakeTime now);
  static bool is_ahead(const Reader& one, const Reader& other);
  void hear_reader(const HostClaim& claim, AwakeTime now);

  AwakeTime began_;
  Duration window_;  // in which every host in reach is heard
  AwakeTime listens_until_;
  std::vector<Reader> readers_;   // the latest, at different addresses
  std::vector<Search> searches_;  // of hosts that still look for frames elsewhere, the latest last
  HeardReaders heard_;
  bool has_witness_ = false;
  Address fed_;
  AwakeTime fed_until_ = AwakeTime::min();
  uint64_t era_ = 0;
  ClusterTime basis_;
  ClusterTime live_basis_;  // a frame stays news until a request that is no replay has shown it
};

}  // namespace sc

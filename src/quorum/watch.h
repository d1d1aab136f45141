#pragma once

// What a server sees while no frames come. Hosts go on asking it for the time, and their requests
// show whether old spans can still be read, and whether somebody else still steers. The servers
// pool this, and an operator's word is tested against it.

#include <optional>
#include <string>

#include "quorum/lineage.h"
#include "quorum/reckoning.h"
#include "quorum/word.h"
#include "wire/address.h"

namespace sc {

// Hosts that have long had no reply reach a server again within this time.
inline constexpr Duration kHostsReturnIn = 3s;

// The cluster's time as one request of a host shows it.
struct HostClaim {
  Address from;
  Era era;  // id 0: it holds none
  Span span;
  ClusterTime basis;
  bool live = false;   // the request is no replay
  bool ahead = false;  // it derives from frames well after the server's newest
};

struct Watch {
  bool listened = false;          // for long enough that the hosts' silence means something
  bool keeps_time = false;        // the server's own span is readable
  std::optional<Address> reader;  // a host that lately had a readable span
  std::optional<Address> fed;     // a host that lately had news of a frame
  // The newest that any host has shown. A host only copies these, so its clocks can't falsify them.
  uint64_t era = 0;
  ClusterTime basis;

  void add(const Watch& other);
  // What contradicts the word, and what to do instead. Going on without the silent servers is
  // Word::none, and every other word includes that.
  std::optional<std::string> objection(Word word) const;

  void fields(auto& visit) { visit(listened, keeps_time, reader, fed, era, basis); }
  bool valid() const {
    return era <= quorum::kLargestCounter && Reckoning::dated(basis.time_since_epoch());
  }
};

namespace quorum {

// Keeps one server's watch, from the moment that frames stopped.
class Watcher {
 public:
  // `new_cluster`: it is too young for any host to have backed off.
  Watcher(LocalTime now, bool new_cluster)
      : began_(now), listens_until_(now + (new_cluster ? 0ns : kHostsReturnIn)) {}

  void hear(const HostClaim& claim, LocalTime now);
  Watch watch(LocalTime now) const;

 private:
  struct Sign {
    Address from;
    LocalTime until = LocalTime::min();
  };

  LocalTime began_;
  LocalTime listens_until_;
  Sign reader_;
  Sign fed_;
  uint64_t era_ = 0;
  ClusterTime basis_;
};

}  // namespace quorum
}  // namespace sc

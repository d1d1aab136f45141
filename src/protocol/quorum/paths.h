#pragma once

// Which of the parallel paths to one other server carry packets. A path is a source port, since
// routers hash on that. Each datagram tells its receiver which paths the other way have delivered,
// so while all is well this costs no packet.
//
// Most messages keep to one *steady* path, which is path 0 while that works. Exchanges that measure
// time go by all paths that work. Any other path carries nothing but a *trial* now and then.

#include <array>
#include <optional>

#include "common/base/random.h"
#include "common/time/awake_time.h"
#include "common/wire/datagram.h"
#include "common/wire/keys.h"

namespace sc::quorum {

// On the servers' channel it takes the place of `Header::host_key`.
struct PathMark {
  uint16_t control_port = 0;  // the sender's, where it listens; 0: there is no mark
  uint16_t taken = 0;         // a bit for this datagram's path
  uint16_t heard = 0;         // one for each that has delivered since the sender's last datagram
  Hallmark hallmark = 0;
};
static_assert(kPaths <= 8 * sizeof(PathMark::heard));

class Paths {
 public:
  // A path has failed once a datagram that left `patience` later has overtaken it.
  void hear(const PathMark& mark, Duration patience);
  // What the next datagram's mark says as `heard`.
  uint16_t take_heard();

  PathNumber steady() const { return steady_; }
  // One whose last datagram arrived, so that a path that dies costs one exchange.
  PathNumber any(Random& random) const;
  void on_sent(PathNumber path, AwakeTime now);

  // The path to try now because none is known to work, if that is so.
  std::optional<PathNumber> trial_in_silence(Duration patience);
  // The path to try now so that it may come into use, among the first `count`.
  std::optional<PathNumber> trial_of_unused(size_t count) const;

 private:
  struct Unconfirmed {
    AwakeTime first;
    AwakeTime last;
    uint32_t messages = 0;

    void add(AwakeTime now);
    Duration length() const { return last - first; }
  };
  struct Path {
    bool works = false;  // its last datagram arrived
    Unconfirmed sent;
  };

  bool silent_for(Duration length) const;

  std::array<Path, kPaths> paths_;
  Unconfirmed silence_;                 // on all paths together
  std::optional<AwakeTime> delivered_;  // when the latest datagram that arrived had left
  AwakeTime tried_in_silence_;
  PathNumber steady_ = 0;
  PathNumber turn_ = 0;
  uint16_t heard_ = 0;
};

}  // namespace sc::quorum

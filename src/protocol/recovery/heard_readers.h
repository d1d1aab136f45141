#pragma once

// The hosts that a server has heard with a readable span since frames stopped. Silence doesn't end
// a span: a host's programs read on without its agent. So a host stays here until its span must
// have run out, or it says that it has none, or another boot speaks from its address.

#include <map>
#include <optional>
#include <unordered_set>

#include "common/time/awake_time.h"
#include "common/wire/address.h"

namespace sc {

class HeardReaders {
 public:
  // `clock` names the host's boot.
  void hear_reader(const Address& from, OscillatorId clock, AwakeTime until);
  void hear_without_span(const Address& from, OscillatorId clock);
  void forget_expired(AwakeTime now);
  std::optional<Address> any() const;

 private:
  using Key = std::pair<__uint128_t, OscillatorId>;  // the IP address first
  struct Reader {
    Address from;
    AwakeTime until;
  };

  bool is_new(OscillatorId clock);

  std::map<Key, Reader> readers_;
  std::unordered_set<OscillatorId> clocks_;  // all that have been heard
};

}  // namespace sc

#include "protocol/recovery/heard_readers.h"

#include <limits>

namespace sc {
namespace {

// About 15 MB. Any further host is known only while it asks.
constexpr size_t kMostHeardHosts = 1 << 17;

}  // namespace

bool HeardReaders::is_new(OscillatorId clock) {
  return clocks_.size() < kMostHeardHosts && clocks_.insert(clock).second;
}

void HeardReaders::hear_reader(const Address& from, OscillatorId clock, AwakeTime until) {
  is_new(clock);
  const Key key{from.ip_bits(), clock};
  if (readers_.size() < kMostHeardHosts || readers_.contains(key)) readers_[key] = {from, until};
}

// Hosts may share an address. Any that still reads and asks is then heard again.
void HeardReaders::hear_without_span(const Address& from, OscillatorId clock) {
  const __uint128_t ip = from.ip_bits();
  if (is_new(clock)) {
    readers_.erase(readers_.lower_bound({ip, 0}),
                   readers_.upper_bound({ip, std::numeric_limits<OscillatorId>::max()}));
  } else {
    readers_.erase({ip, clock});
  }
}

// Only the first is ever shown, so the others may wait for their turn.
void HeardReaders::forget_expired(AwakeTime now) {
  while (!readers_.empty() && readers_.begin()->second.until <= now)
    readers_.erase(readers_.begin());
}

std::optional<Address> HeardReaders::any() const {
  if (readers_.empty()) return std::nullopt;
  return readers_.begin()->second.from;
}

}  // namespace sc

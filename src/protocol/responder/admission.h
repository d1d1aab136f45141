#pragma once

// Which tickets are good at a server now. It stores no host keys, so it learns from authentic
// requests which are in use.

#include <map>
#include <vector>

#include "protocol/sync/ticket.h"

namespace sc {

struct HostKeyName {
  uint64_t id = 0;
  uint32_t generation = 0;

  auto operator<=>(const HostKeyName&) const = default;
};

// Of the request that a Responder gave this reply to. Nothing if it gave none.
inline std::optional<HostKeyName> key_of(ByteView reply) {
  const auto header = peek(reply);
  if (!header) return std::nullopt;
  return HostKeyName{header->host_key, header->generation};
}

// A thread takes up to this many requests from each of its queues in turn, so none starves another.
inline constexpr size_t kRequestsPerTurn = 64;

class Admission {
 public:
  // Their tickets, in three scopes, fit the 20 kB that older kernels allow a filter.
  static constexpr size_t kMostKeys = 200;
  // A key that has been out of use so long gives its place to a new one.
  static constexpr Duration kIdle = 1min;

  void on_request(HostKeyName key) {
    if (last_used_.size() < kMostKeys || last_used_.contains(key))
      changed_ |= last_used_.insert_or_assign(key, now_).second;
  }

  // All good tickets in rising order, if they have changed. There are none while the server has no
  // time. Call it several times in each kTicketPeriod.
  std::optional<std::vector<Ticket>> review(const Service& service, const ServerKeys& keys,
                                            const Instant& now);

 private:
  std::map<HostKeyName, LocalTime> last_used_;
  LocalTime now_;
  PerScope<std::optional<int64_t>> periods_;
  bool changed_ = false;
};

}  // namespace sc

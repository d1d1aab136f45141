#pragma once

// A ticket shows that a request was made just now, by a holder of a host key who knows the time. It
// is a MAC of the present quarter second, so a server can list all good tickets for its kernel,
// which gives such requests a queue of their own. A copy soon loses that right.
//
// It decides only where a request waits. No answer rests on it.

#include <optional>

#include "protocol/sync/messages.h"

namespace sc {

// Never 0. It has 31 bits, which a socket filter compares in one instruction.
using Ticket = uint32_t;

// A server also takes the tickets of the periods before and after its own. So this much is allowed
// for a request's way and its host's error together.
inline constexpr Duration kTicketPeriod = 250ms;

inline int64_t ticket_period(ClusterTime time) { return time.time_since_epoch() / kTicketPeriod; }
Ticket ticket_for(int64_t period, const Secret& host_key);

// It lies, big-endian, in bytes that no release reads: at the end of the padding if the request is
// for a directory, and otherwise in `draw`.
constexpr size_t ticket_offset(size_t request_size) {
  if (request_size >= kDirectoryPacket) return kDirectoryPacket - kMacSize - sizeof(Ticket);
  return kHeaderSize + sizeof(HostRequest::nonce) + sizeof(HostRequest::host) +
         sizeof(HostRequest::site) + sizeof(Listing);
}
void put_ticket(Bytes& unsigned_request, Ticket ticket);
// What stands in a ticket's place; 0 if the packet is too short for a request.
Ticket ticket_in(ByteView packet);

// With a ticket, if the host has an idea of the time.
Bytes seal_request(const HostRequest& request, const HostKeys& keys,
                   std::optional<ClusterTime> now);

// A host's rough idea of the time, which dates its tickets.
class TicketClock {
 public:
  // One server's word, so that a single reply lets a host in at all servers. That server may be
  // wrong, so this doesn't undo a correction that is not in doubt.
  void hear(const HostReply& reply, LocalTime received);
  // By a span that servers have agreed on, if it is narrow enough.
  void correct(const Span& agreed, LocalTime now);
  // After silence, which may mean that the host's own clock has jumped.
  void doubt() { agreed_ = false; }
  std::optional<ClusterTime> at(LocalTime now) const;

 private:
  std::optional<ClusterTime> time_;
  LocalTime as_of_;
  bool agreed_ = false;
};

}  // namespace sc

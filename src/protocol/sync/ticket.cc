#include "protocol/sync/ticket.h"

#include <bit>

namespace sc {
namespace {

Ticket big_endian(ByteView bytes) {
  Ticket word = 0;
  for (const uint8_t byte : bytes.first(sizeof(Ticket))) word = word << 8 | byte;
  return word;
}

}  // namespace

Ticket ticket_for(int64_t period, const Secret& host_key) {
  // All else that a host key signs is longer.
  const Mac mac = mac_of(std::bit_cast<std::array<uint8_t, sizeof period>>(period), host_key);
  return std::max<Ticket>(big_endian(mac) >> 1, 1);
}

void put_ticket(Bytes& unsigned_request, Ticket ticket) {
  const size_t offset = ticket_offset(unsigned_request.size() + kMacSize);
  for (size_t n = sizeof ticket; n-- > 0; ticket >>= 8)
    unsigned_request.at(offset + n) = static_cast<uint8_t>(ticket);
}

Ticket ticket_in(ByteView packet) {
  return packet.size() < kTimePacket ? 0 : big_endian(packet.subspan(ticket_offset(packet.size())));
}

void TicketClock::hear(const HostReply& reply, LocalTime received) {
  if (agreed_) return;
  for (const ScopeAnswer& told : reply.times.all) {
    if (told.id == 0) continue;
    time_ = Span{told.answer.earliest_at_reply, told.answer.latest_at_receipt}.center();
    as_of_ = received;
    return;
  }
}

void TicketClock::correct(const Span& agreed, LocalTime now) {
  agreed_ = agreed.half_width() <= kTicketPeriod;
  if (!agreed_) return;
  time_ = agreed.center();
  as_of_ = now;
}

std::optional<ClusterTime> TicketClock::at(LocalTime now) const {
  if (!time_) return std::nullopt;
  return *time_ + (now - as_of_);
}

}  // namespace sc

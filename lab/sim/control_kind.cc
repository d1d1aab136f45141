#include "sim/control_kind.h"

#include <array>

#include "common/wire/codec.h"
#include "protocol/quorum/messages.h"
#include "protocol/steering/messages.h"

namespace sc::lab {
namespace {

// In the order of the variants. Later kinds count as "other".
constexpr std::array kQuorumKinds{"heartbeat", "ack",   "vote",  "vote",    "fetch",   "fetch",
                                  "report",    "admin", "admin", "address", "address", "payload"};
constexpr std::array kTimeKinds{"poll",  "poll",  "probe", "report", "pins",  "utc",
                                "claim", "claim", "claim", "claim",  "scope", "clocks"};

std::string_view named(const auto& names, size_t index) {
  return index < names.size() ? names.at(index) : "other";
}

}  // namespace

std::string_view control_kind(ByteView datagram, const ServerKeys& keys) {
  const auto opened = open_sealed(datagram, Channel::server, keys.cluster, keys.server);
  if (!opened) return "admin";
  Decoder decoder(opened->body);
  quorum::Envelope envelope;
  quorum::Message message;
  decoder(envelope, message);
  if (envelope.via != 0) return "relayed";
  // A body that is sent in fragments is left empty here. It is nearly always a report.
  const auto* carried = std::get_if<quorum::Carried>(&message);
  const auto body = carried != nullptr ? decode<TimeMessage>(carried->body) : std::nullopt;
  return body ? named(kTimeKinds, body->index()) : named(kQuorumKinds, message.index());
}

}  // namespace sc::lab

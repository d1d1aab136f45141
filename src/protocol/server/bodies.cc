#include "protocol/server/bodies.h"

#include "common/wire/codec.h"
#include "protocol/quorum/io.h"

namespace sc {

Bytes body_of(const TimeMessage& message) {
  Bytes body = encode(message);
  if (body.size() <= kLargestBody || !std::holds_alternative<ProbeReply>(message)) return body;
  TimeMessage shorter = message;
  Report& report = std::get<ProbeReply>(shorter).report;
  report.detours.clear();
  body = encode(shorter);
  while (body.size() > kLargestBody && !report.links.empty()) {
    report.links.pop_back();
    report.floors.resize(std::min(report.floors.size(), report.links.size()));
    body = encode(shorter);
  }
  return body;
}

Part part_of(const TimeMessage& message) {
  const auto* probe = std::get_if<Probe>(&message);
  if (std::holds_alternative<Join>(message) || std::holds_alternative<Claim>(message) ||
      (probe != nullptr && probe->scope.scope != Scope::cluster))
    return Part::question;
  const auto* reply = std::get_if<ProbeReply>(&message);
  if (std::holds_alternative<Joined>(message) || std::holds_alternative<Claimed>(message) ||
      (reply != nullptr && reply->scope.scope != Scope::cluster))
    return Part::answer;
  return Part::none;
}

}  // namespace sc

#include "protocol/server/bodies.h"

#include "common/wire/codec.h"
#include "protocol/quorum/io.h"

namespace sc {

Bytes body_of(const TimeMessage& message) {
  Bytes body = encode(message);
  if (body.size() <= kLargestBody || !std::holds_alternative<ProbeReply>(message)) return body;
  TimeMessage shorter = message;
  Report& report = std::get<ProbeReply>(shorter).report;
  while (body.size() > kLargestBody && !report.links.empty()) {
    report.links.pop_back();
    report.floors.resize(std::min(report.floors.size(), report.links.size()));
    body = encode(shorter);
  }
  return body;
}

}  // namespace sc

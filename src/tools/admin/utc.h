#pragma once

// What the servers say of UTC and of their references.

#include "tools/admin/status_json.h"

namespace sc {

struct ReferenceSummary {
  std::string server;
  bool listed = false;              // in the settings; otherwise it has a chronyd, but no vote
  std::optional<UtcStatus> status;  // absent: it didn't answer, or is no member

  std::string_view state() const;
};

struct UtcSummary {
  std::optional<UtcOffset> offset;  // the narrowest that a server gives
  Duration age{};
  std::vector<ReferenceSummary> references;  // empty: UTC is not in use
};

UtcSummary summarize_utc(const ClusterView& view);
std::vector<std::string> utc_warnings(const ClusterView& view);

// "+12.0 µs ± 0.30 ms"
std::string offset_text(const UtcOffset& offset);
// `offset_ns` and `half_width_ns`, which are null without one.
Json offset_json(const std::optional<UtcOffset>& offset);
// Null if UTC is not in use.
Json utc_json(const ClusterView& view);

}  // namespace sc

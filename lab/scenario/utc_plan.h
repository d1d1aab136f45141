#pragma once

// A scenario's [utc] table: the references, their faults, and what is expected (`sim` only).

#include <optional>
#include <string>
#include <vector>

#include "platform/config/table.h"

namespace sc::lab {

struct ReferenceFault {
  enum class Kind : uint8_t { lie, lose, unsynchronize, smear };

  std::string server;
  Kind kind = Kind::lie;
  Duration at{};  // in the run's time; without it, from the start of the warm-up
  Duration until{};
  Duration by{};  // lie
};

struct UtcPlan {
  struct Leap {
    Duration after{};  // since the machines were switched on
    Duration step{};   // of UTC: back, when a second is inserted
  };

  std::vector<std::string> references;
  Duration bound{};  // that each claims. A sound one is off by just that much, either way
  std::optional<Leap> leap;
  std::vector<ReferenceFault> faults;
  bool despite_clocks = false;  // no fault of a server's clocks counts as a wrong reference

  std::optional<Duration> max_half_width;  // a refusal counts as infinite
  std::optional<Duration> final_half_width;
  std::optional<double> target_factor;  // of the bound plus twice the span's half-width
};

// The servers are s1 to s`servers`.
UtcPlan read_utc_plan(const Table& table, size_t servers);

}  // namespace sc::lab

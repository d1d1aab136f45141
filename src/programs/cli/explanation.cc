#include "programs/cli/explanation.h"

#include "tools/admin/text.h"

namespace sc::cli {
namespace {

Duration time_to_widen(Duration by, const Era& era) {
  return std::chrono::floor<Duration>(std::max(by, 0ns) * 1e6 /
                                      drift_bound_ppm(era.oscillator_ppm, era.slew_ppm));
}

Explanation explain_outage(const HostState& state) {
  const auto& outage = state.report.outage;
  Explanation why{fmt::format("{} (see `spanclock status`)", outage.why())};
  if (outage.seconds_left == 0) return why;
  const Duration since = state.now ? std::max(*state.now - state.report.outage_heard, 0ns) : 0ns;
  why.ends_in = std::max<Duration>(outage.seconds_left * 1s - since, 0ns);
  why.cause += fmt::format("; that ends by itself in {}", duration_text(*why.ends_in));
  return why;
}

// The agent syncs, and the servers are well.
Explanation explain_width(const HostState& state) {
  const HostWidth& width = state.report.width[state.scope];
  const Duration recovery = width.server.recovery;
  if (state.span) {
    const NamedParts parts = state.parts();
    Explanation why{cause_text(parts, state.era)};
    if (!recovery_text(width.server, state.era).empty())
      why.ends_in = time_to_slew(recovery, state.era);
    return why;
  }
  if (state.era.id == 0) return {"the servers give no time in this scope (see `spanclock status`)"};
  const Duration excess = width.total() - state.era.refuse;
  if (excess <= 0ns)
    return {"its clocks have stepped or stood still since its last sync", state.report.poll};
  Explanation why{cause_text(named_parts(width.server), state.era)};
  if (excess >= recovery) return why;
  why.ends_in = time_to_slew(excess, state.era);
  why.cause += fmt::format("; reads work again in about {}", duration_text(*why.ends_in));
  return why;
}

}  // namespace

std::string Explanation::text() const {
  std::string text = cause;
  if (refuses_in)
    text += fmt::format("; unless that ends, reads are refused in {}", duration_text(*refuses_in));
  return text;
}

Explanation explain(const HostState& state) {
  const bool outage = state.report.outage.cause != Outage::Cause::none;
  if (state.syncing() && !outage) return explain_width(state);
  Explanation why{std::string(wording(state.state()).meaning)};
  if (state.age && state.agent_silent()) {
    why.cause = fmt::format("the page is {} old: the agent has stopped, or is stuck",
                            duration_text(*state.age));
  } else if (outage) {
    why = explain_outage(state);
  }
  if (state.span && state.era.id != 0)
    why.refuses_in = time_to_widen(state.era.refuse - state.span->half_width(), state.era);
  return why;
}

}  // namespace sc::cli

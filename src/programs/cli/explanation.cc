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
  const Duration since = state.now ? std::max(*state.now - state.report.outage_heard, 0ns) : 0ns;
  if (since > state.patience()) {
    why.cause = fmt::format("no server has answered for {}, and the last one said that {}",
                            duration_text(since), why.cause);
  }
  if (outage.seconds_left == 0) return why;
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
  if (state.era.id == 0 || state.error == SPANCLOCK_ERR_NOT_SYNCED) {
    if (width.total() == 0ns)
      return {"the agent has had no time in this scope from its servers (see `spanclock status`)"};
    return {fmt::format(
        "the agent has a first span of {}, and holds it back for some seconds, since a round trip "
        "this long may be a passing queue",
        duration_text(width.total()))};
  }
  const Duration excess = width.total() - state.era.refuse;
  if (excess <= 0ns) {
    return {fmt::format("not known: the last sync gave a half-width of {}. {}",
                        duration_text(width.total()),
                        "A step of the wall clock since then would widen reads until the next")};
  }
  Explanation why{cause_text(named_parts(width.server), state.era)};
  if (excess >= recovery) return why;
  why.ends_in = time_to_slew(excess, state.era);
  why.cause += fmt::format("; reads work again in about {}", duration_text(*why.ends_in));
  return why;
}

// Why the read failed, if that is no matter of the agent's servers.
std::optional<std::string> local_cause(const HostState& state) {
  switch (state.error) {
    case SPANCLOCK_OK:
    case SPANCLOCK_ERR_NOT_SYNCED:
    case SPANCLOCK_ERR_TOO_WIDE:
      return std::nullopt;
    case SPANCLOCK_ERR_CLOCK_BREAK:
      return "the clocks that this process reads don't match the page's. Either the machine's have "
             "changed, which the agent's next sync ends, or this process sees others than the "
             "agent";
    default:
      return "this process can't read the page or the agent's clocks, whatever the servers give";
  }
}

}  // namespace

std::string Explanation::text() const {
  std::string text = cause;
  if (refuses_in)
    text += fmt::format("; unless that ends, reads are refused in {}", duration_text(*refuses_in));
  return text;
}

Explanation explain(const HostState& state) {
  if (auto cause = local_cause(state)) return {std::move(*cause)};
  const bool outage = state.report.outage.cause != Outage::Cause::none;
  if (state.syncing() && !outage && !state.agent_silent()) return explain_width(state);
  Explanation why{std::string(wording(state.state()).meaning)};
  if (state.agent_silent()) {
    why.cause = fmt::format(
        "the page is {} old: the agent has stopped, or is stuck",
        duration_text(state.idle > state.patience() ? *state.idle : state.age.value_or(0ns)));
  } else if (outage) {
    why = explain_outage(state);
  }
  if (const auto left = state.lease_left()) {
    const Duration room = state.era.refuse - state.base_half_width().value_or(state.era.refuse);
    why.refuses_in = std::max(*left, time_to_widen(room, state.era));
  } else if (state.span && state.era.id != 0) {
    why.refuses_in = time_to_widen(state.era.refuse - state.span->half_width(), state.era);
  }
  return why;
}

}  // namespace sc::cli

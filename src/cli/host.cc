#include "cli/host.h"

#include "admin/text.h"
#include "clock/clock.h"
#include "page/page.h"
#include "wire/codec.h"

namespace sc::cli {
namespace {

constexpr int kSilentRounds = 5;
constexpr Duration kLeastSilence = 2s;

bool syncing(AgentState state) {
  return state == AgentState::synced || state == AgentState::unmasked;
}

tl::unexpected<std::string> page_error(const std::string& page, int error) {
  return fail("{}: {}", page_path(page), spanclock_strerror(error));
}

}  // namespace

Result<ClockHandle> open_clock(const std::string& page) {
  spanclock* clock = nullptr;
  if (const int error = spanclock_open(page_path(page).c_str(), &clock); error != 0)
    return page_error(page, error);
  return ClockHandle(clock, spanclock_close);
}

Result<Span> read_span(const std::string& page) {
  return open_clock(page).and_then([&](const ClockHandle& clock) -> Result<Span> {
    spanclock_span span{};
    if (const int error = spanclock_now(clock.get(), &span); error != 0)
      return page_error(page, error);
    return span_of(span);
  });
}

Result<HostState> inspect_host(const std::string& page) {
  const auto contents = read_page(page_path(page));
  if (!contents) return tl::unexpected(contents.error());
  const auto notes = decode<AgentNotes>(contents->notes);
  if (!notes)
    return fail("{}: its agent is still starting, or of another version", page_path(page));
  const Slot& slot = contents->slot;
  HostState state{read_span(page), notes->report, slot.doubtful};
  if (auto clock = Clock::open(contents->clock, slot.baseline)) {
    const Instant instant = clock->read().instant;
    if (instant.oscillator == slot.baseline.oscillator) state.now = instant.ticks;
  }
  if (state.now && slot.era.id != 0) state.age = *state.now - slot.estimate.as_of;
  return state;
}

bool HostState::agent_silent() const {
  return syncing(report.state) && age > std::max(kLeastSilence, kSilentRounds * report.poll);
}

NamedParts HostState::parts() const {
  if (!span) return {};
  const HostWidth& width = report.width.cluster();
  NamedParts parts = named_parts(width.server);
  parts.insert(parts.end(), {{"host_hop", width.hop},
                             {"host_poll_age",
                              std::max(width.poll_age + span->half_width() - width.total(), 0ns)},
                             {"margin", width.margin}});
  return parts;
}

Result<> HostState::health(Duration limit) const {
  if (!span) return tl::unexpected(span.error());
  if (age && agent_silent()) {
    return fail("the page is {} old: the agent has stopped, or is stuck", duration_text(*age));
  }
  if (!syncing(report.state)) return tl::unexpected(std::string(wording(report.state).meaning));
  if (span->half_width() >= limit) {
    return fail("the half-width is {}, not under {}", duration_text(span->half_width()),
                duration_text(limit));
  }
  return {};
}

}  // namespace sc::cli

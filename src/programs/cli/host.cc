#include "programs/cli/host.h"

#include <fmt/format.h>

#include "common/base/vectors.h"
#include "common/wire/codec.h"
#include "platform/clock/clock.h"
#include "platform/clock/machine.h"
#include "platform/os/files.h"
#include "platform/page/page.h"
#include "programs/cli/explanation.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

constexpr const char* kUnknownSite =
    "the cluster knows no site of this host's name: mend `site` in agent.toml, or if that is right "
    "run `spanclock settings set --host-site SITE`";
constexpr int kSilentRounds = 5;
constexpr Duration kLeastSilence = 2s;

bool claims_sync(AgentState state) {
  return state == AgentState::synced || state == AgentState::unmasked;
}

// The reading of the page's oscillator, unless the clocks have left it.
std::optional<LocalTime> local_now(const Path& page, const PageContents& contents) {
  Baseline baseline = contents.slot.baseline;
  // A container may have a boot id of its own. A page in memory is from this boot all the same.
  const auto machine = Machine::identify();
  if (machine && machine->boot_hidden && contents.clock.software_clock.empty() &&
      is_memory_backed(page).value_or(false)) {
    baseline.reading.markers.boot = machine->boot;
  }
  ClockOptions clocks = contents.clock;
  if (lacks_vmclock(clocks)) {
    clocks.vmclock = kNoVmClock;
    baseline.reading.markers.vm = 0;
  }
  auto clock = Clock::open(clocks, baseline);
  const Instant now = clock ? clock->read().instant : Instant{};
  return now.oscillator == baseline.oscillator ? std::optional(now.ticks) : std::nullopt;
}

void inspect_utc(const std::string& page, const PageContents& contents, HostState& state) {
  const Result<Span> span = read_span(page);
  if (!span || !contents.utc || !contents.utc->known()) return;
  const Era& era = contents.slot.era;
  const RateRange rate = era.rates().real_per_cluster;
  state.utc_offset = offset_of_stamp(*contents.utc, span->center(), rate);
  if (const auto utc = utc_of(*span, *contents.utc, rate); utc.half_width() <= era.refuse)
    state.utc_half_width = utc.half_width();
}

int read_once(const std::string& page, const std::string& scope, spanclock_span& span) {
  spanclock* opened = nullptr;
  const int error = spanclock_open_scope(page_path(page).c_str(), scope.c_str(), &opened);
  if (error != SPANCLOCK_OK) return error;
  return spanclock_now(ClockHandle(opened, spanclock_close).get(), &span);
}

Result<Span> span_or_refusal(const std::string& page, const std::string& scope, int& error) {
  spanclock_span span{};
  error = read_once(page, scope, span);
  if (error != SPANCLOCK_OK) return tl::unexpected(page_error(page, scope, error));
  return span_of(span);
}

// As `spanclock_open_scope` takes it.
std::string argument_for(const HostState& state) {
  return state.scope == Scope::region ? state.scope_name : name_of(state.scope);
}

}  // namespace

std::string page_error(const std::string& page, const std::string& scope, int error) {
  const auto contents = read_page(page_path(page));
  if (error != SPANCLOCK_ERR_NO_SCOPE || !contents)
    return fmt::format("{}: {}", page_path(page), spanclock_strerror(error));
  const auto& [cluster, ids, names] = contents->scopes;
  return fmt::format("this host is in no scope '{}'; it has 'cluster'{}{}", scope,
                     ids[Scope::region] != 0 ? fmt::format(", '{}'", names[Scope::region]) : "",
                     ids[Scope::site] != 0 ? ", 'site'" : ", and its site has no server");
}

Result<ClockHandle> open_clock(const std::string& page, const std::string& scope) {
  spanclock* clock = nullptr;
  if (const int error = spanclock_open_scope(page_path(page).c_str(), scope.c_str(), &clock);
      error != 0)
    return tl::unexpected(page_error(page, scope, error));
  return ClockHandle(clock, spanclock_close);
}

Result<Span> read_span(const std::string& page, const std::string& scope) {
  int error = SPANCLOCK_OK;
  return span_or_refusal(page, scope, error);
}

Result<HostStates> inspect_scopes(const std::string& page) {
  const PageContents contents = TRY(read_page(page_path(page)));
  const auto notes = decode<AgentNotes>(contents.notes);
  if (!notes)
    return fail("{}: its agent is still starting, or of another version", page_path(page));
  HostState shared{.page = std::make_shared<PageContents>(contents),
                   .report = notes->report,
                   .own_scopes = contents.own_scopes(),
                   .now = local_now(page_path(page), contents),
                   .unused_vmclock = unused_vmclock(contents.clock)};
  if (shared.now && contents.watched) shared.idle = *shared.now - *contents.watched;
  inspect_utc(page, contents, shared);
  HostStates states;
  for (const Scope scope : kScopes) {
    const bool own = scope != Scope::cluster;
    if (own && (contents.scopes.ids[scope] == 0 || contents.scopes.names[scope].empty())) continue;
    const Slot& slot = contents.slots[scope].slot;
    HostState& state = states.emplace_back(shared);
    state.scope = scope;
    state.scope_name = own ? contents.scopes.names[scope] : name_of(scope);
    state.span = span_or_refusal(page, argument_for(state), state.error);
    state.era = slot.era;
    state.doubtful = slot.doubtful;
    if (const auto& terms = contents.terms[scope]) {
      state.lease = terms->lease;
      state.unbroken_since = terms->unbroken_since;
    }
    state.doubts = contents.all_doubts(scope);
    if (const auto& margins = contents.margins)
      state.margins = (*margins)[contents.own_lists() ? scope : Scope::cluster];
    // Replies tell only of the cluster's outage.
    if (own && contents.own_scopes()) state.report.outage = {};
    if (state.now && slot.era.id != 0) state.age = *state.now - slot.estimate.as_of;
  }
  return states;
}

Result<HostState> choose_scope(const HostStates& states, const std::string& scope) {
  const auto found = std::ranges::find(states, scope, argument_for);
  if (found != states.end()) return *found;
  return fail("this host knows of no scope '{}'; it has '{}'", scope,
              fmt::join(mapped(states, argument_for), "', '"));
}

Result<HostState> inspect_host(const std::string& page, const std::string& scope) {
  return inspect_scopes(page).and_then(
      [&](const HostStates& all) { return choose_scope(all, scope); });
}

const HostState& worst_scope(const HostStates& states, std::optional<Duration> limit) {
  return *std::ranges::max_element(states, {}, [&](const HostState& state) {
    return state.health(limit) ? state.span->half_width() : Duration::max();
  });
}

Duration HostState::patience() const {
  return std::max(kLeastSilence, kSilentRounds * report.poll);
}

bool HostState::agent_silent() const {
  return idle > patience() || (claims_sync(report.state) && age > patience() && now &&
                               *now - report.outage_heard > patience());
}

AgentState HostState::state() const {
  return claims_sync(report.state) && age > patience() ? AgentState::coasting : report.state;
}

bool HostState::syncing() const { return claims_sync(state()); }

std::optional<Duration> HostState::lease_left() const {
  if (!lease || !span || !serves_hosts(*span, lease->expiry)) return std::nullopt;
  return lease->expiry - kLeaseNotice - span->latest;
}

std::optional<Duration> HostState::base_half_width() const {
  if (!lease_left() || !lease || !lease->base || !now) return std::nullopt;
  const Span base = lease->base->at(*now, era.rates()).padded(kReadMargin);
  return can_be_read(base, era, std::nullopt) ? std::optional{base.half_width()} : std::nullopt;
}

std::vector<std::string> HostState::warnings() const {
  std::vector<std::string> warnings;
  if (unused_vmclock) warnings.push_back(*unused_vmclock);
  if (report.unknown_site) warnings.emplace_back(kUnknownSite);
  if (report.oscillator.out_of_bound)
    warnings.push_back(out_of_bound_text("this host", report.oscillator));
  return warnings;
}

NamedParts HostState::parts() const {
  if (!span) return {};
  const HostWidth& width = report.width[scope];
  // The agent's hop is all that it has beyond one server's width, and no exchange explains more
  // than its round trip.
  const Duration hop = std::min(
      width.hop, std::ranges::max(report.sources, {}, &SourceReport::round_trip).round_trip);
  NamedParts parts = named_parts(width.server);
  parts.emplace_back("host_hop", hop);
  // The span was read after the report, so it may be of a later round, and narrower than its parts.
  Duration left = span->half_width() - width.margin;
  for (auto& [name, size] : parts) {
    size = std::min(size, left);
    left -= size;
  }
  // A running agent asks in each poll period. A span that has grown for much longer than that has
  // had nothing narrower from its servers.
  const double drift = drift_bound_ppm(era.oscillator_ppm, era.slew_ppm) / 1e6;
  Duration aged = left - std::min(width.hop - hop, left);
  if (aged > kSilentRounds * report.poll * drift && !agent_silent())
    aged = std::chrono::floor<Duration>(report.poll * drift);
  parts.insert(parts.end(),
               {{"servers_apart", left - aged}, {"host_poll_age", aged}, {"margin", width.margin}});
  return parts;
}

Result<> HostState::health(std::optional<Duration> limit) const {
  const std::string where =
      scope == Scope::cluster ? ""
                              : fmt::format("in the scope of {} {}, ", name_of(scope), scope_name);
  if (!span) return fail("{}{}: {}", where, span.error(), explain(*this).text());
  if (report.unknown_site) return tl::unexpected(std::string(kUnknownSite));
  if (!syncing()) return tl::unexpected(where + explain(*this).text());
  const Duration most = limit.value_or(report.expected_in(scope));
  if (span->half_width() >= most) {
    return fail("{}the half-width is {}, not under {}: {}", where,
                duration_text(span->half_width()), duration_text(most), explain(*this).text());
  }
  return {};
}

}  // namespace sc::cli

#include "programs/agent_daemon/inheritance.h"

#include "common/wire/codec.h"

namespace sc {
namespace {

// The parts of AgentReport and HostMemory that only scopes with their own steerers need.
struct ScopeNotes {
  AgentReport* report;
  HostMemory* memory;
  Untested* untested;

  void fields(auto& visit) {
    // To an agent of 0.6.0, a leased slot is of another era. Told of no such eras, it leaves it.
    bool own_eras = memory->own_eras();  // NOLINT(misc-const-correctness): a visitor may write
    visit(own_eras, memory->home_servers.site);
    for (const Scope scope : {Scope::region, Scope::site}) {
      visit(report->doubt_in(scope), report->doubt_in(scope).opposite, untested->eras[scope],
            untested->era_outlived[scope], untested->since[scope]);
    }
    visit(later(memory->home_servers.region, memory->leases, untested->expiries[Scope::region],
                untested->expiries[Scope::site]));
    memory->own_scopes = own_eras || memory->leases;
  }
};

std::vector<Address> servers_in(const AgentReport& report) {
  std::vector<Address> servers;
  for (const SourceReport& source : report.sources) {
    if (source.id != 0) servers.push_back(source.address);
  }
  return servers;
}

// The notes know the jump, which the window's end must allow for. They are written after the slot,
// so they may be of an earlier window.
std::optional<Doubt> open_doubt(const DoubtfulWindow& window, const Doubt& noted) {
  constexpr ClusterTime kNoEnd{kLargestDuration};
  if (window.count == 0 || window.to != kNoEnd) return std::nullopt;
  return noted.until == kNoEnd ? noted : Doubt{window.from, kNoEnd};
}

// An agent of 0.5.0 took servers of 0.4.0 for ones whose scopes have their own steerers. Only the
// real thing names a scope's servers, or gives it an era of its own.
bool shows_own_scopes(const PageContents& left, const HostMemory& memory) {
  return memory.home_servers != ScopeServers{} ||
         std::ranges::any_of(left.slots.all, [&](const DelayedSlot& one) {
           return one.slot.era.id != 0 && one.slot.era != left.slot.era;
         });
}

void take_terms(const std::optional<SlotTerms>& terms, HeldTime& time) {
  if (!terms) return;
  time.lease = terms->lease;
  if (terms->unbroken_since != kNotKnownUnbroken) time.unbroken_since = terms->unbroken_since;
}

// An agent of 0.7.0 or before kept no such notes, so only its slots and the spans that it had set
// aside show what was tested. Where there is neither, the list begins anew.
ListNotes notes_of_older_agent(const PageContents& left, const AgentReport& report) {
  ListNotes notes{.oscillator = left.slot.baseline.oscillator};
  for (const Scope scope : kScopes) {
    const auto& since = left.doubts[scope].complete_since;
    const SlotTerms terms = left.terms[scope].value_or(SlotTerms{});
    const Slot slot = left.slots[scope].undelayed();
    const auto aside = report.untested ? report.untested->scopes[scope] : std::nullopt;
    const Era era =
        aside ? report.untested->eras[left.own_scopes() ? scope : Scope::cluster] : slot.era;
    if (era.id == 0 || !era.valid()) continue;
    const Estimate span = aside ? Estimate{aside->as_of, aside->span} : slot.estimate;
    const LocalTime at = std::min(report.tested.value_or(kNever), span.as_of);
    notes.spans[scope] = {era, span, aside ? std::nullopt : expiry_of(terms.lease), at};
    notes.lists[scope] = {
        .id = scope == Scope::cluster ? kClusterScope : left.scopes.ids[scope],
        .era = era.id,
        .complete_since = since,
        .tested = (aside ? report.untested->since[scope] : span.at(at, era.rates()).earliest) -
                  kReadMargin,
        .unbroken_since =
            terms.unbroken_since != kNotKnownUnbroken ? terms.unbroken_since : ClusterTime{}};
    if (!since) continue;
    notes.lists[scope].forgot = false;
    notes.lists[scope].reboots = {
        report.reboots[scope].value_or(reboot_before({*since, *since}, era))};
  }
  return notes;
}

ListNotes list_notes_of(const PageContents& left, const AgentReport& report, ClusterId cluster,
                        uint64_t boot) {
  // A page that outlived a reboot may have lost its last writes.
  if (left.slot.baseline.reading.markers.boot != boot) return {};
  if (left.list_notes.empty()) return notes_of_older_agent(left, report);
  return ListNotes::in(left.list_notes, cluster).value_or(ListNotes{});
}

// Only the cluster's list comes from another site's page.
void inherit_lists(const PageContents& left, ListNotes notes, bool same_scopes,
                   Inheritance& inheritance) {
  PerScope<DoubtList> doubts;
  PerScope<DoubtfulWindow> latest;
  PerScope<MarginList> margins;
  for (const Scope scope : kScopes) {
    if (!same_scopes && scope != Scope::cluster) {
      notes.spans[scope].reset();
      continue;
    }
    doubts[scope] = left.doubts[scope];
    latest[scope] = left.slots[scope].slot.doubtful;
    if (left.margins) margins[scope] = (*left.margins)[scope];
    HeldTime& time = inheritance.published.times[scope];
    if (const ClusterTime resumed = notes.lists[scope].unbroken_since;
        !time.estimate && resumed > ClusterTime{})
      time.unbroken_since = resumed;
  }
  add_lost_spans(notes, inheritance.published, inheritance.untested);
  inheritance.lists = {notes, doubts, latest, std::move(margins)};
}

}  // namespace

Instant last_instant(const PageContents& left) {
  const LocalTime ticks =
      std::max(left.slot.baseline.reading.counter, left.watched.value_or(LocalTime::min()));
  return {left.slot.baseline.oscillator, std::min(ticks, LocalTime{kLargestTicks})};
}

ScopeMemory scope_memory_of(const AgentReport& report, const HostMemory& memory) {
  ScopeMemory bytes{};
  if (!memory.own_scopes) return bytes;
  AgentReport doubts{.narrower_doubts = report.narrower_doubts};
  HostMemory own = memory;
  Untested untested = report.untested.value_or(Untested{});
  Room room{bytes};
  EncoderTo{room}(ScopeNotes{&doubts, &own, &untested});
  return bytes;
}

std::optional<Inheritance> inherit(const PageContents& left, ClusterId cluster, SiteId site,
                                   uint64_t boot) {
  // Notes of every version begin with these two.
  uint8_t version = 0;
  ClusterId theirs = 0;
  Decoder{left.notes}(version, theirs);
  if (theirs != cluster) return std::nullopt;

  AgentReport report = decode<AgentNotes>(left.notes).value_or(AgentNotes{}).report;
  Inheritance inheritance{.published = {left.slot.era, left.slot.baseline.oscillator},
                          .servers = servers_in(report),
                          .tested = report.tested};
  HostMemory& memory = inheritance.published.memory;
  Decoder{left.memory}(memory);
  // An agent of an earlier format leaves the history as it finds it, even as it forgets the
  // changes.
  if (left.history && memory.saved_changes > 0) Decoder{*left.history}(memory.history);
  Untested untested = report.untested.value_or(Untested{});
  for (const Scope scope : kScopes) {
    untested.since[scope] = in_scope({1, untested.since.cluster(), {}}, scope).from;
    report.doubt_in(scope) = report.doubt;
    report.doubt_in(scope).from = in_scope({1, report.doubt.from, {}}, scope).from;
  }
  if (left.scope_memory) Decoder{*left.scope_memory}(ScopeNotes{&report, &memory, &untested});
  // The notes are written after the slots.
  memory.leases |=
      std::ranges::any_of(left.terms.all, [](const auto& terms) { return terms && terms->lease; });
  memory.own_scopes = memory.leases || (memory.own_scopes && shows_own_scopes(left, memory));
  if (report.untested) inheritance.untested = report.untested = untested;
  inheritance.published.wall_steps = left.wall_steps;
  // By name, since a site with no server has no id on the page.
  const bool same_scopes = id_of(left.scopes.names[Scope::site]) == site;
  if (!same_scopes) memory.disproved = {};
  for (const Scope scope : kScopes) {
    HeldTime& time = inheritance.published.times[scope];
    const Slot slot = left.slots[scope].undelayed();
    if (same_scopes) time.id = left.scopes.ids[scope];
    if (!same_scopes && scope != Scope::cluster) continue;
    inheritance.open_doubts[scope] = open_doubt(slot.doubtful, report.doubt_in(scope));
    if (slot.era.id == 0 || (slot.era != left.slot.era && !memory.own_scopes)) continue;
    // A slot that has lost its terms may be leased.
    if (!left.terms[scope] && memory.leases && scope != Scope::cluster) continue;
    take_terms(left.terms[scope], time);
    if (slot.era != left.slot.era) inheritance.published.own_eras[scope] = slot.era;
    time.estimate = slot.estimate;
    inheritance.slots[scope] = left.slots[scope];
  }
  inherit_lists(left, list_notes_of(left, report, cluster, boot), same_scopes, inheritance);
  return inheritance;
}

}  // namespace sc

#include "programs/agent_daemon/inheritance.h"

#include "common/wire/codec.h"

namespace sc {
namespace {

std::vector<Address> servers_in(ByteView notes) {
  std::vector<Address> servers;
  const AgentNotes decoded = decode<AgentNotes>(notes).value_or(AgentNotes{});
  for (const SourceReport& source : decoded.report.sources) {
    if (source.id != 0) servers.push_back(source.address);
  }
  return servers;
}

// The notes know the jump, which the window's end must allow for. They are written after the slot,
// so they may be of an earlier window.
std::optional<Doubt> open_doubt_in(const PageContents& left) {
  constexpr ClusterTime kNoEnd{kLargestDuration};
  if (left.slot.doubtful.count == 0 || left.slot.doubtful.to != kNoEnd) return std::nullopt;
  const auto notes = decode<AgentNotes>(left.notes);
  if (notes && notes->report.doubt.until == kNoEnd) return notes->report.doubt;
  return Doubt{left.slot.doubtful.from, kNoEnd};
}

}  // namespace

std::optional<Inheritance> inherit(const PageContents& left, ClusterId cluster, SiteId site) {
  // Notes of every version begin with these two.
  uint8_t version = 0;
  ClusterId theirs = 0;
  Decoder{left.notes}(version, theirs);
  if (theirs != cluster) return std::nullopt;

  Inheritance inheritance{{left.slot.era, left.slot.baseline.oscillator},
                          {},
                          left.slot.doubtful,
                          servers_in(left.notes),
                          open_doubt_in(left)};
  if (const auto notes = decode<AgentNotes>(left.notes))
    inheritance.untested = notes->report.untested;
  Decoder{left.memory}(inheritance.published.memory);
  inheritance.published.wall_steps = left.wall_steps;
  // By name, since a site with no server has no id on the page.
  const bool same_scopes = id_of(left.scopes.names[Scope::site]) == site;
  if (!same_scopes) inheritance.published.memory.disproved = {};
  for (const Scope scope : kScopes) {
    HeldTime& time = inheritance.published.times[scope];
    const Slot slot = left.slots[scope].undelayed();
    if (same_scopes) time.id = left.scopes.ids[scope];
    if ((!same_scopes && scope != Scope::cluster) || slot.era.id == 0 || slot.era != left.slot.era)
      continue;
    time.estimate = slot.estimate;
    inheritance.slots[scope] = left.slots[scope];
  }
  return inheritance;
}

}  // namespace sc

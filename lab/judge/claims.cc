#include "judge/claims.h"

#include <algorithm>
#include <utility>

#include "judge/read.h"

namespace sc::lab {

void ClaimCheck::on_event(NodeId server, RunTime at, const Event& event) {
  if (event.scope.scope == Scope::cluster) return;
  Record& record = scopes_[event.scope];
  Steering& steering = record.steerers[server];
  if (event.kind == Event::Kind::scope_probed) steering.probed = at;
  if (event.kind == Event::Kind::scope_claimed) steering.pending = {steering.probed, at, server};
  if (event.kind != Event::Kind::scope_committed) return;
  if (const auto frame = std::exchange(steering.pending, std::nullopt))
    record.committed.push_back(*frame);
}

std::vector<std::string> ClaimCheck::violations() const {
  std::vector<std::string> found;
  for (const auto& [key, record] : scopes_) {
    std::vector<Making> frames = record.committed;
    std::ranges::stable_sort(frames, {}, &Making::probed);
    const Making* last = nullptr;  // to be claimed, of those so far
    for (const Making& frame : frames) {
      if (last != nullptr && frame.probed < last->claimed && frame.steerer != last->steerer) {
        found.push_back(fmt::format(
            "{} and {} each committed a frame of their {} that was in the making at {:.6f} s",
            (*nodes_)[last->steerer].name, (*nodes_)[frame.steerer].name, kind_name(key.scope),
            to_seconds(frame.probed)));
      }
      if (last == nullptr || frame.claimed > last->claimed) last = &frame;
    }
  }
  return found;
}

std::optional<NodeId> ClaimCheck::steerer(ScopeKey scope) const {
  const auto found = scopes_.find(scope);
  if (found == scopes_.end() || found->second.committed.empty()) return std::nullopt;
  return found->second.committed.back().steerer;
}

}  // namespace sc::lab

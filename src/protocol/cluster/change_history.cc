#include "protocol/cluster/change_history.h"

#include <algorithm>
#include <ranges>

#include "common/wire/codec.h"

namespace sc {
namespace {

// Nothing, if that change is older than the branches that are remembered.
std::optional<Epoch> branch_of(const ChangeHistory& history, uint64_t change) {
  for (const auto* branches : {&history.branches, &history.ancestors}) {
    for (const Branch& branch : std::views::reverse(*branches)) {
      if (branch.from < change) return branch.resumed_in;
    }
  }
  return std::nullopt;
}

bool differ_at(const ChangeHistory& a, const ChangeHistory& b, uint64_t change) {
  const auto of_a = branch_of(a, change);
  const auto of_b = branch_of(b, change);
  return of_a && of_b && of_a != of_b;
}

// Where they part, the history that was resumed earlier is the one that went on unbroken.
bool is_unbroken(const ChangeHistory& a, const ChangeHistory& b) {
  uint64_t first = std::min(a.saved, b.saved);
  for (const ChangeHistory* either : {&a, &b}) {
    for (const Branch& branch : either->all_branches()) {
      if (branch.from < first && differ_at(a, b, branch.from + 1)) first = branch.from + 1;
    }
  }
  return branch_of(a, first) < branch_of(b, first);
}

}  // namespace

std::vector<Branch> ChangeHistory::all_branches() const {
  std::vector<Branch> all = ancestors;
  all.insert(all.end(), branches.begin(), branches.end());
  return all;
}

void ChangeHistory::count_changes_up_to(uint64_t count) {
  if (branches.empty() || branches.back().resumed_in != resumed_in) {
    if (branches.size() == kMostBranches) {
      if (ancestors.size() == kMostAncestors) ancestors.erase(ancestors.begin());
      ancestors.push_back(branches.front());
      ancestry = digest_of(encode(ancestors));
      branches.erase(branches.begin());
    }
    branches.push_back({resumed_in, changes});
  }
  changes = count;
}

bool ChangeHistory::lacks(const ChangeHistory& other) const {
  return changes < other.saved || differ_at(*this, other, other.saved);
}

bool ChangeHistory::undoes(const ChangeHistory& other) const {
  // A forced election may have been acknowledged although `other` doesn't yet count it as saved. So
  // it is looked for among the branches, if those reach back far enough.
  if (lacks(other)) return true;
  if (other.forced_in == 0 || other.forced_in == forced_in) return false;
  const std::vector<Branch> all = all_branches();
  const bool remembered =
      !all.empty() && (all.size() < kMostBranches || all.front().resumed_in <= other.forced_in);
  return remembered && std::ranges::count(all, other.forced_in, &Branch::resumed_in) == 0;
}

bool ChangeHistory::may_lack(const ChangeHistory& other) const {
  return other.saved != 0 && forced_in == other.forced_in && branches.size() == kMostBranches &&
         !branch_of(*this, other.saved);
}

bool ChangeHistory::prevails(const ChangeHistory& other) const {
  if (forced_in != other.forced_in) {
    return forced_in > other.forced_in;
  }
  return other.lacks(*this) && (!lacks(other) || is_unbroken(*this, other));
}

ChangeHistory ChangeHistory::brief() const {
  ChangeHistory brief{
      .changes = changes, .saved = saved, .resumed_in = resumed_in, .forced_in = forced_in};
  if (!branches.empty()) brief.branches.push_back(branches.back());
  return brief;
}

}  // namespace sc

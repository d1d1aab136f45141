#include "quorum/lineage.h"

#include <algorithm>
#include <ranges>

namespace sc::quorum {
namespace {

// Nothing, if that change is older than the branches that are remembered.
std::optional<Epoch> branch_of(const Lineage& lineage, uint64_t change) {
  for (const Branch& branch : std::views::reverse(lineage.branches)) {
    if (branch.from < change) return branch.resumed_in;
  }
  return std::nullopt;
}

bool differ_at(const Lineage& a, const Lineage& b, uint64_t change) {
  const auto of_a = branch_of(a, change);
  const auto of_b = branch_of(b, change);
  return of_a && of_b && of_a != of_b;
}

// Where they part, the history that was resumed earlier is the one that went on unbroken.
bool is_elder(const Lineage& a, const Lineage& b) {
  uint64_t first = std::min(a.saved, b.saved);
  for (const Lineage* either : {&a, &b}) {
    for (const Branch& branch : either->branches) {
      if (branch.from < first && differ_at(a, b, branch.from + 1)) first = branch.from + 1;
    }
  }
  return branch_of(a, first) < branch_of(b, first);
}

}  // namespace

void Lineage::count_changes_up_to(uint64_t count) {
  if (branches.empty() || branches.back().resumed_in != resumed_in) {
    if (branches.size() == kMostBranches) branches.erase(branches.begin());
    branches.push_back({resumed_in, changes});
  }
  changes = count;
}

bool Lineage::lacks(const Lineage& other) const {
  return changes < other.saved || differ_at(*this, other, other.saved);
}

bool Lineage::undoes(const Lineage& other) const {
  // A disk may have an acknowledged order, and not yet the news that it was saved.
  const bool remembered = !branches.empty() && (branches.size() < kMostBranches ||
                                                branches.front().resumed_in <= other.ordered_in);
  const bool order_lost = other.ordered_in != 0 && other.ordered_in != ordered_in && remembered &&
                          std::ranges::count(branches, other.ordered_in, &Branch::resumed_in) == 0;
  return order_lost || lacks(other);
}

bool Lineage::prevails(const Lineage& other) const {
  if (ordered_in != other.ordered_in) {
    return ordered_in > other.ordered_in;
  }
  return other.lacks(*this) && (!lacks(other) || is_elder(*this, other));
}

Lineage Lineage::brief() const {
  Lineage brief{changes, saved, resumed_in, ordered_in};
  if (!branches.empty()) brief.branches.push_back(branches.back());
  return brief;
}

}  // namespace sc::quorum

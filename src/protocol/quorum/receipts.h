#pragma once

// Whose requests made the last few changes of roster. A steerer that resigns passes this on, so
// that its successors can tell a client that its request was not among them.

#include <algorithm>
#include <cstdint>
#include <vector>

namespace sc::quorum {

// They must fit a heartbeat beside a fragment of the largest payload.
inline constexpr size_t kMostReceipts = 8;

struct Receipt {
  uint64_t request = 0;
  uint64_t before = 0;  // the roster's version

  void fields(auto& visit) { visit(request, before); }
};

struct Receipts {
  std::vector<Receipt> changes;  // with none missing between them, oldest first
  uint64_t version = 0;          // that the last one made

  void add(const Receipt& receipt, uint64_t after) {
    if (receipt.before != version) changes.clear();
    if (changes.size() == kMostReceipts) changes.erase(changes.begin());
    changes.push_back(receipt);
    version = after;
  }
  // The oldest version since which this request has made no change, up to the `present` one.
  uint64_t undone_since(uint64_t request, uint64_t present) const {
    const bool tells = version == present && !changes.empty() &&
                       std::ranges::count(changes, request, &Receipt::request) == 0;
    return tells ? changes.front().before : present;
  }

  void fields(auto& visit) { visit(changes, version); }
  bool valid() const { return changes.size() <= kMostReceipts; }
};

}  // namespace sc::quorum

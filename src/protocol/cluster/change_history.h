#pragma once

// Enough of a register's ancestry to tell whether another holds its saved changes of roster, and to
// choose between two histories after a split brain. It is like PostgreSQL's timeline history.
//
// Histories part only where one is resumed: by the disks, or by a forced election. So a change is
// named by its number and by the epoch in which its history had last been resumed. A steerer may be
// replaced while only its own disk has a change. So it first reserves the number on a majority of
// disks, and its successors skip that. A bare number then tells a host whether a server of the same
// branch has a saved change. Between branches, it needs the server's history.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/wire/digest.h"
#include "protocol/cluster/roster.h"

namespace sc {

// The changes after the `from`th, up to the next branch, were made since this resumption.
struct Branch {
  Epoch resumed_in = 0;
  uint64_t from = 0;

  bool operator==(const Branch&) const = default;
  void fields(auto& visit) { visit(resumed_in, from); }
};

// Bounds the size of a head, which must fit a datagram beside a fragment of its payload.
inline constexpr size_t kMostBranches = 3;
// Those before them are named by a digest, and fetched; see quorum/ancestries.h. So many fill
// one fetch.
inline constexpr size_t kMostAncestors = 1000;

struct ChangeHistory {
  uint64_t changes = 0;  // the number of the last. Adding or removing a member takes two
  uint64_t saved = 0;    // of the last that is known to be on a majority of disks
  Epoch resumed_in = 0;
  Epoch forced_in = 0;           // the last resumption that was forced
  std::vector<Branch> branches;  // the last few that have a change, oldest first
  // These came after the encoding was fixed, so they are not among `fields`.
  std::vector<Branch> ancestors;  // the branches before those
  Digest ancestry = 0;            // of `ancestors`, encoded; 0: there are none
  uint64_t reserved = 0;          // the highest number that a steerer may have used

  // All that are known, oldest first.
  std::vector<Branch> all_branches() const;
  void count_changes_up_to(uint64_t count);
  void reserve_number() { reserved = std::max(changes, reserved) + 1; }
  // A change's second step needs no reservation, since any steerer would make the same.
  void add_change() { count_changes_up_to(std::max(changes + 1, reserved)); }
  // Whether `other` has a change that it knows to be saved, and that isn't here.
  bool lacks(const ChangeHistory& other) const;
  // Whether taking this in place of `other` undoes a saved change or a forced election.
  bool undoes(const ChangeHistory& other) const;
  // Whether the last saved change of `other` is older than the branches here, so that nothing shows
  // whether this has it. A forced election since then settles that by itself.
  bool may_lack(const ChangeHistory& other) const;
  // Whether this wins over `other`, whatever their epochs. The later forced election wins; else the
  // one whose saved change the other lacks; and if each lacks one, the one that went on unbroken.
  bool prevails(const ChangeHistory& other) const;
  // With the last branch alone, which is enough to expose a stray that steers.
  ChangeHistory brief() const;

  bool operator==(const ChangeHistory&) const = default;
  void fields(auto& visit) { visit(changes, saved, resumed_in, forced_in, branches); }
  bool valid() const {
    return changes <= kLargestCounter && saved <= changes && branches.size() <= kMostBranches;
  }
};

// As a server's status has it.
struct WholeHistory {
  ChangeHistory history;

  void fields(auto& visit) { visit(history, history.ancestors); }
};

}  // namespace sc

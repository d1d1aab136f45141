#pragma once

// Which timescale a handle reads. It stays with the cluster and the scope of its first span, since
// a program compares the stamps of one handle without asking where they came from.

#include <atomic>
#include <string_view>

#include "platform/page/layout.h"

namespace sc {

// Thread-safe without locks. Results are spanclock_error values.
class ScopeChoice {
 public:
  // "cluster", "site", or a region's name.
  explicit ScopeChoice(std::string_view name);
  explicit ScopeChoice(Scope scope) : scope_(scope) {}  // for a fake clock

  Scope scope() const { return scope_; }
  // The `scope_key` of the slots that the handle reads. 0 until it has given a span.
  uint64_t key() const { return key_.load(std::memory_order_acquire); }
  // These two are set by then.
  uint64_t cluster() const { return cluster_.load(); }
  ScopeId id() const { return id_.load(); }

  // Whether a page with these scopes has the handle's.
  int find_in(const ScopesRecord& scopes) const;
  // The same, and from now on no other will do.
  int settle_on(const ScopesRecord& scopes);

 private:
  std::atomic<uint64_t> key_ = 0;
  std::atomic<uint64_t> cluster_ = 0;
  std::atomic<ScopeId> id_ = 0;
  Scope scope_ = Scope::region;
  ScopeId region_ = 0;
};

}  // namespace sc

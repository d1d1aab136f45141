#pragma once

// Numbers the timescales that a ledger names, so that an event carries six bytes in place of texts.

#include <mutex>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "common/base/result.h"
#include "tools/ledger/stamp.h"

namespace sc::ledger {

// Judging an event takes a step for each origin. A cluster has one for each site, in each era.
inline constexpr size_t kMostOrigins = 1024;

// The timescale of each of an event's spans; nothing where it has none. Empty text is a timescale
// too: that of all spans that name none.
using OriginNames = PerScope<std::optional<std::string_view>>;

// By the text from spanclock_timescale_to_text. Any other text is taken for a cluster's.
Scope scope_of_timescale(std::string_view text);

// Safe to share between threads. Letter case is ignored.
class Timescales {
 public:
  Result<Origin> origin(const OriginNames& names);
  std::string name(uint16_t number) const;
  bool any_narrower() const;  // than the cluster's

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> names_;  // of the numbers from 1
  std::vector<Origin> origins_;
};

// One thread's memory of the answers, so that it seldom takes the lock.
class OriginCache {
 public:
  explicit OriginCache(Timescales& timescales) : timescales_(&timescales) {}

  Result<Origin> origin(const OriginNames& names);

 private:
  Timescales* timescales_;
  std::unordered_map<std::string, Origin> known_;
  std::string key_;
  const std::pair<const std::string, Origin>* last_ = nullptr;  // a file is mostly one host's
};

}  // namespace sc::ledger

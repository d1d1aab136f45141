#pragma once

// A span's two edges as straight lines over the next few milliseconds of the cycle counter, so that
// a read is two multiplications.

#include <atomic>
#include <cstdint>

#include "common/time/span.h"

namespace sc {

// Any thread may draw them, and none ever waits. A child that is forked while another thread draws
// has none from then on, which only makes its reads slower.
class EdgeLines {
 public:
  static constexpr int kShift = 25;
  static constexpr uint64_t kCycles = uint64_t{1} << kShift;  // 11 ms at 3 GHz

  // Lines hold until any of these changes.
  struct Terms {
    uint64_t edition = 0;  // see Reader::read
    uint64_t vm_marker = 0;
    Duration limit{};
  };

  // Whose time they are. All zeros say that the scope has no span, and the lines mean nothing.
  struct Label {
    uint64_t era = 0;
    uint64_t scope_id = 0;
  };

  // Load this before the cycle counter. 0: none have been drawn.
  uint64_t version() const { return version_.load(std::memory_order_acquire); }
  // Load this between `version` and `at`, which then vouches for it.
  Label label() const { return {get(era_), get(scope_id_)}; }

  // False unless they were drawn on these terms, reach to `cycles`, and are still at `version`.
  [[gnu::always_inline]] bool at(uint64_t cycles, const Terms& terms, uint64_t version,
                                 Span& out) const {
    const uint64_t since = cycles - get(start_);
    if (since >= get(reach_) || terms.edition != get(edition_) ||
        terms.vm_marker != get(vm_marker_) || terms.limit != Duration{get(limit_)}) [[unlikely]]
      return false;
    const auto edge = [since](const Line& line) {
      return ClusterTime{Duration{get(line.from) + (get(line.rise) * since >> kShift)}};
    };
    out = {edge(earliest_), edge(latest_)};
    return version_.load(std::memory_order_relaxed) == (version & ~uint64_t{1});
  }

  // `first` holds at `start`, and `last` kCycles later. Its edges are higher by under a second.
  // The upper line is raised by 1 ns, because `at` rounds down.
  // They are used for `reach` cycles at most.
  // It does nothing if another thread has drawn since `version`.
  void draw(uint64_t start, const Terms& terms, uint64_t version, Label label, const Span& first,
            const Span& last, uint64_t reach = kCycles) {
    if (version % 2 != 0 || !version_.compare_exchange_strong(version, version + 1)) return;
    set(edition_, terms.edition);
    set(vm_marker_, terms.vm_marker);
    set(limit_, terms.limit.count());
    set(start_, start);
    set(reach_, reach);
    set(earliest_.from, first.earliest.time_since_epoch().count());
    set(earliest_.rise, (last.earliest - first.earliest).count());
    set(latest_.from, first.latest.time_since_epoch().count() + 1);
    set(latest_.rise, (last.latest - first.latest).count());
    set(era_, label.era);
    set(scope_id_, label.scope_id);
    set(version_, version + 2);
  }

 private:
  using Word = std::atomic<uint64_t>;
  struct Line {
    Word from = 0;
    Word rise = 0;
  };

  // A reader that gets a word of a later drawing also sees the version that was raised before it.
  static uint64_t get(const Word& word) { return word.load(std::memory_order_acquire); }
  static void set(Word& word, uint64_t value) { word.store(value, std::memory_order_release); }

  Word version_ = 0;  // odd while they are being drawn
  Word edition_ = 0;
  Word vm_marker_ = 0;
  Word limit_ = 0;
  Word start_ = 0;
  Word reach_ = 0;
  Line earliest_;
  Line latest_;
  Word era_ = 0;
  Word scope_id_ = 0;
};

}  // namespace sc

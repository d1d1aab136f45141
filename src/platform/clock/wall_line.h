#pragma once

// The rate at which the kernel runs the wall clock, and a count of its changes.
//
// The kernel computes the wall clock from the counter by a straight line, which it replaces at each
// tick and at each change of rate. It shows the line to the vDSO in a read-only page, beside a
// count of the lines so far. That page's layout is private to the kernel. So the fields are
// searched for, and each look at them counts only if they give what clock_gettime gives at that
// moment.

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "common/time/units.h"

namespace sc {

struct WallLine {
  uint32_t count = 0;           // rises by kNext with each new line, and wraps
  Duration wall{};              // where the line begins: CLOCK_REALTIME_COARSE
  Duration counter{};           // CLOCK_MONOTONIC_RAW at that point
  double counter_per_wall = 1;  // its slope

  static constexpr uint32_t kNext = 2;  // the count is odd while the kernel writes

  bool operator==(const WallLine&) const = default;
};

// What clock_gettime gave, in this order.
struct ClockReadings {
  Duration before{};  // CLOCK_MONOTONIC_RAW
  Duration wall{};    // CLOCK_REALTIME
  Duration after{};   // CLOCK_MONOTONIC_RAW
  Duration coarse_wall{};
};

// Whether the line is the current one, and gives those readings.
bool proves(const ClockReadings& readings, const WallLine& line);

// The kernel's page, or a test's. Any thread may use it.
class LinePage {
 public:
  static constexpr size_t kSize = 2048;  // the part that is searched

  explicit LinePage(const void* page) : page_(static_cast<const char*>(page)) {}
  // It has no lines if the page has another form, as in gVisor and in a time namespace.
  static LinePage& of_kernel();

  // Calls `read` once or more, and gives the line that was in force throughout the last call, if
  // its readings prove that. While they don't, it searches the page again once a second.
  std::optional<WallLine> during(const std::function<ClockReadings()>& read);

 private:
  // Offsets in the page. The kernel has one record for the wall clock and one for the counter.
  struct alignas(8) Layout {
    uint16_t wall = 0;
    uint16_t counter = 0;
    uint32_t rate = 0;  // in each record; 0: not found
  };

  template <class T>
  T field(size_t offset) const;
  std::optional<WallLine> line_at(const Layout& layout) const;
  std::optional<WallLine> proved(const Layout& layout, const std::function<ClockReadings()>& read);
  void search(Duration coarse_wall);

  const char* page_;
  std::atomic<Layout> layout_{Layout{}};
  std::atomic<Duration> searched_ = Duration::min();  // when, by the counter
  std::atomic<bool> miscounts_ = false;
};

}  // namespace sc

#include "platform/clock/wall_line.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstdlib>
#include <ctime>

#include "platform/os/fd.h"
#include "platform/os/files.h"

namespace sc {
namespace {

// A record begins with its count. Further on come a multiplier and a shift, and then the seconds
// and the shifted nanoseconds at which the line begins, for each clock id in turn.
constexpr std::array<uint32_t, 2> kRateOffsets{24, 32};
constexpr size_t kStartAfterRate = 8;
constexpr size_t kStartSize = 16;
constexpr size_t kLongestRecord = 512;

// Readings that lie further apart prove too little.
constexpr Duration kWidestBracket = 1us;
constexpr Duration kRounding = 3ns;
constexpr Duration kLongestLine = 10s;

// A system call reports a page that can't be read, where a load would end the process.
bool readable(const void* page) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  const Fd out(ends[0]);
  const Fd in(ends[1]);
  return write(in.get(), page, LinePage::kSize) == LinePage::kSize;
}

const void* kernels_page() {
  const std::string maps = read_file("/proc/self/maps").value_or("");
  const size_t name = maps.find(" [vvar]\n");
  if (name == std::string::npos) return nullptr;
  const uintptr_t start = std::strtoull(&maps[maps.rfind('\n', name) + 1], nullptr, 16);
  const auto* page = std::bit_cast<const void*>(start);
  return readable(page) ? page : nullptr;
}

}  // namespace

// A kernel that reads its clock source by system call leaves the last line in the page, and the
// wall clock may cross that by chance. But the coarse clock has then moved on.
bool proves(const ClockReadings& readings, const WallLine& line) {
  const Duration length = readings.wall - line.wall;
  if (line.wall != readings.coarse_wall || std::chrono::abs(length) > kLongestLine ||
      readings.after - readings.before > kWidestBracket)
    return false;
  const Duration counter = line.counter + scaled(length, line.counter_per_wall);
  return counter >= readings.before - kRounding && counter <= readings.after + kRounding;
}

LinePage& LinePage::of_kernel() {
  static LinePage page(kernels_page());
  return page;
}

template <class T>
T LinePage::field(size_t offset) const {
  return __atomic_load_n(reinterpret_cast<const T*>(page_ + offset), __ATOMIC_ACQUIRE);
}

// The page may hold anything at these offsets.
std::optional<WallLine> LinePage::line_at(const Layout& layout) const {
  const auto count = field<uint32_t>(layout.wall);
  const auto shift = field<uint32_t>(layout.wall + layout.rate + 4);
  const double slope = 1.0 * field<uint32_t>(layout.counter + layout.rate) /
                       std::max(field<uint32_t>(layout.wall + layout.rate), 1U);
  if (shift > 32 || slope < 0.5 || slope > 2) return std::nullopt;
  const auto start = [&](size_t record, size_t clock) {
    const size_t at = record + layout.rate + kStartAfterRate + clock * kStartSize;
    const uint64_t ns = field<uint64_t>(at) * 1'000'000'000 + (field<uint64_t>(at + 8) >> shift);
    return Duration{static_cast<int64_t>(ns & kLargestDuration.count())};
  };
  return WallLine{.count = count,
                  .wall = start(layout.wall, CLOCK_REALTIME),
                  .counter = start(layout.counter, CLOCK_MONOTONIC_RAW),
                  .counter_per_wall = slope};
}

std::optional<WallLine> LinePage::proved(const Layout& layout,
                                         const std::function<ClockReadings()>& read) {
  const auto line = line_at(layout);
  const ClockReadings readings = read();
  if (!line || field<uint32_t>(layout.wall) != line->count || !proves(readings, *line))
    return std::nullopt;
  // clock_gettime waits while the count is odd. A kernel that doesn't must count in another way.
  if (line->count % WallLine::kNext != 0) miscounts_ = true;
  return miscounts_ ? std::nullopt : line;
}

// No reading shows which field is the count. It is the first that both records have in common, and
// that isn't 0. They may differ while the kernel writes, and then a later field would pass for it.
void LinePage::search(Duration coarse_wall) {
  const auto earliest = static_cast<uint64_t>(coarse_wall / 1s) - 1;  // give or take a second
  for (uint16_t wall = 0; wall + 2 * kLongestRecord <= kSize; wall += 8) {
    for (const uint32_t rate : kRateOffsets) {
      const auto count = field<uint32_t>(wall);
      if (count == 0 || field<uint64_t>(wall + rate + kStartAfterRate) - earliest > 2) continue;
      for (uint16_t counter = wall + 8; counter <= wall + kLongestRecord; counter += 8) {
        const Layout layout{wall, counter, rate};
        if (field<uint32_t>(counter) != count || !line_at(layout)) continue;
        layout_ = layout;
        return;
      }
      if (count % WallLine::kNext != 0 || field<uint32_t>(wall) != count) return;
    }
  }
  layout_ = Layout{};  // the clock source has changed, and each further look would cost readings
}

std::optional<WallLine> LinePage::during(const std::function<ClockReadings()>& read) {
  const auto look = [&] {
    const Layout layout = layout_.load(std::memory_order_relaxed);
    return layout.rate != 0 ? proved(layout, read) : std::nullopt;
  };
  if (const auto line = look()) return line;
  const ClockReadings now = read();
  if (page_ != nullptr && searched_.exchange(now.after) / 1s != now.after / 1s)
    search(now.coarse_wall);
  return look();  // the first may have met a tick
}

}  // namespace sc

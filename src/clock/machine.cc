#include "clock/machine.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>

#include "os/files.h"

namespace sc {
namespace {

// Reads that should be simultaneous are repeated until they fit in this, or this often.
constexpr Duration kTight = 1us;
constexpr int kTries = 16;

template <class T>
struct Bracketed {
  Duration before;
  T value;
  Duration after;

  Duration width() const { return after - before; }
  Duration middle() const { return before + width() / 2; }
};

// A value read between two readings of a clock. Preemption shows as a wide bracket.
auto bracketed(clockid_t clock, const auto& read) {
  const auto once = [&] { return Bracketed{system_clock(clock), read(), system_clock(clock)}; };
  auto best = once();
  for (int tries = 1; tries < kTries && best.width() > kTight; ++tries) {
    const auto next = once();
    if (next.width() < best.width()) best = next;
  }
  return best;
}

// The boot id is a random UUID, so its first 16 digits will do.
Result<uint64_t> boot_id() {
  auto text = read_file("/proc/sys/kernel/random/boot_id");
  if (!text) return fail("{}; /proc must be mounted", text.error());
  std::erase(*text, '-');
  uint64_t id = 0;
  if (text->size() < 16 ||
      std::from_chars(text->data(), text->data() + 16, id, 16).ec != std::errc{})
    return fail("/proc/sys/kernel/random/boot_id holds no boot id");
  return id;
}

// From a line "CLOCK SECONDS NANOSECONDS".
Duration namespace_offset(const std::string& table, std::string_view clock) {
  const size_t at = table.find(clock);
  if (at == std::string::npos) return 0ns;
  char* rest = nullptr;
  const std::chrono::seconds seconds{std::strtoll(table.c_str() + at + clock.size(), &rest, 10)};
  return seconds + Duration{std::strtoll(rest, nullptr, 10)};
}

}  // namespace

Result<Machine> Machine::identify() {
  const auto boot = boot_id();
  if (!boot) return tl::unexpected(boot.error());
  // A kernel without time namespaces has no such file.
  const auto table = read_file_if_present("/proc/self/timens_offsets");
  if (!table) return tl::unexpected(table.error());
  if (!*table) return Machine{*boot};
  const std::string text(as_text(**table));
  return Machine{*boot, namespace_offset(text, "monotonic"), namespace_offset(text, "boottime")};
}

RawReading Machine::read() const {
  const auto witness = bracketed(CLOCK_MONOTONIC_RAW, cycles_in_order);
  // After the clocks, so that a suspend before they were read can't be missed.
  const auto boottime = bracketed(CLOCK_MONOTONIC, [] { return system_clock(CLOCK_BOOTTIME); });
  const Duration suspended =
      (boottime.value - boottime_offset) - (boottime.middle() - monotonic_offset);
  return {LocalTime{witness.middle() - monotonic_offset},
          witness.value,
          witness.width() / 2 + 1ns,
          {boot, suspended, 0}};
}

WallSample Machine::sample_wall() const {
  // The coarse wall clock is the same afterwards only if there was neither a tick nor a step.
  for (;;) {
    const Duration coarse_wall = system_clock(CLOCK_REALTIME_COARSE);
    const int64_t steps = steps_mark(coarse_wall);
    const auto wall = bracketed(CLOCK_MONOTONIC_RAW, [] { return system_clock(CLOCK_REALTIME); });
    if (coarse_wall == system_clock(CLOCK_REALTIME_COARSE))
      return {wall.value, wall.before - monotonic_offset, wall.after - monotonic_offset, steps};
  }
}

}  // namespace sc

#include "platform/clock/machine.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "common/base/number.h"
#include "platform/clock/mapping.h"
#include "platform/os/fd.h"
#include "platform/os/files.h"

namespace sc {
namespace {

// Reads that should be simultaneous are repeated until they fit in this, or this often.
constexpr Duration kTight = 1us;
constexpr int kTries = 16;
constexpr const char* kClockSource =
    "/sys/devices/system/clocksource/clocksource0/current_clocksource";
constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";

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

// Stops asking a kernel that admits to having no coarse clocks, where each call may be slow.
bool coarse_clocks_may_tick(bool in_doubt) {
  static constinit std::atomic<bool> fine = false;
  if (timespec tick{}; in_doubt && clock_getres(CLOCK_REALTIME_COARSE, &tick) == 0)
    fine = tick.tv_sec * 1s + tick.tv_nsec * 1ns < kTight;
  return !fine.load(std::memory_order_relaxed);
}

// The `steps_mark` that held throughout a call of `meanwhile`. Both coarse clocks are the same
// afterwards only if there was neither a tick nor a step. Nothing if they never stand still.
std::optional<Duration> exact_steps(const auto& meanwhile) {
  for (int tries = 0; tries < kTries && coarse_clocks_may_tick(tries == 1); ++tries) {
    const Duration wall = system_clock(CLOCK_REALTIME_COARSE);
    const Duration monotonic = system_clock(CLOCK_MONOTONIC_COARSE);
    meanwhile();
    if (monotonic == system_clock(CLOCK_MONOTONIC_COARSE) &&
        wall == system_clock(CLOCK_REALTIME_COARSE))
      return wall - monotonic;
  }
  return std::nullopt;
}

struct StepSum {
  Duration value;
  Duration blur{};  // either way; 0 if it is exact

  // `known`, unless it lies further outside the blur than `slack`.
  Duration or_still(Duration known, Duration slack) const {
    return blur > 0ns && std::chrono::abs(value - known) <= blur + slack ? known : value;
  }
};

StepSum measure_steps(Duration monotonic_offset) {
  if (const auto exact = exact_steps([] {})) return {*exact + monotonic_offset};
  const auto wall = bracketed(CLOCK_MONOTONIC, [] { return system_clock(CLOCK_REALTIME); });
  return {wall.value - wall.middle() + monotonic_offset, wall.width() / 2 + 1ns};
}

// The boot id is a random UUID, so its first 16 digits will do.
Result<uint64_t> boot_id() {
  auto text = read_file(kBootId);
  if (!text) return fail("{}; /proc must be mounted", text.error());
  std::erase(*text, '-');
  const auto id =
      text->size() < 16 ? std::nullopt : parse_number<uint64_t>(text->substr(0, 16), 16);
  if (!id) return fail("{} holds no boot id", kBootId);
  return *id;
}

// From a line "CLOCK SECONDS NANOSECONDS".
Duration namespace_offset(const std::string& table, std::string_view clock) {
  const size_t at = table.find(clock);
  if (at == std::string::npos) return 0ns;
  char* rest = nullptr;
  const std::chrono::seconds seconds{std::strtoll(table.c_str() + at + clock.size(), &rest, 10)};
  return seconds + Duration{std::strtoll(rest, nullptr, 10)};
}

// The offsets of this process's time namespace; empty for the machine's own.
//
// A process's `timens_offsets` shows the namespace that its children will get, which is another
// once it has called `unshare`. The offsets are then taken from an ancestor that hands ours down.
Result<std::string> namespace_offsets() {
  constexpr ino_t kFirstNamespace = 0xeffffffa;  // the kernel's PROC_TIME_INIT_INO
  const auto own = FileId::at("/proc/self/ns/time");
  if (!own || own->inode == kFirstNamespace) return "";  // older kernels have no namespaces
  for (Path process = "/proc/self";;) {
    if (FileId::at(process / "ns/time_for_children") == own)
      return read_file(process / "timens_offsets");
    constexpr std::string_view kParent = "\nPPid:";
    const std::string status = read_file(process / "status").value_or("");
    const size_t at = status.find(kParent);
    if (at == std::string::npos)
      return fail("no process shows the offsets of this one's time namespace");
    process = fmt::format("/proc/{}", std::strtol(&status[at + kParent.size()], nullptr, 10));
  }
}

}  // namespace

bool counter_is_cycles() {
  static std::atomic<bool> answer = false;
  static std::atomic<Duration> expiry = Duration::min();
  if (const Duration now = system_clock(CLOCK_MONOTONIC_COARSE); now >= expiry.load()) {
    // Finding the file costs three times as much as reading it.
    static const Fd file(open(kClockSource, O_RDONLY | O_CLOEXEC));
    std::array<char, 8> name{};
    answer = pread(file.get(), name.data(), name.size() - 1, 0) > 0 &&
             std::string_view(name.data()) == "tsc\n";
    expiry = now + 1s;
  }
  return answer;
}

// Linux's own raw clock may equal its monotonic one too, but its coarse clocks tick.
bool counter_follows_slews() {
  if (coarse_clocks_may_tick(/*in_doubt=*/true)) return false;
  const auto raw = bracketed(CLOCK_MONOTONIC, [] { return system_clock(CLOCK_MONOTONIC_RAW); });
  return raw.before <= raw.value && raw.value <= raw.after;
}

Result<Machine> Machine::identify() {
  const uint64_t boot = TRY(boot_id());
  const std::string offsets = TRY(namespace_offsets());
  struct statfs filesystem{};
  const bool hidden = statfs(kBootId, &filesystem) == 0 && filesystem.f_type != PROC_SUPER_MAGIC;
  return Machine{.boot = boot,
                 .monotonic_offset = namespace_offset(offsets, "monotonic"),
                 .boottime_offset = namespace_offset(offsets, "boottime"),
                 .boot_hidden = hidden};
}

RawReading Machine::read() const {
  const auto witness = bracketed(CLOCK_MONOTONIC_RAW, cycles_in_order);
  // After the clocks, so that a suspend before they were read can't be missed.
  const auto boottime = bracketed(CLOCK_MONOTONIC, [] { return system_clock(CLOCK_BOOTTIME); });
  const Duration suspended =
      (boottime.value - boottime_offset) - (boottime.middle() - monotonic_offset);
  return {.counter = LocalTime{witness.middle() - monotonic_offset},
          .witness = witness.value,
          .blur = witness.width() / 2 + 1ns,
          .markers = {boot, suspended, 0}};
}

Duration Machine::wall_steps() const {
  static constinit std::atomic<Duration> last = 0ns;
  Duration known = last.load();
  const StepSum sum = measure_steps(monotonic_offset);
  // If another thread has found the same step meanwhile, its value stands.
  if (sum.or_still(known, kTight) != known && last.compare_exchange_strong(known, sum.value))
    return sum.value;
  return sum.or_still(known, kTight);
}

// With more slack than the agent, so that it finds no step that the agent will never record.
Duration Machine::wall_steps(Duration known) const {
  return measure_steps(monotonic_offset).or_still(known, 2 * kTight);
}

WallSample Machine::sample_wall() const {
  std::optional<Bracketed<Duration>> wall;
  std::optional<WallLine> line;
  const auto sample = [&] {
    line = LinePage::of_kernel().during([&wall] {
      wall = bracketed(CLOCK_MONOTONIC_RAW, [] { return system_clock(CLOCK_REALTIME); });
      return ClockReadings{.before = wall->before,
                           .wall = wall->value,
                           .after = wall->after,
                           .coarse_wall = system_clock(CLOCK_REALTIME_COARSE)};
    });
  };
  const auto steps = exact_steps(sample);
  if (!wall) sample();
  return {.wall = wall->value,
          .before = wall->before - monotonic_offset,
          .after = wall->after - monotonic_offset,
          .steps = steps ? std::optional(steps->count()) : std::nullopt,
          .line = line};
}

}  // namespace sc

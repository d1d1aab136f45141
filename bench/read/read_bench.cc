// Times libspanclock.so against clock_gettime in the same run, with a writer publishing ten times
// a second. Usage: read_bench [reads|waits]

#include <sched.h>

#include <algorithm>
#include <barrier>
#include <functional>
#include <spanclock/spanclock.hpp>
#include <thread>
#include <vector>

#include "common/base/check.h"
#include "platform/clock/software_clocks.h"
#include "publisher.h"

namespace sc::test {
namespace {

constexpr int kRounds = 41;
constexpr int kCalls = 200'000;

template <class T>
T quantile(std::vector<T> values, double share) {
  std::ranges::sort(values);
  return values[static_cast<size_t>(share * static_cast<double>(values.size() - 1))];
}

double ns_per_call(int calls, const auto& call) {
  const Duration start = system_clock(CLOCK_MONOTONIC);
  for (int i = 0; i < calls; ++i) call();
  return static_cast<double>((system_clock(CLOCK_MONOTONIC) - start).count()) / calls;
}

// The clock reads that `spanclock_now` makes on the TSC, inline: the least that it could cost.
int clocks_alone(spanclock* /*clock*/, spanclock_span* out) {
  out->earliest_ns = static_cast<int64_t>(cycles_in_order());
  out->latest_ns = system_clock(CLOCK_REALTIME_COARSE).count();
  return SPANCLOCK_OK;
}

using Batch = std::array<spanclock_id, 16>;
int next_batch(spanclock* clock, Batch* out) {
  return spanclock_next_ids(clock, out->data(), out->size());
}

// Of the cluster's scope.
using TokenText = std::array<char, SPANCLOCK_TOKEN_SIZE>;
TokenText a_token;
int next_token(spanclock* clock, TokenText* out) {
  spanclock_id id;
  return spanclock_next_token(clock, a_token.data(), 0, &id, out->data());
}
int convert(spanclock* clock, spanclock_span* out) {
  return spanclock_convert(clock, a_token.data(), out);
}

// All threads share one writer.
spanclock_writer* writer_on(spanclock* clock) {
  static spanclock_writer* const writer = [clock] {
    spanclock_writer* opened = nullptr;
    spanclock_writer_open(clock, &opened);
    return opened;
  }();
  return writer;
}
int begin_and_end(spanclock* clock, spanclock_id* out) {
  spanclock_writer* writer = writer_on(clock);
  const int error = spanclock_writer_begin(writer, 0, out, nullptr);
  return error != SPANCLOCK_OK ? error : spanclock_writer_end(writer, *out);
}
int watermark(spanclock* clock, int64_t* out) {
  return spanclock_writer_watermark(writer_on(clock), out);
}

using Readings = std::array<spanclock_reading, SPANCLOCK_SCOPES>;
int read_all(spanclock* clock, Readings* out) { return spanclock_read_all(clock, out->data()); }

using Text = std::array<char, SPANCLOCK_NAME_SIZE>;
using Uuid = std::array<uint8_t, SPANCLOCK_UUID_SIZE>;
constexpr spanclock_id kId{1'800'000'000'123'456'789, 0x12'3456'789a'bcde};
int id_to_text(spanclock* /*clock*/, Text* out) { return spanclock_id_to_text(kId, out->data()); }
int id_from_text(spanclock* /*clock*/, spanclock_id* out) {
  return spanclock_id_from_text("2027-01-15T08:00:00.123456789Z-123456789abcde", out);
}
int id_to_uuid(spanclock* /*clock*/, Uuid* out) { return spanclock_id_to_uuid(kId, out->data()); }
int timescale_to_text(spanclock* /*clock*/, Text* out) {
  const spanclock_timescale site{~kId.unique, 1'800'000'000'000'001, SPANCLOCK_SCOPE_SITE,
                                 ~kId.unique};
  return spanclock_timescale_to_text(&site, out->data());
}
int scope_name(spanclock* clock, Text* out) {
  return spanclock_scope_name(clock, SPANCLOCK_SCOPE_SITE, out->data());
}
int until_past(spanclock* clock, int64_t* out) { return spanclock_until_past(clock, 0, out); }
int wait_past(spanclock* clock, spanclock_span* /*out*/) {
  return spanclock_wait_past(clock, 0, std::nano::den);
}

// All threads share the handle. Rounds of clock_gettime and of the read alternate.
template <auto Read, class Result = spanclock_span>
void time_reads(const char* what, const spanclk::Clock& clock, int threads) {
  std::vector<double> plain(static_cast<size_t>(kRounds) * threads);
  std::vector<double> ours(plain.size());
  std::vector<double> ratios(plain.size());
  std::barrier together(threads);
  const auto work = [&](size_t first) {
    timespec time{};
    Result span{};
    for (size_t i = first; i < first + kRounds; ++i) {
      together.arrive_and_wait();
      plain[i] = ns_per_call(kCalls, [&] { clock_gettime(CLOCK_MONOTONIC, &time); });
      together.arrive_and_wait();
      ours[i] = ns_per_call(kCalls, [&] { check(Read(clock.handle(), &span) == 0, "it reads"); });
      ratios[i] = ours[i] / plain[i];
    }
  };
  {
    std::vector<std::jthread> workers;
    workers.reserve(threads);
    for (int i = 0; i < threads; ++i) workers.emplace_back(work, i * kRounds);
  }
  fmt::print("| {} | {} | {:.1f} | {:.1f} | {:.2f} |\n", what, threads, quantile(ours, 0.5),
             quantile(plain, 0.5), quantile(ratios, 0.5));
}

// One call at a time, with a sleep before it, as on a host that stamps little. It is timed by the
// cycle counter, because a clock_gettime just before would warm the caches for both.
void time_rare(const char* what, const auto& read) {
  const auto cycles_of = [](const auto& call) {
    std::this_thread::sleep_for(5ms);
    const uint64_t start = cycles_in_order();
    call();
    return static_cast<double>(cycles_in_order() - start);
  };
  const uint64_t first_cycle = cycles();
  const ClusterTime start = true_time();
  std::vector<double> plain;
  std::vector<double> ours;
  for (int i = 0; i < 200; ++i) {
    plain.push_back(cycles_of([] { system_clock(CLOCK_MONOTONIC); }));
    ours.push_back(cycles_of(read));
  }
  const double cycle = static_cast<double>((true_time() - start).count()) /
                       static_cast<double>(cycles() - first_cycle);
  fmt::print("| {}, after 5 ms asleep | 1 | {:.0f} | {:.0f} | {:.2f} |\n", what,
             quantile(ours, 0.5) * cycle, quantile(plain, 0.5) * cycle,
             quantile(ours, 0.5) / quantile(plain, 0.5));
}

void reads(const TempFolder& folder) {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  const int cores = CPU_COUNT(&allowed);
  const auto clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  const Publisher real(folder / "real", 100us);
  const Publisher software(folder / "software", 100us, {clocks.name(0)});
  const spanclk::Clock clock(folder / "real");

  fmt::print(
      "| call | threads | ns a call | `clock_gettime` | ratio |\n"
      "| --- | --- | --- | --- | --- |\n");
  for (const int threads : {1, cores}) {
    time_reads<spanclock_now>("`spanclock_now`", clock, threads);
    time_reads<spanclock_next_id, spanclock_id>("`spanclock_next_id`", clock, threads);
    time_reads<begin_and_end, spanclock_id>("`spanclock_writer_begin` and `_end`", clock, threads);
    if (threads == 1) time_reads<watermark, int64_t>("`spanclock_writer_watermark`", clock, 1);
    time_reads<clocks_alone>("their two clock reads alone, inline", clock, threads);
    time_reads<spanclock_now_monotonic>("`spanclock_now_monotonic`", clock, threads);
  }
  time_reads<next_batch, Batch>("`spanclock_next_ids`, for 16", clock, 1);
  time_reads<spanclock_read, spanclock_reading>("`spanclock_read`", clock, 1);
  time_reads<spanclock_now_utc, spanclock_utc>("`spanclock_now_utc`", clock, 1);
  time_reads<read_all, Readings>("`spanclock_read_all`, for three scopes", clock, 1);
  clock.next_token().text.copy(a_token.data(), a_token.size());
  time_reads<next_token, TokenText>("`spanclock_next_token`, after one", clock, 1);
  time_reads<convert>("`spanclock_convert`", spanclk::Clock(folder / "real", "site"), 1);
  time_reads<until_past, int64_t>("`spanclock_until_past`", clock, 1);
  time_reads<wait_past>("`spanclock_wait_past`, already past", clock, 1);
  time_reads<spanclock_doubtful, spanclock_doubt>("`spanclock_doubtful`", clock, 1);
  time_reads<scope_name, Text>("`spanclock_scope_name`", clock, 1);
  time_reads<id_to_text, Text>("`spanclock_id_to_text`", clock, 1);
  time_reads<id_from_text, spanclock_id>("`spanclock_id_from_text`", clock, 1);
  time_reads<id_to_uuid, Uuid>("`spanclock_id_to_uuid`", clock, 1);
  time_reads<timescale_to_text, Text>("`spanclock_timescale_to_text`", clock, 1);
  time_reads<spanclock_now>("`spanclock_now` on a software clock",
                            spanclk::Clock(folder / "software"), 1);
  time_rare("`spanclock_now`", [&] { clock.now(); });
  time_rare("`spanclock_next_id`", [&] { clock.next_id(); });
  fmt::print("| `spanclock_open` and `spanclock_close` | 1 | {:.0f} | | |\n",
             ns_per_call(1000, [&] { const spanclk::Clock other(folder / "real"); }));
}

// How much longer a commit wait takes than the stamp is wide.
void time_waits(const TempFolder& folder, Duration half_width, int count) {
  const Publisher publisher(folder / "wait", half_width);
  const spanclk::Clock clock(folder / "wait");
  std::vector<double> excess;
  const Duration cpu_before = system_clock(CLOCK_THREAD_CPUTIME_ID);
  for (int i = 0; i < count; ++i) {
    const ClusterTime start = true_time();
    const spanclk::Span stamp = clock.now();
    clock.wait_past(stamp.latest);
    const ClusterTime end = true_time();
    check(end.time_since_epoch() > stamp.latest.time_since_epoch(), "the stamp is past");
    excess.push_back(static_cast<double>((end - start - (stamp.latest - stamp.earliest)).count()) /
                     1e3);
  }
  fmt::print("| {} µs | {:.1f} µs | {:.0f} µs | {:.0f} µs | {} µs |\n", half_width / 1us,
             quantile(excess, 0.5), quantile(excess, 0.99), quantile(excess, 0.999),
             (system_clock(CLOCK_THREAD_CPUTIME_ID) - cpu_before) / count / 1us);
}

}  // namespace
}  // namespace sc::test

int main(int argc, char** argv) try {
  using namespace std::chrono_literals;
  const std::string part = argc > 1 ? argv[1] : "";
  const sc::test::TempFolder folder;
  if (part.empty() || part == "waits") {
    fmt::print(
        "| half-width | median excess | p99 | p99.9 | CPU a wait |\n"
        "| --- | --- | --- | --- | --- |\n");
    sc::test::time_waits(folder, 100us, 5000);
    sc::test::time_waits(folder, 1ms, 1500);
    sc::test::time_waits(folder, 4ms, 1000);
  }
  if (part.empty() || part == "reads") sc::test::reads(folder);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}

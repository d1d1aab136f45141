// audit_client page|remote PATH BURST: asks for the time until it is killed, and writes what it got
// to standard output. It uses only the C interface. record.py reads the rows.

#include <spanclock/spanclock.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

enum class Kind : uint8_t { read, monotonic, commit_wait, remote, doubt };

struct Row {
  int64_t start = 0;  // on the machine's own counter, which no node is told
  int64_t end = 0;
  spanclock_span span{};
  int64_t kind = 0;
  int64_t error = 0;
};

int64_t real_time() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

Row timed(Kind kind, auto call) {
  Row row{.start = real_time(), .kind = static_cast<int64_t>(kind)};
  row.error = call(&row.span);
  row.end = real_time();
  return row;
}

void keep(const Row& row) {
  if (write(STDOUT_FILENO, &row, sizeof row) != sizeof row) _exit(1);
}

// Of many reads, keeps the two whose edges lie furthest in: if any is wrong, one of these is.
void read_burst(spanclock* clock, int64_t burst) {
  const auto read = [&] {
    return timed(Kind::read, [&](auto* out) { return spanclock_now(clock, out); });
  };
  Row high = read();
  Row low = high;
  for (int64_t n = 1; n < burst && high.error == 0; ++n) {
    const Row row = read();
    if (row.error != 0) break;
    if (row.span.earliest_ns - row.end > high.span.earliest_ns - high.end) high = row;
    if (row.span.latest_ns - row.start < low.span.latest_ns - low.start) low = row;
  }
  keep(high.start < low.start ? high : low);
  if (high.start != low.start) keep(high.start < low.start ? low : high);
}

// The row's span is the stamp that was waited for.
void commit_wait(spanclock* clock) {
  keep(timed(Kind::commit_wait, [&](spanclock_span* out) {
    const int error = spanclock_now(clock, out);
    return error != 0 ? error : spanclock_wait_past(clock, out->latest_ns, 15'000'000);
  }));
}

void note_doubt(spanclock* clock, spanclock_span& known) {
  spanclock_doubt doubt{};
  const Row row = timed(Kind::doubt, [&](spanclock_span* out) {
    const int error = spanclock_doubtful(clock, &doubt);
    *out = doubt.window;
    return error;
  });
  if (row.error != 0 || doubt.count == 0) return;
  if (row.span.earliest_ns != known.earliest_ns || row.span.latest_ns != known.latest_ns) keep(row);
  known = row.span;
}

int read_page(const char* page, int64_t burst) {
  spanclock* clock = nullptr;
  if (spanclock_open(page, &clock) != 0) return 1;
  spanclock_span doubted{};
  for (int round = 0;; round = (round + 1) % 8) {
    read_burst(clock, burst);
    note_doubt(clock, doubted);
    if (round == 0) commit_wait(clock);
    if (round % 4 == 1)
      keep(timed(Kind::monotonic, [&](auto* out) { return spanclock_now_monotonic(clock, out); }));
    usleep(static_cast<useconds_t>(2000 + real_time() % 4000));
  }
}

int read_remotely(const char* config) {
  spanclock_remote* remote = nullptr;
  if (spanclock_remote_open(config, &remote, nullptr, 0) != 0) return 1;
  for (;;) {
    keep(timed(Kind::remote,
               [&](auto* out) { return spanclock_remote_now(remote, 2'000'000'000, out); }));
    usleep(20'000);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  if (std::string_view(argv[1]) == "remote") return read_remotely(argv[2]);
  return read_page(argv[2], std::strtol(argv[3], nullptr, 10));
}

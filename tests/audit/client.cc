// audit_client remote CONFIG, or audit_client page PAGE BURST NTP_IP NTP_PORT CLOCKBOUND_DIR: asks
// for the time until it is killed, and writes what it got to standard output. It has a thread for
// each kind of scope, and on a host one for the other outputs. It uses only the C interface.

#include <spanclock/spanclock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <string_view>
#include <thread>

#include "outputs.h"
#include "row.h"

// With --next, the library may be of a release that has no queue.
#pragma weak spanclock_queue_open

namespace audit {
namespace {

constexpr int64_t kLongestCommitWait = 15'000'000;

int take(int error, const spanclock_reading& reading, Row& row) {
  if (error != 0) return error;
  row.span = reading.span;
  row.timescale = reading.timescale;
  return 0;
}

int take(int error, const spanclock_utc& utc, Row& row) {
  row.span = {utc.earliest_ns, utc.latest_ns};
  return error;
}

bool has_left(int64_t error) {
  return error == SPANCLOCK_ERR_NO_SCOPE || error == SPANCLOCK_ERR_LEFT_SCOPE ||
         error == SPANCLOCK_ERR_OTHER_CLUSTER;
}

// An application that works in one kind of scope, and opens a new handle when it is told to.
class Application {
 public:
  Application(const char* page, spanclock_scope scope, int64_t burst) : page_(page), burst_(burst) {
    blank_.timescale.scope = scope;
  }

  [[noreturn]] void run() {
    for (int round = 0;; round = (round + 1) % 256) {
      if (clock_ == nullptr)
        keep_if_failed(timed(Kind::read, blank_, [&](Row&) { return open(); }));
      if (clock_ != nullptr) work(round);
      usleep(static_cast<useconds_t>(2000 + real_time() % 4000));
    }
  }

 private:
  static void keep_if_failed(const Row& row) {
    if (row.error != 0) keep(row);
  }

  int open() {
    std::array<char, SPANCLOCK_NAME_SIZE> name{"site"};
    const auto scope = static_cast<int>(blank_.timescale.scope);
    if (scope == SPANCLOCK_SCOPE_CLUSTER) name = {"cluster"};
    if (scope == SPANCLOCK_SCOPE_REGION) {
      spanclock* any = nullptr;
      int error = spanclock_open(page_, &any);
      if (error == 0) error = spanclock_scope_name(any, scope, name.data());
      spanclock_close(any);
      if (error != 0) return error;
    }
    ++blank_.handle;
    return spanclock_open_scope(page_, name.data(), &clock_);
  }

  void work(int round) {
    if (has_left(read_burst())) {
      spanclock_close(clock_);
      clock_ = nullptr;
      return;
    }
    note_doubt();
    if (round % 8 == 0) commit_wait(round % 16 == 0, round % 32 >= 16);
    if (round % 4 == 1) {
      keep(timed(Kind::monotonic, blank_, [&](Row& row) {
        const int failed = read(row);
        return failed != 0 ? failed : spanclock_now_monotonic(clock_, &row.span);
      }));
    }
    if (round % 2 == 1) {
      keep(timed(Kind::utc, blank_, [&](Row& row) {
        spanclock_utc utc{};
        return take(spanclock_now_utc(clock_, &utc), utc, row);
      }));
    }
    if (round % 4 == 2) keep(timed(Kind::id, blank_, [&](Row& row) { return make_id(row); }));
    if (round == 3) make_ids_in_twins();
  }

  int read(Row& row) const {
    spanclock_reading reading{};
    return take(spanclock_read(clock_, &reading), reading, row);
  }

  // The plain read is the quick one, and has code of its own. It names no timescale, so it
  // counts as of the one that the reads around it name.
  int read_plainly(Row& row) const {
    Row after;
    int error = read(row);
    spanclock_span span{};
    if (error == 0) error = spanclock_now(clock_, &span);
    if (error == 0) error = read(after);
    if (error == 0 && after.timescale.era == row.timescale.era) row.span = span;
    return error;
  }

  // Of many reads, keeps the two whose edges lie furthest in: if any is wrong, one of these is.
  int64_t read_burst() const {
    const auto next = [&](int64_t n) {
      return timed(Kind::read, blank_,
                   [&](Row& row) { return n % 2 == 0 ? read(row) : read_plainly(row); });
    };
    Row high = next(0);
    Row low = high;
    for (int64_t n = 1; n < burst_ && high.error == 0; ++n) {
      const Row row = next(n);
      if (row.error != 0) break;
      if (row.span.earliest_ns - row.end > high.span.earliest_ns - high.end) high = row;
      if (row.span.latest_ns - row.start < low.span.latest_ns - low.start) low = row;
    }
    keep(high.start < low.start ? high : low);
    if (high.start != low.start) keep(high.start < low.start ? low : high);
    return high.error;
  }

  // The row's lower edge is that of a read just before.
  int make_id(Row& row) const {
    spanclock_id id{};
    int error = read(row);
    if (error == 0) error = spanclock_next_id(clock_, &id);
    row.span.latest_ns = id.time_ns;
    row.unique = id.unique;
    return error;
  }

  // The row's upper edge is the stamp that was waited for.
  void commit_wait(bool on_id, bool queued) const {
    keep(timed(Kind::commit_wait, blank_, [&](Row& row) {
      const int error = on_id ? make_id(row) : read(row);
      if (error != 0) return error;
      if (queued && &spanclock_queue_open != nullptr) return wait_in_queue(row.span.latest_ns);
      return spanclock_wait_past(clock_, row.span.latest_ns, kLongestCommitWait);
    }));
  }

  // The stamp's tag may come with that of an earlier time, or after it.
  int wait_in_queue(int64_t stamp) const {
    constexpr uint64_t kStampsTag = 1;
    spanclock_queue* queue = nullptr;
    int error = spanclock_queue_open(clock_, &queue);
    if (error != 0) return error;
    error = spanclock_queue_push(queue, stamp, kStampsTag);
    if (error == 0) error = spanclock_queue_push(queue, stamp - 200'000, kStampsTag + 1);
    std::array<uint64_t, 2> tags{};
    for (size_t count = 0; error == 0 && tags[0] != kStampsTag && tags[1] != kStampsTag;)
      error = spanclock_queue_take(queue, tags.data(), tags.size(), kLongestCommitWait, &count);
    spanclock_queue_close(queue);
    return error;
  }

  // Two copies of this thread ask for ids of the same time, so that nothing else sets them
  // apart.
  void make_ids_in_twins() const {
    Row parent = blank_;
    if (make_id(parent) != 0) return;
    for (int twin = 0; twin < 2; ++twin) {
      const pid_t child = fork();
      if (child != 0) {
        waitpid(child, nullptr, 0);
        continue;
      }
      keep(timed(Kind::forked_id, parent, [&](Row& row) {
        spanclock_id id{};
        const int error =
            spanclock_next_ids_after(clock_, row.span.latest_ns + 100'000'000, &id, 1);
        row.span.latest_ns = id.time_ns;
        row.unique = id.unique;
        return error;
      }));
      _exit(0);
    }
  }

  // A new handle may tell of a window from long ago.
  void note_doubt() {
    spanclock_doubt doubt{};
    const Row row = timed(Kind::doubt, blank_, [&](Row& own) {
      const int error = spanclock_doubtful(clock_, &doubt);
      own.span = doubt.window;
      return error;
    });
    if (row.error != 0) return;
    const bool changed = row.span.earliest_ns != doubted_.span.earliest_ns ||
                         row.span.latest_ns != doubted_.span.latest_ns;
    if (doubt.count > 0 && changed && row.handle == doubted_.handle) keep(row);
    doubted_ = row;
  }

  const char* page_;
  int64_t burst_;
  spanclock* clock_ = nullptr;
  Row blank_;
  Row doubted_;
};

// It asks for the region by the name that the audit gives the first one.
[[noreturn]] void read_remotely(const char* config, spanclock_scope scope) {
  const char* name = std::array{"cluster", "r1", "site"}.at(scope);
  for (Row blank{.timescale = {.scope = scope}};;) {
    spanclock_remote* remote = nullptr;
    if (spanclock_remote_open_scope(config, name, &remote, nullptr, 0) != 0) _exit(1);
    ++blank.handle;
    for (Row row; !has_left(row.error);
         usleep(scope == SPANCLOCK_SCOPE_CLUSTER ? 20'000 : 100'000)) {
      keep(row = timed(Kind::remote, blank, [&](Row& own) {
             spanclock_reading reading{};
             return take(spanclock_remote_read(remote, 2'000'000'000, &reading), reading, own);
           }));
      if (scope != SPANCLOCK_SCOPE_SITE || row.error != 0) continue;
      keep(timed(Kind::utc, blank, [&](Row& own) {
        spanclock_utc utc{};
        return take(spanclock_remote_now_utc(remote, 200'000'000, &utc), utc, own);
      }));
    }
    spanclock_remote_close(remote);
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  const bool remote = argc == 3 && std::string_view(argv[1]) == "remote";
  if (!remote && argc != 7) return 2;
  const auto run = [&](spanclock_scope scope) {
    if (remote) audit::read_remotely(argv[2], scope);
    audit::Application(argv[2], scope, std::strtol(argv[3], nullptr, 10)).run();
  };
  const std::jthread region(run, SPANCLOCK_SCOPE_REGION);
  const std::jthread site(run, SPANCLOCK_SCOPE_SITE);
  const std::jthread outputs([&] {
    if (!remote) audit::read_outputs(argv[4], argv[5], argv[6]);
  });
  run(SPANCLOCK_SCOPE_CLUSTER);
}

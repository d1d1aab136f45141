// upgrade_reader page|remote PATH, or SCOPE PAGE: reads in bursts until it is killed, with any
// release's library. It writes each refused read, and one in a thousand of the others.

#include <spanclock/spanclock.h>
#include <unistd.h>

#include <ctime>
#include <string_view>

namespace {

struct Row {
  int64_t start = 0;
  int64_t end = 0;
  spanclock_span span{};
  int64_t remote = 0;
  int64_t error = 0;
};

int64_t real_time() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  spanclock* clock = nullptr;
  spanclock_remote* remote = nullptr;
  const bool remotely = std::string_view(argv[1]) == "remote";
  const auto open_page = [&] {
    return std::string_view(argv[1]) == "page" ? spanclock_open(argv[2], &clock)
                                               : spanclock_open_scope(argv[2], argv[1], &clock);
  };
  if ((remotely ? spanclock_remote_open(argv[2], &remote, nullptr, 0) : open_page()) != 0) return 1;
  for (uint64_t n = 0;; ++n) {
    Row row{.start = real_time(), .remote = remotely ? 1 : 0};
    row.error = remotely ? spanclock_remote_now(remote, 2'000'000'000, &row.span)
                         : spanclock_now(clock, &row.span);
    row.end = real_time();
    if (row.error == 0 && !remotely && n % 1000 != 0) continue;
    if (write(STDOUT_FILENO, &row, sizeof row) != sizeof row) return 1;
    usleep(remotely ? 20'000 : 1000);
  }
}

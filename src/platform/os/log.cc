#include "platform/os/log.h"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/date.h"
#include "platform/os/fd.h"

namespace sc {
namespace {

constexpr Duration kPatienceAtExit = 500ms;

// One call for each line, so that processes that share a log don't split each other's lines.
void write_line(std::string_view line) {
  while (!line.empty()) {
    const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
    if (written > 0) {
      line.remove_prefix(written);
    } else if (written < 0 && errno == EAGAIN) {
      pollfd log{STDERR_FILENO, POLLOUT, 0};
      wait_for({&log, 1}, std::nullopt);
    } else if (written == 0 || errno != EINTR) {
      return;  // there is nowhere to report that the log failed
    }
  }
}

class LogQueue {
 public:
  // Never destroyed, since its thread may still be stuck in a write as the process ends.
  static LogQueue& instance() {
    static LogQueue* const queue = [] {
      std::atexit([] { instance().await_empty(); });
      return new LogQueue;
    }();
    return *queue;
  }

  void add(std::string line) {
    const std::lock_guard lock(mutex_);
    if (bytes_ >= kQueuedLogBytes) {
      ++dropped_;
    } else {
      bytes_ += line.size();
      lines_.push_back(std::move(line));
    }
    if (writing_) return;
    try {
      std::thread([this] { write_all(); }).detach();
      writing_ = true;
    } catch (const std::system_error&) {
      return;  // no thread is to be had now; the next line tries again
    }
  }

 private:
  void write_all() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::unique_lock lock(mutex_);
    while (!lines_.empty()) {
      const auto lines = std::exchange(lines_, {});
      const uint64_t dropped = std::exchange(dropped_, 0);
      bytes_ = 0;
      lock.unlock();
      for (const std::string& line : lines) write_line(line);
      if (dropped > 0) {
        write_line(log_line(
            Level::warning,
            fmt::format("{} log lines were dropped, because the log didn't keep up", dropped)));
      }
      lock.lock();
    }
    writing_ = false;
    emptied_.notify_all();
  }

  void await_empty() {
    std::unique_lock lock(mutex_);
    emptied_.wait_for(lock, kPatienceAtExit, [this] { return !writing_; });
  }

  std::mutex mutex_;  // never held during a write
  std::condition_variable emptied_;
  std::vector<std::string> lines_;
  size_t bytes_ = 0;
  uint64_t dropped_ = 0;
  bool writing_ = false;
};

}  // namespace

std::string log_line(Level level, std::string_view text) {
  static constexpr std::array kPrefixes{"", "warning: ", "error: "};
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  std::string line = fmt::format("{}.{:03}Z {}", date_and_time(now / 1s * 1s), now % 1s / 1ms,
                                 kPrefixes.at(static_cast<size_t>(level)));
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    line += code < ' ' || code == 0x7f ? fmt::format("\\x{:02x}", code) : std::string{letter};
  }
  return line + '\n';
}

void write_log(Level level, std::string_view text) {
  LogQueue::instance().add(log_line(level, text));
}

}  // namespace sc

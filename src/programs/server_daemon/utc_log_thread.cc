#include "programs/server_daemon/utc_log_thread.h"

#include "platform/os/log.h"
#include "platform/os/threads.h"

namespace sc {

UtcLogThread::~UtcLogThread() {
  stopping_ = true;
  work_.wake();
  thread_.join();
}

void UtcLogThread::offer(const Service& service, uint64_t cluster, const Instant& now) {
  if (service.utc == last_ || std::chrono::steady_clock::now() < next_) return;
  if (last_ && !last_->known() && service.utc && !service.utc->known()) return;
  const auto entry = utc_log::entry_of(service, cluster, now);
  if (!entry) return;
  last_ = service.utc;
  next_ = std::chrono::steady_clock::now() + kPeriod;
  if (!entries_.push(*entry)) ++lost_;
  work_.wake();
}

void UtcLogThread::run() {
  name_this_thread("utc-log");
  std::string last_error;
  const auto tell = [&](const Result<>& outcome) {
    const std::string error = outcome ? "" : outcome.error();
    if (std::exchange(last_error, error) == error) return;
    outcome ? write_log(Level::info, "the log of UTC is written again")
            : log(Level::error, "the log of UTC has a gap: {}", error);
  };
  for (bool last = false; !last;) {
    wait_readable(work_.fd(), std::nullopt);
    work_.clear();
    last = stopping_;
    while (const auto entry = entries_.pop()) {
      const Result<> appended = writer_.append(*entry);
      if (!appended) ++lost_;
      tell(appended);
    }
  }
  if (const Result<> ended = writer_.end_block(); !ended) tell(ended);
}

}  // namespace sc

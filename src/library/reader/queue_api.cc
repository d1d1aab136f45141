// The C interface for commit waits in bulk.

#include <sys/timerfd.h>

#include "library/reader/handle.h"
#include "library/reader/wait_queue.h"

struct spanclock_queue : sc::WaitQueue {  // NOLINT(readability-identifier-naming): the C name
  using WaitQueue::WaitQueue;
};

namespace {

int call_on(spanclock_queue* queue, const auto& call) try {
  if (queue == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  return queue->is_inherited() ? SPANCLOCK_ERR_CLOSED : call();
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

}  // namespace

extern "C" {

int spanclock_queue_open(spanclock* clock, spanclock_queue** out) try {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::Fd timer(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!timer) return SPANCLOCK_ERR_SYSTEM;
  *out = new spanclock_queue(*clock, std::move(timer));
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

int spanclock_queue_push(spanclock_queue* queue, int64_t time_ns, uint64_t tag) {
  return call_on(queue, [=] { return queue->push(sc::ClusterTime{sc::Duration{time_ns}}, tag); });
}

int spanclock_queue_take(spanclock_queue* queue, uint64_t* tags, size_t most, int64_t timeout_ns,
                         size_t* count) {
  if (count == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  *count = 0;
  if (tags == nullptr || most == 0) return SPANCLOCK_ERR_ARGUMENT;
  const int error =
      call_on(queue, [=] { return queue->take({tags, most}, sc::Duration{timeout_ns}, *count); });
  return *count > 0 ? SPANCLOCK_OK : error;  // the next call meets the error again
}

int spanclock_queue_cancel(spanclock_queue* queue, uint64_t tag) {
  return call_on(queue, [=] { return queue->cancel(tag); });
}

int spanclock_queue_fd(spanclock_queue* queue) try {
  return queue == nullptr || queue->is_inherited() ? -1 : queue->fd();
} catch (const std::exception&) {
  return -1;
}

void spanclock_queue_shutdown(spanclock_queue* queue) {
  if (queue != nullptr && !queue->is_inherited()) queue->shut_down();
}

// A forked child may have closed the timer, as one does to become a daemon, and reused its number.
// All timers have one inode, so nothing shows that. The child keeps it until it execs or exits.
void spanclock_queue_close(spanclock_queue* queue) {
  if (queue != nullptr && !queue->is_inherited()) delete queue;
}

}  // extern "C"

#include "reader/ids.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"
#include "os/entropy.h"

namespace sc {
namespace {

// Where `process_mark` points before the first id, and if the kernel won't wipe a page. Both stay
// 0.
constinit std::atomic<uint64_t> unmarked = 0;
constinit std::atomic<uint64_t> unmarkable = 0;

// Emulators and sandboxes may answer any advice with success, and do nothing. So success counts
// only from a kernel that also rejects advice that doesn't exist.
bool wipe_on_fork(void* page, size_t size) {
  constexpr int kNoSuchAdvice = -1;
  return madvise(page, size, kNoSuchAdvice) != 0 && madvise(page, size, MADV_WIPEONFORK) == 0;
}

// A number that no forked child has, however it was forked. 0 if there can be none.
uint64_t mark_process() {
  std::atomic<uint64_t>* word = process_mark.load();
  if (word == &unmarked) {
    constexpr size_t kSize = sizeof *word;
    void* page = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (page == MAP_FAILED) return 0;
    process_mark.compare_exchange_strong(
        word, wipe_on_fork(page, kSize) ? static_cast<std::atomic<uint64_t>*>(page) : &unmarkable);
    word = process_mark.load();
    if (word != page) munmap(page, kSize);
  }
  if (uint64_t mark = word->load(); mark == 0 && word != &unmarkable)
    word->compare_exchange_strong(mark, random_u64() | 1);
  return word->load();
}

// The last times of the timescales that a thread has turned from, as it does if it stamps in
// several clusters or for the hosts of several sites. It has no destructor, because exit handlers
// and other destructors take ids too.
class LastTimes {
 public:
  // At least the last time that was kept for that timescale.
  ClusterTime of(uint64_t scope_key) const {
    const auto* const found = std::ranges::find(kept_, scope_key, &Entry::scope_key);
    return found != kept_.end() ? found->last : highest_dropped_;
  }

  void keep(uint64_t scope_key, ClusterTime last) {
    auto* entry = std::ranges::find(kept_, scope_key, &Entry::scope_key);
    if (entry == kept_.end()) {
      entry = std::ranges::min_element(kept_, {}, &Entry::last);
      highest_dropped_ = std::max(highest_dropped_, entry->last);
    }
    *entry = {scope_key, last};
  }

 private:
  struct Entry {
    uint64_t scope_key = 0;
    ClusterTime last;
  };

  std::array<Entry, 8> kept_{};
  ClusterTime highest_dropped_;
};

constinit thread_local LastTimes last_times;

}  // namespace

constinit thread_local PerScope<IdStream> id_streams;
constinit std::atomic<std::atomic<uint64_t>*> process_mark = &unmarked;

int renew(IdStream& stream, uint64_t scope_key, uint64_t edition) try {
  if (scope_key == 0) return SPANCLOCK_ERR_VERSION;
  const ChecksThrow in_library;
  if (scope_key != stream.scope_key) {
    const ClusterTime last = last_times.of(scope_key);
    if (stream.scope_key != 0) last_times.keep(stream.scope_key, stream.last);
    stream = {.scope_key = scope_key, .last = last};
  }
  const uint64_t mark = mark_process();
  // The kernel's own generator is copied too, unless the hypervisor tells it of the restore.
  stream.unique =
      (random_u64() ^ cycles()) % ((uint64_t{1} << kUniqueBits) - SPANCLOCK_LARGEST_BATCH);
  stream.drawn_at = mark != 0 ? edition + mark : ~edition;  // the latter matches no later read
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

}  // namespace sc

#include "reader/ids.h"

#include <sys/mman.h>

#include <map>

#include "os/entropy.h"

namespace sc {
namespace {

constinit std::atomic<uint64_t> unmarked = 0;

// The kernel zeroes the word in a child, however that was forked. Returns 0 on an error.
uint64_t mark_process() {
  std::atomic<uint64_t>* word = process_mark.load();
  if (word == &unmarked) {
    constexpr size_t kSize = sizeof *word;
    void* page = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (page == MAP_FAILED) return 0;
    if (madvise(page, kSize, MADV_WIPEONFORK) != 0 ||
        !process_mark.compare_exchange_strong(word, static_cast<std::atomic<uint64_t>*>(page)))
      munmap(page, kSize);
    word = process_mark.load();
    if (word == &unmarked) return 0;
  }
  if (uint64_t mark = word->load(); mark == 0)
    word->compare_exchange_strong(mark, random_u64() | 1);
  return word->load();
}

// For a thread that stamps in several clusters, or in the scopes of several hosts.
void change_timescale(IdStream& stream, uint64_t scope_key) {
  if (stream.scope_key != 0) {
    static thread_local std::map<uint64_t, ClusterTime> last_times;
    last_times[stream.scope_key] = stream.last;
    stream.last = last_times[scope_key];
  }
  stream.scope_key = scope_key;
}

}  // namespace

constinit thread_local PerScope<IdStream> id_streams;
constinit std::atomic<std::atomic<uint64_t>*> process_mark = &unmarked;

int renew(IdStream& stream, uint64_t scope_key, uint64_t edition) try {
  if (scope_key == 0) return SPANCLOCK_ERR_VERSION;
  const uint64_t mark = mark_process();
  if (mark == 0) return SPANCLOCK_ERR_SYSTEM;
  if (scope_key != stream.scope_key) change_timescale(stream, scope_key);
  // The kernel's own generator is copied too, unless the hypervisor tells it of the restore.
  stream.unique =
      (random_u64() ^ cycles()) % ((uint64_t{1} << kUniqueBits) - SPANCLOCK_LARGEST_BATCH);
  stream.drawn_at = edition + mark;
  return SPANCLOCK_OK;
} catch (const std::bad_alloc&) {
  return SPANCLOCK_ERR_SYSTEM;
}

}  // namespace sc

#include "library/reader/process_mark.h"

#include <sys/mman.h>

#include "platform/clock/machine.h"

namespace sc {
namespace {

// Where the word points before the first id, and if the kernel won't wipe a page. Both stay
// 0.
constinit std::atomic<uint64_t> unmarked = 0;
constinit std::atomic<uint64_t> unmarkable = 0;

// Emulators and sandboxes may answer any advice with success, and do nothing. So success counts
// only from a kernel that also rejects advice that doesn't exist.
bool wipe_on_fork(void* page, size_t size) {
  constexpr int kNoSuchAdvice = -1;
  return madvise(page, size, kNoSuchAdvice) != 0 && madvise(page, size, MADV_WIPEONFORK) == 0;
}

}  // namespace

constinit std::atomic<std::atomic<uint64_t>*> process_mark_word = &unmarked;

uint64_t mark_process() {
  std::atomic<uint64_t>* word = process_mark_word.load();
  if (word == &unmarked) {
    constexpr size_t kSize = sizeof *word;
    void* page = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (page == MAP_FAILED) return 0;
    process_mark_word.compare_exchange_strong(
        word, wipe_on_fork(page, kSize) ? static_cast<std::atomic<uint64_t>*>(page) : &unmarkable);
    word = process_mark_word.load();
    if (word != page) munmap(page, kSize);
  }
  if (uint64_t mark = word->load(); mark == 0 && word != &unmarkable)
    word->compare_exchange_strong(mark, cycles() | 1);
  return word->load();
}

}  // namespace sc

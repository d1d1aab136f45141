#pragma once

// Tells a process from its forked child, with no system call, however the child was forked.

#include <unistd.h>

#include <atomic>
#include <cstdint>

namespace sc {

// Points into a page that the kernel wipes in a child.
extern constinit std::atomic<std::atomic<uint64_t>*> process_mark_word;

// Gives this process a mark that no ancestor had, unless it has one. 0 if it can have none.
uint64_t mark_process();

// 0 until this process has been marked.
inline uint64_t process_mark() { return process_mark_word.load(std::memory_order_acquire)->load(); }

// The process that made an object.
class Owner {
 public:
  bool is_another_process() const {
    return mark_ != 0 ? process_mark() != mark_ : getpid() != pid_;
  }

 private:
  uint64_t mark_ = mark_process();
  pid_t pid_ = getpid();
};

}  // namespace sc

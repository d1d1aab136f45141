#pragma once

// Tells a process from its forked child, with no system call, however the child was forked.

#include <atomic>
#include <cstdint>

namespace sc {

// Points into a page that the kernel wipes in a child.
extern constinit std::atomic<std::atomic<uint64_t>*> process_mark_word;

// Gives this process a mark that no ancestor had, unless it has one. 0 if it can have none.
uint64_t mark_process();

// 0 until this process has been marked.
inline uint64_t process_mark() { return process_mark_word.load(std::memory_order_acquire)->load(); }

}  // namespace sc

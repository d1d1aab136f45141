#pragma once

#include <cstddef>

namespace sc {

// Starts to load objects into the cache, so that their misses overlap. A null pointer does no harm.
template <class T>
void prefetch(const T* first, size_t count = 1) {
  constexpr size_t kCacheLine = 64;
  if (first == nullptr || count == 0) return;
  const auto* bytes = reinterpret_cast<const char*>(first);
  for (size_t at = 0; at < count * sizeof(T); at += kCacheLine) __builtin_prefetch(bytes + at);
  __builtin_prefetch(bytes + count * sizeof(T) - 1);
  // Or GCC takes a function that only prefetches for one without effect, and drops calls to it.
  asm volatile("");
}

}  // namespace sc

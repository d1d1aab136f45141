#pragma once

namespace sc::lab {

// Both lie in one object.
inline void prefetch_between(const void* first, const void* end) {
  constexpr int kCacheLine = 64;
  const auto* bytes = static_cast<const char*>(first);
  const auto size = static_cast<const char*>(end) - bytes;
  for (auto offset = size - 1; offset >= 0; offset -= kCacheLine)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes);
}

}  // namespace sc::lab

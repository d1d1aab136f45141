#pragma once

// A value in shared memory, with one writer and any number of readers. There are two copies: the
// writer fills the spare and then raises the generation, whose lowest bit names the current one.
// A writer that dies halfway leaves the current copy whole, so no reader ever waits for it.

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <type_traits>

#include "base/planted.h"

namespace sc {

template <class T>
class Twin {
 public:
  static_assert(std::has_unique_object_representations_v<T> && sizeof(T) % 8 == 0);
  static_assert(std::atomic<uint64_t>::is_always_lock_free);

  struct Loaded {
    T value;
    uint64_t generation;  // 0: never written
  };

  // It goes round again only if the writer finished a store meanwhile.
  //
  // The first load pairs with the writer's raise, so the words are at least that new. If a word
  // came from a later store, its acquire pairs with that word's release, which follows a later
  // raise; so the last load sees a changed generation.
  [[gnu::always_inline]] Loaded load() const {
    Words words;
    for (;;) {
      const uint64_t generation = generation_.load(std::memory_order_acquire);
      const Copy& copy = copies_[index(generation)];
#pragma GCC unroll 24
      for (size_t i = 0; i < kWords; ++i) words[i] = copy[i].load(std::memory_order_acquire);
      if (generation_.load(std::memory_order_relaxed) == generation) [[likely]]
        return {std::bit_cast<T>(words), generation};
    }
  }

  uint64_t generation() const { return generation_.load(std::memory_order_acquire); }

  // `still_wanted` is asked at the last moment. Returns its answer.
  bool store_if(const T& value, const auto& still_wanted) {
    const uint64_t next = generation_.load(std::memory_order_relaxed) + 1;
    const auto words = std::bit_cast<Words>(value);
    Copy& copy = copies_[index(next)];
    for (size_t i = 0; i < kWords; ++i) copy[i].store(words[i], std::memory_order_release);
    if (!still_wanted()) return false;
    generation_.store(next, std::memory_order_release);
    return true;
  }
  void store(const T& value) {
    store_if(value, [] { return true; });
  }

 private:
  static constexpr size_t kWords = sizeof(T) / 8;
  using Words = std::array<uint64_t, kWords>;
  using Copy = std::array<std::atomic<uint64_t>, kWords>;

  static size_t index(uint64_t generation) { return planted("one-slot") ? 0 : generation & 1; }

  alignas(64) std::atomic<uint64_t> generation_;
  alignas(64) std::array<Copy, 2> copies_;
};

}  // namespace sc

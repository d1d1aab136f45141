#pragma once

// A value in shared memory, with one writer and any number of readers. There are two copies: the
// writer fills the spare and then raises the generation, whose lowest bit names the current one.
// A writer that dies halfway leaves the current copy whole, so no reader ever waits for it.

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <type_traits>

namespace sc {

// The two copies. Each Twin has one, and more of its value may be kept in another elsewhere: store
// that first, under the Twin's next generation. Load it within a Look, and it is as whole as that.
template <class T>
class Companion {
 public:
  static_assert(std::has_unique_object_representations_v<T> && sizeof(T) % 8 == 0);

  uint64_t word(uint64_t generation, size_t at) const {
    return copies_[index(generation)][at].load(std::memory_order_acquire);
  }
  T load(uint64_t generation) const {
    Words words;
    for (size_t i = 0; i < kWords; ++i) words[i] = word(generation, i);
    return std::bit_cast<T>(words);
  }
  void store(uint64_t generation, const T& value) {
    const auto words = std::bit_cast<Words>(value);
    for (size_t i = 0; i < kWords; ++i)
      copies_[index(generation)][i].store(words[i], std::memory_order_release);
  }

 private:
  static constexpr size_t kWords = sizeof(T) / 8;
  using Words = std::array<uint64_t, kWords>;

  static size_t index(uint64_t generation) { return generation & 1; }

  std::array<std::array<std::atomic<uint64_t>, kWords>, 2> copies_;
};

template <class T>
class Twin {
 public:
  static_assert(std::atomic<uint64_t>::is_always_lock_free);

  // A look at the current copy, in place. What it gave is whole if `current()` holds afterwards.
  //
  // The first load of the generation pairs with the writer's raise, so the words are at least that
  // new. If a word came from a later store, its acquire pairs with that word's release, which
  // follows a later raise; so `current()` sees a changed generation.
  class Look {
   public:
    explicit Look(const Twin& twin)
        : twin_(&twin), generation_(twin.generation_.load(std::memory_order_acquire)) {}

    uint64_t generation() const { return generation_; }  // 0: never written
    bool current() const {
      return twin_->generation_.load(std::memory_order_relaxed) == generation_;
    }

    // The one-word field that lies `offset` bytes into the value.
    template <class Field = uint64_t>
    Field field(size_t offset) const {
      return std::bit_cast<Field>(twin_->copies_.word(generation_, offset / 8));
    }
    T whole() const { return twin_->copies_.load(generation_); }

   private:
    const Twin* twin_;
    uint64_t generation_;
  };

  struct Loaded {
    T value;
    uint64_t generation = 0;
  };

  // It goes round again only if the writer finished a store meanwhile.
  Loaded load() const {
    for (;;) {
      const Look look(*this);
      const Loaded loaded{look.whole(), look.generation()};
      if (look.current()) return loaded;
    }
  }

  uint64_t next_generation() const { return generation_.load(std::memory_order_relaxed) + 1; }

  void store(const T& value) {
    const uint64_t next = next_generation();
    copies_.store(next, value);
    generation_.store(next, std::memory_order_release);
  }

 private:
  alignas(64) std::atomic<uint64_t> generation_;
  alignas(64) Companion<T> copies_;
};

}  // namespace sc

#pragma once

// A touch of mapped memory whose file was cut short, or has no room for it, ends a process with
// SIGBUS. Memory under a guard turns into private zeros instead.
//
// The first guard sets a handler of that signal, which passes every other SIGBUS on to what the
// process had before. It takes no lock, and so is safe across fork.

#include <cstddef>

namespace sc {

class FaultGuard {
 public:
  // `data` is a whole mapping, which must outlast the guard.
  FaultGuard(void* data, size_t size);
  FaultGuard(const FaultGuard&) = delete;
  FaultGuard& operator=(const FaultGuard&) = delete;
  ~FaultGuard();

  // Puts the zeros there now.
  void trip() const;
  // It holds before any thread can find the zeros.
  bool tripped() const;

  struct Range;

 private:
  Range* range_;
};

}  // namespace sc

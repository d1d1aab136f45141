#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "platform/os/fd.h"

namespace sc {

// Turns signals into input. They stay blocked for good, so make this before starting any thread.
class Signals {
 public:
  explicit Signals(std::initializer_list<int> numbers);

  int fd() const { return fd_.get(); }  // readable while one is pending
  std::optional<int> next() const;      // never blocks

 private:
  Fd fd_;
};

}  // namespace sc

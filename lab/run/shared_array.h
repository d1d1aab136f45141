#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <memory>

#include "platform/os/files.h"

namespace sc::lab {

// Maps `count` values from a file that processes of the lab share. New ones are all zero.
template <class T>
Result<std::shared_ptr<T>> map_shared(const sc::Path& path, size_t count = 1) {
  const size_t size = count * sizeof(T);
  const Fd file{open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  void* memory = file && fallocate(file.get(), 0, 0, static_cast<off_t>(size)) == 0
                     ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) return fail("can't map {}: {}", path.string(), last_error());
  return std::shared_ptr<T>(static_cast<T*>(memory), [size](T* first) { munmap(first, size); });
}

}  // namespace sc::lab

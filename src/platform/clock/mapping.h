#pragma once

#include <sys/stat.h>

#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "platform/clock/fault_guard.h"

namespace sc {

// Tells a file from another that later took its name.
struct FileId {
  dev_t device = 0;
  ino_t inode = 0;

  static FileId of(const struct stat& status) { return {status.st_dev, status.st_ino}; }
  static std::optional<FileId> at(const std::string& path);
  auto operator<=>(const FileId&) const = default;
};

// A whole file in shared memory. It keeps no descriptor.
class Mapping {
 public:
  // Errors are errno values.
  using OrError = tl::expected<std::shared_ptr<Mapping>, int>;

  // A character device counts as one page long. An empty file, or anything else, has size 0.
  static OrError of(int fd, bool writable);
  static OrError read_only(const std::string& path);

  // It takes over the memory.
  Mapping(void* data, size_t size, FileId id, bool in_memory)
      : memory_(data, Unmap{size}), guard_(data, size), id_(id), in_memory_(in_memory) {}

  // Closes the file, and leaves private zeros in its place. So does a touch of a part that was cut
  // off the file, or for which it has no room.
  void detach() const { guard_.trip(); }
  bool detached() const { return guard_.tripped(); }

  size_t size() const { return memory_.get_deleter().size; }
  FileId id() const { return id_; }
  // The file is on a tmpfs, so it was written in this boot.
  bool in_memory() const { return in_memory_; }
  template <class T>
  T* at(size_t offset = 0) const {
    return reinterpret_cast<T*>(static_cast<char*>(memory_.get()) + offset);
  }

 private:
  struct Unmap {
    size_t size;
    void operator()(void* data) const;
  };

  std::unique_ptr<void, Unmap> memory_;
  FaultGuard guard_;
  FileId id_;
  bool in_memory_;
};

}  // namespace sc

#pragma once

#include <sys/stat.h>

#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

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

  // A touch of memory whose file was cut short, or has no room for it, ends a process with SIGBUS.
  // After this it finds private zeros instead. It sets a signal handler, so it is not for
  // libraries.
  static void survive_faults();
  // How often that has happened. Any mapping from before the last time may have left its file.
  static uint64_t faults();

  Mapping(void* data, size_t size, FileId id, bool in_memory)
      : data_(data), size_(size), id_(id), in_memory_(in_memory) {}
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  // Closes the file, and leaves private zeros in its place.
  void detach() const;

  size_t size() const { return size_; }
  FileId id() const { return id_; }
  // The file is on a tmpfs, so it was written in this boot.
  bool in_memory() const { return in_memory_; }
  template <class T>
  T* at(size_t offset = 0) const {
    return reinterpret_cast<T*>(static_cast<char*>(data_) + offset);
  }

 private:
  void* data_;
  size_t size_;
  FileId id_;
  bool in_memory_;
};

}  // namespace sc

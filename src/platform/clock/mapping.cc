#include "platform/clock/mapping.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>

#include "platform/os/fd.h"

namespace sc {

std::optional<FileId> FileId::at(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? std::optional{of(status)} : std::nullopt;
}

Mapping::OrError Mapping::of(int fd, bool writable) {
  struct stat status{};
  if (fstat(fd, &status) != 0) return tl::unexpected(errno);
  size_t size = 0;
  if (S_ISREG(status.st_mode)) size = status.st_size;
  if (S_ISCHR(status.st_mode)) size = sysconf(_SC_PAGESIZE);
  void* data = nullptr;
  if (size > 0)
    data = mmap(nullptr, size, PROT_READ | (writable ? PROT_WRITE : 0), MAP_SHARED, fd, 0);
  if (data == MAP_FAILED) return tl::unexpected(errno);
  struct statfs filesystem{};
  const bool in_memory = fstatfs(fd, &filesystem) == 0 && filesystem.f_type == TMPFS_MAGIC;
  return std::make_shared<Mapping>(data, size, FileId::of(status), in_memory);
}

Mapping::OrError Mapping::read_only(const std::string& path) {
  const Fd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  if (!fd) return tl::unexpected(errno);
  return of(fd.get(), false);
}

void Mapping::Unmap::operator()(void* data) const { munmap(data, size); }

}  // namespace sc

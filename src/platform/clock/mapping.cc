#include "platform/clock/mapping.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cerrno>
#include <csignal>

#include "platform/os/fd.h"

namespace sc {
namespace {

std::atomic<uint64_t> fault_count = 0;

bool map_zeros(void* at, size_t size) {
  return mmap(at, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) ==
         at;
}

void on_bus_error(int number, siginfo_t* info, void* /*context*/) {
  ++fault_count;
  char* const at = static_cast<char*>(info->si_addr);
  if (info->si_code == BUS_ADRERR &&
      map_zeros(at - std::bit_cast<uintptr_t>(at) % getpagesize(), 1))
    return;
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

void Mapping::survive_faults() {
  struct sigaction action{};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

uint64_t Mapping::faults() { return fault_count; }

void Mapping::detach() const { map_zeros(data_, size_); }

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

Mapping::~Mapping() {
  if (data_ != nullptr) munmap(data_, size_);
}

}  // namespace sc

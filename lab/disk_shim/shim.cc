// Preloaded into each server of a run, to count its fsyncs and make them slow or fail.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <thread>

#include "switches.h"

namespace {

using sc::lab::DiskSwitches;

DiskSwitches& map_switches() {
  const char* path = secure_getenv(DiskSwitches::kVariable);
  const int file = path == nullptr ? -1 : open(path, O_RDWR | O_CLOEXEC);
  void* memory = mmap(nullptr, sizeof(DiskSwitches), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) abort();  // a fault that is silently left out would pass for a result
  close(file);
  return *static_cast<DiskSwitches*>(memory);
}

int flush(long call, int fd) {
  static DiskSwitches& switches = map_switches();
  ++switches.fsyncs;
  const auto done = std::chrono::steady_clock::now() + std::chrono::nanoseconds{switches.fsync_ns};
  const bool failed = switches.broken || syscall(call, fd) != 0;
  const int error = switches.broken ? EIO : errno;
  std::this_thread::sleep_until(done);
  errno = error;
  return failed ? -1 : 0;
}

}  // namespace

extern "C" int fsync(int fd) { return flush(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return flush(SYS_fdatasync, fildes); }

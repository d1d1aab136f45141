// The server, on a disk that misbehaves while a marker file lies beside its configuration:
// `disk-full`, `fsync-fails` or `fsync-hangs`.

#include <unistd.h>

#include <thread>

#include "platform/config/key_files.h"
#include "platform/os/log.h"
#include "programs/server_daemon/daemon.h"

namespace {

sc::Path markers;

bool marked(const char* name) { return access((markers / name).c_str(), F_OK) == 0; }

bool is_state(int fd) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), ignored).stem() ==
         "state";
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" int __real_fsync(int fd);
extern "C" int __wrap_fsync(int fd) {
  using namespace std::chrono_literals;
  while (marked("fsync-hangs")) std::this_thread::sleep_for(5ms);
  if (!marked("fsync-fails")) return __real_fsync(fd);
  errno = EIO;
  return -1;
}

extern "C" ssize_t __real_write(int fd, const void* data, size_t size);
extern "C" ssize_t __wrap_write(int fd, const void* data, size_t size) {
  if (!marked("disk-full") || !is_state(fd)) return __real_write(fd, data, size);
  if (lseek(fd, 0, SEEK_CUR) == 0) return __real_write(fd, data, size / 2);
  errno = ENOSPC;
  return -1;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

int main(int argc, char** argv) {
  const sc::Path file = argv[argc - 1];
  markers = file.parent_path();
  const auto outcome = sc::load_server_config(file).and_then([](const sc::ServerConfig& config) {
    return sc::load_server_keys(config.keys).and_then([&](const sc::ServerKeys& keys) {
      return sc::run_server(config, keys);
    });
  });
  if (!outcome) sc::write_log(sc::Level::error, outcome.error());
  return outcome ? 0 : 1;
}

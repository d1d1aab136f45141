#include "platform/os/folder_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace sc {
namespace {

// One of our programs, run by our user. No other user can pass for that.
bool is_a_daemon(const std::string& pid) {
  const Path process = Path("/proc") / pid;
  struct stat status{};
  std::error_code ignored;
  return stat(process.c_str(), &status) == 0 && status.st_uid == geteuid() &&
         read_symlink(process / "exe", ignored).filename().native().starts_with("spanclock-");
}

// A holder's line is like "1: FLOCK  ADVISORY  WRITE 512 00:1a:77 0 EOF".
bool is_held_by_a_daemon(const struct stat& folder) {
  const std::string file =
      fmt::format("{:02x}:{:02x}:{}", major(folder.st_dev), minor(folder.st_dev), folder.st_ino);
  // The list comes in pieces, and skips a line if other locks end in between. It never shows a
  // holder in another container.
  constexpr int kMostReads = 20;
  for (int reads = 0; reads < kMostReads; ++reads) {
    std::ifstream locks("/proc/locks");
    for (std::string line; std::getline(locks, line);) {
      std::array<std::string, 6> words;
      std::istringstream rest(line);
      for (std::string& word : words) rest >> word;
      // A daemon's lock is exclusive, so the first holder tells.
      if (words[1] == "FLOCK" && words[5] == file) return is_a_daemon(words[4]);
    }
  }
  return false;
}

}  // namespace

Result<FolderLock> lock_folder(const Path& path, Duration patience) {
  FolderLock lock{Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))};
  struct stat status{};
  if (!lock.folder || fstat(lock.folder.get(), &status) != 0)
    return fail("can't open {}: {}", path.native(), last_error());
  if ((status.st_mode & (S_IRGRP | S_IROTH)) != 0) {
    const Path inner = path / ".lock";
    // Over NFS only a file that is open for writing can be locked.
    for (const int mode : {O_RDWR, O_RDONLY}) {
      lock.inner = Fd(open(inner.c_str(), mode | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
      if (lock.inner) break;
    }
    // If it is there, another process may hold it. If not, a full or read-only disk must not stop
    // a server.
    const std::string error = last_error();
    if (struct stat there{}; !lock.inner && lstat(inner.c_str(), &there) == 0)
      return fail("can't open {}: {}", inner.native(), error);
  }
  if (lock.inner) TRY(take_lock(lock.inner, path, patience));
  const Result<> held = take_lock(lock.folder, path, lock.inner ? 0s : patience);
  if (held || (lock.inner && !is_held_by_a_daemon(status))) return lock;
  TRY(lock.inner ? take_lock(lock.folder, path, patience) : held);
  return lock;
}

}  // namespace sc

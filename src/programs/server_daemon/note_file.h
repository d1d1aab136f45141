#pragma once

// What a server keeps in memory-backed storage, so that it outlives the process but not the boot.

#include <optional>

#include "common/base/result.h"
#include "common/time/oscillator.h"
#include "common/wire/keys.h"
#include "platform/os/files.h"

namespace sc {

struct Memo {
  uint64_t boot = 0;
  Baseline baseline;
  std::optional<Bytes> note;

  bool operator==(const Memo&) const = default;
};

// A pointer and two slots: a store fills the spare slot and then moves the pointer, so a process
// killed at any moment leaves the old memo or the new one.
class NoteFile {
 public:
  // Refuses a folder that would survive a reboot, and a note that another server holds.
  static Result<NoteFile> open(const Path& folder, ClusterId cluster, std::string_view server);

  const Path& path() const { return path_; }
  // Nothing if there is none, or it is damaged or of another version.
  std::optional<Memo> load() const;
  Result<> store(const Memo& memo);

 private:
  NoteFile(Path path, Fd file) : path_(std::move(path)), file_(std::move(file)) {}

  Path path_;
  Fd file_;
  uint32_t slot_ = 0;  // the one in use
};

}  // namespace sc

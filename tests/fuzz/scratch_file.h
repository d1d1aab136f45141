#pragma once

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "platform/os/fd.h"

namespace sc {

// A file in memory, for parsers that take a path.
class ScratchFile {
 public:
  explicit ScratchFile(ByteView content) : file_(memfd_create("fuzz", MFD_CLOEXEC)) {
    check(fchmod(file_.get(), 0600) == 0 &&
              write(file_.get(), content.data(), content.size()) == std::ssize(content),
          "the scratch file is written");
  }

  std::string path() const { return "/proc/self/fd/" + std::to_string(file_.get()); }

 private:
  Fd file_;
};

}  // namespace sc

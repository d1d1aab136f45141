#pragma once

// What any test or benchmark may need. A failure of the helpers themselves throws.

#include <cstdlib>
#include <functional>
#include <stdexcept>
#include <thread>

#include "platform/os/files.h"

namespace sc::test {

// Long enough for a loaded machine. Nothing that passes waits this long.
inline constexpr Duration kPatience = 60s;

// Polls until `holds`, and says whether that came about.
[[nodiscard]] inline bool eventually(const std::function<bool()>& holds,
                                     Duration patience = kPatience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// The message of a failure, and otherwise a text that no failure has.
template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "(no error)" : result.error();
}

// A new folder, deleted with this object.
class TempFolder {
 public:
  TempFolder() : TempFolder(std::filesystem::temp_directory_path()) {}
  explicit TempFolder(const Path& parent) {
    std::string name = parent / "spanclock-test-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw std::runtime_error(last_error());
    path_ = name;
  }
  TempFolder(const TempFolder&) = delete;
  TempFolder& operator=(const TempFolder&) = delete;
  ~TempFolder() {
    std::error_code ignored;
    remove_all(path_, ignored);
  }

  const Path& path() const { return path_; }
  Path operator/(const Path& name) const { return path_ / name; }
  Path write(const Path& name, std::string_view content, mode_t mode = 0600) const {
    must(replace_file(path_ / name, as_bytes(content), Sync::none, mode));
    return path_ / name;
  }

 private:
  Path path_;
};

}  // namespace sc::test

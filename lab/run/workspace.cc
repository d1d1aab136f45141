#include "run/workspace.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>
#include <vector>

#include "platform/os/entropy.h"

namespace sc::lab {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void be_janitor(int lifeline, const std::vector<FilePath>& folders) {
  setsid();  // out of reach of signals to the lab's group
  dup2(lifeline, STDIN_FILENO);
  close_range(STDOUT_FILENO, UINT32_MAX, 0);
  char byte = 0;
  const bool orderly = read(STDIN_FILENO, &byte, 1) == 1;
  // The children of a killed lab take a moment to die, and may write files until then.
  for (int round = orderly ? 1 : 3; round > 0; --round) {
    std::error_code ignored;
    for (const FilePath& folder : folders) fs::remove_all(folder, ignored);
    if (round > 1) std::this_thread::sleep_for(500ms);
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<Workspace>> Workspace::create(const FilePath& keep) {
  std::error_code error;
  if (fs::exists(keep, error) && !(fs::is_directory(keep, error) && fs::is_empty(keep, error))) {
    return fail("{} is in use: name a new or empty folder", keep.string());
  }
  const std::string name = fmt::format("spanclock-lab-{:016x}", random_u64());
  std::unique_ptr<Workspace> workspace(new Workspace);
  workspace->kept_ = !keep.empty();
  workspace->memory_ = "/dev/shm/" + name;
  workspace->disk_ =
      fs::absolute(keep.empty() ? fs::temp_directory_path(error) / (name + "-disk") : keep);
  if (error && keep.empty()) return fail("no folder for temporary files: {}", error.message());
  return workspace->start_janitor()
      .and_then([&] { return make_folder(workspace->memory_, Sync::none, 0700); })
      .and_then([&] { return make_folder(workspace->disk_, Sync::none, 0700); })
      .map([&] { return std::move(workspace); });
}

Result<> Workspace::start_janitor() {
  std::vector<FilePath> folders{memory_};
  if (!kept_) folders.push_back(disk_);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail("pipe: {}", last_error());
  const Fd janitors_end{ends[0]};
  lifeline_ = Fd{ends[1]};
  janitor_ = fork();
  if (janitor_ == 0) be_janitor(janitors_end.get(), folders);
  if (janitor_ < 0) return fail("fork: {}", last_error());
  return {};
}

Workspace::~Workspace() {
  if (janitor_ <= 0 || waitpid(janitor_, nullptr, WNOHANG) != 0) return;
  if (write(lifeline_.get(), "", 1) == 1) waitpid(janitor_, nullptr, 0);
}

}  // namespace sc::lab

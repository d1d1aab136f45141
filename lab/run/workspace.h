#pragma once

#include <sys/types.h>

#include <memory>

#include "platform/os/files.h"

namespace sc::lab {

using FilePath = sc::Path;  // in the lab, a Path leads through the network

// The two folders of a run. A janitor process removes them, also after the lab was killed.
class Workspace {
 public:
  // It forks, so call it before starting any thread. Unless `keep` is empty, that becomes the disk
  // folder, and stays.
  static Result<std::unique_ptr<Workspace>> create(const FilePath& keep);
  Workspace(const Workspace&) = delete;
  Workspace& operator=(const Workspace&) = delete;
  ~Workspace();  // waits for the janitor

  const FilePath& disk() const { return disk_; }      // keys, configuration and stored state
  const FilePath& memory() const { return memory_; }  // pages, clocks and notes
  bool kept() const { return kept_; }

 private:
  Workspace() = default;
  Result<> start_janitor();

  FilePath disk_;
  FilePath memory_;
  bool kept_ = false;
  Fd lifeline_;  // the janitor starts to work when this closes
  pid_t janitor_ = 0;
};

}  // namespace sc::lab

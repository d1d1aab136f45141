#pragma once

// Child processes, and the settings of this one.

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "platform/os/files.h"

namespace sc {

struct SpawnOptions {
  Path output;                           // stdout and stderr append to it; empty: they are ours
  std::vector<std::string> environment;  // "NAME=value", on top of ours
  int nice = 0;                          // added to ours
  // Where the scheduler shares the cores out by session (autogroups), it gets a share of its own.
  bool own_session = false;
};

struct Exit {
  pid_t pid = 0;
  int code = 0;    // 128 + `signal`, if a signal ended it
  int signal = 0;  // 0: it exited by itself
};

// A child in its own process group, with no signal blocked and stdin on /dev/null. It costs no
// descriptor, and starting it copies no memory. Dropping a running one kills and reaps it. It is
// also killed when the thread that spawned it ends, so spawn from one that lasts.
class Child {
 public:
  // argv[0] is a path, or a name to find in PATH.
  static Result<Child> spawn(const std::vector<std::string>& argv,
                             const SpawnOptions& options = {});

  Child() = default;
  Child(Child&& other) noexcept;
  Child& operator=(Child&& other) noexcept;
  ~Child();

  pid_t pid() const { return pid_; }
  // Does nothing once the child is reaped, so it can't hit a process that reuses the id.
  void signal(int number) const;
  // These reap it, and go on returning the same. `poll` never blocks.
  std::optional<Exit> poll();
  std::optional<Exit> wait_for(Duration timeout);
  Exit wait();

 private:
  explicit Child(pid_t pid) : pid_(pid) {}
  std::optional<Exit> reap(int flags);

  pid_t pid_ = 0;
  std::optional<Exit> exit_;
};

// Some child that has ended and is not reaped yet, so that a parent of thousands needn't poll each.
std::optional<pid_t> ended_child();

// The program `name` in this program's own folder.
Path sibling_program(std::string_view name);

// A standard stream that is closed stays unusable, but no file or socket takes its number.
void fill_closed_streams();

// Raises the limit on open files as far as is allowed.
void raise_file_limit();

// The cores that this process may run on.
unsigned usable_cores();

// Tells systemd, if it started this process, such things as "READY=1".
void notify_systemd(std::string_view state);

}  // namespace sc

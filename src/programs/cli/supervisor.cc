#include "programs/cli/supervisor.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

namespace sc::cli {
namespace {

constexpr Duration kTimeToStop = 3s;

bool is_ignored(int signal) {
  struct sigaction action{};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

std::string last_line(const Path& log) {
  std::string text = read_file(log).value_or("");
  text.erase(text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

std::string obituary(const Supervisor::Process& process, const Exit& exit) {
  if (exit.signal != 0)
    return fmt::format("{} was ended by signal {}", process.node.name, exit.signal);
  return fmt::format("{} exited with code {}; {} ends: {}", process.node.name, exit.code,
                     process.log.native(), last_line(process.log));
}

}  // namespace

void Supervisor::stop_all() {
  for (const Process& process : processes_) {
    process.child.signal(SIGTERM);
    process.child.signal(SIGCONT);  // it may have been paused
  }
  const auto deadline = std::chrono::steady_clock::now() + kTimeToStop;
  for (Process& process : processes_) {
    process.child.wait_for(std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0ns));
  }
  processes_.clear();
}

Result<const Supervisor::Process*> Supervisor::start(const LocalNode& node, const Path& log) {
  return Child::spawn(node.argv, {.output = log}).map([&](Child child) -> const Process* {
    return &processes_.emplace_back(Process{node, log, std::move(child)});
  });
}

void Supervisor::dismiss(const Process* process) {
  processes_.remove_if([&](const Process& held) { return &held == process; });
}

std::vector<std::string> Supervisor::wait(std::optional<Duration> timeout) {
  wait_readable(signals_.fd(), timeout);
  while (const auto signal = signals_.next()) {
    const bool hung_up = signal == SIGHUP && !is_ignored(SIGHUP);  // as it is under `nohup`
    interrupted_ = interrupted_ || signal == SIGINT || signal == SIGTERM || hung_up;
  }
  std::vector<std::string> ended;
  while (const auto pid = ended_child()) {
    const auto process =
        std::ranges::find(processes_, *pid, [](const Process& held) { return held.child.pid(); });
    if (process == processes_.end()) {
      waitpid(*pid, nullptr, 0);  // inherited from a shell that ran us with `exec`
    } else {
      ended.push_back(obituary(*process, process->child.wait()));
      // Its id may be used again, by a process that must not be taken for it.
      process->child = {};
    }
  }
  return ended;
}

}  // namespace sc::cli

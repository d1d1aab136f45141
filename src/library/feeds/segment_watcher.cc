#include "library/feeds/segment_watcher.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "library/feeds/segments.h"
#include "platform/clock/machine.h"
#include "platform/os/threads.h"

namespace sc {
namespace {

constexpr Duration kReadersGrace = 5s;

// The clock by which readers age a segment.
Duration monotonic() { return system_clock(CLOCK_MONOTONIC_COARSE); }

// The agent may be paused, so each step withdraws the bound. Returns whether the agent's last write
// may still have been of a bound from before a step.
bool await_agents_end(int lifeline, const WallStepAlarm& alarm, const Path& folder) {
  std::array<pollfd, 2> fds{{{lifeline, POLLIN}, {alarm.fd(), POLLIN}}};
  auto& [ended, step] = fds;
  Duration suspect_until = Duration::min();
  while (ended.revents == 0) {
    wait_for(fds, std::nullopt);
    if (step.revents == 0) continue;
    alarm.clear();
    Segments::withdraw(folder);
    suspect_until = monotonic() + kReadersGrace;
  }
  return monotonic() < suspect_until;
}

// Whether the last bound holds until readers drop it. Returns as soon as it may not.
bool bound_lasts(const Path& page, const WallStepAlarm& alarm) {
  spanclock* clock = nullptr;
  if (spanclock_open(page.c_str(), &clock) != SPANCLOCK_OK) return false;
  SegmentJudge judge;
  judge.next(SegmentSample::take(clock, Era{}));
  for (const Duration end = monotonic() + kReadersGrace; monotonic() <= end;) {
    if (wait_readable(alarm.fd(), kSegmentPeriod) || !judge.next(SegmentSample::take(clock, Era{})))
      return false;
  }
  return true;
}

// It keeps none of the agent's output open, and a signal to the agent's process group misses it.
// SIGTERM ends it, so that no service manager waits for it before the next agent may start. A
// SIGHUP that is meant to reload the agent doesn't.
[[noreturn]] void watch(int lifeline, const Path& page, const Path& folder) {
  name_this_thread("segment-watcher");
  setsid();
  dup2(lifeline, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);
  std::signal(SIGHUP, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);

  const WallStepAlarm alarm;
  const bool voided = await_agents_end(STDIN_FILENO, alarm, folder) || !bound_lasts(page, alarm);
  // A dying agent may release its lock after the lifeline. If the next agent has taken the lock,
  // the segments are its to judge.
  if (std::error_code ignored; voided && exists(folder, ignored)) {
    if (auto segments = Segments::open(folder, kLockPatience))
      std::ignore = segments->write(std::nullopt);
  }
  _exit(0);
}

}  // namespace

Result<Fd> start_segment_watcher(const Path& page, const Path& segments_folder) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail("can't make a pipe: {}", last_error());
  const Fd watchers(ends[0]);
  Fd agents(ends[1]);
  const pid_t child = fork();
  if (child < 0) return fail("can't start a process: {}", last_error());
  if (child == 0) watch(watchers.get(), page, segments_folder);
  return agents;
}

}  // namespace sc

#include "sim/trial.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <memory>

#include "common/base/check.h"

namespace sc::lab {
namespace {

constexpr rlim_t kLongestCpuSeconds = rlim_t{600} * SPANCLOCK_SLOWDOWN;

// A child process. It leaves its result in a file, or else its last words.
class Trial {
 public:
  Trial(const std::function<Bytes(uint64_t)>& play, uint64_t number) : number_(number) {
    check(file_ != nullptr, "a temporary file opens");
    check(std::fflush(nullptr) == 0, "output is flushed before a fork");
    pid_ = fork();
    check(pid_ >= 0, "a process forks");
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const rlimit cpu{kLongestCpuSeconds, kLongestCpuSeconds + 1};
    const rlimit no_core{};
    setrlimit(RLIMIT_CPU, &cpu);
    setrlimit(RLIMIT_CORE, &no_core);
    dup2(fileno(file_.get()), STDERR_FILENO);
    const Bytes result = play(number);
    _exit(write(STDERR_FILENO, result.data(), result.size()) < 0 ? 1 : 0);
  }

  uint64_t number() const { return number_; }
  pid_t pid() const { return pid_; }

  // Once it has been waited for.
  Result<Bytes> result(int status) const {
    Bytes output(1U << 16U);
    output.resize(
        std::max<ssize_t>(pread(fileno(file_.get()), output.data(), output.size(), 0), 0));
    if (status == 0) return output;
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGXCPU) return fail("hung");
    std::ranges::replace(output, '\n', ' ');
    return fail("crashed (status {}): {}", status, std::string(output.begin(), output.end()));
  }

 private:
  struct Close {
    void operator()(FILE* file) const { static_cast<void>(std::fclose(file)); }
  };
  std::unique_ptr<FILE, Close> file_{std::tmpfile()};
  uint64_t number_;
  pid_t pid_ = 0;
};

}  // namespace

void run_trials(uint64_t count, unsigned jobs, const std::function<Bytes(uint64_t)>& play,
                const std::function<void(uint64_t, const Result<Bytes>&)>& done) {
  std::map<pid_t, Trial> running;
  for (uint64_t begun = 0; begun < count || !running.empty();) {
    for (; begun < count && running.size() < jobs; ++begun) {
      Trial trial(play, begun);
      const pid_t pid = trial.pid();
      running.emplace(pid, std::move(trial));
    }
    int status = 0;
    if (const auto ended = running.extract(wait(&status)))
      done(ended.mapped().number(), ended.mapped().result(status));
  }
}

}  // namespace sc::lab

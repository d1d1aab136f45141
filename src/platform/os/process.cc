#include "platform/os/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <thread>

#include "common/base/check.h"

namespace sc {
namespace {

// All that the child needs, made beforehand: it shares our memory and may not allocate.
struct Launch {
  std::vector<char*> argv;
  std::vector<char*> environment;
  const SpawnOptions* options = nullptr;
  pid_t parent = 0;
  int error_pipe = -1;
};

std::vector<char*> environment_with(const std::vector<std::string>& extra) {
  std::vector<char*> result;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view ours{*entry};
    const std::string_view name = ours.substr(0, ours.find('=') + 1);
    const auto replaces = [&](const std::string& other) { return other.starts_with(name); };
    if (std::ranges::none_of(extra, replaces)) result.push_back(*entry);
  }
  for (const std::string& entry : extra) result.push_back(const_cast<char*>(entry.c_str()));
  result.push_back(nullptr);
  return result;
}

bool redirect(const char* path, int flags, int target) {
  const int fd = open(path, flags, 0644);
  return fd == target || (fd >= 0 && dup2(fd, target) == target && close(fd) == 0);
}

bool prepare_child(const Launch& launch) {
  const SpawnOptions& options = *launch.options;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != launch.parent) return false;
  if (options.nice != 0) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + options.nice);
  if ((options.own_session ? setsid() : setpgid(0, 0)) < 0) return false;
  if (!redirect("/dev/null", O_RDONLY, STDIN_FILENO)) return false;
  return options.output.empty() ||
         (redirect(options.output.c_str(), O_WRONLY | O_CREAT | O_APPEND, STDOUT_FILENO) &&
          dup2(STDOUT_FILENO, STDERR_FILENO) >= 0);
}

[[noreturn]] void become_child(const Launch& launch) {
  if (prepare_child(launch)) {
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    execvpe(launch.argv[0], launch.argv.data(), launch.environment.data());
  }
  const int error = errno;
  _exit(write(launch.error_pipe, &error, sizeof(error)) > 0 ? 127 : 126);
}

// posix_spawn can't ask for a death signal, and fork would copy a large parent's page tables.
pid_t start(const Launch& launch) {
  const pid_t pid = vfork();           // NOLINT(*.insecureAPI.vfork,bugprone-unsafe-functions)
  if (pid == 0) become_child(launch);  // NOLINT(clang-analyzer-unix.Vfork)
  return pid;
}

}  // namespace

Result<Child> Child::spawn(const std::vector<std::string>& argv, const SpawnOptions& options) {
  check(!argv.empty(), "a child has a program");
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail("can't start {}: {}", argv[0], last_error());
  const Fd reading(ends[0]);
  Child child;
  {
    const Fd writing(ends[1]);
    Launch launch{.environment = environment_with(options.environment),
                  .options = &options,
                  .parent = getpid(),
                  .error_pipe = writing.get()};
    for (const std::string& word : argv) launch.argv.push_back(const_cast<char*>(word.c_str()));
    launch.argv.push_back(nullptr);
    const pid_t pid = start(launch);
    if (pid < 0) return fail("can't start {}: {}", argv[0], last_error());
    child = Child(pid);
  }
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(reading.get(), &error, sizeof(error))) <= 0) return child;
  return fail("can't start {}: {}", argv[0], error_text(error));
}

Child::Child(Child&& other) noexcept { *this = std::move(other); }

Child& Child::operator=(Child&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(exit_, other.exit_);
  return *this;
}

Child::~Child() {
  signal(SIGKILL);
  reap(0);
}

void Child::signal(int number) const {
  if (pid_ > 0 && !exit_) kill(pid_, number);
}

std::optional<Exit> Child::reap(int flags) {
  if (pid_ <= 0) return Exit{};
  int status = 0;
  if (exit_ || TEMP_FAILURE_RETRY(waitpid(pid_, &status, flags)) == 0) return exit_;
  exit_ = WIFSIGNALED(status) ? Exit{pid_, 128 + WTERMSIG(status), WTERMSIG(status)}
                              : Exit{pid_, WEXITSTATUS(status), 0};
  return exit_;
}

std::optional<Exit> Child::poll() { return reap(WNOHANG); }

std::optional<Exit> Child::wait_for(Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!poll() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return poll();
}

Exit Child::wait() { return reap(0).value_or(Exit{}); }

std::optional<pid_t> ended_child() {
  siginfo_t info{};
  if (waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid == 0) {
    return std::nullopt;
  }
  return info.si_pid;
}

Path sibling_program(std::string_view name) {
  std::error_code ignored;  // without /proc, the bare name is left for a search of PATH
  return std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path() / name;
}

void fill_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

unsigned usable_cores() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof(set), &set) == 0) return CPU_COUNT(&set);
  return std::max(1U, std::thread::hardware_concurrency());
}

void notify_systemd(std::string_view state) {
  const char* path = secure_getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view{path}.copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';  // the abstract namespace
  const Fd fd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!fd) return;
  sendto(fd.get(), state.data(), state.size(), MSG_NOSIGNAL,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

}  // namespace sc

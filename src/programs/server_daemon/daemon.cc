#include "programs/server_daemon/daemon.h"

#include <cstdlib>
#include <functional>
#include <memory>
#include <thread>

#include "platform/config/key_files.h"
#include "platform/os/background.h"
#include "platform/os/log.h"
#include "platform/os/process.h"
#include "platform/os/server_mark.h"
#include "platform/os/signals.h"
#include "platform/os/threads.h"
#include "programs/server_daemon/control_loop.h"

namespace sc {
namespace {

// While the keys are being read, or the port for HTTP is taken.
constexpr Duration kReloadPoll = 10ms;
constexpr Duration kHttpRetry = 1s;
constexpr Duration kLongestStop = 10s;

// Wakes on SIGINT or SIGTERM. A disk or a thread may hang, and a supervisor's SIGKILL may be days
// away, so it then ends the process if that doesn't stop in time. A crash is safe at any moment.
std::shared_ptr<const Waker> watch_for_stop() {
  auto told = std::make_shared<const Waker>();
  std::thread([told, signals = Signals{SIGINT, SIGTERM}] {
    name_this_thread("stop");
    while (!signals.next()) wait_readable(signals.fd(), std::nullopt);
    told->wake();
    std::this_thread::sleep_for(kLongestStop);
    std::_Exit(EXIT_FAILURE);
  }).detach();
  return told;
}

void take_keys(Result<ServerKeys> keys, const Path& file, ClusterId cluster, ControlLoop& loop) {
  if (keys && keys->cluster != cluster) keys = fail("{} is of another cluster", file.native());
  if (!keys) {
    log(Level::error, "keeping the old keys: {}", keys.error());
    return;
  }
  loop.set_keys(*keys);
  log(Level::info, "reloaded the keys: sending with generation {}, accepting {}",
      keys->server.front().generation, keys->server.size() == 1 ? "no other" : "the others too");
}

// Takes signals until the control thread has ended. `unserved` is a port for HTTP that was taken.
void attend(const ServerConfig& config, ClusterId cluster, ControlLoop& loop,
            const Signals& signals, const Waker& told_to_stop, const Waker& ended,
            std::optional<Address> unserved) {
  std::array<pollfd, 3> fds{
      {{told_to_stop.fd(), POLLIN}, {signals.fd(), POLLIN}, {ended.fd(), POLLIN}}};
  Background<Result<ServerKeys>> reload;  // its storage may hang, and signals must still be heard
  while (fds.back().revents == 0) {
    const auto idle = unserved ? std::optional{kHttpRetry} : std::nullopt;
    wait_for(fds, reload.running() ? kReloadPoll : idle);
    if (auto read = reload.collect()) take_keys(std::move(*read), config.keys, cluster, loop);
    if (unserved && loop.serve_http(*unserved)) {
      log(Level::info, "now serving HTTP on {}", unserved->text());
      unserved.reset();
    }
    while (const auto signal = signals.next()) {
      if (*signal == SIGHUP) reload.start(std::bind_front(load_server_keys, config.keys));
    }
    if (fds.front().revents != 0) {
      told_to_stop.clear();
      loop.stop();
    }
  }
}

}  // namespace

Result<> run_server(const ServerConfig& config, const ServerKeys& keys) {
  const Signals signals{SIGHUP, SIGPIPE, SIGXFSZ};
  raise_file_limit();  // or many reply threads and HTTP clients could leave none for a save
  const auto told_to_stop = watch_for_stop();
  Reporter reporter(config.self.name);
  if (!config.events.empty()) TRY(reporter.append_events_to(config.events));
  Holdings holdings = TRY(take_holdings(config, keys));
  // A server on a software clock stands for a machine of its own.
  const Fd mark = config.software_clock.empty() ? mark_server(keys.cluster) : Fd();
  const std::string greeting = fmt::format(
      "server {} of site {} listens on {} and the next port; cluster {:016x}, reply threads: {}",
      config.self.name, config.self.site, holdings.host_sockets.front().local().text(),
      keys.cluster, holdings.reply_threads());
  ControlLoop loop(std::move(holdings), reporter);
  // Any local user can take that port, and the cluster must not lose a member for it.
  const Result<> http = config.http ? loop.serve_http(*config.http) : Result<>{};
  if (!http) log(Level::error, "{}; going on without HTTP until that port is free", http.error());
  write_log(Level::info, greeting);

  Result<> outcome;
  const Waker ended;
  std::thread control([&] {
    outcome = loop.run();
    ended.wake();
  });
  notify_systemd("READY=1");
  attend(config, keys.cluster, loop, signals, *told_to_stop, ended,
         http ? std::nullopt : config.http);
  notify_systemd("STOPPING=1");
  control.join();
  return outcome;
}

}  // namespace sc

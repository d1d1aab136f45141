#include "programs/server_daemon/daemon.h"

#include "platform/config/key_files.h"
#include "platform/os/log.h"
#include "platform/os/process.h"
#include "platform/os/server_mark.h"
#include "platform/os/signals.h"
#include "programs/server_daemon/control_loop.h"

namespace sc {
namespace {

void reload_keys(const Path& file, ClusterId cluster, ControlLoop& loop) {
  auto keys = load_server_keys(file);
  if (keys && keys->cluster != cluster) keys = fail("{} is of another cluster", file.native());
  if (!keys) {
    log(Level::error, "keeping the old keys: {}", keys.error());
    return;
  }
  loop.set_keys(*keys);
  log(Level::info, "reloaded the keys: sending with generation {}, accepting {}",
      keys->server.front().generation, keys->server.size() == 1 ? "no other" : "the others too");
}

}  // namespace

Result<> run_server(const ServerConfig& config, const ServerKeys& keys) {
  const Signals signals{SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGXFSZ};
  Reporter reporter(config.self.name);
  if (!config.events.empty()) TRY(reporter.append_events_to(config.events));
  Holdings holdings = TRY(take_holdings(config, keys));
  // A server on a software clock stands for a machine of its own.
  const Fd mark = config.software_clock.empty() ? mark_server(keys.cluster) : Fd();
  const std::string greeting = fmt::format(
      "server {} of site {} listens on {} and the next port; cluster {:016x}, reply threads: {}",
      config.self.name, config.self.site, holdings.host_sockets.front().local().text(),
      keys.cluster, holdings.host_sockets.size());
  ControlLoop loop(std::move(holdings), reporter);
  if (config.http) TRY(loop.serve_http(*config.http));
  write_log(Level::info, greeting);

  Result<> outcome;
  const Waker ended;
  std::thread control([&] {
    outcome = loop.run();
    ended.wake();
  });
  notify_systemd("READY=1");
  std::array<pollfd, 2> fds{{{signals.fd(), POLLIN}, {ended.fd(), POLLIN}}};
  while (fds.back().revents == 0) {
    wait_for(fds, std::nullopt);
    while (const auto signal = signals.next()) {
      if (*signal == SIGHUP) reload_keys(config.keys, keys.cluster, loop);
      if (*signal == SIGINT || *signal == SIGTERM) loop.stop();
    }
  }
  notify_systemd("STOPPING=1");
  control.join();
  return outcome;
}

}  // namespace sc

#include <fmt/core.h>
#include <getopt.h>
#include <sys/prctl.h>

#include <array>

#include "common/base/secrets.h"
#include "library/feeds/feeds.h"
#include "library/feeds/segment_watcher.h"
#include "platform/clock/machine.h"
#include "platform/config/key_files.h"
#include "platform/os/background.h"
#include "platform/os/log.h"
#include "platform/os/process.h"
#include "platform/os/resolve.h"
#include "platform/os/signals.h"
#include "programs/agent_daemon/driver.h"
#include "programs/agent_daemon/narrator.h"

namespace sc {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;
constexpr Duration kReadingCheck = 20ms;

constexpr const char* kHelp = R"(Keeps this host's Spanclock page up to date.

Usage: spanclock-agent [OPTIONS]

  --config FILE           default: /etc/spanclock/agent.toml
  --site NAME             these five override the file, so that agents can share one
  --name NAME             what `spanclock hosts` calls this host; default: its hostname
  --page FILE
  --listen ADDRESS:PORT   what to bind; port 0 takes any
  --software-clock FILE   for tests: run on this software clock
  --data-dir FOLDER       for what must outlast a reboot; default: `data` beside the file
  --version
  --help

SIGHUP reloads the keys, the seeds and poll_ms. SIGINT and SIGTERM stop the agent, which tells the
servers that this host has left. Readers go on from the page, widening, until the refusal limit.
Exit status: 0 stopped by a signal, 1 could not start, 2 bad usage or configuration.
)";

struct Options {
  std::string config = kDefaultAgentConfig;
  std::optional<std::string> site;
  std::optional<std::string> name;
  std::optional<std::string> page;
  std::optional<Address> listen;
  std::optional<std::string> software_clock;
  Path data_dir;
  std::optional<std::string> print;  // and do nothing else
};

Result<Options> parse_options(int argc, char** argv) {
  static constexpr std::array<option, 10> kOptions{
      {{"config", required_argument, nullptr, 'c'},
       {"site", required_argument, nullptr, 's'},
       {"name", required_argument, nullptr, 'n'},
       {"page", required_argument, nullptr, 'p'},
       {"listen", required_argument, nullptr, 'l'},
       {"software-clock", required_argument, nullptr, 'k'},
       {"data-dir", required_argument, nullptr, 'd'},
       {"version", no_argument, nullptr, 'v'},
       {"help", no_argument, nullptr, 'h'},
       {}}};
  Options options;
  const std::span<char*> words(argv, argc);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread
  for (int found = 0; (found = getopt_long(argc, argv, ":h", kOptions.data(), nullptr)) != -1;) {
    switch (found) {
      case 'c':
        options.config = optarg;
        break;
      case 's':
        options.site = optarg;
        break;
      case 'n':
        options.name = optarg;
        break;
      case 'p':
        options.page = optarg;
        break;
      case 'k':
        options.software_clock = optarg;
        break;
      case 'd':
        options.data_dir = optarg;
        break;
      case 'v':
        options.print = "spanclock-agent " SPANCLOCK_VERSION "\n";
        break;
      case 'h':
        options.print = kHelp;
        break;
      case 'l':
        options.listen = Address::parse(optarg);
        if (!options.listen)
          return fail("--listen takes 192.0.2.1:0 or [2001:db8::1]:0, not '{}'", optarg);
        break;
      case ':':
        return fail("{} needs a value", words[optind - 1]);
      default:
        return fail("unknown option {}; see --help", words[optind - 1]);
    }
  }
  if (options.site && (options.site->empty() || options.site->size() > kLongestName))
    return fail("--site needs a name of 1 to {} bytes", kLongestName);
  if (optind < argc) return fail("unexpected '{}'; a file goes after --config", words[optind]);
  if (options.data_dir.empty()) options.data_dir = Path(options.config).parent_path() / "data";
  return options;
}

Result<AgentConfig> load(const Options& options) {
  AgentConfig config = TRY(load_agent_config(options.config));
  config.site = options.site.value_or(config.site);
  config.name = options.name.value_or(config.name);
  if (config.name.size() > kLongestName)
    log(Level::warning, "`spanclock hosts` shows only the first {} bytes of --name", kLongestName);
  if (options.page) config.page = *options.page;
  if (options.listen) config.listen = options.listen;
  if (options.software_clock) config.software_clock = *options.software_clock;
  return config;
}

struct Files {
  AgentConfig config;
  HostKeys keys;
};

Result<Files> read_files(const Options& options) {
  const AgentConfig config = TRY(load(options));
  const HostKeys keys = TRY(load_host_keys(config.keys));
  return Files{config, keys};
}

void reload(AgentDriver& driver, const Result<Files>& files) {
  const auto done =
      files.and_then([&](const Files& read) { return driver.reload(read.config, read.keys); });
  if (done) {
    log(Level::info, "reloaded the keys, the seeds and the poll");
  } else {
    log(Level::error, "kept the old configuration: {}", done.error());
  }
}

// Two wake-ups a round: one to ask, and one to take the replies.
void serve(AgentDriver& driver, const Signals& signals, const Options& options) {
  driver.on_report = [narrator = Narrator{}](const AgentReport& report) mutable {
    for (const auto& line : narrator.news(report)) write_log(line.level, line.text);
  };
  const WallStepAlarm wall_steps;
  std::array<pollfd, 3> fds{
      {{driver.fd(), POLLIN, 0}, {signals.fd(), POLLIN, 0}, {wall_steps.fd(), POLLIN, 0}}};
  auto& [socket, signal, step] = fds;
  Background<Result<Files>> reading;  // their disk may hang
  while (true) {
    wait_for(fds, reading.running() ? std::min(driver.until_timer(), kReadingCheck)
                                    : driver.until_timer());
    if (step.revents != 0) wall_steps.clear();
    if (signal.revents != 0) {
      if (signals.next() != SIGHUP) return;
      reading.start([options] { return read_files(options); });
    }
    if (const auto files = reading.collect()) reload(driver, *files);
    if (socket.revents != 0) {
      driver.on_readable();
    } else {
      driver.on_timer();
    }
    if (driver.nap() > 0ns) {
      wait_readable(wall_steps.fd(), driver.nap());
      driver.on_readable();
    }
  }
}

int complain(const std::string& error, int status) {
  fmt::print(stderr, "spanclock-agent: {}\n", without_secrets(error));
  return status;
}

int run(int argc, char** argv) {
  fill_closed_streams();
  const auto options = parse_options(argc, argv);
  if (!options) return complain(options.error(), kBadInput);
  if (const auto& text = options->print) {
    fmt::print("{}", *text);
    return 0;
  }
  const Signals signals{SIGHUP, SIGINT, SIGTERM};
  std::signal(SIGPIPE, SIG_IGN);  // a log that has gone is no reason to stop
  resolve_without_plugins();
  const auto files = read_files(*options);
  if (!files) return complain(files.error(), kBadInput);
  const AgentConfig& config = files->config;
  if (counter_follows_slews() && !config.slews_within_oscillator_ppm) {
    return complain(
        fmt::format("{}. Run the agent and its readers outside it, or use remote reads. If the "
                    "machine's slew and its oscillator's error together never pass oscillator_ppm, "
                    "set slews_within_oscillator_ppm = true in {}",
                    kSlewedCounter, options->config),
        kFailed);
  }
  const auto watcher = config.clockbound_dir.empty()
                           ? Fd()
                           : start_segment_watcher(config.page, config.clockbound_dir);
  if (!watcher)
    log(Level::error, "no process will watch ClockBound's segments once the agent has ended: {}",
        watcher.error());
  const auto driver = AgentDriver::open(config, options->data_dir);
  if (!driver) return complain(driver.error(), kFailed);
  const ServerConfig usual_server;
  const auto feeds =
      Feeds::start({config.page, config.ntp, config.clockbound_dir, usual_server.note_dir});
  notify_systemd("READY=1");
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  serve(**driver, signals, *options);
  (*driver)->say_goodbye();
  return 0;
}

}  // namespace
}  // namespace sc

int main(int argc, char** argv) {
  try {
    return sc::run(argc, argv);
  } catch (const std::exception& error) {
    sc::write_log(sc::Level::error, error.what());
    return sc::kFailed;
  }
}

// Replies a second from one server on 1 to 8 cores, beside chronyd on one, and what an
// exchange adds to a host's half-width.

#include <pwd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "platform/clock/clock.h"
#include "platform/clock/machine.h"
#include "pressure.h"

namespace sc::test {
namespace {

struct Options {
  std::string server = SPANCLOCK_SERVER;
  std::string chronyd;
  std::vector<unsigned> cores{1, 2, 4, 8};
  std::vector<std::string> ways{"loopback", "cable", "af_xdp", "kernel", "niced"};
  unsigned rounds = 3;
  double seconds = 1;
  double rate = 0;
  size_t window = 224;  // a veth's ring has 256 places
  size_t per_card = kCardPeriod / Settings{}.host_poll;
};

// For 1.5 s a new server may want its hosts' spans, and then prepares no replies.
constexpr Duration kSettling = 1500ms;
constexpr size_t kHostKeys = 20'000;

// How requests reach a server.
struct Way {
  std::string_view option;
  std::string_view name;
  bool cable = false;
  bool xdp = false;
  bool in_kernel = false;
  bool niced = false;  // the threads that receive give way to the server's, as docs/xdp.md advises
};
// The second shows how the two links compare, since chronyd is run on loopback only.
constexpr std::array kWays{
    Way{"loopback", "sockets, loopback"}, Way{"cable", "sockets, cable", true},
    Way{"af_xdp", "AF_XDP, cable", true, true}, Way{"kernel", "kernel, cable", true, true, true},
    Way{"niced", "kernel, niced", true, true, true, true}};

struct Measured : Throughput {
  double cpu_us = 0;  // of the server's, for each reply. Other work on its cores changes this least
};

// `server` has its process, and any of the kernel's threads that work for it.
Measured measure(const std::vector<pid_t>& server, const Pressure& pressure, const Options& options,
                 const std::function<void()>& meanwhile) {
  const auto cpu_time = [&] {
    Duration sum{};
    for (const pid_t process : server) {
      clockid_t clock{};
      check(clock_getcpuclockid(process, &clock) == 0, "the server runs");
      sum += system_clock(clock);
    }
    return sum;
  };
  std::this_thread::sleep_for(200ms);
  const Duration before = cpu_time();
  const Throughput result = pressure.during(
      [&] { keep_doing(meanwhile, std::chrono::round<Duration>(options.seconds * 1s)); });
  const std::chrono::duration<double, std::micro> used = cpu_time() - before;
  return {result, used.count() / (result.answered * result.seconds)};
}

void print_row(std::string_view name, unsigned cores, const Measured& result,
               std::string_view more) {
  fmt::print("{:<18}{:>6}{:>11.0f}{:>11.0f}{:>10.0f}{:>9.2f}{:>7.0f}%{:>9.0f}%{:>7}  {}\n", name,
             cores, result.offered, result.answered, result.answered / cores, result.cpu_us,
             result.cpu_us * result.answered / cores / 1e4, 100 * result.by_kernel, result.wrong,
             more);
  std::fflush(stdout);
}

// Asks now and then, and notes what the exchange adds to the server's own half-width: the way there
// and back, and all waiting that the server can't account for.
class WidthProbe {
 public:
  WidthProbe(const Address& server, HostKeys keys) : server_(server), keys_(std::move(keys)) {}

  void probe() {
    const Bytes request = seal_request({.nonce = ++nonce_}, keys_);
    const LocalTime sent = clock_.read().instant.ticks;
    socket_.send(server_, request);
    wait_readable(socket_.fd(), 20ms);
    const auto packets = socket_.receive(buffer_);
    clock_.read();
    for (const Received& packet : packets) {
      const auto reply = open_reply(packet.bytes, keys_);
      if (!reply || reply->nonce != nonce_ || !packet.stamp) continue;
      added_.push_back(reply->half_width(clock_.received(packet.stamp) - sent, 0ns) -
                       reply->times.cluster().parts.unpacked().total());
    }
  }

  std::string summary() {
    if (added_.empty()) return "";
    std::ranges::sort(added_);
    return fmt::format("{:.0f} / {:.0f}", added_[added_.size() / 2] / 1.0us,
                       added_[added_.size() * 99 / 100] / 1.0us);
  }

 private:
  Address server_;
  HostKeys keys_;
  Clock clock_ = Clock::open({}).value();
  UdpSocket socket_ = UdpSocket::open(kAnyAddress, {.stamps = true}).value();
  ReceiveBuffer buffer_{8};
  uint64_t nonce_ = 0;
  std::vector<Duration> added_;
};

Throughput run_spanclock(const Way& way, unsigned cores, const Options& options) {
  const Seating seats(cores);
  std::optional<Network> network;
  std::optional<Cable> cable;
  if (way.cable) cable.emplace(network.emplace(1, cores), seats.paced_senders.count);
  // A server that watches a VMClock prepares no replies.
  const TempFolder folder;
  const std::string vmclock = way.xdp && !way.in_kernel ? Rig::fake_vmclock(folder) : "none";
  const RigOptions alone{.servers = 1,
                         .program = options.server,
                         .software_clocks = false,
                         .settings = {.regions = {{"all", {Rig::kSite}}}},
                         .adjust = [&](ServerConfig& config) {
                           config.reply_threads = cores;
                           config.events.clear();
                           config.vmclock = vmclock;
                           if (way.xdp) config.xdp_interface = Network::kInterface;
                         }};
  Rig rig(network ? network->host(alone) : alone);
  on_cores(seats.server, [&] { rig.start(0); });
  rig.found();
  check(eventually([&] {
          const auto reply = rig.ask(0, host_keys_of(rig.keys(), 1));
          return reply && reply->times[Scope::region].id != 0 && reply->times[Scope::site].id != 0;
        }),
        "the server comes up in every scope");
  if (way.in_kernel) std::this_thread::sleep_for(kSettling);
  const Address& address = rig.member(0).address;
  WidthProbe width(address, host_keys_of(rig.keys(), 1));
  Traffic traffic =
      host_traffic(rig.keys(), id_of(Rig::kSite), kHostKeys, kScopes.size(), options.per_card);
  traffic.per_second = options.rate;
  traffic.window = options.window;
  std::vector<pid_t> server{rig.process(0).pid()};
  std::optional<Pressure> pressure;
  if (network) {
    cable->plug_in(way.xdp);
    for (unsigned queue = 0; queue < cores; ++queue) {
      server.push_back(cable->servers_threads()[queue]);
      pin(server.back(), seats.server.nth(queue));
      check(!way.niced || setpriority(PRIO_PROCESS, server.back(), 19) == 0, "a thread is niced");
      pin(cable->askers_threads()[queue], seats.receivers.nth(queue));
    }
    pressure.emplace(*cable, std::move(traffic), seats);
  } else {
    pressure.emplace(address, std::move(traffic), seats.senders, cores);
  }
  const Measured result = measure(server, *pressure, options, [&] { width.probe(); });
  print_row(way.name, cores, result, width.summary());
  return result;
}

// A step of the wall clock silences a server for a moment, and suspends prepared replies for
// longer.
Throughput run_undisturbed(const Way& way, unsigned cores, const Options& options) {
  const Machine machine = must(Machine::identify());
  const Duration before = machine.wall_steps();
  const Throughput result = run_spanclock(way, cores, options);
  const Duration step = machine.wall_steps() - before;
  if (step == 0ns) return result;
  fmt::print("The wall clock was stepped by {:.1f} ms, so that run is repeated.\n", step / 1.0ms);
  return run_spanclock(way, cores, options);
}

// On loopback only, with no control of the machine's clock, and at its fastest: no client log.
Throughput run_chronyd(const Options& options) {
  const TempFolder folder;
  const Address address = free_server_addresses(Address::v4(0x7f000001, 0), 1).value().front();
  const Path config = folder.write(
      "chrony.conf",
      fmt::format(
          "port {}\nbindaddress 127.0.0.1\nallow 127.0.0.0/8\nlocal stratum 1\nnoclientlog\n"
          "cmdport 0\nbindcmdaddress /\npidfile {}\n",
          address.port, (folder / "pid").native()));
  const std::string user = getpwuid(geteuid())->pw_name;  // NOLINT(concurrency-mt-unsafe)
  Child daemon;
  const Seating seats(1);
  on_cores(seats.server, [&] {
    daemon = Child::spawn({options.chronyd, "-x", "-d", "-4", "-U", "-u", user, "-f", config},
                          {.output = folder / "log"})
                 .value();
  });
  Bytes request(48);
  request.front() = 0x23;  // NTP version 4, from a client
  request.back() = 1;      // the transmit stamp
  const auto is_right = [](ByteView reply) {
    return reply.size() == 48 && reply[0] == 0x24 && reply[1] == 1 && reply[31] == 1;
  };
  const Measured result =
      measure({daemon.pid()},
              Pressure(address, {{request}, is_right, options.rate, options.window}, seats.senders),
              options, [] {});
  check(!daemon.poll(), read_file(folder / "log").value_or("").c_str());
  print_row("chronyd, loopback", 1, result, "");
  return result;
}

int compare(const std::vector<Way>& ways, const Options& options) {
  fmt::print(
      "server             cores  offered/s  replies/s  per core   CPU us    busy in kernel  wrong  "
      "width p50 / p99, us\n");
  uint64_t wrong = 0;
  std::map<std::string_view, std::vector<double>> ratios;
  for (unsigned round = 0; round < options.rounds; ++round) {
    const double peer = options.chronyd.empty() ? 0 : run_chronyd(options).answered;
    for (const unsigned cores : options.cores) {
      for (const Way& way : ways) {
        if (cores > 1 && way.cable && !way.in_kernel) continue;
        const Throughput ours = run_undisturbed(way, cores, options);
        wrong += ours.wrong;
        if (cores == 1 && peer > 0) ratios[way.name].push_back(ours.answered / peer);
      }
    }
  }
  if (!ratios.empty()) fmt::print("On one core, against chronyd, which is run on loopback only:\n");
  for (const Way& way : ways) {
    std::vector<double>& all = ratios[way.name];
    if (all.empty()) continue;
    std::ranges::sort(all);
    fmt::print("{}: from {:.2f} to {:.2f}, and at the median {:.2f} times chronyd\n", way.name,
               all.front(), all.back(), all[(all.size() - 1) / 2]);
  }
  return wrong == 0 && !options.cores.empty() ? 0 : 1;
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app{
      "Measures a server's replies a second. It needs twice the server's cores, and three times to "
      "be sure of saturating it."};
  app.add_option("--server", options.server, "Another build to measure")->check(CLI::ExistingFile);
  app.add_option("--chronyd", options.chronyd, "A chronyd to compare with")
      ->check(CLI::ExistingFile);
  app.add_option("--cores", options.cores, "The server's cores")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of each measurement")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Requests a second; 0: all that can be sent");
  app.add_option("--ways", options.ways, "How requests reach the server")
      ->delimiter(',')
      ->check(CLI::IsMember(options.ways));
  app.add_option("--window", options.window, "Requests on their way to each core")
      ->check(CLI::Range(32, 4096));
  app.add_option("--per-card", options.per_card, "Requests for each with a card; 0: no cards");
  CLI11_PARSE(app, argc, argv);
  options.server = std::filesystem::absolute(options.server);
  std::erase_if(options.cores, [](unsigned cores) { return 2 * cores > usable_cores(); });
  raise_file_limit();
  const auto forbidden = Cable::forbidden();
  if (forbidden) fmt::print("Without XDP, since this process {}\n", *forbidden);
  std::vector<Way> ways;
  std::ranges::copy_if(kWays, std::back_inserter(ways), [&](const Way& way) {
    return std::ranges::count(options.ways, way.option) > 0 && !(way.cable && forbidden);
  });
  return compare(ways, options);
}

}  // namespace
}  // namespace sc::test

int main(int argc, char** argv) try {
  return sc::test::run(argc, argv);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}

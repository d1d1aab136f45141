// Replies a second from one server on 1 to 8 cores, beside chronyd on one, and how long a reply
// takes from its clock reading to the asker's socket.

#include <pwd.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "clock/clock.h"
#include "pressure.h"
#include "rig/network.h"
#include "xdp/port.h"

namespace sc::test {
namespace {

struct Options {
  std::string server = SPANCLOCK_SERVER;
  std::string chronyd;
  std::vector<unsigned> cores{1, 2, 4, 8};
  unsigned rounds = 3;
  double seconds = 3;
  double rate = 0;
};

constexpr size_t kHostKeys = 20'000;
constexpr unsigned kSendersPerCore = 2;

// How requests reach a server. With no card between them, a core that sends a packet also does the
// receiver's work in the kernel. So a server pays for one send and one receive of its own kind only
// if its askers are of that kind too.
struct Way {
  std::string_view name;
  bool veth = false;
  bool xdp_server = false;
  bool xdp_askers = false;
};
constexpr Way kLoopback{"sockets, loopback"};
constexpr Way kVeth{"sockets, veth", true};
constexpr Way kXdpToSockets{"AF_XDP to sockets", true, true};
constexpr Way kXdp{"AF_XDP, veth", true, true, true};

Cores senders_for(unsigned cores) { return {cores, kSendersPerCore * cores}; }

struct Measured : Throughput {
  double cpu_us = 0;  // of the server's, for each reply. Other work on its cores changes this least
};

Measured measure(const Child& server, const Pressure& pressure, const Options& options,
                 const std::function<void()>& meanwhile) {
  std::this_thread::sleep_for(500ms);
  clockid_t cpu{};
  check(clock_getcpuclockid(server.pid(), &cpu) == 0, "the server runs");
  const Duration before = system_clock(cpu);
  const Throughput result = pressure.during(
      [&] { keep_doing(meanwhile, std::chrono::round<Duration>(options.seconds * 1s)); });
  const std::chrono::duration<double, std::micro> used = system_clock(cpu) - before;
  return {result, used.count() / (result.answered * result.seconds)};
}

void print_row(std::string_view name, unsigned cores, const Measured& result,
               std::string_view more) {
  fmt::print("{:<18}{:>6}{:>11.0f}{:>11.0f}{:>10.0f}{:>9.2f}{:>7}  {}\n", name, cores,
             result.offered, result.answered, result.answered / cores, result.cpu_us, result.wrong,
             more);
  std::fflush(stdout);
}

// Asks now and then, and notes the time from the server's clock reading to the reply's arrival.
// Both are on this machine's counter.
class LagProbe {
 public:
  LagProbe(const Address& server, HostKeys keys) : server_(server), keys_(std::move(keys)) {}

  void probe() {
    clock_.read();
    socket_.send(server_, seal_request({}, keys_));
    wait_readable(socket_.fd(), 20ms);
    const auto packets = socket_.receive(buffer_);
    clock_.read();
    for (const Received& packet : packets) {
      const auto reply = open_reply(packet.bytes, keys_);
      if (reply && packet.stamp)
        lags_.push_back(clock_.received(*packet.stamp) - reply->replied.ticks);
    }
  }

  std::string summary() {
    if (lags_.empty()) return "";
    std::ranges::sort(lags_);
    return fmt::format("{:.1f} / {:.1f}", lags_[lags_.size() / 2] / 1.0us,
                       lags_[lags_.size() * 99 / 100] / 1.0us);
  }

 private:
  Address server_;
  HostKeys keys_;
  Clock clock_ = Clock::open({}).value();
  UdpSocket socket_ = UdpSocket::open(kAnyAddress, {.stamps = true}).value();
  ReceiveBuffer buffer_{8};
  std::vector<Duration> lags_;
};

Throughput run_spanclock(const Way& way, unsigned cores, const Options& options) {
  std::optional<Network> network;
  if (way.veth) network.emplace(1, senders_for(cores).count);
  const RigOptions alone{.servers = 1,
                         .program = options.server,
                         .software_clocks = false,
                         .adjust = [&](ServerConfig& config) {
                           config.reply_threads = cores;
                           config.events.clear();
                           if (way.xdp_server) config.xdp_interface = Network::kInterface;
                         }};
  Rig rig(network ? network->host(alone) : alone);
  on_cores({0, cores}, [&] { rig.start(0); });
  rig.found();
  check(eventually([&] { return rig.serves(0); }), "the server comes up");
  const Address& address = rig.member(0).address;
  LagProbe lag(address, host_keys_of(rig.keys(), 1));
  Traffic traffic = host_traffic(rig.keys(), id_of(Rig::kSite), kHostKeys);
  traffic.per_second = options.rate;
  XdpPort port;
  std::optional<Pressure> pressure;
  if (way.xdp_askers) {
    Flow flow{.from_link = must(Interface::find(Network::peer(0))).link_address,
              .from = Address::v4(Network::kHosts, address.port),
              .to = address};
    network->within(
        0, [&] { flow.to_link = must(Interface::find(Network::kInterface)).link_address; });
    port = must(XdpPort::open(Network::peer(0), flow.from));
    pressure.emplace(port.queues, flow, std::move(traffic), senders_for(cores));
  } else {
    pressure.emplace(address, std::move(traffic), senders_for(cores));
  }
  const Measured result = measure(rig.process(0), *pressure, options, [&] { lag.probe(); });
  print_row(way.name, cores, result, lag.summary());
  return result;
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
  on_cores({}, [&] {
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
      measure(daemon, Pressure(address, {{request}, is_right, options.rate}, senders_for(1)),
              options, [] {});
  check(!daemon.poll(), read_file(folder / "log").value_or("").c_str());
  print_row("chronyd, loopback", 1, result, "");
  return result;
}

int compare(const std::vector<Way>& ways, const Options& options) {
  fmt::print(
      "server             cores  offered/s  replies/s  per core   CPU us  wrong  lag p50 / p99, "
      "us\n");
  uint64_t wrong = 0;
  std::map<std::string_view, std::vector<double>> ratios;
  for (unsigned round = 0; round < options.rounds; ++round) {
    const double peer = options.chronyd.empty() ? 0 : run_chronyd(options).answered;
    for (const unsigned cores : options.cores) {
      for (const Way& way : ways) {
        // The other two only show what the veth pair and the askers cost.
        if (cores > 1 && way.veth && !way.xdp_askers) continue;
        const Throughput ours = run_spanclock(way, cores, options);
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
  CLI::App app{"Measures a server's replies a second. It needs three times the server's cores."};
  app.add_option("--server", options.server, "Another build to measure")->check(CLI::ExistingFile);
  app.add_option("--chronyd", options.chronyd, "A chronyd to compare with")
      ->check(CLI::ExistingFile);
  app.add_option("--cores", options.cores, "The server's cores")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of each measurement")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Requests a second; 0: all that can be sent");
  CLI11_PARSE(app, argc, argv);
  std::erase_if(options.cores,
                [](unsigned cores) { return cores * (1 + kSendersPerCore) > usable_cores(); });
  raise_file_limit();
  std::vector<Way> ways{kLoopback, kVeth, kXdpToSockets, kXdp};
  if (const auto why = Network::forbidden()) {
    fmt::print("Without AF_XDP, since this process {}\n", *why);
    ways = {kLoopback};
  }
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

// Replies a second from one server on 1 to 8 cores, beside chronyd on one, and how long a reply
// takes from its clock reading to the asker's socket.

#include <pwd.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "clock/clock.h"
#include "pressure.h"
#include "rig/rig.h"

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

Throughput measure(const Address& target, Traffic traffic, unsigned cores, const Options& options,
                   const std::function<void()>& meanwhile) {
  traffic.per_second = options.rate;
  const Pressure pressure(target, std::move(traffic), {cores, kSendersPerCore * cores});
  std::this_thread::sleep_for(500ms);
  return pressure.during(
      [&] { keep_doing(meanwhile, std::chrono::round<Duration>(options.seconds * 1s)); });
}

void print_row(std::string_view name, unsigned cores, const Throughput& result,
               std::string_view more) {
  fmt::print("{:<10}{:>6}{:>11.0f}{:>11.0f}{:>10.0f}{:>7}  {}\n", name, cores, result.offered,
             result.answered, result.answered / cores, result.wrong, more);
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
  UdpSocket socket_ = UdpSocket::open({server_.ip, 0}, {.stamps = true}).value();
  ReceiveBuffer buffer_{8};
  std::vector<Duration> lags_;
};

Throughput run_spanclock(unsigned cores, const Options& options) {
  Rig rig({.servers = 1,
           .program = options.server,
           .software_clocks = false,
           .adjust = [&](ServerConfig& config) {
             config.reply_threads = cores;
             config.events.clear();
           }});
  on_cores({0, cores}, [&] { rig.start(0); });
  rig.found();
  check(eventually([&] { return rig.serves(0); }), "the server comes up");
  const Address& address = rig.member(0).address;
  LagProbe lag(address, host_keys_of(rig.keys(), 1));
  const Throughput result = measure(address, host_traffic(rig.keys(), id_of(Rig::kSite), kHostKeys),
                                    cores, options, [&] { lag.probe(); });
  print_row("spanclock", cores, result, lag.summary());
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
  const Throughput result = measure(address, {{request}, is_right}, 1, options, [] {});
  check(!daemon.poll(), read_file(folder / "log").value_or("").c_str());
  print_row("chronyd", 1, result, "");
  return result;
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

  fmt::print("server     cores  offered/s  replies/s  per core  wrong  lag p50 / p99, us\n");
  uint64_t wrong = 0;
  std::vector<double> ratios;
  for (unsigned round = 0; round < options.rounds; ++round) {
    const double peer = options.chronyd.empty() ? 0 : run_chronyd(options).answered;
    for (const unsigned cores : options.cores) {
      const Throughput ours = run_spanclock(cores, options);
      wrong += ours.wrong;
      if (cores == 1 && peer > 0) ratios.push_back(ours.answered / peer);
    }
  }
  if (!ratios.empty()) {
    std::ranges::sort(ratios);
    fmt::print("on one core, from {:.2f} to {:.2f}, and at the median {:.2f} times chronyd\n",
               ratios.front(), ratios.back(), ratios[(ratios.size() - 1) / 2]);
  }
  return wrong == 0 && !options.cores.empty() ? 0 : 1;
}

}  // namespace
}  // namespace sc::test

int main(int argc, char** argv) try {
  return sc::test::run(argc, argv);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}

// audit_relay REAL PUBLIC PORT SERVERS: a UDP forwarder that delays, drops and replays packets.
// Node N has the address REAL.N, and others reach it at PUBLIC.N, which the relay holds.
// Server N has a second pair of addresses, which end in 100 + N.
// Each line of standard input replaces the rules, and is answered:
//   JITTER_NS REPLAY_SHARE [FROM TO DELAY_NS LOSS_SHARE]...
// On a busy machine it adds delay of its own. Standard error has the time of each long wait.

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cmath>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <system_error>

namespace {

constexpr int64_t kSecond = 1'000'000'000;
constexpr uint32_t kOutside = 254;  // commands and remote readers, which bind no address
constexpr uint32_t kSecondAddress = 100;
constexpr int64_t kIdle = 20 * kSecond;
constexpr int64_t kLate = kSecond / 200;

using Address = std::pair<uint32_t, uint16_t>;

uint32_t number_of(Address address) {
  return address.first == INADDR_LOOPBACK ? kOutside : address.first & 0xffU;
}

uint32_t node_of(Address address) {
  const uint32_t number = number_of(address);
  return number == kOutside ? number : number % kSecondAddress;
}

sockaddr_in socket_address(Address address) {
  return {AF_INET, htons(address.second), {htonl(address.first)}};
}

int64_t real_time() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

int checked(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

class Relay {
 public:
  explicit Relay(uint32_t public_net) : public_net_(public_net) { watch(STDIN_FILENO); }

  // With port 0 it takes any, and lets it go when idle.
  void stand_in_for(Address real, uint16_t port) {
    const int fd = checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    const sockaddr_in local = socket_address({public_net_ | number_of(real), port});
    checked(bind(fd, reinterpret_cast<const sockaddr*>(&local), sizeof local));
    watch(fd);
    stand_ins_[real] = {fd, port == 0 ? 0 : INT64_MAX - kIdle};
    owners_[fd] = real;
  }

  void run() {
    for (std::array<epoll_event, 64> ready{};; deliver()) {
      const int64_t wait = held_.empty() ? kSecond : held_.begin()->first - real_time();
      const timespec timeout{0, std::clamp<int64_t>(wait, 0, kSecond - 1)};
      const int count = epoll_pwait2(poller_, ready.data(), ready.size(), &timeout, nullptr);
      for (int n = 0; n < count; ++n) {
        const int fd = ready.at(n).data.fd;
        if (fd != STDIN_FILENO) {
          receive(fd);
        } else if (!take_rules()) {
          return;
        }
      }
    }
  }

 private:
  struct StandIn {
    int fd = -1;
    int64_t used = 0;
  };
  struct Link {
    double delay = 0;
    double loss = 0;
  };
  struct Packet {
    Address from;
    Address to;
    std::string bytes;
  };

  void watch(int fd) const {
    epoll_event event{EPOLLIN, {.fd = fd}};
    checked(epoll_ctl(poller_, EPOLL_CTL_ADD, fd, &event));
  }

  double draw() { return std::uniform_real_distribution<>()(random_); }

  void note_wait(int64_t now, int64_t waited) {
    if (waited <= kLate || now < noted_ + kLate) return;
    std::cerr << "at " + std::to_string(now) + " a packet had waited " + std::to_string(waited) +
                     " ns\n";
    noted_ = now;
  }

  // Of the packet that was just read.
  static int64_t time_queued(int fd) {
    timespec came{};
    if (ioctl(fd, SIOCGSTAMPNS, &came) != 0) return 0;
    const std::chrono::nanoseconds wall = std::chrono::system_clock::now().time_since_epoch();
    return wall.count() - came.tv_sec * kSecond - came.tv_nsec;
  }

  void receive(int fd) {
    sockaddr_in sender{};
    socklen_t size = sizeof sender;
    const ssize_t got = recvfrom(fd, buffer_.data(), buffer_.size(), 0,
                                 reinterpret_cast<sockaddr*>(&sender), &size);
    if (got < 0) return;
    const Packet packet{{ntohl(sender.sin_addr.s_addr), ntohs(sender.sin_port)},
                        owners_.at(fd),
                        {buffer_.data(), static_cast<size_t>(got)}};
    const int64_t now = real_time();
    note_wait(now, time_queued(fd));
    if (!stand_ins_.contains(packet.from)) {
      close_idle(now);
      stand_in_for(packet.from, 0);
    }
    int64_t& used = stand_ins_[packet.from].used;
    used = std::max(used, now);
    const Link link = links_[{node_of(packet.from), node_of(packet.to)}];
    if (draw() < link.loss) return;
    const int64_t due = now + std::llround(link.delay + (draw() < 0.5 ? draw() * jitter_ : 0));
    held_.emplace(due, packet);
    if (draw() < replay_)
      held_.emplace(due + std::llround(std::pow(draw(), 3) * 4 * kSecond), packet);
  }

  void close_idle(int64_t now) {
    std::erase_if(stand_ins_, [&](const auto& entry) {
      return entry.second.used + kIdle < now && close(entry.second.fd) == 0;
    });
  }

  void deliver() {
    for (; !held_.empty() && held_.begin()->first <= real_time(); held_.erase(held_.begin())) {
      const auto& [due, packet] = *held_.begin();
      const int64_t now = real_time();
      note_wait(now, now - due);
      const sockaddr_in to = socket_address(packet.to);
      sendto(stand_ins_.at(packet.from).fd, packet.bytes.data(), packet.bytes.size(), 0,
             reinterpret_cast<const sockaddr*>(&to), sizeof to);
    }
  }

  bool take_rules() {
    std::string line;
    if (!std::getline(std::cin, line)) return false;
    std::istringstream words(line);
    words >> jitter_ >> replay_;
    std::pair<uint32_t, uint32_t> ends;
    for (Link link; words >> ends.first >> ends.second >> link.delay >> link.loss;)
      links_[ends] = link;
    std::cout << "done\n" << std::flush;
    return true;
  }

  uint32_t public_net_;
  int poller_ = checked(epoll_create1(0));
  std::map<Address, StandIn> stand_ins_;
  std::map<int, Address> owners_;
  std::map<std::pair<uint32_t, uint32_t>, Link> links_;
  std::multimap<int64_t, Packet> held_;
  int64_t noted_ = 0;
  double jitter_ = 0;
  double replay_ = 0;
  std::mt19937_64 random_{std::random_device()()};
  std::array<char, 2048> buffer_{};
};

uint32_t network(const std::string& prefix) { return ntohl(inet_addr((prefix + ".0").c_str())); }

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 5) return 2;
  Relay relay(network(argv[2]));
  for (uint32_t server = 1; server <= std::stoul(argv[4]); ++server) {
    for (const int offset : {0, 1}) {
      const auto port = static_cast<uint16_t>(std::stoi(argv[3]) + offset);
      relay.stand_in_for({network(argv[1]) | server, port}, port);
      relay.stand_in_for({network(argv[1]) | (kSecondAddress + server), port}, port);
    }
  }
  relay.run();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "relay: " << error.what() << '\n';
  return 1;
}

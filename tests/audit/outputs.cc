// The formats are read here by their own descriptions, with none of the code that writes them.

#include "outputs.h"

#include <arpa/inet.h>
#include <endian.h>
#include <fcntl.h>
#include <poll.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <string>

#include "library/libclockbound/abi.h"
#include "row.h"

namespace audit {
namespace {

constexpr int kNoAnswer = -1;

// RFC 5905, figure 8.
struct NtpPacket {
  uint8_t leap_version_mode = 4 << 3 | 3;
  std::array<uint8_t, 3> stratum_poll_precision{};
  uint32_t root_delay = 0;
  uint32_t root_dispersion = 0;
  uint32_t reference_id = 0;
  uint64_t reference = 0;
  uint64_t origin = 0;
  uint64_t receive = 0;
  uint64_t transmit = 0;
};

int connect_to(const char* ip, const char* port) {
  const sockaddr_in to{AF_INET, htons(std::strtoul(port, nullptr, 10)), {inet_addr(ip)}};
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (connect(fd, reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) _exit(1);
  return fd;
}

int ask_by_ntp(int fd, Row& row) {
  constexpr int kPatienceMs = 200;
  constexpr uint64_t kUnixEpoch = 2'208'988'800;
  const NtpPacket request{.transmit = static_cast<uint64_t>(row.start)};
  NtpPacket reply;
  send(fd, &request, sizeof request, 0);
  for (pollfd ready{fd, POLLIN}; reply.origin != request.transmit;) {
    if (poll(&ready, 1, kPatienceMs) != 1 || recv(fd, &reply, sizeof reply, 0) != sizeof reply)
      return kNoAnswer;
  }
  if (reply.leap_version_mode != (4 << 3 | 4)) return kNoAnswer;
  const __int128_t since_1970 = be64toh(reply.transmit) - (kUnixEpoch << 32);
  const auto time = static_cast<int64_t>(since_1970 * kSecond >> 32);
  const int64_t distance =
      (be32toh(reply.root_dispersion) + be32toh(reply.root_delay) / 2) * kSecond >> 16;
  row.span = {time - distance, time + distance};
  return 0;
}

int ask_library(spanclock* clock, Row& row) {
  using namespace sc::clockbound;
  Now now;
  const Error* error = clockbound_now(clock, &now);
  row.span = {ns_of(now.earliest), ns_of(now.latest)};
  // Some programs look at only one of the two.
  return error == nullptr || now.status == Status::synchronized ? 0 : kNoAnswer;
}

struct Segment {
  const char* name;
  size_t drift_at;
  size_t status_at;
};
constexpr std::array kSegments{Segment{"/shm", 56, 64}, Segment{"/shm0", 64, 68}};

template <class T>
T field(int fd, size_t at) {
  T value{};
  return pread(fd, &value, sizeof value, static_cast<off_t>(at)) == sizeof value ? value : T{};
}

// As ClockBound's readers do, which take the status as written for 5 s.
int read_segment(const std::string& folder, const Segment& layout, Row& row) {
  constexpr size_t kGenerationAt = 14;
  const int fd = open((folder + layout.name).c_str(), O_RDONLY);
  const auto generation = field<uint16_t>(fd, kGenerationAt);
  const auto as_of = field<timespec>(fd, 16);
  const auto bound = field<int64_t>(fd, 48);
  const auto drift_ppb = field<uint32_t>(fd, layout.drift_at);
  const auto status = field<int32_t>(fd, layout.status_at);
  const bool whole = generation % 2 == 0 && generation == field<uint16_t>(fd, kGenerationAt);
  close(fd);
  const int64_t wall = time_on(CLOCK_REALTIME);
  const int64_t age = time_on(CLOCK_MONOTONIC_COARSE) - ns_of(as_of);
  if (!whole || status != 1 || age > 5 * kSecond) return kNoAnswer;
  const int64_t half_width = bound + age * drift_ppb / kSecond;
  row.span = {wall - half_width, wall + half_width};
  return 0;
}

}  // namespace

void read_outputs(const char* ntp_ip, const char* ntp_port, const char* clockbound_dir) {
  const int ntp = connect_to(ntp_ip, ntp_port);
  spanclock* library = sc::clockbound::clockbound_open("ignored", nullptr);
  if (library == nullptr) _exit(1);
  for (;; usleep(10'000)) {
    keep(timed(Kind::ntp, {}, [&](Row& row) { return ask_by_ntp(ntp, row); }));
    keep(timed(Kind::clockbound_library, {}, [&](Row& row) { return ask_library(library, row); }));
    for (const Segment& layout : kSegments) {
      keep(timed(Kind::clockbound_segment, {},
                 [&](Row& row) { return read_segment(clockbound_dir, layout, row); }));
    }
  }
}

}  // namespace audit

#include "programs/server_daemon/lanes.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include "common/base/vectors.h"
#include "common/wire/codec.h"
#include "platform/os/socket_address.h"

namespace sc {
namespace {

using Program = std::vector<sock_filter>;

constexpr uint32_t kChannelOffset = 1;
constexpr uint32_t kClusterOffset = 2;  // in a Header, after the version and the channel
constexpr uint32_t kPortMixer = 0x9e3779b1;
constexpr sock_filter kLoadIndex{BPF_MISC | BPF_TXA, 0, 0, 0};
constexpr sock_filter kReturn{BPF_RET | BPF_A, 0, 0, 0};

// As the filter machine loads it: big-endian.
uint32_t word_at(ByteView bytes, size_t offset) {
  uint32_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof(word));
  return ntohl(word);
}

// What `load_source` computes.
uint32_t source_hash(const Address& address) {
  return address.port * kPortMixer + word_at(address.ip, kIpv4Offset);
}

sock_filter step(uint16_t code, uint32_t operand = 0) { return {code, 0, 0, operand}; }
sock_filter add(uint32_t number) { return step(BPF_ALU, number); }  // BPF_ADD is 0
sock_filter load_from_ip_header(uint16_t size, int offset) {
  return step(BPF_LD | size | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF + offset));
}

// Returns the lane's socket, counted from the one that the first word of scratch memory names.
Program choice_of(Lane lane) {
  return {step(BPF_LD | BPF_MEM), add(static_cast<uint32_t>(lane)), kReturn};
}

// Loads with `load`, and goes on only if `test` holds against `value`.
void require(Program& program, sock_filter load, uint16_t test, uint32_t value,
             Lane otherwise = Lane::garbage) {
  const Program choice = choice_of(otherwise);
  const sock_filter skip{static_cast<uint16_t>(BPF_JMP | test), static_cast<uint8_t>(choice.size()),
                         0, value};
  program.insert(program.end(), {load, skip});
  program.insert(program.end(), choice.begin(), choice.end());
}

// Runs `then` if the accumulator is among `values`. A test can jump only so far.
void if_among(Program& program, std::span<const uint32_t> values, const Program& then) {
  while (!values.empty()) {
    const auto run = values.first(std::min<size_t>(UINT8_MAX, values.size()));
    values = values.subspan(run.size());
    auto to_then = static_cast<uint8_t>(run.size());
    for (const uint32_t value : run) program.push_back({BPF_JMP | BPF_JEQ, to_then--, 0, value});
    program.push_back(step(BPF_JMP | BPF_JA, then.size()));
    program.insert(program.end(), then.begin(), then.end());
  }
}

// A packet with IP options gets some other hash, and so counts as a stranger's. The address is
// left in the index register.
void load_source(Program& program) {
  program.insert(program.end(),
                 {
                     load_from_ip_header(BPF_B, 0),
                     {BPF_JMP | BPF_JGE, 4, 0, 0x60},  // the version is in the upper four bits
                     load_from_ip_header(BPF_W, 12),   // IPv4
                     step(BPF_MISC | BPF_TAX),
                     load_from_ip_header(BPF_H, 20),
                     step(BPF_JMP | BPF_JA, 3),
                     load_from_ip_header(BPF_W, 20),  // IPv6: the address's last word
                     step(BPF_MISC | BPF_TAX),
                     load_from_ip_header(BPF_H, 40),
                     step(BPF_ALU | BPF_MUL, kPortMixer),
                     step(BPF_ALU | BPF_X),  // BPF_ADD is 0
                 });
}

// Returns the index register, plus one if the accumulator is among `tickets`. It searches only one
// run of them, since a flood pays for each comparison.
void find_ticket(Program& program, std::span<const Ticket> tickets) {
  constexpr size_t kRun = 48;
  while (!tickets.empty()) {
    const auto run = tickets.first(std::min(kRun, tickets.size()));
    tickets = tickets.subspan(run.size());
    auto to_found = static_cast<uint8_t>(run.size() + 2);
    program.push_back({BPF_JMP | BPF_JGT, static_cast<uint8_t>(to_found + 3), 0, run.back()});
    for (const Ticket ticket : run) program.push_back({BPF_JMP | BPF_JEQ, --to_found, 0, ticket});
    program.insert(program.end(), {kLoadIndex, kReturn, kLoadIndex, add(1), kReturn});
  }
  program.insert(program.end(), {kLoadIndex, kReturn});
}

bool attach(const UdpSocket& socket, int option, Program program) {
  const sock_fprog attachment{static_cast<uint16_t>(program.size()), program.data()};
  return setsockopt(socket.fd(), SOL_SOCKET, option, &attachment, sizeof(attachment)) == 0;
}

}  // namespace

Result<std::vector<UdpSocket>> open_shared_port(const Address& local, size_t count,
                                                UdpOptions options) {
  std::vector<UdpSocket> sockets;
  while (sockets.size() < count) {
    // Were the first bound as shared too, two servers could split one port's traffic without a
    // word.
    options.sharing = sockets.empty() ? Sharing::first : Sharing::further;
    auto socket = TRY(UdpSocket::open(local, options));
    sockets.push_back(std::move(socket));
  }
  TRY(sockets.front().close_ranks());
  return sockets;
}

Result<UdpSocket> open_for_sending(const Address& local) {
  UdpSocket socket = TRY(UdpSocket::open(local, {.urgent = true}));
  // A kernel that takes no filter is warned of when the lanes are sorted.
  attach(socket, SO_ATTACH_FILTER, {step(BPF_RET | BPF_K, 0)});
  return socket;
}

Result<> sort_into_lanes(const std::vector<UdpSocket>& lanes, ClusterId cluster,
                         const std::vector<Address>& members, const KeyRing& keys) {
  const auto count_from = [&](Lane lane) {
    return Program{step(BPF_IMM, lanes.front().place() + static_cast<uint32_t>(lane)),
                   step(BPF_ST)};
  };
  Program program = count_from(Lane::members);
  require(program, step(BPF_LD | BPF_LEN), BPF_JGE, kHeaderSize + kMacSize);
  const Bytes header = encode(Header{.cluster = cluster});
  for (const uint32_t offset : {kClusterOffset, kClusterOffset + 4}) {
    require(program, step(BPF_LD | BPF_ABS, offset), BPF_JEQ, word_at(header, offset));
  }
  program.push_back(step(BPF_LD | BPF_H | BPF_ABS, kHeaderSize - sizeof(Hallmark)));
  if_among(program,
           mapped(keys, [](const Key& key) -> uint32_t { return ntohs(hallmark_of(key)); }),
           count_from(Lane::hallmarked_members));
  load_source(program);
  if_among(program, mapped(members, source_hash), choice_of(Lane::members));
  require(program, step(BPF_LD | BPF_B | BPF_ABS, kChannelOffset), BPF_JEQ,
          static_cast<uint32_t>(Channel::server), Lane::strangers);
  program.push_back(kLoadIndex);
  if_among(program,
           mapped(members, [](const Address& one) { return word_at(one.ip, kIpv4Offset); }),
           choice_of(Lane::other_paths));
  std::ranges::copy(choice_of(Lane::strangers), std::back_inserter(program));

  if (!attach(lanes.front(), SO_ATTACH_REUSEPORT_CBPF, std::move(program))) {
    return fail("the kernel won't sort control traffic ({}), so a flood could crowd it out",
                last_error());
  }
  return {};
}

Result<> sort_by_ticket(const std::vector<UdpSocket>& port, std::span<const Ticket> tickets) {
  Program program;
  load_source(program);
  program.insert(program.end(),
                 {
                     // The source picks a thread, whose first socket goes into the index register.
                     step(BPF_ALU | BPF_MUL, kPortMixer),
                     step(BPF_ALU | BPF_RSH, 16),
                     step(BPF_ALU | BPF_MOD, static_cast<uint32_t>(port.size() / 2)),
                     step(BPF_ALU | BPF_LSH, 1),
                     add(port.front().place()),
                     step(BPF_MISC | BPF_TAX),
                     // As `ticket_in`.
                     step(BPF_LD | BPF_LEN),
                     {BPF_JMP | BPF_JGE, 2, 0, kTimePacket},
                     kLoadIndex,
                     kReturn,
                     {BPF_JMP | BPF_JGE, 2, 0, kDirectoryPacket},
                     step(BPF_LD | BPF_ABS, ticket_offset(kTimePacket)),
                     step(BPF_JMP | BPF_JA, 1),
                     step(BPF_LD | BPF_ABS, ticket_offset(kDirectoryPacket)),
                 });
  find_ticket(program, tickets);
  if (!attach(port.front(), SO_ATTACH_REUSEPORT_CBPF, std::move(program))) {
    return fail("the kernel won't sort hosts' requests ({}), so a flood could crowd them out",
                last_error());
  }
  return {};
}

}  // namespace sc

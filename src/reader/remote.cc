// The C interface for remote reads: sockets and patience around the pure RemoteRead.

#include <array>
#include <cstdio>
#include <memory>

#include "config/key_files.h"
#include "config/node_config.h"
#include "os/entropy.h"
#include "os/resolve.h"
#include "os/udp.h"
#include "reader/c_types.h"
#include "reader/waits.h"
#include "sync/remote_read.h"

namespace sc {
namespace {

// Differs once a file has been replaced or written to.
using Edition = std::tuple<FileId, time_t, long>;

Edition edition_of(const Path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) return {};
  return {FileId::of(status), status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// Each read has a socket of its own, so threads and forked children can't take each other's
// replies.
int converse(RemoteRead& read, const Address& local, const Deadline& deadline) {
  auto socket = UdpSocket::open(local);
  if (!socket) return SPANCLOCK_ERR_SYSTEM;
  ReceiveBuffer buffer(4);
  std::vector<Outgoing> out;
  read.start(random_u64(), out);
  for (Deadline silence(read.patience()); !read.result();) {
    for (const Outgoing& packet : std::exchange(out, {})) socket->send(packet.to, packet.bytes);
    const Duration left = deadline.left();
    wait_readable(socket->fd(), std::max(std::min(left, silence.left()), 0ns));
    for (const Received& packet : socket->receive(buffer)) read.on_packet(packet.bytes, out);
    if (read.result()) break;
    if (left <= 0ns) return SPANCLOCK_ERR_TIMEOUT;
    if (silence.left() > 0ns) continue;
    read.on_silence(out);
    silence = Deadline(read.patience());
  }
  return SPANCLOCK_OK;
}

class RemoteReader {
 public:
  RemoteReader(AgentConfig config, std::vector<Address> seeds)
      : config_(std::move(config)), seeds_(std::move(seeds)) {}
  RemoteReader(const RemoteReader&) = delete;
  RemoteReader& operator=(const RemoteReader&) = delete;
  ~RemoteReader() {
    for (auto& idle : idle_) delete idle.load();
  }

  int read(Duration timeout, Span& out) {
    const Deadline deadline(timeout);
    std::unique_ptr<Session> session = take_session();
    if (!session) return SPANCLOCK_ERR_CONFIG;
    Address local = config_.listen.value_or(kAnyAddress);
    local.port = 0;  // the agent may have that one
    const int error = converse(session->read, local, deadline);
    const auto result = session->read.result();
    put_back(std::move(session));
    if (!result) return error;
    out = result->span;
    return out.half_width() > result->era.refuse ? SPANCLOCK_ERR_TOO_WIDE : SPANCLOCK_OK;
  }

 private:
  // It remembers the site's servers, which saves later reads a round trip.
  struct Session {
    RemoteRead read;
    Edition keys_edition;
  };

  // Keys are loaded again when their file changes, so that they can rotate under a running reader.
  std::unique_ptr<Session> take_session() {
    const Edition edition = edition_of(config_.keys);
    for (auto& idle : idle_) {
      std::unique_ptr<Session> session(idle.exchange(nullptr));
      if (session && session->keys_edition == edition) return session;
    }
    const auto keys = load_host_keys(config_.keys);
    if (!keys) return nullptr;
    return std::make_unique<Session>(Session{{*keys, id_of(config_.site), seeds_}, edition});
  }

  void put_back(std::unique_ptr<Session> session) {
    for (auto& idle : idle_)
      if (session) session.reset(idle.exchange(session.release()));
  }

  const AgentConfig config_;
  const std::vector<Address> seeds_;
  std::array<std::atomic<Session*>, 16> idle_{};  // no lock, so a fork can't find one held
};

}  // namespace
}  // namespace sc

struct spanclock_remote {  // NOLINT(readability-identifier-naming): the C name
  sc::RemoteReader reader;
};

extern "C" {

int spanclock_remote_open(const char* config, spanclock_remote** out, char* reason,
                          uint64_t reason_size) try {
  if (out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  const auto refuse = [&](const std::string& why) {
    if (reason != nullptr) std::snprintf(reason, reason_size, "%s", why.c_str());
    return SPANCLOCK_ERR_CONFIG;
  };
  const auto loaded = sc::load_agent_config(config != nullptr ? config : sc::kDefaultAgentConfig);
  if (!loaded) return refuse(loaded.error());
  if (const auto keys = sc::load_host_keys(loaded->keys); !keys) return refuse(keys.error());
  const auto [seeds, problems] = sc::resolve_all(loaded->seeds);
  if (seeds.empty())
    return refuse(problems.empty() ? "the configuration has no seeds" : problems.back());
  *out = new spanclock_remote{{*loaded, seeds}};
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

int spanclock_remote_now(spanclock_remote* remote, int64_t timeout_ns, spanclock_span* out) try {
  if (remote == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::Span span;
  const int error = remote->reader.read(sc::Duration{timeout_ns}, span);
  if (error == SPANCLOCK_OK) *out = to_c(span);
  return error;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

void spanclock_remote_close(spanclock_remote* remote) { delete remote; }

}  // extern "C"

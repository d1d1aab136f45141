#include "library/reader/remote_reader.h"

#include <unistd.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "common/base/check.h"
#include "library/reader/c_types.h"
#include "library/reader/process_mark.h"
#include "library/reader/remote_ports.h"
#include "library/reader/remote_seeds.h"
#include "platform/config/key_files.h"
#include "platform/os/entropy.h"
#include "platform/os/no_cancel.h"

namespace sc {
namespace {

// How long a read goes on with its last keys, unanswered, before it blames their file.
constexpr Duration kLastKeysPatience = 3s;
constexpr size_t kMostSideReads = 64;

// pthread_cancel unwinds a call, as an exception does.
template <class Action>
class AtExit {
 public:
  explicit AtExit(Action action) : action_(std::move(action)) {}
  AtExit(const AtExit&) = delete;
  AtExit& operator=(const AtExit&) = delete;
  ~AtExit() { action_(); }

 private:
  Action action_;
};

Address any_port_of(const AgentConfig& config) {
  Address local = config.listen.value_or(kAnyAddress);
  local.port = 0;  // the agent may have that one
  return local;
}

}  // namespace

void ForkSafeLock::lock() {
  const pid_t self = getpid();
  while (holder_.exchange(self) == self) std::this_thread::sleep_for(10us);
}

struct RemoteReader::Session {
  RemoteRead read;
  FileEdition keys_edition;  // of the last that were loaded
};

// Calls that share a read. It begins after each of them has.
struct RemoteReader::Batch {
  std::string scope;
  size_t calls = 0;
  bool closed = false;   // to further calls
  bool started = false;  // RemoteRead's result is then this batch's
  std::optional<Outcome> outcome;
};

// What the calls of one process share.
struct RemoteReader::Process {
  Process(const RemoteSetup& setup, Session known)
      : session(std::move(known)), ports(any_port_of(setup.config)), seeds(setup) {
    session.read.forget_tries();  // their replies go to a parent
  }

  // In a forked child, it may have been left halfway by a thread that doesn't exist there.
  static void discard(Process* process) {
    if (process != nullptr && process->calls == 0) delete process;
  }

  void send(std::vector<Outgoing>& out) {
    const auto unheard_since = session.read.unheard_since();
    why_unanswered =
        keys_error != SPANCLOCK_OK && unheard_since ? keys_error : SPANCLOCK_ERR_TIMEOUT;
    if (out.empty()) return;
    if (unheard_since) ports.change_if_due(*unheard_since, remote_now());
    ports.send(std::exchange(out, {}));
  }

  Batch* next_to_read() {
    const auto found = std::ranges::find_if(batches, [](const Batch& one) { return !one.outcome; });
    return found != batches.end() ? &*found : nullptr;
  }

  // A scope that has no time must not keep the calls of another from theirs.
  bool yield_to_another_scope(Batch& batch) {
    const std::scoped_lock held(mutex);
    const auto other = [&](const Batch& one) { return !one.outcome && one.scope != batch.scope; };
    if (std::ranges::none_of(batches, other)) return false;
    batch.closed = batch.started = false;
    batches.splice(batches.end(), batches, place_of(batch));
    return true;
  }

  std::list<Batch>::iterator place_of(const Batch& batch) {
    return std::ranges::find(batches, &batch, [](const Batch& one) { return &one; });
  }

  const Owner owner;
  std::atomic<size_t> calls = 0;
  std::atomic<bool> allows_side_reads = false;
  std::atomic<int> why_unanswered = SPANCLOCK_ERR_TIMEOUT;

  std::mutex mutex;
  std::condition_variable changed;
  std::list<Batch> batches;  // in the order of their reads
  bool driven = false;
  size_t side_reads = 0;
  std::vector<std::unique_ptr<KeptSocket>> side_sockets;  // that are idle
  std::vector<Bytes> overheard;                           // by side reads

  // These are for the call that drives.
  Session session;
  RemotePorts ports;
  RemoteSeeds seeds;
  int keys_error = SPANCLOCK_OK;
  bool was_prompt = false;  // the last read met no silence
  bool is_prompt = false;   // nor has the present one
};

RemoteReader::RemoteReader(RemoteSetup setup, std::string scope)
    : setup_(std::move(setup)),
      scope_(std::move(scope)),
      known_(
          new Session{{setup_.keys, id_of(setup_.config.site), setup_.seeds, scope_, random_u64()},
                      setup_.keys_edition}) {}

RemoteReader::~RemoteReader() {
  Process::discard(process_);
  delete known_.load();
}

int RemoteReader::read(Duration timeout, spanclock_reading& out, Duration& limit) {
  const Outcome got = ask(scope_, timeout);
  if (!got) {
    const bool left = got.error() == SPANCLOCK_ERR_NO_SCOPE && has_read_;
    return left ? SPANCLOCK_ERR_LEFT_SCOPE : got.error();
  }
  has_read_ = true;
  if (got->span.half_width() > got->era.refuse) return SPANCLOCK_ERR_TOO_WIDE;
  out = {to_c(got->span),
         {.cluster = setup_.keys.cluster,
          .era = got->era.id,
          .scope = static_cast<uint64_t>(got->scope),
          .scope_id = got->scope_id}};
  limit = got->era.refuse;
  return SPANCLOCK_OK;
}

int RemoteReader::read_utc(Duration timeout, spanclock_utc& out) {
  const Outcome got = ask("cluster", timeout);
  if (!got) return got.error();
  if (got->span.half_width() > got->era.refuse) return SPANCLOCK_ERR_TOO_WIDE;
  if (!got->utc || got->utc->half_width() > got->era.refuse) return SPANCLOCK_ERR_NO_UTC;
  out = utc_to_c(*got->utc);
  return SPANCLOCK_OK;
}

RemoteReader::Outcome RemoteReader::ask(const std::string& scope, Duration timeout) {
  const ChecksThrow in_library;
  const Deadline deadline(timeout);
  Process& process = enter();
  const AtExit leave([&] { --process.calls; });
  if (const auto got = read_aside(process, scope, deadline)) return *got;
  return share_a_read(process, scope, deadline);
}

RemoteReader::Process& RemoteReader::enter() {
  const std::scoped_lock held(lock_);
  Process* process = process_;
  if (process == nullptr || process->owner.is_another_process()) {
    process = new Process(setup_, *known_);
    Process::discard(process_.exchange(process));
  }
  ++process->calls;
  return *process;
}

void RemoteReader::publish(const Session& session) {
  std::unique_ptr<const Session> copy = std::make_unique<Session>(session);
  const std::scoped_lock held(lock_);
  copy.reset(known_.exchange(copy.release()));
}

std::unique_ptr<RemoteReader::Session> RemoteReader::copy_known() {
  const std::scoped_lock held(lock_);
  return std::make_unique<Session>(*known_);
}

std::optional<RemoteSpan> RemoteReader::read_aside(Process& process, const std::string& scope,
                                                   const Deadline& deadline) {
  if (!process.allows_side_reads) return std::nullopt;
  std::unique_ptr<KeptSocket> kept;
  {
    const std::scoped_lock held(process.mutex);
    if (process.side_reads == kMostSideReads || !process.overheard.empty()) return std::nullopt;
    process.side_sockets.reserve(kMostSideReads);
    ++process.side_reads;
    if (!process.side_sockets.empty()) {
      kept = std::move(process.side_sockets.back());
      process.side_sockets.pop_back();
    }
  }
  const AtExit give_back([&] {
    const std::scoped_lock held(process.mutex);
    --process.side_reads;
    if (kept) process.side_sockets.push_back(std::move(kept));
  });
  if (!kept || !kept->still_open()) kept = KeptSocket::open(any_port_of(setup_.config));
  if (!kept) return std::nullopt;

  const std::unique_ptr<Session> copy = copy_known();
  RemoteRead& read = copy->read;
  const UdpSocket& socket = kept->socket();
  ReceiveBuffer buffer(4);
  std::vector<Outgoing> out;
  read.set_scope(scope);
  read.start(random_u64(), remote_now(), out);
  while (!read.result()) {
    for (const Outgoing& packet : std::exchange(out, {})) socket.send(packet.to, packet.bytes);
    const Duration left = std::min(deadline.left(), read.due() - remote_now());
    if (left <= 0ns || read.lacks_scope()) {
      if (deadline.left() > 0ns) kept.reset();  // its port may be what has failed
      return std::nullopt;
    }
    wait_readable(socket.fd(), left);
    for (const Received& packet : socket.receive(buffer)) {
      read.on_packet(packet.bytes, remote_now(), out);
      if (!read.has_news()) continue;
      const std::scoped_lock held(process.mutex);
      process.overheard.emplace_back(packet.bytes.begin(), packet.bytes.end());
      return std::nullopt;
    }
  }
  return read.result();
}

RemoteReader::Outcome RemoteReader::share_a_read(Process& process, const std::string& scope,
                                                 const Deadline& deadline) {
  std::unique_lock held(process.mutex);
  auto batch = std::ranges::find_if(process.batches, [&](const Batch& one) {
    return !one.closed && !one.outcome && one.scope == scope;
  });
  if (batch == process.batches.end()) batch = process.batches.insert(batch, {scope});
  ++batch->calls;
  bool drives = false;
  const AtExit leave([&] {
    if (!held) held.lock();
    if (drives) process.driven = process.allows_side_reads = false;
    const bool last = --batch->calls == 0;
    if (last) process.batches.erase(batch);
    if (drives || last) process.changed.notify_all();
  });
  while (!batch->outcome) {
    if (!process.driven && process.next_to_read() == &*batch) {
      drives = process.driven = true;
      held.unlock();
      const std::optional<Outcome> outcome = drive(process, *batch, deadline);
      process.allows_side_reads = false;
      publish(process.session);
      held.lock();
      batch->outcome = outcome;
      drives = process.driven = false;
      process.changed.notify_all();
    } else {
      process.changed.wait_for(held, std::min<Duration>(deadline.left(), 1h));
    }
    if (!batch->outcome && deadline.left() <= 0ns)
      return tl::unexpected(process.why_unanswered.load());
  }
  return *batch->outcome;
}

// Takes in all that has come since the last read.
void RemoteReader::catch_up(Process& process) {
  RemoteRead& read = process.session.read;
  bool heard = false;
  process.ports.drain([&](ByteView packet, LocalTime arrived) {
    read.on_late_packet(packet, arrived);
    heard = true;
  });
  if (heard) publish(process.session);
}

// Keys are loaded again when their file changes, so that they can rotate under a running reader.
// The file may be in the middle of being copied, so the last keys serve while they work. False if
// it is of another cluster.
bool RemoteReader::follow_setup(Process& process, LocalTime now) {
  const NoCancel in_other_libraries;
  Session& session = process.session;
  if (auto seeds = process.seeds.follow(session.read.seeds(), now))
    session.read.set_seeds(std::move(*seeds));
  process.keys_error = SPANCLOCK_OK;
  if (setup_.config.keys.empty()) return true;
  const FileEdition edition = edition_of(setup_.config.keys);
  if (session.keys_edition == edition) return true;
  auto keys = load_host_keys(setup_.config.keys);
  if (keys && keys->cluster != setup_.keys.cluster) return false;
  if (keys) {
    session.read.set_keys(std::move(*keys));
    session.keys_edition = edition;
  } else {
    process.keys_error = SPANCLOCK_ERR_CONFIG;
  }
  return true;
}

void RemoteReader::start(Process& process, Batch& batch, std::vector<Outgoing>& out) {
  RemoteRead& read = process.session.read;
  std::vector<Bytes> overheard;
  {
    const std::scoped_lock held(process.mutex);
    batch.closed = true;
    overheard = std::exchange(process.overheard, {});
  }
  for (const Bytes& packet : overheard) read.overhear(packet, remote_now());
  catch_up(process);
  read.set_scope(batch.scope);
  read.start(random_u64(), remote_now(), out);
  batch.started = true;
  process.allows_side_reads = std::exchange(process.was_prompt, false) && overheard.empty();
  process.is_prompt = true;
}

// The read has been driven since `began`. An error ends it.
int RemoteReader::on_silence(Process& process, LocalTime began, LocalTime now,
                             std::vector<Outgoing>& out) {
  RemoteRead& read = process.session.read;
  process.is_prompt = process.allows_side_reads = false;
  if (!follow_setup(process, now)) return SPANCLOCK_ERR_OTHER_CLUSTER;
  if (process.keys_error != SPANCLOCK_OK &&
      now - std::max(read.unheard_since().value_or(now), began) >= kLastKeysPatience)
    return process.keys_error;
  read.on_silence(now, out);
  return SPANCLOCK_OK;
}

// Gives nothing if the read has yet to end, so that another call of the batch may go on with it.
std::optional<RemoteReader::Outcome> RemoteReader::drive(Process& process, Batch& batch,
                                                         const Deadline& deadline) {
  RemoteRead& read = process.session.read;
  RemotePorts& ports = process.ports;
  if (ports.drop_closed()) read.forget_tries();
  if (!ports.open_first()) return tl::unexpected(SPANCLOCK_ERR_SYSTEM);
  const LocalTime began = remote_now();
  if (!follow_setup(process, began)) return tl::unexpected(SPANCLOCK_ERR_OTHER_CLUSTER);

  std::vector<Outgoing> out;
  if (!batch.started) start(process, batch, out);
  for (;;) {
    process.send(out);
    const Duration left = deadline.left();
    ports.wait(std::min(left, read.due() - remote_now()));
    const LocalTime now = remote_now();
    ports.drain([&](ByteView packet, LocalTime arrived) { read.on_packet(packet, arrived, out); });
    const bool silence = !read.result() && out.empty() && now >= read.due();
    if (read.has_news()) process.is_prompt = process.allows_side_reads = false;
    const int error = silence ? on_silence(process, began, now, out) : SPANCLOCK_OK;
    if (error != SPANCLOCK_OK) return tl::unexpected(error);
    if (left <= 0ns) read.give_up(now);
    if (read.result() || read.lacks_scope()) break;
    if (left <= 0ns || (silence && process.yield_to_another_scope(batch))) {
      ports.send(out);
      return std::nullopt;
    }
  }
  ports.send(out);
  process.seeds.on_answer();
  if (!read.result()) return tl::unexpected(SPANCLOCK_ERR_NO_SCOPE);
  process.was_prompt = process.is_prompt;
  return *read.result();
}

}  // namespace sc

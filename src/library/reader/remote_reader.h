#pragma once

// A handle for remote reads: sockets, threads and files around the pure RemoteRead.
//
// A process has one RemoteRead for the handle, and one call at a time drives it. Calls that come
// meanwhile wait, and share the next read. So an outage costs the same sockets and requests however
// many threads meet it, and all that one read learns is known to the next.
//
// While reads take one round, a call that would have to wait makes a side read instead: one round
// on a copy, through a socket of its own. If that falls short, it waits like any other.

#include <atomic>
#include <memory>
#include <string>

#include "library/reader/remote_setup.h"
#include "library/reader/waits.h"
#include "protocol/client/remote_read.h"

namespace sc {

// A forked child takes it from its parent's threads. So what it guards must be whole at all times.
class ForkSafeLock {
 public:
  void lock();
  void unlock() { holder_ = 0; }

 private:
  std::atomic<pid_t> holder_ = 0;
};

// Results here are spanclock_error values.
class RemoteReader {
 public:
  RemoteReader(RemoteSetup setup, std::string scope);
  RemoteReader(const RemoteReader&) = delete;
  RemoteReader& operator=(const RemoteReader&) = delete;
  ~RemoteReader();

  // `limit` is the half-width past which reads are refused.
  int read(Duration timeout, spanclock_reading& out, Duration& limit);
  int read_utc(Duration timeout, spanclock_utc& out);

 private:
  struct Session;
  struct Batch;
  struct Process;
  using Outcome = tl::expected<RemoteSpan, int>;

  Outcome ask(const std::string& scope, Duration timeout);
  Process& enter();
  std::optional<RemoteSpan> read_aside(Process& process, const std::string& scope,
                                       const Deadline& deadline);
  Outcome share_a_read(Process& process, const std::string& scope, const Deadline& deadline);
  std::optional<Outcome> drive(Process& process, Batch& batch, const Deadline& deadline);
  void start(Process& process, Batch& batch, std::vector<Outgoing>& out);
  int on_silence(Process& process, LocalTime began, LocalTime now, std::vector<Outgoing>& out);
  void catch_up(Process& process);
  bool follow_setup(Process& process, LocalTime now);
  void publish(const Session& session);
  std::unique_ptr<Session> copy_known();

  const RemoteSetup setup_;
  const std::string scope_;
  std::atomic<bool> has_read_ = false;
  ForkSafeLock lock_;
  // For side reads and forked children. Never null, and only ever replaced whole.
  std::atomic<const Session*> known_;
  std::atomic<Process*> process_ = nullptr;
};

}  // namespace sc

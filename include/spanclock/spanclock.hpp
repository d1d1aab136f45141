// Spanclock's C++17 interface: spanclock.h on std::chrono, with nothing to link but -lspanclock.
//
// The C handle has the global name `spanclock`, so the namespace is `spanclk`.
// Calls throw std::system_error, whose code compares equal to a spanclock_error. `try_now` doesn't.

#ifndef SPANCLOCK_SPANCLOCK_HPP
#define SPANCLOCK_SPANCLOCK_HPP

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

#include "spanclock.h"

template <>
struct std::is_error_code_enum<spanclock_error> : std::true_type {};

[[gnu::visibility("default")]] inline std::error_code make_error_code(
    spanclock_error error) noexcept {
  struct Category final : std::error_category {
    const char* name() const noexcept override { return "spanclock"; }
    std::string message(int code) const override { return spanclock_strerror(code); }
  };
  static const Category category;
  return {error, category};
}

// A plug-in may still have a copy of the category of its own, so these go by its name.
inline bool operator==(const std::error_code& code, spanclock_error error) noexcept {
  return code.value() == error && std::string_view(code.category().name()) == "spanclock";
}
inline bool operator==(spanclock_error error, const std::error_code& code) noexcept {
  return code == error;
}
inline bool operator!=(const std::error_code& code, spanclock_error error) noexcept {
  return !(code == error);
}
inline bool operator!=(spanclock_error error, const std::error_code& code) noexcept {
  return !(code == error);
}

namespace spanclk {

using Duration = std::chrono::nanoseconds;

// Cluster time. It counts from the Unix epoch, but is not the system's clock.
struct Timescale {};
using Time = std::chrono::time_point<Timescale, Duration>;

struct Span {
  Time earliest;
  Time latest;

  Time center() const { return earliest + (latest - earliest) / 2; }
  Duration half_width() const { return latest - center(); }
};

// Contains UTC. It is no stamp, and proves no order.
struct Utc {
  using Time = std::chrono::time_point<std::chrono::system_clock, Duration>;

  Time earliest;
  Time latest;

  Time center() const { return earliest + (latest - earliest) / 2; }
  Duration half_width() const { return latest - center(); }
};

enum class Order : std::int8_t {
  before = SPANCLOCK_BEFORE,
  uncertain = SPANCLOCK_UNCERTAIN,
  after = SPANCLOCK_AFTER,
  unrelated = SPANCLOCK_UNRELATED,  // of different timescales
};

enum class Scope : std::uint8_t {
  cluster = SPANCLOCK_SCOPE_CLUSTER,
  region = SPANCLOCK_SCOPE_REGION,
  site = SPANCLOCK_SCOPE_SITE,
};

// Two stamps can be compared only if these are equal.
struct TimescaleId {
  std::uint64_t cluster;
  std::uint64_t era;
  Scope scope;
  std::uint64_t scope_id;

  std::string text() const {
    const spanclock_timescale numbers{cluster, era, static_cast<std::uint8_t>(scope), scope_id};
    std::array<char, SPANCLOCK_NAME_SIZE> out{};
    spanclock_timescale_to_text(&numbers, out.data());
    return out.data();
  }

  friend bool operator==(const TimescaleId& a, const TimescaleId& b) {
    return std::tie(a.cluster, a.era, a.scope, a.scope_id) ==
           std::tie(b.cluster, b.era, b.scope, b.scope_id);
  }
  friend bool operator!=(const TimescaleId& a, const TimescaleId& b) { return !(a == b); }
};

struct Reading {
  Span span;
  TimescaleId timescale;
};

struct Doubt {
  std::uint64_t count;  // of such windows so far
  Span window;          // the latest
};

namespace detail {

inline std::int64_t to_c(Time time) { return time.time_since_epoch().count(); }
inline spanclock_span to_c(const Span& span) { return {to_c(span.earliest), to_c(span.latest)}; }
inline Span from_c(const spanclock_span& span) {
  return {Time{Duration{span.earliest_ns}}, Time{Duration{span.latest_ns}}};
}
inline Utc from_c(const spanclock_utc& utc) {
  return {Utc::Time{Duration{utc.earliest_ns}}, Utc::Time{Duration{utc.latest_ns}}};
}
inline Reading from_c(const spanclock_reading& reading) {
  const spanclock_timescale& scale = reading.timescale;
  return {from_c(reading.span),
          {scale.cluster, scale.era, static_cast<Scope>(scale.scope), scale.scope_id}};
}
// A timeout in any unit. As elsewhere in std::chrono, a negative one has already run out. One that
// is too long for nanoseconds, such as seconds::max(), never does.
struct Timeout {
  Timeout() = default;
  template <class Rep, class Period>
  Timeout(std::chrono::duration<Rep, Period> time) {  // NOLINT(*-explicit-constructor)
    const std::chrono::duration<long double, std::nano> exact = time;
    if (exact >= Duration::max())
      ns = Duration::max().count();
    else if (exact.count() > 0)
      ns = static_cast<std::int64_t>(exact.count());
  }

  std::int64_t ns = 0;
};

inline void require(int error) {
  if (error != SPANCLOCK_OK) throw std::system_error(static_cast<spanclock_error>(error));
}
// The library would read a token only up to a zero in it.
inline const char* whole(const std::string& text, spanclock_error otherwise) {
  if (text.find('\0') != std::string::npos) require(otherwise);
  return text.c_str();
}
inline bool in_time(int error) {
  if (error != SPANCLOCK_ERR_TIMEOUT) require(error);
  return error == SPANCLOCK_OK;
}

}  // namespace detail

// Whether `a` was provably read before `b`, or after it.
inline Order compare(const Span& a, const Span& b) {
  return static_cast<Order>(spanclock_compare(detail::to_c(a), detail::to_c(b)));
}

inline Order compare(const Reading& a, const Reading& b) {
  return a.timescale == b.timescale ? compare(a.span, b.span) : Order::unrelated;
}

// A unique stamp. Its text and its UUID sort as it does.
struct Id {
  using Uuid = std::array<std::uint8_t, SPANCLOCK_UUID_SIZE>;

  Time time;
  std::uint64_t unique = 0;

  Id() = default;
  explicit Id(spanclock_id id) : time(Duration{id.time_ns}), unique(id.unique) {}
  spanclock_id to_c() const { return {detail::to_c(time), unique}; }

  static Id from_text(const std::string& text) {
    spanclock_id id{};
    detail::require(text.size() + 1 == SPANCLOCK_ID_TEXT_SIZE
                        ? spanclock_id_from_text(text.c_str(), &id)
                        : SPANCLOCK_ERR_ARGUMENT);
    return Id(id);
  }
  static Id from_uuid(const Uuid& uuid) {
    spanclock_id id{};
    detail::require(spanclock_id_from_uuid(uuid.data(), &id));
    return Id(id);
  }
  std::string text() const {
    std::array<char, SPANCLOCK_ID_TEXT_SIZE> out{};
    detail::require(spanclock_id_to_text(to_c(), out.data()));
    return out.data();
  }
  Uuid uuid() const {
    Uuid out{};
    detail::require(spanclock_id_to_uuid(to_c(), out.data()));
    return out;
  }

  friend bool operator<(const Id& a, const Id& b) {
    return std::tie(a.time, a.unique) < std::tie(b.time, b.unique);
  }
  friend bool operator==(const Id& a, const Id& b) {
    return a.time == b.time && a.unique == b.unique;
  }
  friend bool operator!=(const Id& a, const Id& b) { return !(a == b); }
  friend bool operator>(const Id& a, const Id& b) { return b < a; }
  friend bool operator<=(const Id& a, const Id& b) { return !(b < a); }
  friend bool operator>=(const Id& a, const Id& b) { return !(a < b); }
};

// An id, and the text that carries its time and timescale to another service.
struct Token {
  Id id;
  std::string text;
};

// Safe to share between threads, and across fork.
class Clock {
 public:
  // By default $SPANCLOCK_PAGE, or else /run/spanclock/page. `scope` is "cluster", which is the
  // default, "site", or the name of this host's region.
  explicit Clock(const char* page = nullptr, const char* scope = nullptr) {
    spanclock* handle = nullptr;
    detail::require(spanclock_open_scope(page, scope, &handle));
    handle_.reset(handle);
  }
  explicit Clock(const std::string& page) : Clock(page.c_str()) {}
  Clock(const std::string& page, const std::string& scope) : Clock(page.c_str(), scope.c_str()) {}

  // Above this thread's earlier ids. All that are taken after commit wait on its `time` are higher.
  Id next_id() const {
    spanclock_id id{};
    detail::require(spanclock_next_id(handle(), &id));
    return Id(id);
  }
  // An id, and the span that was read for it. Only spans prove which event came first.
  std::pair<Id, Span> next_id_span() const {
    spanclock_id id{};
    spanclock_span span{};
    detail::require(spanclock_next_id_span(handle(), &id, &span));
    return {Id(id), detail::from_c(span)};
  }
  // Rising ids from one read. They share one time.
  std::vector<Id> next_ids(std::size_t count) const {
    if (count > SPANCLOCK_LARGEST_BATCH) detail::require(SPANCLOCK_ERR_ARGUMENT);
    std::vector<spanclock_id> ids(count);
    detail::require(spanclock_next_ids(handle(), ids.data(), count));
    return {ids.begin(), ids.end()};
  }

  Token next_token() const { return token_above(nullptr); }
  // Above the token `after`, which must be of this clock's scope.
  Token next_token(const std::string& after) const {
    return token_above(detail::whole(after, SPANCLOCK_ERR_BAD_TOKEN));
  }
  // Bounds on this scope's time, at the instant of a token from any of the host's scopes.
  Span convert(const std::string& token) const {
    spanclock_span bounds{};
    detail::require(
        spanclock_convert(handle(), detail::whole(token, SPANCLOCK_ERR_BAD_TOKEN), &bounds));
    return detail::from_c(bounds);
  }

  // A span with its timescale.
  Reading read() const {
    spanclock_reading reading{};
    detail::require(spanclock_read(handle(), &reading));
    return detail::from_c(reading);
  }
  // One in each of the host's scopes that has a span, from the widest to the narrowest.
  std::vector<Reading> read_all() const {
    std::array<spanclock_reading, SPANCLOCK_SCOPES> all{};
    detail::require(spanclock_read_all(handle(), all.data()));
    std::vector<Reading> readings;
    for (const spanclock_reading& reading : all) {
      if (reading.timescale.scope_id != 0) readings.push_back(detail::from_c(reading));
    }
    return readings;
  }
  std::string scope_name(Scope scope) const {
    std::array<char, SPANCLOCK_NAME_SIZE> name{};
    detail::require(spanclock_scope_name(handle(), static_cast<int>(scope), name.data()));
    return name.data();
  }

  Span now() const {
    spanclock_span span{};
    detail::require(spanclock_now(handle(), &span));
    return detail::from_c(span);
  }
  std::optional<Span> try_now(std::error_code* why = nullptr) const noexcept {
    spanclock_span span{};
    const int error = spanclock_now(handle(), &span);
    if (why != nullptr) *why = static_cast<spanclock_error>(error);
    return error == SPANCLOCK_OK ? std::optional(detail::from_c(span)) : std::nullopt;
  }
  // The center never goes back between such reads of this clock.
  Span now_monotonic() const {
    spanclock_span span{};
    detail::require(spanclock_now_monotonic(handle(), &span));
    return detail::from_c(span);
  }
  Utc now_utc() const {
    spanclock_utc utc{};
    detail::require(spanclock_now_utc(handle(), &utc));
    return detail::from_c(utc);
  }

  // Commit wait: returns once `time` is certainly past, on every host.
  void wait_past(Time time) const {
    detail::require(spanclock_wait_past(handle(), detail::to_c(time), -1));
  }
  // These two return false on a timeout.
  [[nodiscard]] bool wait_past(Time time, detail::Timeout timeout) const {
    return detail::in_time(spanclock_wait_past(handle(), detail::to_c(time), timeout.ns));
  }
  [[nodiscard]] bool wait_ready(detail::Timeout timeout) const {
    return detail::in_time(spanclock_wait_ready(handle(), timeout.ns));
  }
  // For event loops: zero if `time` is certainly past, or else how long to sleep and ask again.
  Duration until_past(Time time) const {
    std::int64_t left = 0;
    detail::require(spanclock_until_past(handle(), detail::to_c(time), &left));
    return Duration{left};
  }

  // Refuses past this half-width, as well as past the cluster's limit.
  void set_limit(Duration half_width) const {
    detail::require(spanclock_set_limit(handle(), half_width.count()));
  }
  // The latest window in which this host's reads may have been wrong, if there was one.
  std::optional<Doubt> doubtful() const {
    spanclock_doubt doubt{};
    detail::require(spanclock_doubtful(handle(), &doubt));
    if (doubt.count == 0) return std::nullopt;
    return Doubt{doubt.count, detail::from_c(doubt.window)};
  }

  spanclock* handle() const noexcept { return handle_.get(); }

 private:
  friend class FakeClock;
  Clock(Time time, Duration half_width, std::nullptr_t /*fake*/) {
    spanclock* handle = nullptr;
    detail::require(spanclock_open_fake(detail::to_c(time), half_width.count(), &handle));
    handle_.reset(handle);
  }

  Clock(const Clock& host, Scope scope, const std::string& name, Duration offset,
        Duration half_width) {
    spanclock* handle = nullptr;
    detail::require(spanclock_fake_add_scope(host.handle(), static_cast<int>(scope),
                                             detail::whole(name, SPANCLOCK_ERR_ARGUMENT),
                                             offset.count(), half_width.count(), &handle));
    handle_.reset(handle);
  }

  Token token_above(const char* after) const {
    spanclock_id id{};
    std::array<char, SPANCLOCK_TOKEN_SIZE> text{};
    detail::require(spanclock_next_token(handle(), after, 0, &id, text.data()));
    return {Id(id), text.data()};
  }

  std::unique_ptr<spanclock, void (*)(spanclock*)> handle_{nullptr, spanclock_close};
};

// A clock for tests, which needs no agent and moves only when it is told to.
class FakeClock : public Clock {
 public:
  FakeClock(Time time, Duration half_width) : Clock(time, half_width, nullptr) {}

  void set(Time time) const { detail::require(spanclock_fake_set(handle(), detail::to_c(time))); }
  void advance(Duration by) const { detail::require(spanclock_fake_advance(handle(), by.count())); }
  // Sets the half-width, so it narrows too.
  void widen(Duration half_width) const {
    detail::require(spanclock_fake_widen(handle(), half_width.count()));
  }
  // Reads fail with `error`, until it is SPANCLOCK_OK.
  void refuse(spanclock_error error) const {
    detail::require(spanclock_fake_refuse(handle(), error));
  }
  void begin_era() const { detail::require(spanclock_fake_begin_era(handle())); }
  // The same host's clock in a region or a site, whose time is `offset` ahead of the cluster's.
  FakeClock add_scope(Scope scope, const std::string& name, Duration offset,
                      Duration half_width) const {
    return FakeClock(Clock(*this, scope, name, offset, half_width));
  }

 private:
  explicit FakeClock(Clock&& clock) : Clock(std::move(clock)) {}
};

// Gives ids, and a watermark below all that are in flight or yet to come. Threads may share one.
class Writer {
 public:
  // The clock must outlive it.
  explicit Writer(const Clock& clock) {
    spanclock_writer* handle = nullptr;
    detail::require(spanclock_writer_open(clock.handle(), &handle));
    handle_.reset(handle);
  }

  // An id above `after`, which holds the watermark back until it is ended.
  [[nodiscard]] Id begin(Time after = {}) const { return begin_span(after).first; }
  [[nodiscard]] std::pair<Id, Span> begin_span(Time after = {}) const {
    spanclock_id id{};
    spanclock_span span{};
    detail::require(spanclock_writer_begin(handle(), detail::to_c(after), &id, &span));
    return {Id(id), detail::from_c(span)};
  }
  // Call it once the event is ahead of any later watermark on its way, or will never be sent.
  void end(const Id& id) const { detail::require(spanclock_writer_end(handle(), id.to_c())); }
  // It never falls, and is certainly past.
  Time watermark() const {
    std::int64_t mark = 0;
    detail::require(spanclock_writer_watermark(handle(), &mark));
    return Time{Duration{mark}};
  }

  spanclock_writer* handle() const noexcept { return handle_.get(); }

 private:
  std::unique_ptr<spanclock_writer, void (*)(spanclock_writer*)> handle_{nullptr,
                                                                         spanclock_writer_close};
};

// Commit waits in bulk. Any thread may push or cancel, and one at a time may take.
class Queue {
 public:
  // The clock must outlive it.
  explicit Queue(const Clock& clock) {
    spanclock_queue* handle = nullptr;
    detail::require(spanclock_queue_open(clock.handle(), &handle));
    handle_.reset(handle);
  }

  void push(Time time, std::uint64_t tag) const {
    detail::require(spanclock_queue_push(handle(), detail::to_c(time), tag));
  }
  // Gives up to `most` tags whose times are certainly past, lowest first, and returns how many. It
  // waits for the first, and returns 0 after the timeout.
  [[nodiscard]] std::size_t take(std::uint64_t* tags, std::size_t most,
                                 detail::Timeout timeout = Duration::max()) const {
    std::size_t count = 0;
    detail::in_time(spanclock_queue_take(handle(), tags, most, timeout.ns, &count));
    return count;
  }
  void cancel(std::uint64_t tag) const { detail::require(spanclock_queue_cancel(handle(), tag)); }
  // For event loops: readable when it is worth calling `take`.
  int fd() const noexcept { return spanclock_queue_fd(handle()); }
  // A `take` that is waiting, and all later pushes and takes, throw SPANCLOCK_ERR_CLOSED.
  void shutdown() const noexcept { spanclock_queue_shutdown(handle()); }

  spanclock_queue* handle() const noexcept { return handle_.get(); }

 private:
  std::unique_ptr<spanclock_queue, void (*)(spanclock_queue*)> handle_{nullptr,
                                                                       spanclock_queue_close};
};

// Asks the servers at every read, and so needs no agent and trusts no local clock.
class RemoteClock {
 public:
  // An agent's configuration file; by default the environment, or else /etc/spanclock/agent.toml.
  // `scope` is as for Clock.
  explicit RemoteClock(const char* config = nullptr, const char* scope = nullptr) {
    spanclock_remote* handle = nullptr;
    std::array<char, 512> reason{};
    const int error =
        spanclock_remote_open_scope(config, scope, &handle, reason.data(), reason.size());
    if (error == SPANCLOCK_ERR_CONFIG) throw std::system_error(SPANCLOCK_ERR_CONFIG, reason.data());
    detail::require(error);
    handle_.reset(handle);
  }
  explicit RemoteClock(const std::string& config) : RemoteClock(config.c_str()) {}

  Span now(detail::Timeout timeout) const {
    spanclock_span span{};
    detail::require(spanclock_remote_now(handle_.get(), timeout.ns, &span));
    return detail::from_c(span);
  }
  Utc now_utc(detail::Timeout timeout) const {
    spanclock_utc utc{};
    detail::require(spanclock_remote_now_utc(handle_.get(), timeout.ns, &utc));
    return detail::from_c(utc);
  }
  Reading read(detail::Timeout timeout) const {
    spanclock_reading reading{};
    detail::require(spanclock_remote_read(handle_.get(), timeout.ns, &reading));
    return detail::from_c(reading);
  }

  // Above this clock's earlier ids, on any thread.
  Id next_id(detail::Timeout timeout) const { return next_token(timeout).id; }
  Token next_token(detail::Timeout timeout) const { return token_above(nullptr, timeout); }
  Token next_token(const std::string& after, detail::Timeout timeout) const {
    return token_above(detail::whole(after, SPANCLOCK_ERR_BAD_TOKEN), timeout);
  }
  // Commit wait. False on a timeout.
  [[nodiscard]] bool wait_past(Time time, detail::Timeout timeout) const {
    return detail::in_time(
        spanclock_remote_wait_past(handle_.get(), detail::to_c(time), timeout.ns));
  }

 private:
  Token token_above(const char* after, detail::Timeout timeout) const {
    spanclock_id id{};
    std::array<char, SPANCLOCK_TOKEN_SIZE> text{};
    detail::require(
        spanclock_remote_next_token(handle_.get(), after, timeout.ns, &id, text.data()));
    return {Id(id), text.data()};
  }

  std::unique_ptr<spanclock_remote, void (*)(spanclock_remote*)> handle_{nullptr,
                                                                         spanclock_remote_close};
};

}  // namespace spanclk

#endif

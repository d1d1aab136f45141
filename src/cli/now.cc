// `now` and `wait`.

#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/text.h"
#include "cli/commands.h"
#include "cli/explanation.h"
#include "os/resolve.h"
#include "page/page.h"

namespace sc::cli {
namespace {

using Steady = std::chrono::steady_clock;

std::string edges_text(const Span& span) {
  return table_text({{"earliest", date_text(span.earliest), std::to_string(to_c(span).earliest_ns)},
                     {"latest", date_text(span.latest), std::to_string(to_c(span).latest_ns)},
                     {"half-width", duration_text(span.half_width())}});
}

ExitCode show(const spanclock_reading& reading, const HostOptions& options) {
  const Span span = span_of(reading.span);
  const std::string cluster = fmt::format("{:016x}", reading.timescale.cluster);
  std::array<char, SPANCLOCK_NAME_SIZE> timescale{};
  spanclock_timescale_to_text(&reading.timescale, timescale.data());
  if (options.json) {
    print_json({{"earliest_ns", reading.span.earliest_ns},
                {"latest_ns", reading.span.latest_ns},
                {"half_width_ns", span.half_width().count()},
                {"scope", options.scope},
                {"cluster", cluster},
                {"era", reading.timescale.era},
                {"timescale", timescale.data()}});
  } else {
    print(edges_text(span));
    say("timescale   {}", timescale.data());
  }
  return ExitCode::ok;
}

ExitCode show(const spanclock_utc& utc, const HostOptions& options) {
  const Span span = span_of({utc.earliest_ns, utc.latest_ns});
  if (options.json) {
    print_json({{"earliest_ns", utc.earliest_ns},
                {"latest_ns", utc.latest_ns},
                {"half_width_ns", span.half_width().count()},
                {"timescale", "utc"}});
  } else {
    print(edges_text(span));
    say("timescale   UTC");
  }
  return ExitCode::ok;
}

// With the cause that `why` would give.
std::string refusal_text(const HostOptions& options, int error) {
  const auto state = inspect_host(options.page, options.scope);
  const std::string text = page_error(options.page, options.scope, error);
  return state && !state->span ? fmt::format("{}: {}", text, explain(*state).text()) : text;
}

ExitCode refuse(int error, std::string_view context) {
  return complain(error == SPANCLOCK_ERR_TIMEOUT ? ExitCode::unavailable : ExitCode::failed,
                  fmt::format("{}: {}", context, spanclock_strerror(error)));
}

ExitCode read_remotely(const NowOptions& options) {
  const auto deadline = Steady::now() + options.timeout;
  limit_look_ups(options.timeout / 2);
  std::array<char, 512> reason{};
  spanclock_remote* opened = nullptr;
  int error = spanclock_remote_open_scope(options.config.c_str(), options.scope.c_str(), &opened,
                                          reason.data(), reason.size());
  if (error == SPANCLOCK_ERR_CONFIG) return complain(ExitCode::bad_input, reason.data());
  if (error != 0) return refuse(error, options.config);
  const std::unique_ptr<spanclock_remote, decltype(&spanclock_remote_close)> remote(
      opened, spanclock_remote_close);
  const int64_t left = std::max<Duration>(deadline - Steady::now(), 0ns).count();
  if (spanclock_utc utc{}; options.utc) {
    error = spanclock_remote_now_utc(remote.get(), left, &utc);
    return error == 0 ? show(utc, options) : refuse(error, "asking the servers");
  }
  spanclock_reading reading{};
  error = spanclock_remote_read(remote.get(), left, &reading);
  return error == 0 ? show(reading, options) : refuse(error, "asking the servers");
}

// At boot, the page's folder comes only with the agent.
Result<ClockHandle> open_patiently(const HostOptions& options, Steady::time_point deadline) {
  const Path folder = absolute(Path(page_path(options.page))).parent_path();
  std::error_code denied;
  while (!exists(folder, denied) && !denied && Steady::now() < deadline)
    std::this_thread::sleep_for(20ms);
  return open_clock(options.page, options.scope);
}

}  // namespace

ExitCode run_now(const NowOptions& options) {
  if (options.remote) return read_remotely(options);
  const auto clock = open_clock(options.page, options.scope);
  if (!clock) return complain(ExitCode::failed, clock.error());
  spanclock_reading reading{};
  spanclock_utc utc{};
  const int error =
      options.utc ? spanclock_now_utc(clock->get(), &utc) : spanclock_read(clock->get(), &reading);
  if (error != 0) return complain(ExitCode::failed, refusal_text(options, error));
  return options.utc ? show(utc, options) : show(reading, options);
}

ExitCode run_wait(const WaitOptions& options) {
  const auto deadline = Steady::now() + options.timeout;
  const auto left = [&] { return std::max<Duration>(deadline - Steady::now(), 0ns).count(); };
  const auto clock = open_patiently(options, deadline);
  if (!clock)
    return complain(left() == 0 ? ExitCode::unavailable : ExitCode::failed, clock.error());
  spanclock_reading reading{};
  int error = spanclock_wait_ready(clock->get(), left());
  if (error == 0 && options.past_ns)
    error = spanclock_wait_past(clock->get(), *options.past_ns, left());
  if (error == 0) error = spanclock_read(clock->get(), &reading);
  if (error == 0 && !options.past_ns && !options.ready)
    error = spanclock_wait_past(clock->get(), reading.span.latest_ns, left());
  if (error == 0) return show(reading, options);
  if (error != SPANCLOCK_ERR_TIMEOUT)
    return complain(ExitCode::failed, refusal_text(options, error));
  const int refusal = spanclock_read(clock->get(), &reading);
  return complain(ExitCode::unavailable, refusal != 0
                                             ? "timed out; " + refusal_text(options, refusal)
                                             : refusal_text(options, error));
}

}  // namespace sc::cli

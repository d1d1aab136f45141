// `now` and `wait`.

#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "platform/os/resolve.h"
#include "platform/page/page.h"
#include "programs/cli/commands.h"
#include "programs/cli/explanation.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

using Steady = std::chrono::steady_clock;

void show(spanclock_span edges, const char* timescale, const HostOptions& options,
          const Json& more) {
  const Span span = span_of(edges);
  Json json{{"earliest_ns", edges.earliest_ns},
            {"latest_ns", edges.latest_ns},
            {"half_width_ns", span.half_width().count()}};
  json.update(more);
  const std::string text =
      table_text({{"earliest", date_text(span.earliest), std::to_string(edges.earliest_ns)},
                  {"latest", date_text(span.latest), std::to_string(edges.latest_ns)},
                  {"half-width", duration_text(span.half_width())}});
  print_either(options.json, json, fmt::format("{}timescale   {}\n", text, timescale));
}

void show(const spanclock_reading& reading, const HostOptions& options) {
  std::array<char, SPANCLOCK_NAME_SIZE> timescale{};
  spanclock_timescale_to_text(&reading.timescale, timescale.data());
  show(reading.span, timescale.data(), options,
       {{"scope", options.scope},
        {"cluster", fmt::format("{:016x}", reading.timescale.cluster)},
        {"era", reading.timescale.era},
        {"timescale", timescale.data()}});
}

void show(const spanclock_utc& utc, const HostOptions& options) {
  show({utc.earliest_ns, utc.latest_ns}, "UTC", options, {{"timescale", "utc"}});
}

// With the cause that `why` would give.
std::string refusal_text(const HostOptions& options, int error) {
  const auto state = inspect_host(options.page, options.scope);
  const std::string text = page_error(options.page, options.scope, error);
  return state && !state->span ? fmt::format("{}: {}", text, explain(*state).text()) : text;
}

void stop_on(int error, std::string_view context) {
  if (error == SPANCLOCK_OK) return;
  stop(error == SPANCLOCK_ERR_TIMEOUT ? ExitCode::unavailable : ExitCode::failed, "{}: {}", context,
       spanclock_strerror(error));
}

void read_remotely(const NowOptions& options) {
  const auto deadline = Steady::now() + options.timeout;
  limit_look_ups(options.timeout / 2);
  std::array<char, 512> reason{};
  spanclock_remote* opened = nullptr;
  const char* config = options.config.empty() ? nullptr : options.config.c_str();
  const int error = spanclock_remote_open_scope(config, options.scope.c_str(), &opened,
                                                reason.data(), reason.size());
  if (error == SPANCLOCK_ERR_CONFIG) throw Stop(ExitCode::bad_input, reason.data());
  stop_on(error, "opening the remote clock");
  const std::unique_ptr<spanclock_remote, decltype(&spanclock_remote_close)> remote(
      opened, spanclock_remote_close);
  const int64_t left = std::max<Duration>(deadline - Steady::now(), 0ns).count();
  spanclock_reading reading{};
  spanclock_utc utc{};
  stop_on(options.utc ? spanclock_remote_now_utc(remote.get(), left, &utc)
                      : spanclock_remote_read(remote.get(), left, &reading),
          "asking the servers");
  options.utc ? show(utc, options) : show(reading, options);
}

// At boot, the page's folder comes only with the agent.
ClockHandle open_patiently(const HostOptions& options, Steady::time_point deadline) {
  const Path folder = absolute(Path(page_path(options.page))).parent_path();
  std::error_code denied;
  while (!exists(folder, denied) && !denied && Steady::now() < deadline)
    std::this_thread::sleep_for(20ms);
  return or_stop(open_clock(options.page, options.scope),
                 Steady::now() < deadline ? ExitCode::failed : ExitCode::unavailable);
}

}  // namespace

void run_now(const NowOptions& options) {
  if (options.remote) {
    read_remotely(options);
    return;
  }
  const ClockHandle clock = or_stop(open_clock(options.page, options.scope));
  spanclock_reading reading{};
  spanclock_utc utc{};
  const int error =
      options.utc ? spanclock_now_utc(clock.get(), &utc) : spanclock_read(clock.get(), &reading);
  if (error != 0) throw Stop(ExitCode::failed, refusal_text(options, error));
  options.utc ? show(utc, options) : show(reading, options);
}

void run_wait(const WaitOptions& options) {
  const auto deadline = Steady::now() + options.timeout;
  const auto left = [&] { return std::max<Duration>(deadline - Steady::now(), 0ns).count(); };
  const auto clock = open_patiently(options, deadline);
  spanclock_reading reading{};
  int error = spanclock_wait_ready(clock.get(), left());
  if (error == 0 && options.past_ns)
    error = spanclock_wait_past(clock.get(), *options.past_ns, left());
  if (error == 0) error = spanclock_read(clock.get(), &reading);
  if (error == 0 && !options.past_ns && !options.ready)
    error = spanclock_wait_past(clock.get(), reading.span.latest_ns, left());
  if (error == SPANCLOCK_ERR_TIMEOUT) {
    const int refusal = spanclock_read(clock.get(), &reading);
    throw Stop(ExitCode::unavailable, refusal != 0 ? "timed out; " + refusal_text(options, refusal)
                                                   : refusal_text(options, error));
  }
  if (error != 0) throw Stop(ExitCode::failed, refusal_text(options, error));
  show(reading, options);
}

}  // namespace sc::cli

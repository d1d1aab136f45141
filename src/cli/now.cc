// `now` and `wait`.

#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/text.h"
#include "cli/commands.h"
#include "cli/host.h"
#include "page/page.h"

namespace sc::cli {
namespace {

using Steady = std::chrono::steady_clock;

ExitCode show(const Span& span, bool json) {
  const int64_t earliest = span.earliest.time_since_epoch().count();
  const int64_t latest = span.latest.time_since_epoch().count();
  if (json) {
    print_json({{"earliest_ns", earliest},
                {"latest_ns", latest},
                {"half_width_ns", span.half_width().count()}});
  } else {
    print(table_text({{"earliest", date_text(span.earliest), std::to_string(earliest)},
                      {"latest", date_text(span.latest), std::to_string(latest)},
                      {"half-width", duration_text(span.half_width())}}));
  }
  return ExitCode::ok;
}

ExitCode refuse(int error, std::string_view context) {
  return complain(error == SPANCLOCK_ERR_TIMEOUT ? ExitCode::unavailable : ExitCode::failed,
                  fmt::format("{}: {}", context, spanclock_strerror(error)));
}

ExitCode read_remotely(const NowOptions& options) {
  std::array<char, 512> reason{};
  spanclock_remote* opened = nullptr;
  int error = spanclock_remote_open(options.config.c_str(), &opened, reason.data(), reason.size());
  if (error == SPANCLOCK_ERR_CONFIG) return complain(ExitCode::bad_input, reason.data());
  if (error != 0) return refuse(error, options.config);
  const std::unique_ptr<spanclock_remote, decltype(&spanclock_remote_close)> remote(
      opened, spanclock_remote_close);
  spanclock_span span{};
  error = spanclock_remote_now(remote.get(), options.timeout.count(), &span);
  return error == 0 ? show(span_of(span), options.json) : refuse(error, "asking the servers");
}

// At boot, the page's folder comes only with the agent.
Result<ClockHandle> open_patiently(const std::string& page, Steady::time_point deadline) {
  const Path folder = absolute(Path(page_path(page))).parent_path();
  std::error_code denied;
  while (!exists(folder, denied) && !denied && Steady::now() < deadline)
    std::this_thread::sleep_for(20ms);
  return open_clock(page);
}

}  // namespace

ExitCode run_now(const NowOptions& options) {
  if (options.remote) return read_remotely(options);
  const auto span = read_span(options.page);
  return span ? show(*span, options.json) : complain(ExitCode::failed, span.error());
}

ExitCode run_wait(const WaitOptions& options) {
  const auto deadline = Steady::now() + options.timeout;
  const auto left = [&] { return std::max<Duration>(deadline - Steady::now(), 0ns).count(); };
  const auto clock = open_patiently(options.page, deadline);
  if (!clock)
    return complain(left() == 0 ? ExitCode::unavailable : ExitCode::failed, clock.error());
  spanclock_span span{};
  int error = spanclock_wait_ready(clock->get(), left());
  if (error == 0 && options.past_ns)
    error = spanclock_wait_past(clock->get(), *options.past_ns, left());
  if (error == 0) error = spanclock_now(clock->get(), &span);
  if (error == 0 && !options.past_ns && !options.ready)
    error = spanclock_wait_past(clock->get(), span.latest_ns, left());
  if (error == 0) return show(span_of(span), options.json);
  if (const auto read = read_span(options.page); !read && error == SPANCLOCK_ERR_TIMEOUT) {
    return complain(ExitCode::unavailable, "timed out; " + read.error());
  }
  return refuse(error, page_path(options.page));
}

}  // namespace sc::cli

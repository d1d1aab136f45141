#include "programs/server_daemon/reporter.h"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "platform/clock/machine.h"
#include "platform/os/log.h"

namespace sc {
namespace {

struct LogEntry {
  const char* name;
  std::optional<Level> level;  // none: too frequent for the log
};

LogEntry log_entry_for(Event::Kind kind) {
  switch (kind) {
    case Event::Kind::elected:
      return {"elected", Level::info};
    case Event::Kind::stepped_down:
      return {"stepped_down", Level::warning};
    case Event::Kind::frame_proposed:
      return {"frame_proposed"};
    case Event::Kind::frame_committed:
      return {"frame_committed"};
    case Event::Kind::scope_probed:
      return {"scope_probed"};
    case Event::Kind::scope_claimed:
      return {"scope_claimed"};
    case Event::Kind::scope_committed:
      return {"scope_committed"};
    case Event::Kind::alarm:
      return {"alarm", Level::error};
    case Event::Kind::notice:
      break;
  }
  return {"notice", Level::info};
}

std::string sentence_of(const Event& event) {
  const std::string detail = event.text.empty() ? "" : ": " + event.text;
  if (event.kind == Event::Kind::elected) {
    return fmt::format("steering in epoch {}{}", event.epoch, detail);
  }
  if (event.kind == Event::Kind::stepped_down) {
    return fmt::format("stepped down from epoch {}{}", event.epoch, detail);
  }
  return event.text;
}

// With the machine's own clocks, whatever the server runs on.
std::string json_line(const std::string& server, const Event& event) {
  nlohmann::ordered_json object{{"raw_ns", system_clock(CLOCK_MONOTONIC_RAW).count()},
                                {"monotonic_ns", system_clock(CLOCK_MONOTONIC).count()},
                                {"server", server},
                                {"kind", log_entry_for(event.kind).name},
                                {"epoch", event.epoch},
                                {"sequence", event.sequence},
                                {"text", event.text}};
  if (event.scope.id != 0)
    object[event.scope.scope == Scope::site ? "site_id" : "region_id"] = event.scope.id;
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace

Result<> Reporter::append_events_to(const Path& file) {
  events_ = Fd(open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!events_) return fail("can't open {}: {}", file.native(), last_error());
  return {};
}

void Reporter::report(std::span<const Event> events) {
  std::string json;
  for (const Event& event : events) {
    if (const auto level = log_entry_for(event.kind).level) write_log(*level, sentence_of(event));
    if (events_) json += json_line(server_, event);
  }
  if (!json.empty() && write(events_.get(), json.data(), json.size()) != std::ssize(json)) {
    write_log(Level::error, "the events file took no more; events are no longer recorded");
    events_ = Fd();
  }
}

}  // namespace sc

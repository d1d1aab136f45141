#include "run/event_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace sc::lab {
namespace {

// In the order of Event::Kind.
constexpr std::array<std::string_view, 9> kKinds{
    "elected", "stepped_down", "frame_proposed", "frame_committed", "notice",
    "alarm",   "scope_probed", "scope_claimed",  "scope_committed"};

}  // namespace

Result<EventLog> EventLog::open(const Testbed& testbed) {
  Fd file{::open(testbed.events().c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) return fail("can't open {}: {}", testbed.events().string(), last_error());
  return EventLog(testbed, std::move(file));
}

std::vector<LoggedEvent> EventLog::read() {
  std::array<char, 4096> block{};
  for (ssize_t size = 0; (size = ::read(file_.get(), block.data(), block.size())) > 0;) {
    unfinished_.append(block.data(), size);
  }
  std::vector<LoggedEvent> events;
  size_t begin = 0;
  for (size_t end = 0; (end = unfinished_.find('\n', begin)) != std::string::npos;
       begin = end + 1) {
    if (auto logged = parse(std::string_view{unfinished_}.substr(begin, end - begin))) {
      follow_office(*logged);
      events.push_back(std::move(*logged));
    } else {
      ++unreadable_;
    }
  }
  unfinished_.erase(0, begin);
  return events;
}

std::optional<LoggedEvent> EventLog::parse(std::string_view line) const {
  try {
    const auto json = nlohmann::json::parse(line);
    const auto server = testbed_->server_named(json.at("server").get<std::string>());
    const auto* kind = std::ranges::find(kKinds, json.at("kind").get<std::string>());
    if (!server || kind == kKinds.end()) return std::nullopt;
    ScopeKey scope;
    if (json.contains("site_id")) scope = {Scope::site, json.at("site_id")};
    if (json.contains("region_id")) scope = {Scope::region, json.at("region_id")};
    return LoggedEvent{*server,
                       Duration{json.at("raw_ns").get<int64_t>()},
                       {static_cast<Event::Kind>(kind - kKinds.begin()), json.at("epoch"),
                        json.at("sequence"), json.at("text"), scope}};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void EventLog::follow_office(const LoggedEvent& logged) {
  const Event& event = logged.event;
  if (event.kind == Event::Kind::elected && event.epoch >= epoch_) {
    steerer_ = logged.server;
    epoch_ = event.epoch;
  }
  if (event.kind == Event::Kind::stepped_down) on_kill(logged.server);
}

void EventLog::on_kill(NodeId server) {
  if (steerer_ == server) steerer_.reset();
}

}  // namespace sc::lab

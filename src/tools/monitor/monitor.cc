#include "tools/monitor/monitor.h"

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "tools/admin/client.h"
#include "tools/admin/hosts.h"
#include "tools/admin/text.h"
#include "tools/chart/chart.h"
#include "tools/monitor/census_thread.h"
#include "tools/monitor/exposition.h"
#include "tools/monitor/history.h"
#include "tools/monitor/http.h"
#include "tools/monitor/server_metrics.h"
#include "tools/monitor/shared_reply.h"
#include "tools/monitor/status_page.h"

namespace sc {

namespace {

using Steady = std::chrono::steady_clock;

constexpr Duration kStuckAfter = 3s;
// However many watch, this server surveys the cluster no more often than this.
constexpr Duration kSurveyEvery = 200ms;
constexpr Duration kSurveyTimeout = 1500ms;
constexpr Duration kCensusTimeout = 3s;
constexpr Duration kWatchedFor = 10s;

struct Published {
  ServerSnapshot snapshot;
  Steady::time_point at = Steady::now();

  Duration age() const { return Steady::now() - at; }
};

Result<> health(const Published& published) {
  if (published.age() < kStuckAfter) return {};
  return fail("the control thread has been stuck for {}", duration_text(published.age()));
}

Result<> readiness(const Published& published) {
  const ServerStatus& status = published.snapshot.status;
  TRY(health(published));
  if (status.standing == Standing::removed) return fail("removed from the cluster");
  if (status.wait) return fail("{}. Remedy: {}", status.wait->why, status.wait->remedy);
  if (status.standing == Standing::catching_up) return fail("catching up");
  if (!status.span) return fail("no time to give yet");
  if (status.steerer == 0) return fail("no steerer is in office");
  return {};
}

class HttpMonitor final : public Monitor {
 public:
  explicit HttpMonitor(ServerSnapshot first)
      : published_(std::make_shared<const Published>(Published{std::move(first)})) {}

  void publish(ServerSnapshot snapshot) override {
    auto fresh = std::make_shared<const Published>(Published{std::move(snapshot)});
    const std::lock_guard lock(published_mutex_);
    history_.add(fresh->snapshot, fresh->at.time_since_epoch());
    published_.swap(fresh);
  }

  Result<> listen(const Address& address) {
    return HttpServer::start(address, routes()).map([this](auto http) { http_ = std::move(http); });
  }

 private:
  std::shared_ptr<const Published> published() const {
    const std::lock_guard lock(published_mutex_);
    return published_;
  }

  HttpRoutes routes() {
    const auto fixed = [](std::string_view text, const char* type) {
      return [=] { return HttpReply{200, std::string(text), type}; };
    };
    return {{"/", fixed(status_page_html(), "text/html; charset=utf-8")},
            {"/chart.js", fixed(chart_script(), "text/javascript; charset=utf-8")},
            {"/page.js", fixed(status_page_script(), "text/javascript; charset=utf-8")},
            {"/healthz", [this] { return verdict_reply(health(*published())); }},
            {"/readyz", [this] { return verdict_reply(readiness(*published())); }},
            {"/metrics", [this] { return metrics(); }},
            {"/history.json", [this] { return history(); }},
            {"/status.json", [this] { return cluster_status(); }}};
  }

  HttpReply metrics() const {
    const auto latest = published();
    const ServerSnapshot& own = latest->snapshot;
    const auto census = own.status.standing == Standing::steering ? census_.latest() : nullptr;
    return {200, server_metrics(own, latest->age(), census.get()), kExpositionType};
  }

  // The steerer takes one for the whole cluster's metrics, and any server for its page.
  std::optional<CensusTarget> census_target() const {
    const auto latest = published();
    const ServerSnapshot& own = latest->snapshot;
    const bool wanted =
        own.status.standing == Standing::steering || Steady::now() < watched_until_.load();
    if (!wanted || !own.roster) return std::nullopt;
    return CensusTarget::of(*own.roster, own.admin, kCensusTimeout);
  }

  HttpReply history() const {
    std::unique_lock lock(published_mutex_);
    const WidthHistory copy = history_;  // the control thread must not wait for the JSON
    lock.unlock();
    return {200, json_text(copy.json(Steady::now().time_since_epoch())), "application/json"};
  }

  HttpReply cluster_status() {
    watched_until_ = Steady::now() + kWatchedFor;
    return surveyed_.get([this] { return survey(); });
  }

  HttpReply survey() const {
    const auto latest = published();
    const ServerSnapshot& own = latest->snapshot;
    AdminClient client({own.admin, {own.self.address}, own.roster ? *own.roster : Roster{}});
    const AdminResult view = client.run(Look{}, kSurveyTimeout);
    if (!view) return {503, view.error().text + "\n"};
    auto census = census_.latest();
    if (!census) {
      auto taken = take_census(sc::census_target(*view, client, kCensusTimeout));
      if (!taken) return {503, taken.error() + "\n"};
      census = std::make_shared<const Census>(std::move(*taken));
    }
    Json json = status_json(*view, *census);
    json["seen_from"] = own.self.name;
    return {200, json_text(json), "application/json"};
  }

  mutable std::mutex published_mutex_;
  std::shared_ptr<const Published> published_;
  WidthHistory history_;
  SharedReply surveyed_{kSurveyEvery, kSurveyTimeout + kCensusTimeout};
  std::atomic<Steady::time_point> watched_until_;
  CensusThread census_{[this] { return census_target(); }};
  std::unique_ptr<HttpServer> http_;  // last, so that its threads end first
};

}  // namespace

Result<std::unique_ptr<Monitor>> Monitor::start(const Address& listen, ServerSnapshot first) {
  // A running server calls this again while the port is taken, and must outlive a lack of threads.
  try {
    auto monitor = std::make_unique<HttpMonitor>(std::move(first));
    TRY(monitor->listen(listen));
    return monitor;
  } catch (const std::system_error& error) {
    return fail("can't serve HTTP on {}: {}", listen.text(), error.what());
  }
}

}  // namespace sc

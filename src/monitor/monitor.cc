#include "monitor/monitor.h"

#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/client.h"
#include "admin/status_json.h"
#include "admin/text.h"
#include "chart/chart.h"
#include "monitor/exposition.h"
#include "monitor/history.h"
#include "monitor/http.h"
#include "monitor/server_metrics.h"
#include "monitor/status_page.h"

namespace sc {

namespace {

using Steady = std::chrono::steady_clock;

constexpr Duration kStuckAfter = 3s;
// However many watch, this server surveys the cluster no more often than this.
constexpr Duration kSurveyEvery = 200ms;
constexpr Duration kSurveyTimeout = 1500ms;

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
  if (auto alive = health(published); !alive) return alive;
  if (status.standing == Standing::removed) return fail("removed from the cluster");
  if (status.wait) return fail("{}. Remedy: {}", status.wait->why, status.wait->remedy);
  if (status.standing == Standing::catching_up) return fail("catching up");
  if (!status.span) return fail("no time to give yet");
  if (status.steerer == 0) return fail("no steerer is in office");
  return {};
}

}  // namespace

class Monitor::Parts {
 public:
  void publish(ServerSnapshot snapshot) {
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
    return {200, server_metrics(latest->snapshot, latest->age()), kExpositionType};
  }

  HttpReply history() const {
    std::unique_lock lock(published_mutex_);
    const WidthHistory copy = history_;  // the control thread must not wait for the JSON
    lock.unlock();
    return {200, json_text(copy.json(Steady::now().time_since_epoch())), "application/json"};
  }

  // Watchers that come during a survey get the one before, so that they hold up no health check.
  HttpReply cluster_status() {
    std::unique_lock lock(survey_mutex_);
    if (!surveying_ && Steady::now() - surveyed_at_ >= kSurveyEvery) {
      surveying_ = true;
      lock.unlock();
      HttpReply fresh = survey();
      lock.lock();
      surveying_ = false;
      surveyed_at_ = Steady::now();
      surveyed_ = std::move(fresh);
    } else if (Steady::now() - surveyed_at_ > 2 * kSurveyTimeout) {
      return {503, "the first survey is under way; ask again\n"};
    }
    return surveyed_;
  }

  HttpReply survey() const {
    const auto latest = published();
    const ServerSnapshot& own = latest->snapshot;
    AdminClient client({own.admin, {own.self.address}, own.roster ? *own.roster : Roster{}});
    const AdminResult view = client.run(Look{}, kSurveyTimeout);
    if (!view) return {503, view.error().text + "\n"};
    Json json = status_json(*view);
    json["seen_from"] = own.self.name;
    return {200, json_text(json), "application/json"};
  }

  mutable std::mutex published_mutex_;
  std::shared_ptr<const Published> published_;
  WidthHistory history_;
  std::mutex survey_mutex_;
  bool surveying_ = false;
  Steady::time_point surveyed_at_;
  HttpReply surveyed_;
  std::unique_ptr<HttpServer> http_;  // last, so that its threads end first
};

Result<std::unique_ptr<Monitor>> Monitor::start(const Address& listen, ServerSnapshot first) {
  auto parts = std::make_unique<Parts>();
  parts->publish(std::move(first));
  if (auto listening = parts->listen(listen); !listening) return tl::unexpected(listening.error());
  return std::unique_ptr<Monitor>(new Monitor(std::move(parts)));
}

Monitor::Monitor(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Monitor::~Monitor() = default;

void Monitor::publish(ServerSnapshot snapshot) { parts_->publish(std::move(snapshot)); }

}  // namespace sc

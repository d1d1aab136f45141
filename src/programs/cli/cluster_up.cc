#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "programs/cli/host.h"
#include "programs/cli/status_text.h"
#include "programs/cli/supervisor.h"
#include "tools/admin/client.h"
#include "tools/admin/scopes.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

using Steady = std::chrono::steady_clock;
using Processes = std::vector<const Supervisor::Process*>;

constexpr Duration kLookFor = 1s;  // a signal is noticed only between looks
constexpr Duration kPause = 20ms;
constexpr Duration kExplainAfter = 5s;

Json nodes_json(const Processes& processes, const char* store) {
  Json nodes = Json::array();
  for (const auto* process : processes) {
    const LocalNode& node = process->node;
    nodes.push_back({{"name", node.name},
                     {"site", node.site},
                     {"pid", process->child.pid()},
                     {"argv", node.argv},
                     {store, node.store},
                     {"log", process->log}});
  }
  return nodes;
}

// From stopped to ready.
class Launch {
 public:
  Launch(const LocalCluster& cluster, Supervisor& supervisor, Duration timeout, LastStop last_stop)
      : cluster_(cluster),
        supervisor_(supervisor),
        last_stop_(last_stop),
        deadline_(began_ + timeout) {}

  // `word` is what the folder shows of the time before.
  void run(Word word) {
    start_servers();
    await([&] { return steering(); });
    dismiss_former_members();
    or_stop(cluster_.reseed(view_.roster.members));
    if (exists(cluster_.unfounded_mark())) {
      if (view_.era().id == 0) word = Word::never_ran;  // the first start was cut short
      await([&] { return achieved(Found{}); });
      std::filesystem::remove(cluster_.unfounded_mark());
      or_stop(sync_folder(cluster_.layout().folder()));
    }
    if (word == Word::hosts_gone) await([&] { return time_restarted(); });
    await([&] { return scopes_steered(word); });
    if (word == Word::hosts_gone) await([&] { return time_is_past(last_stop_.above_reads); });
    for (const LocalNode& host : cluster_.hosts()) hosts_.push_back(start(host));
    await([&] { return serving(); });
    await([&] { return reading(); });
    or_stop(write_manifest());
  }

  void announce() const {
    const Layout& layout = cluster_.layout();
    say("ready: {} server(s) and {} host(s), listed in {}", servers_.size(), hosts_.size(),
        (layout.folder() / "cluster.json").native());
    note(fmt::format("  spanclock status --config {}", shell_word(layout.admin_config().native())));
    if (!hosts_.empty())
      note(fmt::format("  spanclock now --page {}", hosts_[0]->node.store.native()));
    note(fmt::format("  {}\nStop it with Ctrl-C.", page_url(view_.roster.members.back())));
  }

 private:
  static std::string page_url(const Member& member) {
    return fmt::format("http://{}/", member.address.control().control().text());
  }

  const Supervisor::Process* start(const LocalNode& node) {
    return or_stop(supervisor_.start(node, cluster_.log_file(node.name)));
  }

  void start_servers() {
    const std::vector<Member> servers = or_stop(cluster_.members());
    client_ = AdminClient({or_stop(load_admin_keys(cluster_.layout().admin_keys())),
                           mapped(servers, &Member::address)});
    for (const Member& server : servers) servers_.push_back(start(cluster_.server(server)));
  }

  // The last run may have ended in the middle of a change.
  void dismiss_former_members() {
    std::erase_if(servers_, [&](const auto* process) {
      const bool former = view_.roster.find(id_of(process->node.name)) == nullptr;
      if (former) supervisor_.dismiss(process);
      return former;
    });
  }

  // `reached` says what is still missing, if anything is.
  void await(const std::function<Result<>()>& reached) {
    for (Duration pause = 0ns;; pause = kPause) {
      const auto ended = supervisor_.wait(pause);
      if (supervisor_.interrupted()) throw Stop(ExitCode::ok);
      if (!ended.empty()) throw Stop(ExitCode::failed, ended.front());
      const Result<> state = reached();
      if (state) return;
      if (Steady::now() > deadline_) stop(ExitCode::failed, "not ready in time: {}", state.error());
      if (Steady::now() > began_ + kExplainAfter && !std::exchange(explained_, true)) {
        note(fmt::format("still starting: {}", state.error()));
      }
    }
  }

  Result<> steering() {
    const AdminResult view = client_.run(Look{}, kLookFor);
    if (!view) return tl::unexpected(view.error().text);
    view_ = *view;
    if (view_.steerer() == nullptr) return fail("no steerer yet{}", waits_text(view_));
    return {};
  }

  // The nodes share one wall clock. Only if that may have gone back must the new era lead it.
  Word word_for_era() const {
    return last_stop_.latest ? Word::hosts_gone_no_backups : Word::hosts_gone_undated;
  }

  Result<> time_restarted() {
    TRY(steering());
    const auto readable = [&](const SiteSummary& site) {
      return site.serving > 0 && site.half_width <= view_.roster.settings.refuse;
    };
    if (std::ranges::any_of(summarize_sites(view_), readable)) return {};
    return achieved(Recover{word_for_era()});
  }

  // The era begins at the date, and nobody has vouched that the wall clock didn't go back a little.
  Result<> time_is_past(ClusterTime time) {
    TRY(steering());
    for (const auto& [server, status] : view_.statuses) {
      if (view_.serves(server) && status.span->earliest > time) return {};
    }
    return fail("the time has yet to pass the last run's{}", waits_text(view_));
  }

  Result<> scopes_steered(Word word) {
    if (word == Word::none) return {};
    TRY(steering());
    for (const OwnScope& scope : own_scopes(view_)) {
      if (!scope.steered)
        return fail("the scope of {} has no time yet{}", scope.title(), waits_text(view_));
    }
    return {};
  }

  Result<> achieved(const Goal& goal) {
    const AdminResult result = client_.run(goal, kLookFor);
    return result ? Result<>{} : tl::unexpected(result.error().text);
  }

  Result<> serving() {
    TRY(steering());
    for (const auto* server : servers_) {
      if (view_.serves(id_of(server->node.name))) continue;
      return fail("{} gives no time yet{}", server->node.name, waits_text(view_));
    }
    return {};
  }

  // A page from the last run may still be readable, so that alone doesn't show a working agent.
  Result<> reading() {
    for (; hosts_reading_ < hosts_.size(); ++hosts_reading_) {
      const LocalNode& host = hosts_[hosts_reading_]->node;
      const auto state = inspect_host(host.store);
      auto good = state.and_then([](const HostState& s) { return s.health(kLargestDuration); });
      if (good && state->age > Steady::now() - began_) good = fail("its agent has not synced yet");
      if (!good) return fail("{}: {}", host.name, good.error());
    }
    return {};
  }

  Result<> write_manifest() const {
    const Layout& layout = cluster_.layout();
    Json servers = nodes_json(servers_, "data_dir");
    for (Json& server : servers) {
      server["status_page"] =
          page_url(*view_.roster.find(id_of(server["name"].get<std::string>())));
    }
    const Json manifest{{"admin_config", layout.admin_config()},
                        {"runtime_dir", cluster_.runtime_dir()},
                        {"unmasked_sites", view_.roster.settings.unmasked_sites},
                        {"servers", servers},
                        {"hosts", nodes_json(hosts_, "page")}};
    return replace_file(layout.folder() / "cluster.json", as_bytes(manifest.dump(2) + '\n'),
                        Sync::none);
  }

  const LocalCluster& cluster_;
  Supervisor& supervisor_;
  LastStop last_stop_;
  Steady::time_point began_ = Steady::now();
  Steady::time_point deadline_;
  bool explained_ = false;
  AdminClient client_{{}};
  ClusterView view_;
  Processes servers_;
  Processes hosts_;
  size_t hosts_reading_ = 0;
};

Fd claim(const Path& folder) {
  or_stop(make_folder(folder));
  auto lock = lock_file(folder / "lock");
  if (!lock) stop(ExitCode::failed, "{}; is this cluster up already?", lock.error());
  return std::move(*lock);
}

void shut_down(const LocalCluster& cluster, Supervisor& supervisor) {
  supervisor.stop_all();
  if (const auto ended = cluster.end_reads(); !ended)
    warn(fmt::format("programs may still read the time: {}", ended.error()));
}

}  // namespace

void run_cluster_up(const ClusterUpOptions& options) {
  std::vector<Fd> locks;  // held until the last node has stopped
  Supervisor supervisor;
  const Layout layout(options.dir);
  locks.push_back(claim(layout.folder()));
  const bool used = LocalCluster::found_in(layout);
  const LocalCluster cluster =
      or_stop(used ? LocalCluster::load(layout)
                   : LocalCluster::create(layout, reshaped({}, options),
                                          options.feature_level.value_or(kFoundingLevel)));
  if (reshaped(cluster.shape(), options) != cluster.shape()) {
    warn(fmt::format("{} holds a cluster of another shape, which goes on as it is",
                     layout.folder().native()));
  }
  // A copy of the folder shares the runtime folder, so that has a lock too.
  locks.push_back(claim(cluster.runtime_dir()));
  or_stop(cluster.prepare());
  // The old file names processes that are gone.
  std::filesystem::remove(layout.folder() / "cluster.json");
  Launch launch(cluster, supervisor, options.timeout, or_stop(cluster.resume_reads()));
  const Word word = used ? Word::hosts_gone : Word::never_ran;
  try {
    launch.run(cluster.any_host_reads() ? Word::none : word);
  } catch (const Stop&) {
    shut_down(cluster, supervisor);
    throw;
  }
  launch.announce();
  while (!supervisor.interrupted()) {
    for (const std::string& ending : supervisor.wait(std::nullopt)) note(ending);
  }
  shut_down(cluster, supervisor);
}

}  // namespace sc::cli

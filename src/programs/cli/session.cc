#include "programs/cli/session.h"

#include <fmt/format.h>

#include "common/base/vectors.h"
#include "platform/config/suggest.h"
#include "platform/config/table.h"
#include "platform/os/resolve.h"

namespace sc::cli {
namespace {

constexpr int64_t kSeenVersion = 2;
constexpr uint64_t kSomeEra = 1;  // no id is lower

Path seen_file(const Path& config) { return config.native() + ".seen"; }

std::string cluster_text(ClusterId cluster) { return fmt::format("{:016x}", cluster); }

}  // namespace

Session::Session(const AdminOptions& options)
    : config_(weakly_canonical(Path(options.config))), timeout_(options.timeout) {
  restart_timeout();
  limit_look_ups(options.timeout / 2);
  client_ = AdminClient(or_reject(load_admin_target(options.config, [&](ClusterId cluster) {
    seen_ = load_seen(options.config, cluster);
    std::vector<Address> addresses;
    for (const std::string& text : seen_.addresses) {
      if (const auto address = Address::parse(text)) addresses.push_back(*address);
    }
    return addresses;
  })));
}

// It is only a cache, so one that is missing, damaged or another cluster's counts as empty.
Session::Seen Session::load_seen(const Path& config, ClusterId cluster) {
  const auto table = Table::load(seen_file(config));
  const auto version = table ? table->integer("version", 1, kSeenVersion) : std::nullopt;
  if (!version || table->text("cluster") != cluster_text(cluster)) return {};
  const auto set_of = [&](std::string_view key) {
    const auto texts = table->texts(key).value_or(std::vector<std::string>{});
    return std::set(texts.begin(), texts.end());
  };
  Seen seen{set_of("names"), set_of("addresses")};
  if (version == 1) {
    seen.era = table->flag("era").value_or(false) ? kSomeEra : 0;
  } else {
    seen.era = table->integer("era", 0, std::numeric_limits<int64_t>::max()).value_or(0);
  }
  return seen;
}

void Session::remember(const std::vector<Member>& members, uint64_t era) {
  Seen seen{.names = seen_.names, .era = std::max(seen_.era, era)};
  for (const Member& member : members) {
    seen.names.insert(member.name);
    seen.addresses.insert({member.address.text(), member.wan_address.text()});
  }
  if (seen == seen_) return;
  seen_ = std::move(seen);
  const auto only_writer = lock_file(config_);
  if (!only_writer) return;
  Seen stored = load_seen(config_, cluster());
  seen_.names.merge(stored.names);
  seen_.era = std::max(seen_.era, stored.era);
  const std::string text = fmt::format(
      "# The servers that `spanclock` has seen. It is a cache, and may be deleted.\n"
      "version = {}\ncluster = \"{}\"\nnames = {}\naddresses = {}\nera = {}\n",
      kSeenVersion, cluster_text(cluster()), toml_list({seen_.names.begin(), seen_.names.end()}),
      toml_list({seen_.addresses.begin(), seen_.addresses.end()}), seen_.era);
  std::ignore = replace_file(seen_file(config_), as_bytes(text), Sync::none);
}

AdminResult Session::run(Goal goal) {
  const bool founds = std::holds_alternative<Found>(goal);
  AdminResult view = client_.run(
      std::move(goal), std::max<Duration>(deadline_ - std::chrono::steady_clock::now(), 0ns));
  // A view with no steerer may rest on an old roster, which must not displace a newer one.
  if (view && (view->steerer() != nullptr || seen_.addresses.empty())) {
    remember(view->roster.members, std::max(view->era().id, founds ? kSomeEra : 0));
  } else if (view) {
    for (const Member& member : view->roster.members) seen_.names.insert(member.name);
  }
  return view;
}

ClusterView Session::achieve(Goal goal) {
  const AdminResult view = run(std::move(goal));
  if (!view) throw Stop(exit_code_of(view.error()), view.error().text);
  return *view;
}

ExitCode exit_code_of(const AdminError& error) {
  return error.kind == AdminError::Kind::refused ? ExitCode::failed : ExitCode::unavailable;
}

std::string no_such_server(const std::string& name, const Roster& roster) {
  return fmt::format("no server is named '{}'; {}", name,
                     suggest(name, mapped(roster.members, &Member::name)));
}

}  // namespace sc::cli

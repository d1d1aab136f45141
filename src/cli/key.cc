#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/fields.h"
#include "cli/key_check.h"
#include "config/layout.h"

namespace sc::cli {
namespace {

struct KeyFile {
  Path path;
  Result<KeyRing> ring;
};

std::vector<KeyFile> key_files(const Layout& layout) {
  const auto of_server = [](const Path& file) {
    return KeyFile{file, load_server_keys(file).map(&ServerKeys::server)};
  };
  std::vector<KeyFile> files{
      of_server(layout.cluster_keys()),
      {layout.admin_keys(), load_admin_keys(layout.admin_keys()).map(&AdminKeys::ring)}};
  for (const Path& file : files_below(layout.folder() / "servers", "server.keys")) {
    files.push_back(of_server(file));
  }
  for (const Path& file : files_below(layout.folder() / "hosts", "host.keys")) {
    files.push_back({file, load_host_keys(file).map(&HostKeys::ring)});
  }
  return files;
}

void list(const Layout& layout, bool json) {
  Json entries = Json::array();
  std::vector<Row> rows{{"FILE", "SENDS WITH", "ACCEPTS"}};
  for (const auto& [path, ring] : key_files(layout)) {
    if (!ring) {
      warn(ring.error());
      continue;
    }
    std::set<uint32_t> accepts;
    for (const Key& key : *ring) accepts.insert(key.generation);
    entries.push_back(
        {{"file", path}, {"sends_with", ring->front().generation}, {"accepts", accepts}});
    rows.push_back({path.lexically_relative(layout.folder()),
                    std::to_string(ring->front().generation),
                    fmt::format("{}", fmt::join(accepts, ", "))});
  }
  if (json) {
    print_json({{"files", entries}});
  } else {
    print(table_text(rows));
  }
}

Result<> issue(const Layout& layout, const std::string& name, const std::string& site) {
  if (auto named = check_name(name).and_then([&] { return check_name(site); }); !named)
    return named;
  if (exists(layout.host_keys(name))) {
    return fail("{} exists already; choose another name", layout.host_keys(name).native());
  }
  return servers_in(layout).and_then([&](const std::vector<Member>& members) {
    // The layout names the folder after the site, so the seeds are chosen here.
    return lay_out_site(layout, name, members, {.adjust_agent = [&](AgentConfig& config) {
                          config.site = site;
                          config.seeds = seeds_for(site, members, host_names_in(layout));
                        }});
  });
}

}  // namespace

ExitCode run_key_issue(const KeyOptions& options) {
  const Layout layout(options.dir);
  const std::string& site = options.site.empty() ? options.name : options.site;
  if (const auto issued = issue(layout, options.name, site); !issued) {
    return complain(ExitCode::bad_input, issued.error());
  }
  if (options.json) {
    print_json({{"agent_config", layout.agent_config(options.name)}, {"site", site}});
  } else {
    say("Wrote {}, for hosts in site {}. Servers accept the key already.",
        layout.site_folder(options.name).native(), site);
  }
  return ExitCode::ok;
}

ExitCode run_key_rotate(const KeyOptions& options) {
  const Layout layout(options.dir);
  if (const auto keys = load_server_keys(layout.cluster_keys()); !keys) {
    return complain(ExitCode::bad_input, keys.error());
  }
  static const std::map<std::string, std::pair<RotationStep, const char*>> steps{
      {"add", {RotationStep::add, "Once ALL have them, take the step `use`."}},
      {"use", {RotationStep::use, "Once ALL have them, take the step `retire`."}},
      {"retire", {RotationStep::retire, "That ends the rotation."}}};
  const auto [step, next] = steps.at(options.step);
  const ExitCode checked =
      options.force ? ExitCode::ok : check_rotation(layout, step, options.timeout);
  if (checked != ExitCode::ok) return checked;
  if (const auto done = rotate_keys(layout, step); !done)
    return complain(ExitCode::failed, done.error());
  list(layout, options.json);
  if (!options.json) say("\nCopy these files to their nodes, and send each node SIGHUP. {}", next);
  return ExitCode::ok;
}

ExitCode run_key_list(const KeyOptions& options) {
  const Layout layout(options.dir);
  if (const auto keys = load_server_keys(layout.cluster_keys()); !keys) {
    return complain(ExitCode::bad_input, keys.error());
  }
  list(layout, options.json);
  return ExitCode::ok;
}

}  // namespace sc::cli

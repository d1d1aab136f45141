#include "platform/config/layout.h"

#include <algorithm>
#include <chrono>
#include <map>

#include "platform/os/entropy.h"
#include "platform/os/log.h"
#include "protocol/quorum/io.h"

namespace sc {
namespace {

constexpr size_t kSeedsAtHome = 5;
constexpr size_t kSeedsElsewhere = 2;  // of each other site

bool present(const Path& path) {
  std::error_code ignored;
  return exists(path, ignored);
}

// Always on loopback. Servers that share a machine there differ in address or port, and so do
// these.
Address http_address(const Address& server) {
  const Address beside = server.control().control();
  return server.is_loopback() ? beside : Address::v4(0x7f000001, beside.port);
}

Result<> write_server(const Layout& layout, const ServerKeys& keys, const Member& self,
                      const std::vector<Member>& members, const std::optional<Bytes>& record,
                      const LayoutOptions& options) {
  ServerConfig config{.self = self,
                      .seeds = seeds_for(self.site, members, options.host_names, self.name),
                      .keys = layout.server_keys(self.name),
                      .data_dir = layout.data_dir(self.name),
                      .http = http_address(self.address),
                      .host_names = options.host_names};
  if (options.adjust_server) options.adjust_server(config);
  TRY(make_folder(layout.server_folder(self.name), options.sync));
  TRY(make_folder(config.data_dir, options.sync, kDataFolderMode));
  TRY(write_keys(config.keys, keys, options.sync));
  if (record) TRY(replace_file(state_file(config.data_dir), *record, options.sync));
  return write_config(layout.server_config(self.name), config, options.sync);
}

Result<> write_site(const Layout& layout, const ServerKeys& keys, const std::string& site,
                    const std::vector<Member>& members, const LayoutOptions& options) {
  AgentConfig config{.site = site,
                     .seeds = seeds_for(site, members, options.host_names),
                     .keys = layout.host_keys(site)};
  if (options.adjust_agent) options.adjust_agent(config);
  TRY(make_folder(layout.site_folder(site), options.sync));
  TRY(write_keys(config.keys, host_keys_of(keys, random_u64()), options.sync));
  return write_config(layout.agent_config(site), config, options.sync);
}

Result<> write_admin(const Layout& layout, const ServerKeys& keys,
                     const std::vector<Member>& members, const HostNames& names, Sync sync) {
  AdminConfig config{.keys = layout.admin_keys()};
  for (const Member& member : members) config.seeds.push_back(names.text(member, member.address));
  TRY(write_keys(config.keys, admin_keys_of(keys), sync));
  return write_config(layout.admin_config(), config, sync);
}

Result<> spread_keys(const Layout& layout, const ServerKeys& keys) {
  // First, so that a second try goes on with the same new secrets.
  TRY(write_keys(layout.cluster_keys(), keys));
  TRY(write_keys(layout.admin_keys(), admin_keys_of(keys)));
  for (const Path& file : files_below(layout.folder() / "servers", "server.keys"))
    TRY(write_keys(file, keys));
  for (const Path& file : files_below(layout.folder() / "hosts", "host.keys")) {
    const HostKeys old = TRY(load_host_keys(file));
    TRY(write_keys(file, host_keys_of(keys, old.id)));
  }
  return {};
}

}  // namespace

Seeds seeds_for(const std::string& site, const std::vector<Member>& members, const HostNames& names,
                std::string_view except) {
  Seeds home;
  Seeds elsewhere;
  std::map<std::string, size_t> taken;
  for (const Member& member : members) {
    const bool near = member.site == site;
    if (member.name == except || ++taken[member.site] > (near ? kSeedsAtHome : kSeedsElsewhere)) {
      continue;
    }
    (near ? home : elsewhere).push_back(names.text(member, member.address_from(id_of(site))));
  }
  home.insert(home.end(), elsewhere.begin(), elsewhere.end());
  return home;
}

std::vector<Path> files_below(const Path& folder, const Path& name) {
  std::vector<Path> files;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder, ignored)) {
    if (present(entry.path() / name)) files.push_back(entry.path() / name);
  }
  std::ranges::sort(files);
  return files;
}

Result<std::vector<Member>> servers_in(const Layout& layout) {
  std::vector<Member> servers;
  std::string problem = fmt::format("{} holds no servers", layout.folder().native());
  for (const Path& file : files_below(layout.folder() / "servers", "server.toml")) {
    if (const auto config = load_server_config(file)) {
      servers.push_back(config->self);
    } else {
      problem = config.error();
      log(Level::warning, "passing over a server: {}", problem);
    }
  }
  if (servers.empty()) return tl::unexpected(problem);
  return servers;
}

HostNames host_names_in(const Layout& layout) {
  HostNames names;
  for (const Path& file : files_below(layout.folder() / "servers", "server.toml")) {
    if (const auto config = load_server_config(file)) names.merge(config->host_names);
  }
  return names;
}

Result<> lay_out_cluster(const Layout& layout, const Description& description,
                         LayoutOptions options) {
  options.host_names.merge(description.host_names);
  const auto& members = description.roster.members;
  TRY(validate(description.roster));
  const auto laid_out = [&](const Member& member) {
    return present(layout.server_config(member.name));
  };
  if (present(layout.cluster_keys()) || present(layout.admin_keys()) ||
      std::ranges::any_of(members, laid_out)) {
    return fail("{} holds a cluster already; choose an empty folder", layout.folder().native());
  }
  const ServerKeys keys = generate_keys();
  const Bytes record = founding_record(keys.cluster, description.roster, options.first_counter,
                                       std::chrono::system_clock::now().time_since_epoch());
  TRY(make_folder(layout.folder(), options.sync));
  TRY(write_keys(layout.cluster_keys(), keys, options.sync));
  for (const Member& member : members)
    TRY(write_server(layout, keys, member, members, record, options));
  for (const std::string& site : description.sites)
    TRY(write_site(layout, keys, site, members, options));
  return write_admin(layout, keys, members, options.host_names, options.sync);
}

Result<> lay_out_joiner(const Layout& layout, const Member& joiner,
                        const std::vector<Member>& members, LayoutOptions options) {
  options.host_names.merge(host_names_in(layout));
  TRY(validate(Roster{.members = {joiner}}));
  const ServerKeys keys = TRY(load_server_keys(layout.cluster_keys()));
  return write_server(layout, keys, joiner, members, std::nullopt, options);
}

Result<> lay_out_site(const Layout& layout, const std::string& site,
                      const std::vector<Member>& members, LayoutOptions options) {
  options.host_names.merge(host_names_in(layout));
  const ServerKeys keys = TRY(load_server_keys(layout.cluster_keys()));
  return write_site(layout, keys, site, members, options);
}

Result<> rotate_keys(const Layout& layout, RotationStep step) {
  return load_server_keys(layout.cluster_keys())
      .and_then([&](const ServerKeys& keys) { return rotated(keys, step); })
      .and_then([&](const ServerKeys& keys) { return spread_keys(layout, keys); });
}

}  // namespace sc

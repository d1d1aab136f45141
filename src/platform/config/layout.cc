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

// Longer than a step of a rotation usually takes to ask the cluster.
constexpr Duration kFolderPatience = 30s;

bool present(const Path& path) {
  std::error_code ignored;
  return exists(path, ignored);
}

// Commands that write keys take turns, or they would mix the secrets of two. The lock is for those
// who may read the keys, so that operators can share the folder, and nobody else can hold them up.
Result<Fd> lock(const Layout& layout) {
  using std::filesystem::perms;
  const Path path = layout.folder() / ".lock";
  const bool is_new = !present(path);
  Fd file = TRY(lock_file(path, kFolderPatience));
  std::error_code error;
  const perms of_keys = status(layout.cluster_keys(), error).permissions();
  if (is_new && !error && (of_keys & perms::group_read) != perms::none)
    permissions(path, perms::group_read | perms::group_write, std::filesystem::perm_options::add,
                error);
  return file;
}

Result<> check_absent(const std::vector<Path>& files, std::string_view remedy) {
  const auto found = std::ranges::find_if(files, present);
  if (found == files.end()) return {};
  return fail("{} exists already; {}", found->native(), remedy);
}

// Servers that share a machine's loopback differ in address or port, and so do these.
Address http_address(const Address& server, bool exposed) {
  const Address beside = server.control().control();
  if (server.is_loopback()) return beside;
  if (!exposed) return Address::v4(0x7f000001, beside.port);
  return server.is_v4() ? Address::v4(0, beside.port) : Address{.port = beside.port};
}

bool all_expose_http(const Layout& layout) {
  size_t exposed = 0;
  for (const Path& file : files_below(layout.folder() / "servers", "server.toml")) {
    const auto config = load_server_config(file);
    if (!config) continue;
    if (config->http != http_address(config->self.address, true) || config->http->is_loopback())
      return false;
    ++exposed;
  }
  return exposed > 0;
}

Result<> write_server(const Layout& layout, const ServerKeys& keys, const Member& self,
                      const std::vector<Member>& members, const std::optional<Bytes>& record,
                      const LayoutOptions& options) {
  ServerConfig config{.self = self,
                      .seeds = seeds_for(self.site, members, options.host_names, self.name),
                      .keys = layout.server_keys(self.name),
                      .data_dir = layout.data_dir(self.name),
                      .http = http_address(self.address, options.expose_http),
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

Result<> write_admin(const Layout& layout, const AdminKeys& keys,
                     const std::vector<Member>& members, const HostNames& names, Sync sync) {
  AdminConfig config{.keys = keys.read_only ? layout.read_only_keys() : layout.admin_keys()};
  for (const Member& member : members) config.seeds.push_back(names.text(member, member.address));
  for (const Member& member : members) {
    if (member.wan_address != member.address)
      config.seeds.push_back(names.text(member, member.wan_address));
  }
  TRY(write_keys(config.keys, keys, sync));
  return write_config(keys.read_only ? layout.read_only_config() : layout.admin_config(), config,
                      sync);
}

// Every file is judged before any is written.
Result<> spread_keys(const Layout& layout, const ServerKeys& before, const ServerKeys& keys,
                     const std::function<std::vector<Path>()>& ask) {
  const auto check_replaceable = [&](const Path& file, ClusterId cluster,
                                     const KeyRing& ring) -> Result<> {
    if (cluster == keys.cluster && !takes_back(KeyStage::of(ring), before, keys)) return {};
    return fail(
        "{} holds {}, so nothing was changed; put the newest cluster.keys back, or move "
        "that file away",
        file.native(),
        cluster == keys.cluster ? "later keys than cluster.keys" : "another cluster's keys");
  };
  for (const Path& file : {layout.admin_keys(), layout.read_only_keys()}) {
    if (const auto old = load_admin_keys(file))
      TRY(check_replaceable(file, old->cluster, listed_ring(*old)));
  }
  auto servers = files_below(layout.folder() / "servers", "server.keys");
  for (const Path& file : servers) {
    if (const auto old = load_server_keys(file))
      TRY(check_replaceable(file, old->cluster, old->server));
  }
  std::map<Path, uint64_t> host_ids;
  for (const Path& file : files_below(layout.folder() / "hosts", "host.keys")) {
    const HostKeys old = TRY(load_host_keys(file));
    TRY(check_replaceable(file, old.cluster, old.ring));
    host_ids[file] = old.id;
  }
  for (const Path& file : ask ? ask() : std::vector<Path>{}) std::erase(servers, file);
  // First, so that a second try goes on with the same new secrets.
  TRY(write_keys(layout.cluster_keys(), keys));
  TRY(write_keys(layout.admin_keys(), admin_keys_of(keys)));
  if (present(layout.read_only_keys()))
    TRY(write_keys(layout.read_only_keys(), read_only_keys_of(keys)));
  for (const Path& file : servers) TRY(write_keys(file, keys));
  for (const auto& [file, id] : host_ids) TRY(write_keys(file, host_keys_of(keys, id)));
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
  std::vector<Path> files{layout.cluster_keys(), layout.admin_keys(), layout.admin_config()};
  for (const Member& member : members) {
    files.insert(files.end(), {layout.server_config(member.name), layout.server_keys(member.name),
                               state_file(layout.data_dir(member.name))});
  }
  for (const std::string& site : description.sites)
    files.insert(files.end(), {layout.agent_config(site), layout.host_keys(site)});
  TRY(make_folder(layout.folder(), options.sync));
  const Fd only_writer = TRY(lock(layout));
  TRY(check_absent(files, "that folder holds a cluster already, so choose an empty one"));
  const ServerKeys keys = generate_keys();
  const Bytes record = founding_record(keys.cluster, description.roster, options.first_counter,
                                       std::chrono::system_clock::now().time_since_epoch());
  TRY(write_keys(layout.cluster_keys(), keys, options.sync));
  for (const Member& member : members)
    TRY(write_server(layout, keys, member, members, record, options));
  for (const std::string& site : description.sites)
    TRY(write_site(layout, keys, site, members, options));
  return write_admin(layout, admin_keys_of(keys), members, options.host_names, options.sync);
}

Result<> lay_out_joiner(const Layout& layout, const Member& joiner,
                        const std::vector<Member>& members, LayoutOptions options) {
  options.host_names.merge(host_names_in(layout));
  options.expose_http |= all_expose_http(layout);
  TRY(validate(Roster{.members = {joiner}}));
  const Fd only_writer = TRY(lock(layout));
  TRY(check_absent({layout.server_config(joiner.name)}, "repeat the command to go on with it"));
  const ServerKeys keys = TRY(load_server_keys(layout.cluster_keys()));
  return write_server(layout, keys, joiner, members, std::nullopt, options);
}

Result<> lay_out_site(const Layout& layout, const std::string& site,
                      const std::vector<Member>& members, LayoutOptions options) {
  options.host_names.merge(host_names_in(layout));
  const Fd only_writer = TRY(lock(layout));
  TRY(check_absent({layout.host_keys(site), layout.agent_config(site)}, "choose another name"));
  const ServerKeys keys = TRY(load_server_keys(layout.cluster_keys()));
  return write_site(layout, keys, site, members, options);
}

Result<> lay_out_read_only(const Layout& layout, const std::vector<Member>& members) {
  const Fd only_writer = TRY(lock(layout));
  const ServerKeys keys = TRY(load_server_keys(layout.cluster_keys()));
  return write_admin(layout, read_only_keys_of(keys), members, host_names_in(layout),
                     Sync::durable);
}

std::vector<Path> keys_of_outsiders(const Layout& layout, const std::vector<Member>& members) {
  auto files = files_below(layout.folder() / "servers", "server.keys");
  for (const Member& member : members) std::erase(files, layout.server_keys(member.name));
  return files;
}

Result<> rotate_keys(const Layout& layout, RotationStep step,
                     const std::function<std::vector<Path>()>& ask) {
  const Fd only_writer = TRY(lock(layout));
  const ServerKeys before = TRY(load_server_keys(layout.cluster_keys()));
  const ServerKeys after = TRY(rotated(before, step));
  return spread_keys(layout, before, after, ask);
}

Result<bool> renew_server_keys(const Layout& layout, const std::string& name) {
  const Path file = layout.server_keys(name);
  if (!present(file) || read_file(file) == read_file(layout.cluster_keys())) return false;
  const Fd only_writer = TRY(lock(layout));
  const ServerKeys keys = TRY(load_server_keys(layout.cluster_keys()));
  TRY(write_keys(file, keys));
  return true;
}

}  // namespace sc

#include "programs/cli/local_cluster.h"

#include <algorithm>
#include <cmath>

#include "common/base/check.h"
#include "common/base/vectors.h"
#include "common/wire/codec.h"
#include "platform/clock/software_clocks.h"
#include "platform/config/table.h"
#include "platform/os/entropy.h"
#include "platform/os/process.h"
#include "platform/os/udp.h"
#include "platform/page/page.h"
#include "programs/cli/host.h"
#include "protocol/steering/stored_frame.h"

namespace sc::cli {
namespace {

constexpr int64_t kShapeVersion = 1;
constexpr const char* kKeptPage = ".kept";  // a page as it was before its reads were ended

struct EndOfReads {
  ClusterTime horizon;  // of the newest frame on disk; 0: nodes have been started since
  ClusterTime above_reads;

  void fields(auto& visit) { visit(horizon, above_reads); }
};

std::vector<Path> files_in(const Path& folder, std::string_view extension) {
  std::vector<Path> files;
  if (!exists(folder)) return files;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == extension) files.push_back(entry.path());
  }
  return files;
}

Path shape_file(const Layout& layout) { return layout.folder() / "local.toml"; }

// a, b, ..., z, aa, ab, ...
std::string site_name(size_t index) {
  constexpr size_t kLetters = 26;
  static_assert(kMostSites <= 2 * kLetters);
  return fmt::format("{}{:c}", index < kLetters ? "" : "a",
                     static_cast<char>('a' + index % kLetters));
}

std::string shape_text(uint64_t id, const Shape& shape) {
  return fmt::format(
      "# Written by `spanclock cluster up`.\n"
      "version = {}\nid = {}\nservers = {}\nhosts = {}\nsites = {}\n{}",
      kShapeVersion, id, shape.servers, shape.hosts, shape.sites,
      shape.drift_ppm ? fmt::format("drift_ppm = {}\n", *shape.drift_ppm) : "");
}

Description describe(const Shape& shape, const std::vector<Address>& addresses) {
  check(shape.sites > 0, "a cluster has a site");
  Description description;
  for (size_t n = 0; n < shape.sites; ++n) description.sites.push_back(site_name(n));
  for (size_t n = 0; n < shape.servers; ++n) {
    description.roster.members.push_back(
        {fmt::format("s{}", n + 1), site_name(n % shape.sites), addresses[n], addresses[n]});
  }
  description.roster.declare_sites_of_one();
  // Hosts stand in every site, also one that has no server, or loses its last.
  if (shape.sites > 1) description.roster.settings.host_sites = description.sites;
  // Clocks that drift past the cluster's bound would give wrong spans, so the bound makes room.
  Settings& settings = description.roster.settings;
  settings.oscillator_ppm = std::max(settings.oscillator_ppm,
                                     static_cast<uint32_t>(std::ceil(shape.drift_ppm.value_or(0))));
  settings.slew_ppm = usual_slew_ppm(settings.oscillator_ppm);
  return description;
}

}  // namespace

Shape reshaped(Shape shape, const ClusterUpOptions& options) {
  return {options.servers.value_or(shape.servers), options.hosts.value_or(shape.hosts),
          options.sites.value_or(shape.sites),
          options.drift_ppm ? options.drift_ppm : shape.drift_ppm};
}

bool LocalCluster::found_in(const Layout& layout) { return exists(shape_file(layout)); }

Result<LocalCluster> LocalCluster::load(const Layout& layout) {
  const Table table = TRY(Table::load(shape_file(layout)));
  table.require({"version", "id", "servers", "hosts", "sites"});
  const auto count = [&](std::string_view key, int64_t least, int64_t most) {
    return static_cast<size_t>(table.integer(key, least, most).value_or(least));
  };
  count("version", kShapeVersion, kShapeVersion);
  return table.finish(LocalCluster(
      layout, count("id", 0, std::numeric_limits<int64_t>::max()),
      {count("servers", 1, kMostServers), count("hosts", 0, kMostLocalHosts),
       count("sites", 1, kMostSites), table.number("drift_ppm", 0, kMostLocalDriftPpm)}));
}

Result<LocalCluster> LocalCluster::create(const Layout& layout, const Shape& shape,
                                          uint32_t feature_level) {
  LocalCluster cluster(layout, random_u64() >> 1, shape);
  const auto addresses = TRY(free_server_addresses(cluster.loopback(), shape.servers));
  Description description = describe(shape, addresses);
  description.roster.settings.feature_level = Settings{}.level_when_asked_for(feature_level);
  TRY(lay_out_cluster(layout, description, cluster.layout_options()));
  TRY(replace_file(cluster.unfounded_mark(), {}, Sync::durable));
  TRY(replace_file(shape_file(layout), as_bytes(shape_text(cluster.id_, shape)), Sync::durable));
  return cluster;
}

// All of 127/8 is loopback. With an address of its own, a cluster can't lose a port to another,
// even while it or one of its nodes is down.
Address LocalCluster::loopback() const {
  const auto byte = [&](int shift) { return static_cast<uint32_t>(1 + (id_ >> shift) % 254); };
  return Address::v4(127U << 24 | byte(0) << 16 | byte(16) << 8 | byte(32), 0);
}

Path LocalCluster::runtime_dir() const { return fmt::format("/dev/shm/spanclock-{:016x}", id_); }

Path LocalCluster::log_file(const std::string& node) const {
  return layout_.folder() / "logs" / (file_name(node) + ".log");
}

// The hosts' clocks come first, then one for each server that there can be.
std::string LocalCluster::clock_name(size_t index) const {
  return fmt::format("{}#{}", clocks_file().native(), index);
}

LayoutOptions LocalCluster::layout_options() const {
  const size_t laid_out = files_below(layout_.folder() / "servers", "server.toml").size();
  return {.adjust_server =
              [this, next = laid_out](ServerConfig& config) mutable {
                config.note_dir = runtime_dir() / "notes";
                config.reply_threads = 1;  // the nodes share the cores
                if (shape_.drift_ppm)
                  config.software_clock = clock_name(shape_.hosts + next++ % kMostServers);
              },
          .adjust_agent =
              [this](AgentConfig& config) {
                config.page = runtime_dir() / ("site-" + config.site + ".page");
                config.listen = loopback();
              }};
}

Result<quorum::Store> LocalCluster::newest_disk() const {
  const auto servers = TRY(servers_in(layout_));
  const ServerKeys keys = TRY(load_server_keys(layout_.cluster_keys()));
  std::optional<quorum::Store> newest;
  std::string cause;
  for (const Member& server : servers) {
    const auto disk = read_file_if_present(state_file(layout_.data_dir(server.name)));
    quorum::Store store({.self = server, .keys = keys, .disk = disk.value_or(std::nullopt)}, 1);
    if (const auto& obstacle = store.obstacle()) cause = obstacle->why;
    if (store.membership() != nullptr &&
        (!newest || store.head().position > newest->head().position)) {
      newest = std::move(store);
    }
  }
  if (!newest) {
    return fail("can't carry on in {}: {}; use a new folder", layout_.folder().native(),
                cause.empty() ? "no server has kept its state" : cause);
  }
  return std::move(*newest);
}

Result<ClusterTime> LocalCluster::newest_horizon() const {
  const quorum::Store newest = TRY(newest_disk());
  return frame_in(newest.head().payload).value_or(Frame{}).horizon;
}

Result<> LocalCluster::end_reads() const {
  // A node that was started by hand holds one of these locks.
  for (const Path& note : files_in(runtime_dir() / "notes", ".note")) TRY(lock_file(note));
  std::vector<std::pair<Path, PageWriter>> pages;
  for (const Path& page : files_in(runtime_dir(), ".page"))
    pages.emplace_back(page, TRY(PageWriter::open(page)));
  Duration refuse{};
  for (auto& [page, writer] : pages) {
    const auto& found = writer.found();
    if (!found) continue;
    const std::string content = TRY(read_file(page));
    const Path kept = page.native() + kKeptPage;
    TRY(replace_file(kept, as_bytes(content), Sync::none));
    permissions(kept, status(page).permissions());
    TRY(writer.name_clock(found->clock));
    PerScope<DelayedSlot> empty;
    for (const Scope scope : kScopes)
      empty[scope].slot = {found->slot.baseline, {}, {}, found->slots[scope].slot.doubtful};
    writer.publish(found->scopes, empty);
    refuse = std::max(refuse, found->slot.era.refuse);
  }
  // This read begins after all others have ended, and none of those was wider than the limit.
  for (const Path& kept : files_in(runtime_dir(), kKeptPage)) {
    if (const auto span = read_span(kept)) {
      const EndOfReads end{TRY(newest_horizon()), span->latest + 2 * refuse};
      return replace_file(end_file(), encode(end), Sync::durable);
    }
  }
  return {};
}

Result<LastStop> LocalCluster::resume_reads() const {
  const auto noted = TRY(read_file_if_present(end_file()));
  const EndOfReads end = decode<EndOfReads>(noted.value_or(Bytes{})).value_or(EndOfReads{});
  const bool latest = end.horizon != ClusterTime{} && end.horizon == TRY(newest_horizon());
  // The time stays noted, since this start may be cut short before the new era has passed it.
  if (noted) TRY(replace_file(end_file(), encode(EndOfReads{{}, end.above_reads}), Sync::durable));
  for (const Path& kept : files_in(runtime_dir(), kKeptPage)) {
    if (latest) std::filesystem::rename(kept, Path(kept).replace_extension());
    std::filesystem::remove(kept);
  }
  return LastStop{end.above_reads, latest};
}

Result<std::vector<Member>> LocalCluster::members() const {
  auto servers = TRY(servers_in(layout_));
  const quorum::Store newest = TRY(newest_disk());
  const quorum::Membership& listed = *newest.membership();
  std::erase_if(servers, [&](const Member& server) { return listed.find(server.id()) == nullptr; });
  std::ranges::sort(servers, {}, [&](const Member& server) { return listed.seat_of(server.id()); });
  return servers;
}

bool LocalCluster::any_host_reads() const {
  return std::ranges::any_of(files_in(runtime_dir(), ".page"),
                             [](const Path& page) { return read_span(page).has_value(); });
}

LocalNode LocalCluster::server(const Member& member) const {
  return {member.name,
          member.site,
          {sibling_program("spanclock-server"), "--config", layout_.server_config(member.name)},
          layout_.data_dir(member.name)};
}

std::vector<LocalNode> LocalCluster::hosts() const {
  const Path program = sibling_program("spanclock-agent");
  std::vector<LocalNode> nodes;
  for (size_t n = 0; n < shape_.hosts; ++n) {
    LocalNode& host =
        nodes.emplace_back(LocalNode{fmt::format("h{}", n + 1), site_name(n % shape_.sites)});
    host.store = runtime_dir() / (host.name + ".page");
    host.argv = {program,  "--config", layout_.agent_config(host.site), "--page", host.store,
                 "--name", host.name};
    if (shape_.drift_ppm) host.argv.insert(host.argv.end(), {"--software-clock", clock_name(n)});
  }
  return nodes;
}

Result<> LocalCluster::prepare() const {
  auto made = make_folder(layout_.folder() / "logs");
  if (!made || !shape_.drift_ppm) return made;
  const size_t count = shape_.hosts + kMostServers;
  return SoftwareClocks::open_or_create(clocks_file(), count).map([&](SoftwareClocks clocks) {
    for (size_t n = 0; n < count; ++n) {
      // By rounds over the sites, so that each site has clocks of both kinds.
      const size_t place = n < shape_.hosts ? n : n - shape_.hosts;
      const bool fast = (place / shape_.sites + place % shape_.sites) % 2 == 0;
      clocks.set_rate(n, fast ? *shape_.drift_ppm : -*shape_.drift_ppm);
    }
  });
}

Result<> LocalCluster::reseed(const std::vector<Member>& members) const {
  const auto rewrite = [](const Path& file, auto parse, const Seeds& seeds) -> Result<> {
    auto config = TRY(parse(file));
    return std::exchange(config.seeds, seeds) == seeds ? Result<>{} : write_config(file, config);
  };
  for (size_t n = 0; n < shape_.sites; ++n)
    TRY(rewrite(layout_.agent_config(site_name(n)), load_agent_config,
                seeds_for(site_name(n), members)));
  return rewrite(layout_.admin_config(), load_admin_config,
                 mapped(members, [](const Member& member) { return member.address.text(); }));
}

Result<Address> LocalCluster::free_address() const {
  const auto servers = TRY(servers_in(layout_));
  // A server that is down leaves its ports unbound, but they are still its own.
  const auto addresses = TRY(free_server_addresses(loopback(), servers.size() + 1));
  return *std::ranges::find_if(addresses, [&](const Address& address) {
    return std::ranges::count(servers, address, &Member::address) == 0;
  });
}

Result<> LocalCluster::lay_out_joiner(const Member& joiner,
                                      const std::vector<Member>& members) const {
  return sc::lay_out_joiner(layout_, joiner, members, layout_options());
}

}  // namespace sc::cli

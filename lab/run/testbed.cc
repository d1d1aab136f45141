#include "run/testbed.h"

#include <algorithm>

#include "run/lan.h"
#include "run/veth.h"

namespace sc::lab {
namespace {

constexpr size_t kHostsPerReplyThread = 10'000;

}  // namespace

Testbed::Testbed(const Scenario& scenario, const Workspace& workspace, const RunOptions& options)
    : scenario_(scenario),
      workspace_(workspace),
      nodes_(draw_nodes(scenario)),
      first_host_(std::ranges::find_if(nodes_, &Node::is_host) - nodes_.begin()),
      end_(options.crowd ? first_host_ : nodes_.size()),
      by_xdp_(options.xdp && hosts() < all_hosts()),
      lans_(options.lans.value_or(Lans::relay)),
      placement_(first_host_, all_hosts(), options.server_cores,
                 {.relays_lans = relays_a_lan(scenario, lans_),
                  .delays_at_endpoints = lans_ == Lans::endpoints,
                  .stamps_in_scopes = scenario.load.scopes,
                  .crowd = options.crowd,
                  .waiting_share = scenario.load.commit_wait}),
      layout_(workspace.disk() / "cluster"),
      // A daemon that logs to a busy disk would stall.
      logs_((workspace.kept() ? workspace.disk() : workspace.memory()) / "logs") {}

std::optional<NodeId> Testbed::server_named(std::string_view name) const {
  for (NodeId id = 0; id < first_host_; ++id) {
    if (nodes_[id].name == name) return id;
  }
  return std::nullopt;
}

FilePath Testbed::config(NodeId id) const {
  return id < first_host_ ? layout_.server_config(nodes_[id].name) : in_memory("agents", id);
}

Member Testbed::member(NodeId server, const Addresses& addresses) const {
  const bool relayed = has_relayed_lan(scenario_.sites[nodes_[server].site], lans_);
  return {nodes_[server].name, site_name(server),
          relayed ? addresses.wan(server) : addresses.lan(server), addresses.wan(server)};
}

Result<SoftwareClocks> Testbed::make_clocks() const {
  auto clocks = SoftwareClocks::open_or_create(workspace_.memory() / "clocks", end_);
  for (NodeId id = 0; clocks && id < end(); ++id) {
    clocks->jump(id, Hand::wall, nodes_[id].wall_error);
    clocks->set_rate(id, nodes_[id].drift_ppm);
  }
  return clocks;
}

Result<> Testbed::lay_out_servers(const Addresses& addresses, const SoftwareClocks& clocks) const {
  Description description{.roster = {.settings = scenario_.settings}};
  std::vector<Member>& founders = description.roster.members;
  for (NodeId id = 0; id < first_host_; ++id) {
    if (nodes_[id].role == Node::Role::server) founders.push_back(member(id, addresses));
  }
  for (const Site& site : scenario_.sites) description.sites.push_back(site.name);

  LayoutOptions options{.first_counter = scenario_.first_counter, .sync = Sync::none};
  options.adjust_server = [&](ServerConfig& config) {
    const NodeId id = server_named(config.self.name).value_or(0);
    config.listen = addresses.lan(id);
    config.note_dir = note_dir(id);
    config.reply_threads = placement_.server_cores() != 0
                               ? placement_.server_cores()
                               : 1 + std::min<size_t>(all_hosts() / kHostsPerReplyThread,
                                                      placement_.cores_for(Work::servers)) /
                                         founders.size();
    if (by_xdp_) config.xdp_interface = servers_end(id);
    config.http.reset();
    config.software_clock = clocks.name(id);
    config.events = events();
  };
  Result<> done = lay_out_cluster(layout_, description, options);
  // A spare must find the cluster whichever founders have left by then.
  std::vector<Member> known = founders;
  for (auto id = static_cast<NodeId>(founders.size()); done && id < first_host_; ++id) {
    known.push_back(member(id, addresses));
    done = lay_out_joiner(layout_, known.back(), known, options);
  }
  return done;
}

Result<> Testbed::lay_out(const Addresses& addresses, const SoftwareClocks& clocks,
                          Crew& crew) const {
  Result<> done = make_folder(logs_);
  for (const char* folder : {"pages", "notes", "agents"}) {
    if (done) done = make_folder(workspace_.memory() / folder);
  }
  if (done) done = replace_file(events(), {}, Sync::none);
  if (done) done = lay_out_servers(addresses, clocks);
  if (!done) return done;

  std::vector<AgentConfig> of_site;
  for (const Site& site : scenario_.sites) {
    auto common = load_agent_config(layout_.agent_config(site.name));
    if (!common) return tl::unexpected(common.error());
    of_site.push_back(*common);
  }
  return crew.for_each(hosts(), [&](size_t index) {
    const auto id = static_cast<NodeId>(first_host_ + index);
    AgentConfig own = of_site[nodes_[id].site];
    own.page = page(id);
    own.listen = Address::v4(Addresses::lan_ip(id), 0);
    own.software_clock = clocks.name(id);
    return write_config(config(id), own, Sync::none);
  });
}

}  // namespace sc::lab

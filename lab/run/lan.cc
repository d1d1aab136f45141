#include "run/lan.h"

#include "lan_shim/delays.h"
#include "platform/os/process.h"
#include "run/addresses.h"

namespace sc::lab {

std::optional<std::string> obstacle_to_endpoints(const Scenario& scenario) {
  for (SiteIndex index = 0; index < scenario.sites.size(); ++index) {
    const Site& site = scenario.sites[index];
    if (site.lan.duplicate > 0) return fmt::format("the duplicates of site {}", site.name);
    for (const Fault& fault : scenario.faults) {
      if (needs_relayed_lan(fault, index, scenario))
        return fmt::format("the {} at {:g} s", name_of(fault.action), to_seconds(fault.at));
    }
  }
  return std::nullopt;
}

FilePath lan_shim_link(const Workspace& workspace) { return workspace.memory() / "lan.so"; }

Result<> link_lan_shim(const Workspace& workspace) {
  const FilePath shim = sibling_program("spanclock-lab-lan.so");
  std::error_code error;
  if (!exists(shim, error)) return fail("{} is missing: build it with the lab", shim.string());
  create_symlink(shim, lan_shim_link(workspace), error);
  if (error) return fail("can't link to {}: {}", shim.string(), error.message());
  return {};
}

std::string lan_delays_setting(const Scenario& scenario, std::span<const Node> nodes) {
  std::string setting = fmt::format("{}=", kLanDelaysVariable);
  for (NodeId first = 0, end = 0; first < nodes.size(); first = end) {
    while (end < nodes.size() && nodes[end].site == nodes[first].site) ++end;
    const Site& site = scenario.sites[nodes[first].site];
    if (!has_slow_lan(site)) continue;
    setting += fmt::format("{} {} {} {} ", Addresses::lan_ip(first), Addresses::lan_ip(end - 1),
                           site.lan.delay.count(), site.lan.jitter.count());
  }
  return setting;
}

}  // namespace sc::lab

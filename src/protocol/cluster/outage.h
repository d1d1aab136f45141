#pragma once

// Why a server has no fresh time to give. It is small enough for every reply to a host.

#include <cstdint>
#include <string_view>

namespace sc {

struct Outage {
  enum class Cause : uint8_t {
    none,
    no_steerer,
    unfounded,    // the disks hold no era
    time_lost,    // no host in reach has kept the era's time, nor have enough servers of a site
    few_hosts,    // hosts have, but too few agree to be believed
    few_servers,  // no site has enough running servers to be pinned
  };
  Cause cause = Cause::none;
  uint32_t seconds_left = 0;  // until it ends by itself; 0: not known

  std::string_view why() const {
    switch (cause) {
      case Cause::no_steerer:
        return "the servers have no steerer";
      case Cause::unfounded:
        return "the cluster's time has not begun: it is new and needs `spanclock found`, or its "
               "servers' disks are old copies";
      case Cause::time_lost:
        return "no host that can be reached still has the time, nor do two servers of one site";
      case Cause::few_hosts:
        return "only hosts still have the time, and no three machines have been heard to agree "
               "(agents that share an address or a boot id count as one)";
      case Cause::few_servers:
        return "no site has two running servers, or one and is declared unmasked";
      default:
        return "";
    }
  }

  bool operator==(const Outage&) const = default;
  void fields(auto& visit) { visit(cause, seconds_left); }
  bool valid() const { return cause <= Cause::few_servers; }
};

}  // namespace sc

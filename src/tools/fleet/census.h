#pragma once

// Puts together what all servers know of hosts. A host tells only the servers that it asks, and may
// move to others, so a server's own "silent" is a mere suspicion: the freshest card anywhere
// counts.

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/wire/keys.h"
#include "tools/fleet/command_socket.h"
#include "tools/fleet/messages.h"

namespace sc {

struct Census {
  std::vector<HostRecord> hosts;        // by site and name
  std::vector<Spread> spreads;          // for each site, the most that any server says
  std::vector<std::string> unanswered;  // servers, whose hosts may be missing or falsely silent
  std::set<std::string> sites;          // in which some server answered
  std::vector<std::string> full;        // servers that have had to turn hosts away
  std::vector<std::string> starting;    // servers that have yet to hear from all of their hosts
  // Servers that don't answer a host which has none to spare, each with one such host.
  std::map<std::string, std::string> missed_by;
  std::map<ServerId, FleetRates> rates;  // of each server's hosts, against that server

  bool complete() const { return unanswered.empty() && full.empty() && starting.empty(); }
};

struct CensusTarget {
  AdminKeys keys;
  std::vector<Member> servers;
  Duration timeout{};
  std::shared_ptr<CommandSocket> socket;  // null: a new one
  Duration host_poll{};
  std::vector<ServerId> unmasked;  // the servers that a host believes alone
  Duration round_trip{};           // to the furthest server, if it is known
  std::set<std::string> sites;     // in which some server has answered already

  static CensusTarget of(const Roster& roster, AdminKeys keys, Duration timeout);
};

// Lists the hosts in trouble, or `all`. Servers that a host has left are told to forget it.
Result<Census> take_census(const CensusTarget& target, bool all = false);

// Has each server forget those of `hosts` that it may. Returns who didn't answer.
Result<std::vector<std::string>> forget_hosts(const CensusTarget& target,
                                              const std::vector<uint64_t>& hosts);

}  // namespace sc

#pragma once

// Arguments that hold several values, separated by commas. A bad one stops the command.

#include <functional>
#include <map>

#include "common/base/result.h"
#include "programs/cli/commands.h"

namespace sc::cli {

// A new name must be fit for a TOML file and a terminal.
Result<> check_name(const std::string& name);
void check_known(const std::vector<std::string>& named, const std::vector<std::string>& sites);
void check_references(const std::vector<std::string>& references, const Roster& roster);

// Resolves the addresses. An empty `wan_address` is the same as `address`.
Member make_member(const std::string& name, const std::string& site, const std::string& address,
                   const std::string& wan_address);
// NAME,SITE,ADDRESS[,WAN_ADDRESS]
Member parse_server(const std::string& text, HostNames& names);
// Each is NAME,SERVER[,SERVER...]. Gives the zones by the servers' names.
std::map<std::string, std::string> parse_zones(const std::vector<std::string>& texts,
                                               const Roster& roster);
// SITE,SITE,MS
SitePair parse_round_trip(const std::string& text);

struct SettingsEdit {
  std::function<void(Settings&)> apply;  // idempotent
  std::vector<std::string> sites;        // every site that it names
};

SettingsEdit parse_settings(const SettingsFlags& flags);

}  // namespace sc::cli

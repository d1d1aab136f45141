#pragma once

// Values that several kinds of configuration file share. Errors come out of `Table::finish`.

#include "platform/config/host_names.h"
#include "platform/config/table.h"
#include "protocol/cluster/roster.h"

namespace sc {

// A server's or a site's.
std::string read_name(const Table& table, std::string_view key);

// Resolves a host name.
std::optional<Address> read_address(const Table& table, std::string_view key);

// The keys `name`, `site`, `address` and `wan_address`.
Member read_member(const Table& table, HostNames& names);

// The keys `latitude`, `longitude` and `radius_m`. Nothing if the entry has none of them.
std::optional<Place> read_place(const Table& entry, const std::string& site);

}  // namespace sc

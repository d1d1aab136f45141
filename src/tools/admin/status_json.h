#pragma once

// A cluster's status as `spanclock status --json` prints it and /status.json serves it.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "tools/admin/view.h"

namespace sc {

using Json = nlohmann::ordered_json;

Json status_json(const ClusterView& view);
Json ns_or_null(std::optional<Duration> value);
Json member_json(const Member& member);
Json parts_json(const NamedParts& parts);
Json settings_json(const Settings& settings);

// One line of ASCII. Bytes that are not UTF-8 are replaced.
std::string json_text(const Json& value);

}  // namespace sc

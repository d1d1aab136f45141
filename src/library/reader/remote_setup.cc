#include "library/reader/remote_setup.h"

#include <cstdlib>

#include "platform/config/key_files.h"
#include "platform/os/resolve.h"

namespace sc {
namespace {

// Empty if it is not set.
std::string variable(const char* name) {
  const char* value = secure_getenv(name);
  return value != nullptr ? value : "";
}

Result<AgentConfig> config_from_environment() {
  AgentConfig config{.site = variable("SPANCLOCK_SITE")};
  if (config.site.empty() || config.site.size() > kLongestName)
    return fail("with SPANCLOCK_SEEDS, set SPANCLOCK_SITE to the name of this machine's site");
  const std::string seeds = variable("SPANCLOCK_SEEDS");
  constexpr const char* kBetween = ", \n";
  for (size_t start = 0; (start = seeds.find_first_not_of(kBetween, start)) < seeds.size();) {
    const size_t end = seeds.find_first_of(kBetween, start);
    config.seeds.push_back(seeds.substr(start, end - start));
    if (const auto parts = split_host(config.seeds.back()); !parts)
      return fail("SPANCLOCK_SEEDS is unusable: {}", parts.error());
    start = end;
  }
  const Path file = variable("SPANCLOCK_HOST_KEYS_FILE");
  if (file.empty() == variable("SPANCLOCK_HOST_KEYS").empty()) {
    return fail(
        "with SPANCLOCK_SEEDS, set either SPANCLOCK_HOST_KEYS to the text of a host.keys, or "
        "SPANCLOCK_HOST_KEYS_FILE to its path");
  }
  if (!file.empty()) config.keys = absolute(file);
  return config;
}

}  // namespace

Result<RemoteSetup> RemoteSetup::load(const char* file) {
  RemoteSetup setup;
  setup.config = TRY(file == nullptr && !variable("SPANCLOCK_SEEDS").empty()
                         ? config_from_environment()
                         : load_agent_config(file != nullptr ? file : kDefaultAgentConfig));
  setup.keys = TRY(setup.config.keys.empty()
                       ? parse_host_keys(variable("SPANCLOCK_HOST_KEYS"), "SPANCLOCK_HOST_KEYS")
                       : load_host_keys(setup.config.keys));
  auto [seeds, problems] = resolve_all(setup.config.seeds);
  if (seeds.empty())
    return fail("{}", problems.empty() ? "the configuration has no seeds" : problems.back());
  setup.seeds = std::move(seeds);
  return setup;
}

}  // namespace sc

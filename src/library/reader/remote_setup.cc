#include "library/reader/remote_setup.h"

#include <sodium.h>
#include <sys/auxv.h>

#include <cstdlib>

#include "common/base/secrets.h"
#include "library/reader/remote_ports.h"
#include "platform/config/key_files.h"
#include "platform/os/resolve.h"

namespace sc {
namespace {

constexpr const char* kBlanks = " \t\r\n";

// Empty if it is not set. A file of variables may leave its quotes and line ends in the values.
std::string variable(const char* name) {
  const char* set = secure_getenv(name);
  std::string value = set != nullptr ? set : "";
  value.erase(value.find_last_not_of(kBlanks) + 1).erase(0, value.find_first_not_of(kBlanks));
  const bool quoted =
      value.size() > 1 && (value[0] == '"' || value[0] == '\'') && value.back() == value[0];
  return quoted ? value.substr(1, value.size() - 2) : value;
}

std::optional<std::string> from_base64(const std::string& text) {
  std::string plain(text.size(), '\0');
  size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<uint8_t*>(plain.data()), plain.size(), text.data(),
                        text.size(), kBlanks, &size, nullptr, sodium_base64_VARIANT_ORIGINAL) != 0)
    return std::nullopt;
  return plain.substr(0, size);
}

// No file of keys has a backslash of its own.
std::string unescaped(std::string text) {
  for (size_t at = 0; (at = text.find('\\', at)) != std::string::npos && at + 1 < text.size();
       ++at) {
    text.erase(at, 1);
    if (text[at] == 'n') text[at] = '\n';
    if (text[at] == 'r') text[at] = '\r';
  }
  return text;
}

Result<HostKeys> keys_from_environment() {
  const std::string value = variable("SPANCLOCK_HOST_KEYS");
  const std::string text = from_base64(value).value_or(unescaped(value));
  if (text.find("secret") == std::string::npos) {
    return fail(
        "SPANCLOCK_HOST_KEYS holds no whole host.keys; set it to the output of `base64 -w0 "
        "host.keys`, or give the path in SPANCLOCK_HOST_KEYS_FILE");
  }
  if (text.find('\n') == std::string::npos) {
    return fail(
        "SPANCLOCK_HOST_KEYS has lost its line ends; where a value must be one line, set it to the "
        "output of `base64 -w0 host.keys`");
  }
  return parse_host_keys(text, "SPANCLOCK_HOST_KEYS");
}

Result<AgentConfig> config_from_file(const char* file) {
  auto config = load_agent_config(file != nullptr ? file : kDefaultAgentConfig);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no more so than secure_getenv
  if (config || file != nullptr || getauxval(AT_SECURE) == 0 || !getenv("SPANCLOCK_SEEDS"))
    return config;
  return fail(
      "SPANCLOCK_SEEDS is ignored, since this program's file is setuid or setgid, or has "
      "capabilities; name a configuration file instead ({})",
      config.error());
}

Result<AgentConfig> config_from_environment() {
  // Its pieces would go to a name server.
  if (const std::string seeds = variable("SPANCLOCK_SEEDS"); without_secrets(seeds) != seeds)
    return fail("SPANCLOCK_SEEDS holds a key, whose place is SPANCLOCK_HOST_KEYS");
  AgentConfig config{.site = variable("SPANCLOCK_SITE")};
  if (config.site.empty() || config.site.size() > kLongestName)
    return fail("with SPANCLOCK_SEEDS, set SPANCLOCK_SITE to the name of this machine's site");
  const std::string seeds = variable("SPANCLOCK_SEEDS");
  constexpr const char* kBetween = ", \t\r\n\"'";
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
  if (file.native().find("secret = ") != std::string::npos)
    return fail("SPANCLOCK_HOST_KEYS_FILE holds a key, whose place is SPANCLOCK_HOST_KEYS");
  if (!file.empty()) config.keys = absolute(file);
  return config;
}

}  // namespace

FileEdition edition_of(const Path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) return {};
  return {FileId::of(status), status.st_ctim.tv_sec, status.st_ctim.tv_nsec, status.st_size};
}

Result<RemoteSetup> RemoteSetup::load(const char* file) {
  RemoteSetup setup{.resolved_at = remote_now()};
  if (file == nullptr && !variable("SPANCLOCK_SEEDS").empty()) {
    setup.config = TRY(config_from_environment());
  } else {
    std::error_code unnamed;  // which the load reports
    setup.file = std::filesystem::absolute(file != nullptr ? file : kDefaultAgentConfig, unnamed);
    setup.file_edition = edition_of(setup.file);
    setup.config = TRY(config_from_file(file));
  }
  setup.keys_edition = edition_of(setup.config.keys);
  setup.keys =
      TRY(setup.config.keys.empty() ? keys_from_environment() : load_host_keys(setup.config.keys));
  auto [seeds, problems] = resolve_all(setup.config.seeds);
  if (seeds.empty())
    return fail("{}", problems.empty() ? "the configuration has no seeds" : problems.back());
  setup.seeds = std::move(seeds);
  return setup;
}

}  // namespace sc

#include "platform/config/node_config.h"

#include "platform/config/fields.h"
#include "platform/os/resolve.h"
#include "protocol/utc/tracking.h"

namespace sc {
namespace {

constexpr Duration kLongestHostExpiry = 10 * 365 * 24h;
constexpr int64_t kMostReplyThreads = 256;

Seeds read_seeds(const Table& top, bool required) {
  if (required) top.require({"seeds"});
  Seeds seeds = top.texts("seeds").value_or(Seeds{});
  if (required && seeds.empty()) top.reject("seeds", "must name at least one server");
  for (const std::string& seed : seeds) {
    if (const auto parts = split_host(seed); !parts) {
      top.reject("seeds", fmt::format("is unusable: {}", parts.error()));
    }
  }
  return seeds;
}

Path read_keys_path(const Table& top) {
  top.require({"keys"});
  return top.path("keys").value_or(Path{});
}

std::string read_vmclock(const Table& top) {
  return top.text("vmclock") == "none" ? "none" : top.path("vmclock").value_or(Path{}).native();
}

std::optional<Address> read_loopback(const Table& top, std::string_view key, const char* example) {
  const auto address = read_address(top, key);
  if (address && (!address->is_loopback() || address->port == 0))
    top.reject(key, fmt::format("must be a loopback address with a port, such as {}", example));
  return address;
}

// Builds the text of one file. A value that is absent or empty is left out.
class Writer {
 public:
  explicit Writer(const Path& file) : file_(absolute(file).lexically_normal()) {}

  void raw(std::string_view key, std::string_view value) {
    text_ += fmt::format("{}{} = {}\n", std::exchange(section_, ""), key, value);
  }
  void text(std::string_view key, std::string_view value) { raw(key, toml_string(value)); }
  void address(std::string_view key, const std::optional<Address>& value) {
    if (value) text(key, value->text());
  }
  void path(std::string_view key, const Path& value) {
    if (value.empty()) return;
    const Path full = absolute(value).lexically_normal();
    const Path relative = full.lexically_relative(file_.parent_path());
    text(key, (*relative.begin() == ".." ? full : relative).native());
  }
  void section(std::string_view name) { section_ = fmt::format("\n[{}]\n", name); }

  Result<> write(Sync sync) const { return replace_file(file_, as_bytes(text_), sync); }

 private:
  Path file_;
  std::string text_;
  std::string section_;  // written with its first key
};

}  // namespace

Result<ServerConfig> load_server_config(const Path& file) {
  const Table top = TRY(Table::load(file));
  ServerConfig config;
  config.self = read_member(top, config.host_names);
  config.listen = read_address(top, "listen");
  config.seeds = read_seeds(top, false);
  config.keys = read_keys_path(top);
  if (const auto sound = validate(Roster{.members = {config.self}}); !sound) {
    top.reject("address", fmt::format("is unusable: {}", sound.error()));
  }
  if (config.listen && (config.listen->port == 0 || config.listen->control().port == 0)) {
    top.reject("listen", "must have a port from 1 to 65534");
  }
  config.data_dir = top.path("data_dir").value_or(config.data_dir);
  config.note_dir = top.path("note_dir").value_or(config.note_dir);
  config.reply_threads = top.integer("reply_threads", 0, kMostReplyThreads).value_or(0);
  if (const auto seconds = top.integer("host_expiry_s", 0, kLongestHostExpiry / 1s))
    config.host_expiry = *seconds * 1s;
  config.max_requests_per_s = top.integer("max_requests_per_s", 100, 1'000'000'000);
  config.xdp_interface = top.text("xdp_interface").value_or("");
  config.http = read_address(top, "http");
  config.vmclock = read_vmclock(top);
  // chronyd speaks of its own machine's wall clock.
  config.chronyd = read_loopback(top, "chronyd", "127.0.0.1:323");
  config.leap_list =
      top.text("leap_list") == "none" ? Path{} : top.path("leap_list").value_or(config.leap_list);
  config.pulse_rate = top.integer("pulse_rate", 1, kMostPulses);
  config.utc_log_dir = top.path("utc_log_dir").value_or(Path{});
  const Table testing = top.table("testing");
  config.software_clock = testing.path("software_clock").value_or(Path{});
  config.events = testing.path("events").value_or(Path{});
  return top.finish(std::move(config));
}

Result<AgentConfig> load_agent_config(const Path& file) {
  const Table top = TRY(Table::load(file));
  top.require({"site"});
  AgentConfig config{
      .site = read_name(top, "site"), .seeds = read_seeds(top, true), .keys = read_keys_path(top)};
  config.name = read_name(top, "name");
  config.page = top.path("page").value_or(config.page);
  config.poll = top.duration("poll_ms", 1ms, 1, 60'000);
  config.listen = read_address(top, "listen");
  config.vmclock = read_vmclock(top);
  config.slews_within_oscillator_ppm = top.flag("slews_within_oscillator_ppm").value_or(false);
  config.ntp = read_loopback(top, "ntp", "127.0.0.1:734");
  config.clockbound_dir = top.path("clockbound_dir").value_or(Path{});
  config.software_clock = top.table("testing").path("software_clock").value_or(Path{});
  return top.finish(std::move(config));
}

Result<AdminConfig> load_admin_config(const Path& file) {
  const Table top = TRY(Table::load(file));
  return top.finish(AdminConfig{read_seeds(top, true), read_keys_path(top)});
}

Result<std::vector<uint16_t>> ports_named_in(const Path& file) {
  const Table top = TRY(Table::load(file));
  const bool is_server = top.has("address");
  const char* servers_key = top.has("listen") ? "listen" : "address";
  const auto text = top.text(is_server ? servers_key : "ntp");
  if (!text) return std::vector<uint16_t>{};
  const HostAndPort named = TRY(split_host(*text));
  const Address address = {.port = named.port};
  return is_server ? std::vector{address.port, address.control().port} : std::vector{address.port};
}

Result<> write_config(const Path& file, const ServerConfig& config, Sync sync) {
  Writer out(file);
  out.text("name", config.self.name);
  out.text("site", config.self.site);
  out.text("address", config.host_names.text(config.self, config.self.address));
  if (config.self.wan_address != config.self.address) {
    out.text("wan_address", config.host_names.text(config.self, config.self.wan_address));
  }
  out.address("listen", config.listen);
  out.raw("seeds", toml_list(config.seeds));
  out.path("keys", config.keys);
  out.path("data_dir", config.data_dir);
  out.path("note_dir", config.note_dir);
  if (config.reply_threads != 0) out.raw("reply_threads", std::to_string(config.reply_threads));
  if (config.host_expiry != ServerConfig{}.host_expiry)
    out.raw("host_expiry_s", std::to_string(config.host_expiry / 1s));
  if (config.max_requests_per_s)
    out.raw("max_requests_per_s", std::to_string(*config.max_requests_per_s));
  if (!config.xdp_interface.empty()) out.text("xdp_interface", config.xdp_interface);
  out.address("http", config.http);
  if (!config.vmclock.empty()) out.text("vmclock", config.vmclock);
  out.address("chronyd", config.chronyd);
  if (config.leap_list != kDefaultLeapList)
    out.text("leap_list", config.leap_list.empty() ? "none" : config.leap_list.native());
  if (config.pulse_rate) out.raw("pulse_rate", std::to_string(*config.pulse_rate));
  out.path("utc_log_dir", config.utc_log_dir);
  out.section("testing");
  out.path("software_clock", config.software_clock);
  out.path("events", config.events);
  return out.write(sync);
}

Result<> write_config(const Path& file, const AgentConfig& config, Sync sync) {
  Writer out(file);
  if (!config.name.empty()) out.text("name", config.name);
  out.text("site", config.site);
  out.raw("seeds", toml_list(config.seeds));
  out.path("keys", config.keys);
  out.path("page", config.page);
  if (config.poll) out.raw("poll_ms", fmt::format("{}", *config.poll / 1.0ms));
  if (config.slews_within_oscillator_ppm) out.raw("slews_within_oscillator_ppm", "true");
  out.address("ntp", config.ntp);
  out.path("clockbound_dir", config.clockbound_dir);
  out.address("listen", config.listen);
  if (!config.vmclock.empty()) out.text("vmclock", config.vmclock);
  out.section("testing");
  out.path("software_clock", config.software_clock);
  return out.write(sync);
}

Result<> write_config(const Path& file, const AdminConfig& config, Sync sync) {
  Writer out(file);
  out.raw("seeds", toml_list(config.seeds));
  out.path("keys", config.keys);
  return out.write(sync);
}

}  // namespace sc

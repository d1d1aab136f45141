#include "platform/config/key_files.h"

#include <sodium.h>

#include <algorithm>
#include <limits>

#include "common/base/number.h"
#include "common/base/vectors.h"
#include "platform/config/table.h"
#include "platform/os/entropy.h"

namespace sc {
namespace {

constexpr int64_t kFormat = 1;
constexpr std::string_view kReadOnly = "read-only";
constexpr size_t kLongestRing = 8;
constexpr uint32_t kLastGeneration = std::numeric_limits<uint32_t>::max();

Key new_key(uint32_t generation) {
  Key key{generation};
  fill_random(key.secret);
  return key;
}

Result<> rotate(KeyRing& ring, RotationStep step) {
  const auto newest = std::ranges::max_element(ring, {}, &Key::generation);
  const bool in_use = newest == ring.begin();
  switch (step) {
    case RotationStep::add:
      if (ring.size() > 1 && in_use) return fail("a rotation is under way; retire the old keys");
      if (newest->generation == kLastGeneration) return fail("the key generations are used up");
      if (ring.size() == 1) ring.push_back(new_key(newest->generation + 1));
      break;
    case RotationStep::use:
      if (ring.size() == 1) return fail("there are no new keys to use; add them first");
      std::iter_swap(ring.begin(), newest);
      break;
    case RotationStep::retire:
      if (!in_use) return fail("the old keys are still in use; use the new ones first");
      ring.resize(1);
      break;
  }
  return {};
}

std::string heading(std::string_view kind, ClusterId cluster) {
  return fmt::format(
      "# Spanclock {0} keys. Keep this file secret.\n"
      "version = {1}\nkind = \"{0}\"\ncluster = \"{2:016x}\"\n",
      kind, kFormat, cluster);
}

std::string ring_text(std::string_view name, const KeyRing& ring) {
  std::string text;
  for (const Key& key : ring) {
    std::array<char, 2 * sizeof(Secret) + 1> hex{};
    sodium_bin2hex(hex.data(), hex.size(), key.secret.data(), key.secret.size());
    text += fmt::format("\n[[{}]]\ngeneration = {}\nsecret = \"{}\"\n", name, key.generation,
                        hex.data());
  }
  return text;
}

Result<> write_secret(const Path& file, const std::string& text, Sync sync) {
  return replace_file(file, as_bytes(text), sync, 0600);
}

uint64_t read_id(const Table& table, std::string_view key) {
  table.require({key});
  const auto id = parse_number<uint64_t>(table.text(key).value_or("0"), 16);
  if (!id) table.reject(key, "must be 16 hexadecimal digits; copy the file again");
  return id.value_or(0);
}

KeyRing read_ring(const Table& top, std::string_view name) {
  top.require({name});
  KeyRing ring;
  for (const Table& entry : top.tables(name)) {
    entry.require({"generation", "secret"});
    Key key{static_cast<uint32_t>(entry.integer("generation", 0, kLastGeneration).value_or(0))};
    const std::string hex = entry.text("secret").value_or("");
    if (hex.size() != 2 * key.secret.size() ||
        sodium_hex2bin(key.secret.data(), key.secret.size(), hex.data(), hex.size(), nullptr,
                       nullptr, nullptr) != 0) {
      entry.reject("secret", "must be 64 hexadecimal digits; copy the file again");
    }
    if (std::ranges::count(ring, key.generation, &Key::generation) != 0) {
      entry.reject("generation", "appears twice; keep one");
    }
    ring.push_back(key);
  }
  if (ring.empty() || ring.size() > kLongestRing) {
    top.reject(name, fmt::format("must hold 1 to {} keys", kLongestRing));
  }
  return ring;
}

KeyRing flipped(KeyRing ring) {
  for (Key& key : ring) key.generation ^= kReadOnlyFlip;
  return ring;
}

void check_heading(const Table& top, std::string_view kind) {
  top.require({"version", "kind"});
  if (top.integer("version", 0, std::numeric_limits<int64_t>::max()) != kFormat) {
    top.reject("version", fmt::format("is not {}, the only one this program reads", kFormat));
  }
  if (const auto found = top.text("kind");
      found && *found != kind && !(kind == "admin" && *found == kReadOnly)) {
    top.reject("kind", fmt::format("is {}; give a file of {} keys", toml_string(*found), kind));
  }
}

Result<Table> open_keys(const Path& file, std::string_view kind) {
  Table top = TRY(Table::load(file));
  std::error_code ignored;
  using std::filesystem::perms;
  if ((status(file, ignored).permissions() & (perms::others_read | perms::others_write)) !=
      perms::none) {
    return fail("{0}: every user has access to these keys; run chmod 600 {0}", file.native());
  }
  check_heading(top, kind);
  return top;
}

Result<HostKeys> read_host_keys(const Table& top) {
  return top.finish(HostKeys{read_id(top, "cluster"), read_id(top, "id"), read_ring(top, "host")});
}

}  // namespace

ServerKeys generate_keys() {
  return {.cluster = random_u64(),
          .server = {new_key(1)},
          .admin = {new_key(1)},
          .host_master = {new_key(1)}};
}

AdminKeys admin_keys_of(const ServerKeys& keys) { return {keys.cluster, keys.admin}; }

AdminKeys read_only_keys_of(const ServerKeys& keys) {
  return {keys.cluster, mapped(keys.admin, derive_read_only_key), true};
}

KeyRing listed_ring(const AdminKeys& keys) {
  return keys.read_only ? flipped(keys.ring) : keys.ring;
}

HostKeys host_keys_of(const ServerKeys& keys, uint64_t id) {
  HostKeys host{keys.cluster, id};
  for (const Key& master : keys.host_master) host.ring.push_back(derive_host_key(master, id));
  return host;
}

Result<ServerKeys> rotated(ServerKeys keys, RotationStep step) {
  for (KeyRing* ring : {&keys.server, &keys.admin, &keys.host_master}) TRY(rotate(*ring, step));
  return keys;
}

bool takes_back(const KeyStage& stage, const ServerKeys& before, const ServerKeys& after) {
  const KeyStage next = KeyStage::of(after.server);
  return stage.newest > KeyStage::of(before.server).newest || stage.oldest > next.oldest ||
         stage.sends_with > next.sends_with;
}

Result<ServerKeys> load_server_keys(const Path& file) {
  const Table top = TRY(open_keys(file, "server"));
  return top.finish(ServerKeys{.cluster = read_id(top, "cluster"),
                               .server = read_ring(top, "server"),
                               .admin = read_ring(top, "admin"),
                               .host_master = read_ring(top, "host_master")});
}

Result<AdminKeys> load_admin_keys(const Path& file) {
  const Table top = TRY(open_keys(file, "admin"));
  if (top.text("kind") == kReadOnly)
    return top.finish(AdminKeys{read_id(top, "cluster"), flipped(read_ring(top, kReadOnly)), true});
  return top.finish(AdminKeys{read_id(top, "cluster"), read_ring(top, "admin")});
}

Result<HostKeys> load_host_keys(const Path& file) {
  return open_keys(file, "host").and_then(read_host_keys);
}

Result<HostKeys> parse_host_keys(std::string_view text, const std::string& source) {
  const Table top = TRY(Table::parse(text, source));
  check_heading(top, "host");
  return read_host_keys(top);
}

Result<> write_keys(const Path& file, const ServerKeys& keys, Sync sync) {
  return write_secret(file,
                      heading("server", keys.cluster) + ring_text("server", keys.server) +
                          ring_text("admin", keys.admin) +
                          ring_text("host_master", keys.host_master),
                      sync);
}

Result<> write_keys(const Path& file, const AdminKeys& keys, Sync sync) {
  const std::string_view kind = keys.read_only ? kReadOnly : "admin";
  return write_secret(file, heading(kind, keys.cluster) + ring_text(kind, listed_ring(keys)), sync);
}

Result<> write_keys(const Path& file, const HostKeys& keys, Sync sync) {
  return write_secret(file,
                      heading("host", keys.cluster) + fmt::format("id = \"{:016x}\"\n", keys.id) +
                          ring_text("host", keys.ring),
                      sync);
}

}  // namespace sc

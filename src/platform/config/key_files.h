#pragma once

// Key files. They are written with mode 0600, and refused if every user may read them.

#include "common/wire/keys.h"
#include "platform/os/files.h"

namespace sc {

// For a new cluster, with a new id.
ServerKeys generate_keys();
AdminKeys admin_keys_of(const ServerKeys& keys);
AdminKeys read_only_keys_of(const ServerKeys& keys);
// With the generations that a rotation counts, as files and listings show them.
KeyRing listed_ring(const AdminKeys& keys);
HostKeys host_keys_of(const ServerKeys& keys, uint64_t id);

// A rotation is these three steps in order, each loaded by every node before the next is taken.
enum class RotationStep : uint8_t {
  add,     // accept a new generation
  use,     // send with it
  retire,  // forget the old one
};
Result<ServerKeys> rotated(ServerKeys keys, RotationStep step);

// Whether a holder at `stage` would lose a key, or get a retired one back, by the step from
// `before` to `after`.
bool takes_back(const KeyStage& stage, const ServerKeys& before, const ServerKeys& after);

Result<ServerKeys> load_server_keys(const Path& file);
Result<AdminKeys> load_admin_keys(const Path& file);  // or read-only ones
Result<HostKeys> load_host_keys(const Path& file);
// From the text of such a file. `source` is for messages.
Result<HostKeys> parse_host_keys(std::string_view text, const std::string& source);

Result<> write_keys(const Path& file, const ServerKeys& keys, Sync sync = Sync::durable);
Result<> write_keys(const Path& file, const AdminKeys& keys, Sync sync = Sync::durable);
Result<> write_keys(const Path& file, const HostKeys& keys, Sync sync = Sync::durable);

}  // namespace sc

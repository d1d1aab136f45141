#pragma once

#include "common/wire/keys.h"
#include "platform/config/node_config.h"

namespace sc {

// Runs a server until SIGINT or SIGTERM. SIGHUP reloads its keys. The calling thread, which must
// be the process's only one, does what may block: it writes the log and reads key files.
Result<> run_server(const ServerConfig& config, const ServerKeys& keys);

}  // namespace sc

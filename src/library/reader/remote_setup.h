#pragma once

// What a remote handle is opened with: from an agent's file, or from the environment.

#include "common/wire/keys.h"
#include "platform/config/node_config.h"

namespace sc {

struct RemoteSetup {
  AgentConfig config;  // it names no file of keys if they came as text
  HostKeys keys;
  std::vector<Address> seeds;

  // `file` is as for spanclock_remote_open.
  static Result<RemoteSetup> load(const char* file);
};

}  // namespace sc

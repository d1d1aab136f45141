#pragma once

// What a remote handle is opened with: from an agent's file, or from the environment.

#include <tuple>

#include "common/wire/keys.h"
#include "platform/clock/mapping.h"
#include "platform/config/node_config.h"

namespace sc {

// Differs once a file has been replaced or written to.
using FileEdition = std::tuple<FileId, time_t, long, off_t>;
FileEdition edition_of(const Path& file);

struct RemoteSetup {
  Path file;           // empty if it came from the environment
  AgentConfig config;  // it names no file of keys if they came as text
  HostKeys keys;
  std::vector<Address> seeds;
  // From before each was read.
  FileEdition file_edition;
  FileEdition keys_edition;
  LocalTime resolved_at;

  // `file` is as for spanclock_remote_open.
  static Result<RemoteSetup> load(const char* file);
};

}  // namespace sc

// Any bytes as each kind of configuration and key file.

#include <netdb.h>

#include "platform/config/description.h"
#include "platform/config/key_files.h"
#include "platform/config/node_config.h"
#include "scratch_file.h"

// The linker sends every look-up here, so that no made-up name reaches a name server.
// NOLINTBEGIN(readability-identifier-naming): the linker's names
extern "C" int __real_getaddrinfo(const char*, const char*, const addrinfo*, addrinfo**);
extern "C" int __wrap_getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                                  addrinfo** found) {
  addrinfo numeric = *hints;
  numeric.ai_flags |= AI_NUMERICHOST;
  return __real_getaddrinfo(name, service, &numeric, found);
}
// NOLINTEND(readability-identifier-naming)

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sc;
  const ScratchFile file({data, size});
  const auto explained = [](const auto& loaded) {
    check(loaded || !loaded.error().empty(), "an error has a message");
  };
  const Path path = file.path();
  explained(load_server_config(path));
  explained(load_agent_config(path));
  explained(load_admin_config(path));
  explained(load_server_keys(path));
  explained(load_admin_keys(path));
  explained(load_host_keys(path));
  if (const auto description = load_description(path))
    check(validate(description->roster).has_value(), "a loaded roster is valid");
  return 0;
}

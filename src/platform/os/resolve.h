#pragma once

#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "common/time/units.h"
#include "common/wire/address.h"

namespace sc {

inline constexpr uint16_t kDefaultPort = 7340;

struct HostAndPort {
  std::string host;
  uint16_t port = kDefaultPort;

  // Nothing, if the host is a name.
  std::optional<Address> numeric() const;
};

// Takes "host", "host:port", "192.0.2.1:7340", "2001:db8::1" or "[2001:db8::1]:7340".
Result<HostAndPort> split_host(std::string_view text);

// Every address of such a text, best first; never none. A name may block for seconds, a number
// never does.
Result<std::vector<Address>> resolve(std::string_view text);

// The same for a list, which passes over those that don't resolve.
struct Resolved {
  std::vector<Address> addresses;
  std::vector<std::string> problems;
};
Resolved resolve_all(const std::vector<std::string>& texts);

// Whether the text has a name that can't be resolved now, and isn't denied as it is written.
bool awaits_name_server(std::string_view text);

// From now on, this process waits no longer than this for a name, or for a list of them. A command
// that has a timeout calls it before it reads any file.
void limit_look_ups(Duration limit);

// Limits `resolve` to /etc/hosts and DNS. A statically linked program calls it once at its start,
// because glibc would load its other name services as shared libraries.
void resolve_without_plugins();

}  // namespace sc

#include "platform/os/server_mark.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace sc {
namespace {

// Calls bind or connect on a new socket, which it returns if that succeeds.
Fd with_name(uint64_t cluster, auto call) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const char* end = fmt::format_to(address.sun_path + 1, "spanclock-server/{:016x}", cluster);
  const auto size = static_cast<socklen_t>(end - reinterpret_cast<const char*>(&address));
  Fd fd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (fd.get() < 0 || call(fd.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0)
    return {};
  return fd;
}

}  // namespace

Fd mark_server(uint64_t cluster) { return with_name(cluster, bind); }

bool server_runs_here(uint64_t cluster) { return static_cast<bool>(with_name(cluster, connect)); }

}  // namespace sc

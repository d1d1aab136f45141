#include "platform/os/server_mark.h"

#include <fmt/core.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>
#include <set>

#include "platform/os/entropy.h"

namespace sc {
namespace {

std::string name_of(uint64_t cluster) {
  return fmt::format("{}spanclock-server/{:016x}", '\0', cluster);
}

Fd bound_to(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) +
                                           name.copy(address.sun_path, sizeof address.sun_path));
  Fd fd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!fd || bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0) return {};
  return fd;
}

// Takes the first record off `bytes`: a header that begins with the whole length, and a body.
template <class Header, auto kLength>
std::optional<std::pair<Header, ByteView>> take_record(ByteView& bytes) {
  Header header{};
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  const size_t length = header.*kLength;
  if (length < sizeof header || length > bytes.size()) return std::nullopt;
  const ByteView body = bytes.first(length).subspan(sizeof header);
  bytes = bytes.subspan(std::min<size_t>(NLMSG_ALIGN(length), bytes.size()));
  return std::pair{header, body};
}

// Of the socket that the kernel describes in `body`, if it is a datagram socket whose name
// begins with `name`.
std::optional<uid_t> owner_if_named(ByteView body, std::string_view name) {
  if (body.size() < sizeof(unix_diag_msg) ||
      body[offsetof(unix_diag_msg, udiag_type)] != SOCK_DGRAM)
    return std::nullopt;
  body = body.subspan(sizeof(unix_diag_msg));
  std::optional<uid_t> owner;
  bool named = false;
  while (const auto attribute = take_record<nlattr, &nlattr::nla_len>(body)) {
    const auto& [header, value] = *attribute;
    if (header.nla_type == UNIX_DIAG_NAME) named = as_text(value).starts_with(name);
    if (header.nla_type == UNIX_DIAG_UID && value.size() == sizeof(uid_t))
      std::memcpy(&owner.emplace(), value.data(), value.size());
  }
  return named ? owner : std::nullopt;
}

// See sock_diag(7).
Result<std::set<uid_t>> owners_of(std::string_view name) {
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = AF_UNIX,
             .udiag_states = ~0U,
             .udiag_show = UDIAG_SHOW_NAME | UDIAG_SHOW_UID}};
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel || send(kernel.get(), &request, sizeof request, 0) < 0)
    return fail("can't list the Unix sockets: {}", last_error());
  std::set<uid_t> owners;
  for (Bytes buffer(32 << 10);;) {
    const ssize_t size = recv(kernel.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return fail("can't list the Unix sockets: {}", last_error());
    ByteView rest = ByteView(buffer).first(size);
    while (const auto message = take_record<nlmsghdr, &nlmsghdr::nlmsg_len>(rest)) {
      if (message->first.nlmsg_type == NLMSG_DONE) return owners;
      if (message->first.nlmsg_type != SOCK_DIAG_BY_FAMILY)
        return fail("the kernel does not list the Unix sockets; it needs the module unix_diag");
      if (const auto owner = owner_if_named(message->second, name)) owners.insert(*owner);
    }
  }
}

}  // namespace

Fd mark_server(uint64_t cluster) {
  Fd mark = bound_to(name_of(cluster));
  if (!mark) mark = bound_to(fmt::format("{}/{:016x}", name_of(cluster), random_u64()));
  return mark;
}

Result<bool> server_runs_here(uint64_t cluster, const Path& servers_folder) {
  const auto owners = TRY(owners_of(name_of(cluster)));
  struct stat folder{};
  return owners.contains(0) || owners.contains(geteuid()) ||
         (stat(servers_folder.c_str(), &folder) == 0 && owners.contains(folder.st_uid));
}

}  // namespace sc

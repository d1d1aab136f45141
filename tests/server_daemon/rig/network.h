#pragma once

// Network namespaces for a rig's servers, each joined by a veth pair to one for the hosts, which
// routes between them. None has a name or a way out, and all end with their last process.

#include "rig/rig.h"

namespace sc::test {

class Network {
 public:
  static constexpr const char* kInterface = "eth0";  // each server's
  static constexpr uint32_t kHosts = 0x0a800000;     // all of this /16 is local to the hosts

  // Why this process may not make one, or use AF_XDP in it.
  static std::optional<std::string> forbidden();

  // Moves this thread to the hosts' namespace, for as long as this lasts.
  explicit Network(size_t servers, unsigned queues = 1);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network();

  static Address address(size_t server, bool ipv6 = false);
  // The hosts' end of a server's pair.
  static std::string peer(size_t server) { return fmt::format("to{}", server); }

  // `options`, with each server in its namespace.
  RigOptions host(RigOptions options, bool ipv6 = false) const;
  // Runs `work` in a server's namespace. Sockets that it opens stay there.
  void within(size_t server, const std::function<void()>& work) const;
  // Runs a shell script in this thread's namespace, and returns its output. Throws if it fails.
  static std::string shell(const std::string& script);

 private:
  std::string path(size_t server) const;

  Fd outside_;
  Fd hosts_;
  std::vector<Fd> servers_;
};

}  // namespace sc::test

#pragma once

// A cluster of one site on loopback, each server a real process. Servers go by their index.

#include <unistd.h>

#include <functional>
#include <optional>

#include "platform/clock/software_clocks.h"
#include "platform/config/layout.h"
#include "platform/os/process.h"
#include "protocol/sync/messages.h"
#include "support/basics.h"
#include "tools/admin/client.h"

namespace sc::test {

// Other tests run meanwhile, and would take ports on 127.0.0.1 that were free a moment ago.
inline Address own_loopback() {
  return Address::v4(127U << 24U | 1U << 23U | static_cast<uint32_t>(getpid()), 0);
}

struct Place {
  Address address;
  std::vector<std::string> launcher;  // a command that becomes the program named after it
};

struct RigOptions {
  size_t servers = 3;
  Address ip = own_loopback();
  std::string program = SPANCLOCK_SERVER;
  bool software_clocks = true;
  Settings settings;
  std::function<void(ServerConfig&)> adjust;
  std::vector<Place> places;  // of each server, instead of free ports on `ip`
};

class Rig {
 public:
  static constexpr const char* kSite = "a";

  // Lays the cluster out, and starts nothing.
  explicit Rig(RigOptions options = {});

  // A file that passes for a VMClock, and never announces anything.
  static std::string fake_vmclock(const TempFolder& folder);

  size_t size() const { return members_.size(); }
  const Member& member(size_t server) const { return members_.at(server); }
  const Layout& layout() const { return layout_; }
  Path config_file(size_t server) const { return layout_.server_config(member(server).name); }
  Path state(size_t server) const { return state_file(layout_.data_dir(member(server).name)); }
  Path notes(size_t server) const { return memory_ / member(server).name; }
  Path events(size_t server) const { return config_file(server).replace_filename("events"); }
  const TempFolder& memory() const { return memory_; }
  std::string log(size_t server) const;
  SoftwareClocks& clocks() { return clocks_; }
  ServerKeys keys() const { return load_server_keys(layout_.cluster_keys()).value(); }

  // Lays out one more server, which is no member yet. Returns its index.
  size_t lay_out_joiner();
  void start(size_t server);
  // The first time, it also founds the cluster.
  void start_all();
  void found() const;
  void kill(size_t server) { processes_.at(server) = Child(); }
  Child& process(size_t server) { return processes_.at(server); }

  // Asks as a host would, once.
  std::optional<HostReply> ask(size_t server, const HostKeys& keys, Duration patience = 200ms);
  // Whether it gives the time now.
  bool serves(size_t server);
  bool all_serve();
  // Answers that gave the time, and those of them that lay wholly before an earlier one.
  size_t answers() const { return answers_; }
  size_t misordered() const { return misordered_; }

  AdminResult administer(const Goal& goal, Duration timeout = 30s) const;
  // Waits until a majority name one.
  std::optional<size_t> steerer() const;
  size_t index_of(ServerId server) const;
  // Of its memory, in kB.
  uint64_t resident(size_t server);

 private:
  LayoutOptions layout_options() const;
  void add_member(const Address& address);

  RigOptions options_;
  TempFolder disk_;
  TempFolder memory_{"/dev/shm"};
  Layout layout_{disk_.path()};
  SoftwareClocks clocks_;
  std::vector<Address> addresses_;
  std::vector<Member> members_;
  std::vector<Child> processes_;
  ClusterTime highest_lower_edge_;
  bool founded_ = false;
  size_t answers_ = 0;
  size_t misordered_ = 0;
};

}  // namespace sc::test

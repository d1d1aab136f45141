#pragma once

// All that a server takes from its machine before it starts: files, locks, clocks and ports.

#include "platform/clock/clock.h"
#include "platform/config/node_config.h"
#include "platform/os/folder_lock.h"
#include "platform/os/seeds.h"
#include "platform/xdp/port.h"
#include "programs/server_daemon/chrony_client.h"
#include "programs/server_daemon/control_port.h"
#include "programs/server_daemon/note_file.h"
#include "protocol/quorum/io.h"

namespace sc {

struct Holdings {
  ServerSetup setup;
  FolderLock data_lock;
  Path state_file;
  NoteFile note_file;
  Clock clock;
  ControlPort control_port;
  std::vector<UdpSocket> host_sockets;  // two for each reply thread: see sort_by_ticket
  XdpPort xdp;                          // empty without `xdp_interface`
  SeedList seeds;
  std::optional<ChronyClient> chrony;
  Path utc_log_dir;
  Duration host_expiry;
  std::optional<uint32_t> max_requests_per_s;

  size_t reply_threads() const { return host_sockets.size() / 2; }
};

// Changes no stored state, so a server that can't start loses nothing.
Result<Holdings> take_holdings(const ServerConfig& config, const ServerKeys& keys);

}  // namespace sc

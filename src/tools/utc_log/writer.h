#pragma once

// Appends one server's entries to its log. Every call may block on the disk.

#include <deque>

#include "platform/os/files.h"
#include "tools/utc_log/format.h"

namespace sc::utc_log {

class Writer {
 public:
  // After so many entries the file is fsynced and opened anew, and gets its header again.
  static constexpr int kEntriesInABlock = 30;
  // The log is never cut short, so it must leave room for the server's state.
  static constexpr uintmax_t kSpareBytes = uintmax_t{64} << 20;

  Writer(Path folder, std::string server, uintmax_t spare_bytes = kSpareBytes)
      : folder_(std::move(folder)), server_(std::move(server)), spare_bytes_(spare_bytes) {}

  // After an error, the next call starts a new block.
  Result<> append(const Entry& entry);
  Result<> end_block();

 private:
  Result<> add(const Entry& entry);
  Result<> make_up_for_a_move();
  Result<> sync();
  Result<> begin_block(const Header& header, Day day);
  Result<> write(std::string_view text);

  Path folder_;
  std::string server_;
  uintmax_t spare_bytes_;
  Fd file_;
  Fd last_file_;              // stays open between blocks
  std::deque<Entry> recent_;  // the last that went into it
  Path path_;
  Header header_;
  Day day_;
  int entries_ = 0;
};

}  // namespace sc::utc_log

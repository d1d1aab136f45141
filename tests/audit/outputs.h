#pragma once

namespace audit {

// Asks a host's agent by NTP, and reads it through ClockBound's library and segments, as programs
// do that know nothing of Spanclock. The library takes its page from $SPANCLOCK_PAGE.
[[noreturn]] void read_outputs(const char* ntp_ip, const char* ntp_port,
                               const char* clockbound_dir);

}  // namespace audit

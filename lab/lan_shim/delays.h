#pragma once

namespace sc::lab {

// The environment variable that tells the shim which senders' packets to delay. It has four numbers
// for each range of IPv4 addresses: the first, the last, the delay and the mean jitter in ns.
inline constexpr const char* kLanDelaysVariable = "SPANCLOCK_LAB_LAN";

}  // namespace sc::lab

#pragma once

#include <string_view>

#include "common/wire/keys.h"

namespace sc::lab {

// What a datagram on a server's control port is for, as the gauges name it.
std::string_view control_kind(ByteView datagram, const ServerKeys& keys);

}  // namespace sc::lab

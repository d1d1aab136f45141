#pragma once

// Whether a command really is where its request claims to come from.
//
// A server's replies are larger than a command's requests, and anyone can send a recorded request
// again from a forged address. So a request must bear the pass for its address, or else its only
// reply is that pass, in a datagram that is shorter than any request.

#include <optional>

#include "common/time/units.h"
#include "common/wire/address.h"
#include "common/wire/keys.h"

namespace sc {

using Pass = std::array<uint8_t, 6>;

// In a command's request it takes the place of `Header::host_key`.
struct RequestMark {
  Pass pass{};
  Hallmark hallmark = 0;
};

// On Channel::pass.
struct PassOffer {
  using Request = std::array<uint8_t, 6>;
  static Request name_of(ByteView request);  // the end of its MAC

  Pass pass{};
  Request request{};

  static std::optional<PassOffer> open(ByteView packet, const AdminKeys& keys);
};

// A request that was sealed with one of these keys, sealed again with its mark.
Bytes marked(ByteView request, const Pass& pass, const AdminKeys& keys);

// A server's side. It keeps nothing for any address.
class PassIssuer {
 public:
  // A pass lasts for one to two of these.
  static constexpr Duration kPeriod = 30s;

  explicit PassIssuer(const Secret& random) : secret_(random) {}

  // What to send in place of a reply. Nothing if the packet bears its pass, or is no authentic
  // request of a command. `now` never goes back.
  std::optional<Bytes> challenge(ByteView packet, const Address& from, const ServerKeys& keys,
                                 Duration now) const;

 private:
  Pass pass_for(const Address& address, Duration now) const;

  Secret secret_;
};

}  // namespace sc

#include "common/wire/return_address.h"

#include <gtest/gtest.h>

namespace sc::test {
namespace {

class Passes : public testing::Test {
 protected:
  const AdminKeys admin{7, {Key{1, {1}}}};
  const ServerKeys keys{.cluster = 7, .admin = admin.ring};
  const PassIssuer issuer{Secret{2}};
  const Address command = Address::v4(0x0a000001, 40'000);
  // A nonce and a kind: none is shorter.
  const Bytes request = seal(Channel::admin_request, 7, admin.ring[0], Bytes(9));
  const Bytes first = marked(request, {}, admin);
};

TEST_F(Passes, HoldForOneAddressAtOneProcessForAWhile) {
  const Bytes challenge = issuer.challenge(first, command, keys, 59s).value();
  EXPECT_LT(challenge.size(), first.size());
  const PassOffer offer = PassOffer::open(challenge, admin).value();
  EXPECT_EQ(offer.request, PassOffer::name_of(first));

  const Bytes second = marked(request, offer.pass, admin);
  EXPECT_FALSE(issuer.challenge(second, command, keys, 59s));
  EXPECT_FALSE(issuer.challenge(second, command, keys, 89s));
  EXPECT_TRUE(issuer.challenge(second, command, keys, 90s));
  EXPECT_TRUE(issuer.challenge(second, command.control(), keys, 59s));
  EXPECT_TRUE(issuer.challenge(second, Address::v4(0x0a000002, 40'000), keys, 59s));
  EXPECT_TRUE(PassIssuer(Secret{3}).challenge(second, command, keys, 59s));
}

TEST_F(Passes, HoldForAMachineOnceItsCommandHasChangedPorts) {
  const auto from_port = [&](uint16_t port) { return Address{command.ip, port}; };
  Bytes sent = first;
  for (const uint16_t port : {1, 2}) {
    const Bytes challenge = issuer.challenge(sent, from_port(port), keys, 59s).value();
    sent = marked(request, PassOffer::open(challenge, admin).value().pass, admin);
  }
  EXPECT_FALSE(issuer.challenge(sent, from_port(3), keys, 89s));
  EXPECT_TRUE(issuer.challenge(sent, from_port(3), keys, 90s));
  EXPECT_TRUE(issuer.challenge(sent, Address::v4(0x0a000002, 3), keys, 59s));
}

TEST_F(Passes, AreRequiredOfOlderCommandsTooAndOfferedToNoForger) {
  EXPECT_TRUE(issuer.challenge(request, command, keys, 0s));
  Bytes forged = first;
  forged.back() ^= 1;
  EXPECT_FALSE(issuer.challenge(forged, command, keys, 0s));
}

}  // namespace
}  // namespace sc::test

// Bonds, teams and VLANs as getifaddrs(3) lists them, since a test machine's kernel may have none.

#include "platform/xdp/interface.h"

#include <gtest/gtest.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>

namespace sc {
namespace {

struct Link {
  std::string name;
  uint8_t address = 0;  // the last byte of its Ethernet address
  unsigned flags = 0;
};

// Why XDP may not have that interface, or else "accepted".
std::string verdict_on(const std::string& name, std::vector<Link> links) {
  std::vector<sockaddr_ll> addresses(links.size());
  std::vector<ifaddrs> list(links.size());
  for (size_t n = 0; n < links.size(); ++n) {
    addresses[n] = {.sll_family = AF_PACKET,
                    .sll_ifindex = static_cast<int>(n + 1),
                    .sll_hatype = ARPHRD_ETHER,
                    .sll_halen = 6,
                    .sll_addr = {2, 0, 0, 0, 0, links[n].address}};
    list[n] = {.ifa_next = n + 1 < list.size() ? &list[n + 1] : nullptr,
               .ifa_name = links[n].name.data(),
               .ifa_flags = IFF_UP | links[n].flags,
               .ifa_addr = reinterpret_cast<sockaddr*>(&addresses[n])};
  }
  const auto found = Interface::find_in(list.data(), name);
  return found ? "accepted" : found.error();
}

TEST(Interface, ABondAndItsMembersAreRefusedButACardBesideThemIsNot) {
  const std::vector<Link> links{
      {"card0", 1, IFF_SLAVE}, {"card1", 1, IFF_SLAVE}, {"card2", 2}, {"bond0", 1, IFF_MASTER}};
  EXPECT_EQ(verdict_on("bond0", links), "it is a bond");
  EXPECT_EQ(verdict_on("card1", links), "it shares its Ethernet address with bond0");
  EXPECT_EQ(verdict_on("card2", links), "accepted");
  EXPECT_EQ(verdict_on("card3", links), "there is no such interface");
}

TEST(Interface, ABondIsRefusedEvenIfItsMembersKeepTheirOwnEthernetAddresses) {
  EXPECT_EQ(verdict_on("bond0", {{"card0", 1, IFF_SLAVE}, {"bond0", 3, IFF_MASTER}}),
            "it is a bond");
}

TEST(Interface, TeamsAndVlansHaveNoFlagButAreKnownByTheirEthernetAddress) {
  const std::vector<Link> links{{"card0", 1}, {"team0", 1}, {"card1", 2}, {"card1.100", 2}};
  EXPECT_EQ(verdict_on("team0", links), "it shares its Ethernet address with card0");
  EXPECT_EQ(verdict_on("card1", links), "it shares its Ethernet address with card1.100");
  EXPECT_EQ(verdict_on("card1.100", links), "it shares its Ethernet address with card1");
}

}  // namespace
}  // namespace sc

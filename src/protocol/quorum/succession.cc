#include "protocol/quorum/succession.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>

#include "common/base/random.h"
#include "protocol/quorum/membership.h"

namespace sc::quorum {

std::vector<size_t> order_of_succession(std::span<const Seat> seats) {
  std::map<std::string_view, size_t> site_sizes;
  std::vector<size_t> place_in_site;
  std::vector<uint64_t> scatter;
  for (const Seat& seat : seats) {
    place_in_site.push_back(site_sizes[seat.member.site]++);
    scatter.push_back(Random(seat.member.id())());
  }
  std::vector<size_t> order(seats.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t seat) { return std::pair{place_in_site[seat], seat}; });
  // Neighbours on the roster tend to fail together, and each dead one in a row costs a turn.
  if (order.size() > kSingleTurns) {
    std::ranges::sort(std::span(order).subspan(kSingleTurns), {},
                      [&](size_t seat) { return scatter[seat]; });
  }
  return order;
}

// After the single turns, each is shared by twice as many servers as the one before, so that even
// half the roster dead in a row costs little.
uint32_t turns_before(uint32_t place) {
  return place < kSingleTurns ? place : kSingleTurns - 1 + std::bit_width(place - kSingleTurns + 1);
}

}  // namespace sc::quorum

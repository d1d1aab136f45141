#include <fmt/ranges.h>

#include "scenario/nodes.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

std::string draw_reference_fault(const std::string& server, bool may_lie, double healed_s,
                                 Dice& dice) {
  const std::string_view action =
      may_lie && dice.chance(0.7) ? "lie" : dice.one_of({"lose", "unsynchronize"});
  const double at = dice.between(0, healed_s);
  const double lasts = dice.between(0, healed_s - at);
  std::string text =
      fmt::format("\n[[utc.fault]]\nserver = \"{}\"\ndo = \"{}\"\nat_s = {}\nfor_s = {}\n", server,
                  action, at, lasts);
  if (action == "lie")
    text += fmt::format("by_ms = {}\n",
                        dice.either_sign(dice.magnitude(0.01, dice.one_of({1.0, 1e11}))));
  return text;
}

}  // namespace

std::string draw_utc(uint64_t seed, const Shape& shape, double healed_s) {
  Dice dice(random_for(seed, "swarm-utc"));
  if (!dice.chance(0.25)) return "";
  const int count = std::min(dice.one_of({1, 2, 3, 3, 3, 4, 5, 9}), shape.servers);
  std::set<std::string> references;
  while (std::ssize(references) < count)
    references.insert(fmt::format("s{}", dice.from(1, shape.servers)));
  std::string text =
      fmt::format("\n[utc]\nreferences = {}\nbound_ms = {}\n",
                  std::vector(references.begin(), references.end()), dice.one_of({0.0, 0.02, 1.0}));
  const bool leaps = dice.chance(0.3);
  if (leaps) {
    text += fmt::format("leap = \"{}\"\n", dice.one_of({"insert", "delete"}));
    text += fmt::format("leap_after_s = {}\n", dice.between(0, healed_s));
  }
  int liars = count / 2;
  for (const std::string& server : references) {
    if (leaps && dice.chance(0.3))
      text += fmt::format("\n[[utc.fault]]\nserver = \"{}\"\ndo = \"smear\"\n", server);
    const bool may_lie = dice.chance(0.5) && liars-- > 0;
    while (dice.chance(0.5)) text += draw_reference_fault(server, may_lie, healed_s, dice);
  }
  return text;
}

}  // namespace sc::lab

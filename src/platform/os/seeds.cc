#include "platform/os/seeds.h"

#include <algorithm>
#include <span>

#include "common/base/vectors.h"
#include "common/time/units.h"
#include "platform/os/log.h"
#include "platform/os/resolve.h"

namespace sc {
namespace {

constexpr Duration kShortestGap = 100ms;
constexpr Duration kLongestGap = 5s;
constexpr int kAgePerGap = 8;  // in between, the gap is this part of the time since it got lost

}  // namespace

Result<SeedList> SeedList::of(const std::vector<std::string>& seeds) {
  SeedList list;
  for (const std::string& seed : seeds) {
    const auto parts = split_host(seed);
    if (!parts) return fail("seed {}", parts.error());
    if (const auto address = parts->numeric()) {
      list.numbers_.push_back(*address);
    } else {
      list.names_.push_back({seed});
    }
  }
  list.look_up();
  return list;
}

std::vector<Address> SeedList::addresses() const {
  std::vector<Address> all = numbers_;
  for (const Name& name : names_)
    all.insert(all.end(), name.addresses.begin(), name.addresses.end());
  return all;
}

void SeedList::look_up() { look_up(0, names_.size()); }

void SeedList::look_up(size_t first, size_t count) {
  if (count == 0 || look_up_.running()) return;
  first_ = first;
  look_up_.start([names = mapped(std::span(names_).subspan(first, count), &Name::text)] {
    Found found;
    for (const std::string& name : names) found.push_back(resolve(name));
    return found;
  });
}

void SeedList::look_up_while(bool lost, Duration now) {
  if (!lost) lost_at_.reset();
  if (!lost || names_.empty() || (lost_at_ && now < next_look_up_)) return;
  lost_at_ ? look_up((first_ + 1) % names_.size(), 1) : look_up();
  lost_at_ = lost_at_.value_or(now);
  next_look_up_ = now + std::clamp((now - *lost_at_) / kAgePerGap, kShortestGap, kLongestGap);
}

bool SeedList::collect() {
  const auto ended = look_up_.collect();
  if (!ended) return false;
  const Found& found = *ended;
  bool moved = false;
  for (size_t n = 0; n < found.size(); ++n) {
    Name& name = names_[first_ + n];
    if (found[n]) {
      moved = moved || !std::ranges::is_permutation(name.addresses, *found[n]);
      name = {name.text, *found[n]};
    } else if (name.error != found[n].error()) {
      name.error = found[n].error();
      log(Level::warning, "{}; will try again while no server answers", name.error);
    }
  }
  if (moved && found.size() < names_.size()) look_up();
  return true;
}

}  // namespace sc

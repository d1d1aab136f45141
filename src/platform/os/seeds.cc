#include "platform/os/seeds.h"

#include "common/time/units.h"
#include "platform/os/log.h"
#include "platform/os/resolve.h"

namespace sc {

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

void SeedList::look_up() {
  if (names_.empty() || look_up_.running()) return;
  look_up_.start([names = names_] {
    Found found;
    for (const Name& name : names) found.push_back(resolve(name.text));
    return found;
  });
}

bool SeedList::collect() {
  const auto ended = look_up_.collect();
  if (!ended) return false;
  const Found& found = *ended;
  for (size_t n = 0; n < names_.size(); ++n) {
    Name& name = names_[n];
    if (found[n]) {
      name = {name.text, *found[n]};
    } else if (name.error != found[n].error()) {
      name.error = found[n].error();
      log(Level::warning, "{}; will try again while no server answers", name.error);
    }
  }
  return true;
}

}  // namespace sc

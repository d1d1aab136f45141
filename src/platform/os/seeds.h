#pragma once

// The addresses behind a list of seeds. Names are looked up in the background, so a slow name
// server never holds up a round.

#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/wire/address.h"
#include "platform/os/background.h"

namespace sc {

class SeedList {
 public:
  // Fails only on a seed that can't be an address or a name. Starts the first look-up.
  static Result<SeedList> of(const std::vector<std::string>& seeds);

  std::vector<Address> addresses() const;
  // Does nothing if there are no names, or a look-up is running.
  void look_up();
  // Call it often, with a steady clock. A node that is `lost` looks up all names at first, and then
  // one at a time, ever more rarely: a whole fleet may be lost at once. A name that has moved has
  // all looked up again.
  void look_up_while(bool lost, Duration now);
  // Takes in a look-up that has ended. True if there was one.
  bool collect();

 private:
  struct Name {
    std::string text;
    std::vector<Address> addresses;  // the last that it had
    std::string error;               // the last that was logged
  };
  using Found = std::vector<Result<std::vector<Address>>>;

  void look_up(size_t first, size_t count);

  std::vector<Address> numbers_;
  std::vector<Name> names_;
  Background<Found> look_up_;
  size_t first_ = 0;  // of the names in the latest look-up
  std::optional<Duration> lost_at_;
  Duration next_look_up_{};
};

}  // namespace sc

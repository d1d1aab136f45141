#pragma once

// How a site's servers have served a host in its latest rounds.

#include <algorithm>
#include <array>
#include <cstdint>

namespace sc {

// From best to worst.
enum class Health : uint8_t {
  sound,
  wide,       // their time is steered, but needlessly wide
  frameless,  // their time only widens
  timeless,   // too few of them give time
  silent,     // none of them replies
  absent,     // the host knows of no server there
};

// After so many rounds in a row that are not sound, a host looks for another site.
inline constexpr uint32_t kRoundsToFail = 3;

class SiteHealth {
 public:
  Health last() const { return last_; }
  // How many of the latest rounds in a row were that bad or worse.
  uint32_t rounds(Health health) const { return streaks_.at(static_cast<size_t>(health)); }
  bool failing() const { return rounds(Health::wide) >= kRoundsToFail; }

  void add(Health health) {
    last_ = health;
    for (size_t n = 0; n < streaks_.size(); ++n)
      streaks_[n] = n <= static_cast<size_t>(health) ? std::min(streaks_[n] + 1, 1U << 30U) : 0;
  }
  // Gives the site no more rounds to recover in.
  void fail() {
    last_ = std::max(last_, Health::wide);
    uint32_t& unsound = streaks_[static_cast<size_t>(Health::wide)];
    unsound = std::max(unsound, kRoundsToFail);
  }

 private:
  std::array<uint32_t, static_cast<size_t>(Health::silent) + 1> streaks_{};
  Health last_ = Health::sound;
};

}  // namespace sc

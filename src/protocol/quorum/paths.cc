#include "protocol/quorum/paths.h"

#include <algorithm>
#include <utility>

namespace sc::quorum {
namespace {

// No round trip that a cluster works with is longer.
constexpr Duration kLostAfter = 1s;
constexpr Duration kRarestTrial = 1min;  // of a path, while others work
constexpr Duration kRarestTrialInSilence = 2s;
// A reply gets no answer, and the next request may follow much later. So two prove nothing.
constexpr uint32_t kMessagesOfASilence = 3;

}  // namespace

void Paths::Unconfirmed::add(AwakeTime now) {
  if (messages == 0) first = now;
  messages = std::min(messages + 1, kMessagesOfASilence);
  last = now;
}

bool Paths::silent_for(Duration length) const {
  return silence_.messages == kMessagesOfASilence && silence_.length() >= length;
}

void Paths::hear(const PathMark& mark, Duration patience) {
  heard_ |= mark.taken;
  if (mark.heard == 0) return;
  for (PathNumber number = 0; number < kPaths; ++number) {
    if ((mark.heard >> number & 1) == 0) continue;
    Path& path = paths_[number];
    const Unconfirmed& waiting = paths_[steady_].sent;
    if (number == 0 || (waiting.messages > 0 && path.sent.last - waiting.first >= patience))
      steady_ = number;
    path.works = true;
    path.sent.messages = 0;
    delivered_ = std::max(delivered_.value_or(path.sent.last), path.sent.last);
  }
  // What was lost while the server was down or cut off says nothing against any one path.
  if (silent_for(kLostAfter)) {
    for (Path& path : paths_) path.sent.messages = 0;
  }
  silence_.messages = 0;
}

uint16_t Paths::take_heard() { return std::exchange(heard_, 0); }

PathNumber Paths::any(Random& random) const {
  std::array<PathNumber, kPaths> working{};
  size_t count = 0;
  for (PathNumber number = 0; number < kPaths; ++number) {
    if (paths_[number].works) working[count++] = number;
  }
  return count == 0 ? steady_ : working[random.below(count)];
}

void Paths::on_sent(PathNumber path, AwakeTime now) {
  paths_[path].works = false;
  paths_[path].sent.add(now);
  silence_.add(now);
  if (silent_for(kLostAfter)) steady_ = 0;
}

std::optional<PathNumber> Paths::trial_in_silence(Duration patience) {
  const Duration gap = std::min(silence_.length() / 4, kRarestTrialInSilence);
  if (!silent_for(patience) || silence_.last - tried_in_silence_ < gap) return std::nullopt;
  tried_in_silence_ = silence_.last;
  turn_ = turn_ % (kPaths - 1) + 1;
  return (steady_ + turn_) % kPaths;
}

// The gap between a path's trials doubles.
std::optional<PathNumber> Paths::trial_of_unused(size_t count) const {
  for (PathNumber number = 0; delivered_ && number < count; ++number) {
    const auto& [works, sent] = paths_[number];
    if (works || number == steady_) continue;
    if (sent.messages == 0 ||
        *delivered_ - sent.last >= std::clamp(sent.length(), kLostAfter, kRarestTrial))
      return number;
  }
  return std::nullopt;
}

}  // namespace sc::quorum

#include "protocol/recovery/host_steps.h"

#include <algorithm>

#include "common/time/wall_steps.h"

namespace sc {

void HostSteps::on_request(LocalTime received, std::optional<LocalTime> stepped) {
  asked_ = received;
  stepped_ = std::max(stepped_, stepped);
}

void HostSteps::on_news(const HostNews& news, LocalTime asked) {
  if (news.asked_ago) asked_ = std::max(asked_, std::optional{asked - *news.asked_ago});
  if (news.stepped_ago) stepped_ = std::max(stepped_, std::optional{asked - *news.stepped_ago});
}

HostNews HostSteps::news(LocalTime now) const {
  HostNews news;
  if (asked_) news.asked_ago = std::clamp(now - *asked_, 0ns, kLongestElapsed);
  if (stepped_ && abs(now - *stepped_) <= 2 * kStepsTogether)
    news.stepped_ago = std::max(now - *stepped_, 0ns);
  return news;
}

void HostSteps::on_new_counter(LocalTime now) {
  if (asked_) asked_ = now;
  stepped_.reset();
}

bool HostSteps::bear_out(LocalTime step, Duration readable_for) const {
  if (!asked_ || step - *asked_ > readable_for) return true;
  return stepped_ && abs(step - *stepped_) <= kStepsTogether;
}

}  // namespace sc

#include "tools/monitor/shared_reply.h"

namespace sc {

std::optional<HttpReply> SharedReply::made_after(Steady::time_point time) {
  const std::lock_guard lock(mutex_);
  return made_at_ > time ? last_ : std::nullopt;
}

HttpReply SharedReply::get(const std::function<HttpReply()>& make) {
  const auto asked = Steady::now();
  if (!places_.try_acquire())
    return made_after(asked - oldest_).value_or(HttpReply{503, "too many wait; ask again\n"});
  const auto leave = [](auto* places) { places->release(); };
  const std::unique_ptr<decltype(places_), decltype(leave)> place(&places_);
  const std::lock_guard turn(making_);
  if (auto fresh = made_after(asked - fresh_for_)) return *fresh;
  HttpReply reply = make();
  const std::lock_guard lock(mutex_);
  last_ = reply;
  made_at_ = Steady::now();
  return reply;
}

}  // namespace sc

#include "server/lead.h"

#include <algorithm>

namespace sc {
namespace {

constexpr uint8_t kAveraged = 16;
// Fewer exchanges say too little of the least delay.
constexpr uint8_t kFewestForAFloor = 8;

}  // namespace

Lead::Bounds Lead::bounds_of(const Link& exchange) {
  return {exchange.out.sent - exchange.out.received, exchange.back.received - exchange.back.sent};
}

Lead::Lead(const Link& exchange)
    : peer_(exchange.peer),
      asked_(exchange.out.sent),
      exchanges_(1),
      newest_(bounds_of(exchange)),
      shown_(newest_),
      in_step_(newest_),
      sound_(newest_) {
  fastest_ = usual_ = std::max(newest_.most - newest_.least, 0ns);
}

void Lead::add(const Link& exchange, const Rates& rates) {
  const Duration parted = rates.parting(exchange.out.sent - asked_);
  asked_ = exchange.out.sent;
  exchanges_ = std::min<uint8_t>(exchanges_ + 1, kAveraged);
  newest_ = bounds_of(exchange);
  const auto [least, most] = newest_;

  const Duration trip = std::max(most - least, 0ns);
  fastest_ = std::min(trip, fastest_ + jitter() / 1024 + 1ns);
  usual_ += (std::min(trip, 2 * fastest_ + 1us) - usual_) / exchanges_;

  const Duration floor = least_round_trip();
  shown_ = {std::clamp(shown_.least, least + floor, std::max(most, least + floor)),
            std::clamp(shown_.most, std::min(least, most - floor), most - floor)};
  in_step_ = {std::max(in_step_.least, least), std::min(in_step_.most, most)};
  sound_ = {std::max(sound_.least - parted, least), std::min(sound_.most + parted, most)};
}

// What no two messages are expected to beat.
Duration Lead::least_round_trip() const {
  if (exchanges_ < kFewestForAFloor) return 0ns;
  return std::max(fastest_ - jitter(), 0ns);
}

Movement Lead::moved() const {
  return {shown_.least - in_step_.most, in_step_.least - shown_.most};
}

Movement Lead::leapt() const {
  const Duration floor = least_round_trip();
  return {newest_.least + floor - sound_.most, sound_.least + floor - newest_.most};
}

Movement Lead::at_most() const {
  return {std::max(newest_.most - in_step_.most, 0ns),
          std::max(in_step_.least - newest_.least, 0ns)};
}

void Lead::charge(const Slip& more) {
  for (Bounds* bounds : {&in_step_, &sound_}) {
    *bounds = {bounds->least - more.lost(), bounds->most + more.gained()};
  }
}

void Lead::inherit(const Movement& uncharged) {
  in_step_ = {std::max(in_step_.least, newest_.least + uncharged.behind),
              std::min(in_step_.most, newest_.most - uncharged.ahead)};
}

// Only by what is proved: the least round trip is a guess, whose errors would add up here.
void Lead::forgive_beyond(const Movement& limit) {
  in_step_ = {std::min(in_step_.least, newest_.most + limit.behind),
              std::max(in_step_.most, newest_.least - limit.ahead)};
}

}  // namespace sc

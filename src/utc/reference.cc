#include "utc/reference.h"

namespace sc {
namespace {

// chronyd gives up on a source after so many polls, but goes on calling itself synchronized.
constexpr int kPollsUntilLost = 8;
constexpr Duration kLongestPoll = 1024s;

// Once its sources are lost, chronyd's bound grows at about 1 ppm. From then on we assume of its
// oscillator only what we assume of any.
Duration holdover(const Tracking& tracking, UtcTime now, uint32_t oscillator_ppm) {
  const Duration poll = std::clamp<Duration>(tracking.interval, 1s, kLongestPoll);
  const Duration overdue = std::max(now - tracking.updated - kPollsUntilLost * poll, 0ns);
  return overdue / 1'000'000 * oscillator_ppm;
}

}  // namespace

ReferenceWording wording(ReferenceState state) {
  switch (state) {
    case ReferenceState::good:
      return {"good"};
    case ReferenceState::silent:
      return {"silent",
              "its chronyd doesn't answer; check `chronyd` in server.toml, and `cmdport`"};
    case ReferenceState::unsynchronized:
      return {"unsynchronized", "its chronyd is not synchronized; see `chronyc sources`"};
    case ReferenceState::no_source:
      return {"no_source",
              "its chronyd follows its own clock or Spanclock; give it a source of UTC"};
    case ReferenceState::no_time:
      return {"no_time", "the server has no span to compare with UTC"};
    case ReferenceState::outvoted:
      return {"outvoted", "the other references contradict it; check its chronyd's sources"};
    case ReferenceState::leap_doubt:
      return {"leap_doubt",
              "its chronyd announces no leap second, and the leap list doesn't rule one out, so it "
              "may be smearing; update tzdata, or use sources that don't smear"};
    case ReferenceState::none:
      break;
  }
  return {"none", "it has no chronyd to ask; set `chronyd` in its server.toml"};
}

ReferenceReading Reference::read(const Tracking& tracking, OscillatorId oscillator,
                                 const WallReading& asked, const WallReading& heard,
                                 uint32_t oscillator_ppm) {
  const UtcTime now{heard.wall + tracking.correction};
  // Since chronyd answered, the wall clock may have been stepped, or slewed by up to a tenth.
  const Duration took = std::max(heard.counter - asked.counter, 0ns);
  const Duration moved =
      abs(heard.wall - asked.wall - took) + took / 8 + asked.blur + 2 * heard.blur;
  const Duration bound = tracking.bound + moved + holdover(tracking, now, oscillator_ppm);

  if (tracking.leap) announced_ = std::chrono::ceil<std::chrono::days>(now - 1min);
  const auto suspect = leaps_.may_be_smeared(now);
  const bool doubt = suspect && suspect != announced_;
  return {{oscillator, heard.counter},
          UtcSpan{now, now}.padded(doubt ? bound + 1s : bound),
          tracking.leap || doubt,
          doubt,
          leaps_.expires() < now + 30 * 24h};
}

}  // namespace sc

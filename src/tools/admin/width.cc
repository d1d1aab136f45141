#include "tools/admin/width.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "tools/admin/text.h"

namespace sc {

NamedParts named_parts(const WidthParts& parts) {
  return {{"geography", parts.geography}, {"frame_age", parts.frame_age},
          {"takeover", parts.takeover},   {"hop", parts.hop},
          {"poll_age", parts.poll_age},   {"recovery", parts.recovery}};
}

std::string_view meaning_of(std::string_view part) {
  static const std::map<std::string_view, std::string_view> meanings{
      {"geography", "the distance between servers, as round trips and floors bound it"},
      {"frame_age", "drift since the last steering frame; frame_ms sets it"},
      {"takeover", "drift while no steering frame came"},
      {"hop", "the round trip from a server that is no anchor to the anchors"},
      {"poll_age", "drift since that server asked the anchors"},
      {"recovery", "left from an outage, a change of sites or routes, or a recovery"},
      {"host_hop", "the round trip from this host to its servers"},
      {"servers_apart",
       "the offset between this host's servers, or drift while they gave nothing narrower"},
      {"host_poll_age",
       "drift since this host's last sync; poll_ms sets it, or servers that are busy"},
      {"margin", "fixed, for skew between CPUs"}};
  return meanings.at(part);
}

Duration time_to_slew(Duration excess, const Era& era) {
  return std::clamp<Duration>(excess, 0s, 1h) / std::max(era.slew_ppm, 1U) * 1'000'000;
}

std::string recovery_text(const WidthParts& parts, const Era& era) {
  const Duration left = time_to_slew(parts.recovery, era);
  if (left < 1s) return "";
  return fmt::format("{} is {}, and will be slewed away in about {}", duration_text(parts.recovery),
                     meaning_of("recovery"), duration_text(left));
}

std::string cause_text(const NamedParts& parts, const Era& era) {
  const auto& [name, size] = std::ranges::max(parts, {}, &NamedParts::value_type::second);
  if (name == "recovery") {
    if (std::string text = recovery_text({.recovery = size}, era); !text.empty()) return text;
  }
  return fmt::format("{} is {}", duration_text(size), meaning_of(name));
}

}  // namespace sc

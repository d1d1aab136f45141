#include "server/probes.h"

#include <algorithm>

#include "base/contains.h"

namespace sc {
namespace {

constexpr size_t kMostProbes = 16;
constexpr size_t kMostReportedLinks = 2 * kMostAnchors;

}  // namespace

void Probes::add(ServerId steerer, const Probe& probe, LocalTime now, Duration anchor_for) {
  anchors_ = probe.anchors;
  anchor_until_ = now + anchor_for;
  if (probed_.size() >= kMostProbes) probed_.erase(probed_.begin());
  probed_.push_back({steerer, probe.nonce, now});
}

std::optional<Probes::Probed> Probes::take(LocalTime vouched) {
  const auto later = std::ranges::upper_bound(probed_, vouched, {}, &Probed::at);
  if (later == probed_.begin()) return std::nullopt;
  const Probed newest = *std::prev(later);
  probed_.erase(probed_.begin(), later);
  return newest;
}

std::vector<Link> Probes::links(const Contacts& contacts, const Frame& frame) const {
  std::vector<Link> links;
  for (const Contact& contact : contacts.all()) {
    const bool of_use =
        (has(anchors_, contact.server) && contacts.of(contact.server) == &contact) ||
        frame.pins(contact.link.peer);
    if (contact.proven && of_use && links.size() < kMostReportedLinks) {
      links.push_back(contact.charged);
    }
  }
  return links;
}

}  // namespace sc

#pragma once

// What a server knows of cluster time.
//
// It keeps what came from its own site's pins, from other sites and from hosts apart, and serves
// their intersection. Mixing them would lose the proof that an old span derives from old frames
// alone, which is what lets a site narrow at once after an outage.

#include <array>
#include <optional>
#include <vector>

#include "cluster/status.h"
#include "steering/frame.h"

namespace sc {

enum class Provenance : uint8_t { home, away, hosts };

class OwnTime {
 public:
  const Era& era() const { return era_; }
  const Rates& rates() const { return rates_; }
  // Moves to `era` if it is later. False if it is earlier: its spans then mean nothing here.
  bool enter(const Era& era);

  // Returns false, and learns nothing, if the news crosses what is held.
  bool learn(Provenance source, const Estimate& news, const WidthParts& parts);
  // A committed pin on this oscillator. Returns false if it had to overrule what was held.
  bool pin(const Pin& pin, LocalTime now, Duration frame_period);
  // Takes in what the newest pin says of `now`.
  bool refresh(LocalTime now, Duration frame_period);
  void forget();
  // The counter has slipped by this much more.
  void charge(const Slip& more);
  // Moves what is held to the oscillator after a parting.
  void carry_over(const Parting& parting);

  const std::optional<Estimate>& from(Provenance source) const {
    return held_[static_cast<size_t>(source)];
  }
  std::optional<Estimate> served(LocalTime now) const;
  // The same, unless it is past the refusal limit.
  std::optional<Estimate> readable(LocalTime now) const;
  // Without what came from other sites, which each server fetches for itself.
  std::optional<Estimate> local(LocalTime now) const;
  std::vector<Estimate> each(LocalTime at) const;
  // Whether the site's own pins have failed to arrive for a while.
  bool home_is_stale(LocalTime now) const;
  WidthParts parts(Duration half_width) const;

  void fields(auto& visit) { visit(era_, held_, pin_); }
  // After decoding.
  void restore() { rates_ = era_.rates(); }

 private:
  std::optional<Estimate> combined(std::initializer_list<Provenance> sources, LocalTime now) const;

  Era era_;
  Rates rates_;
  std::array<std::optional<Estimate>, 3> held_;
  std::optional<Pin> pin_;
  WidthParts parts_;  // of the last news that narrowed the served span
};

}  // namespace sc

#pragma once

// How far this host's reads may have run ahead, kept on disk for whoever finds no list on the page.
//
// A stamp is placed in a list by its value. So one that had jumped forward may lie in the time of a
// later list, which must then begin with a window that covers it.
//
// The file also takes a disproved floor over a reboot.

#include <optional>

#include "common/time/scope.h"
#include "common/time/slot.h"
#include "common/wire/keys.h"
#include "platform/os/background.h"
#include "platform/os/files.h"
#include "protocol/agent/report.h"
#include "protocol/client/trust.h"
#include "protocol/cluster/last_era.h"

namespace sc {

// Of one scope.
struct Reach {
  // A span that is so much newer replaces the one on disk, which grows looser by the drift bound.
  static constexpr Duration kRenewal = 1min;

  uint64_t boot = 0;
  OscillatorId oscillator = 0;
  Era era;
  Estimate estimate;
  ClusterTime tested;          // syncs have tested the reads before this
  std::optional<Span> window;  // covers those of the list that end after that
  Duration unseen{};           // since then, the counter may have jumped forward by so much
  Duration lead{};             // as in LastEra

  // What wrong spans may touch, if that reaches a list which begins with `first`, at `now`.
  std::optional<Span> into(const Span& first, uint64_t present_boot, LocalTime now) const;
  LastEra last_era() const {
    // A span that is too wide gives no read as high as its upper edge.
    const auto [earliest, latest] = estimate.span;
    const ClusterTime read = std::min(latest, earliest + 2 * era.refuse);
    return {.id = era.id, .lead = lead, .basis = estimate.basis, .read = read};
  }
  bool stands_for(const Reach& later) const;

  void fields(auto& visit) { visit(boot, oscillator, era, estimate, tested, window, unseen, lead); }
  bool valid() const;
};

class ReachFile {
 public:
  // It outlasts a reboot and a new hostname, and differs between the agents of one machine.
  static std::string name_for(const Path& page);
  // With an empty path, nothing is stored. Only this waits for the disk.
  ReachFile(Path path, ClusterId cluster);

  const std::optional<Reach>& operator[](Scope scope) const { return stored_.scopes[scope]; }
  void note(Scope scope, const Reach& reach);
  // The least of any scope in that boot. It rises in all, but falls only in those that have a span.
  Duration unseen(uint64_t boot) const;
  void raise_unseen(uint64_t boot, Duration unseen);
  // Only an earlier boot's. Within one the page has it, and an operator deletes that to clear it.
  ListedFloor disproved_before(uint64_t boot, SiteId home) const;
  void note_disproved(uint64_t boot, SiteId home, const ListedFloor& floor);
  // Begins to write what is new, unless a write is under way or has just failed.
  void save(LocalTime now);

 private:
  struct Disproof {
    uint64_t boot = 0;
    SiteId home = 0;
    ListedFloor floor;

    bool operator==(const Disproof&) const = default;
    void fields(auto& visit) { visit(boot, home, floor); }
  };
  struct Stored {
    uint8_t version = 2;  // the file ends with a digest of all this, unless it has version 1
    ClusterId cluster = 0;
    PerScope<std::optional<Reach>> scopes;
    Disproof disproof;

    void fields(auto& visit) {
      auto reboots = retired<PerScope<std::optional<Reboot>>>();
      visit(version, cluster, scopes, reboots, disproof);
    }
    bool valid() const { return version == 1 || version == 2; }
  };

  static std::optional<Stored> unpack(ByteView bytes);
  Bytes packed() const;

  Path path_;
  Stored stored_;
  PerScope<bool> noted_;  // by this process
  bool unsaved_ = false;
  std::optional<LocalTime> failed_;  // when the last write did
  Background<Result<>> writing_;
};

}  // namespace sc

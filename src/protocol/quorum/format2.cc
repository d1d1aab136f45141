#include "protocol/quorum/format2.h"

#include "common/wire/codec.h"

namespace sc::quorum {
namespace {

// Each of these holds a present value, and lists the fields that format 2 had of it.

struct OldSeat {
  Seat now;

  void fields(auto& visit) {
    auto& member = now.member;
    visit(member.name, member.site, member.address, member.wan_address, now.holder, now.transition);
  }
  bool valid() const { return now.valid(); }
};

struct OldConfiguration {
  Configuration now{.settings = {.feature_level = 1}};
  std::vector<OldSeat> seats;

  Configuration converted() const {
    Configuration configuration = now;
    for (const OldSeat& seat : seats) configuration.seats.push_back(seat.now);
    return configuration;
  }

  void fields(auto& visit) {
    auto& settings = now.settings;
    visit(now.version, now.made_in, settings.oscillator_ppm, settings.slew_ppm, settings.refuse,
          settings.frame_period, settings.takeover_after, settings.host_poll, settings.anchor_sites,
          settings.places, settings.floors, seats);
  }
  bool valid() const { return converted().valid(); }
};

struct OldState {
  HardState now;
  bool no_host_survived = false;  // dropped, since hosts may have come during the upgrade

  void fields(auto& visit) {
    Head& head = now.head;
    visit(now.incarnation, now.promised, now.round, now.ceiling, now.known_saved, now.heard,
          now.was_member, now.founded, head.position, head.history, head.durable, head.membership,
          head.saving, head.payload_waits, head.loss, no_host_survived, head.payload);
  }
  bool valid() const { return now.valid() && now.head.valid(); }
};

struct OldDisk {
  DiskRecord now;
  OldState state;
  std::optional<OldConfiguration> configuration;

  void fields(auto& visit) { visit(now.cluster, state, configuration); }
};

}  // namespace

std::optional<DiskRecord> disk_of_format2(ByteView body) {
  auto old = decode<OldDisk>(body);
  if (!old) return std::nullopt;
  DiskRecord disk = std::move(old->now);
  disk.state = std::move(old->state.now);
  if (!old->configuration) return disk;
  disk.configuration = old->configuration->converted();
  // The head names a configuration by its digest, which changes with the encoding. If it names one
  // that is lost, it still names none at hand.
  Digest& named = disk.state.head.membership;
  if (named == digest_of(encode(*old->configuration)))
    named = digest_of_configuration(disk.configuration);
  return disk;
}

}  // namespace sc::quorum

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

struct OldNote {
  NoteRecord now;
  OldState state;
  std::optional<OldConfiguration> configuration;

  void fields(auto& visit) {
    visit(now.cluster, now.server, state, now.saved, now.roster_version, now.joint, configuration);
  }
};

// Also enters the configuration's old and new digests in `digests`.
template <class Old>
std::optional<decltype(Old::now)> convert(ByteView body, std::map<Digest, Digest>& digests) {
  auto old = decode<Old>(body);
  if (!old) return std::nullopt;
  old->now.state = std::move(old->state.now);
  if (old->configuration) {
    old->now.configuration = old->configuration->converted();
    digests[digest_of(encode(*old->configuration))] =
        digest_of_configuration(old->now.configuration);
  }
  return std::move(old->now);
}

}  // namespace

std::optional<DiskRecord> Format2::disk(ByteView body) {
  auto disk = convert<OldDisk>(body, digests_);
  if (disk) disk->state.head.membership = renamed(disk->state.head.membership);
  return disk;
}

std::optional<NoteRecord> Format2::note(ByteView body) {
  auto note = convert<OldNote>(body, digests_);
  if (!note) return std::nullopt;
  note->state.head.membership = renamed(note->state.head.membership);
  note->saved.membership = renamed(note->saved.membership);
  return note;
}

// One whose configuration is lost stays as it is, and so still names no configuration at hand.
Digest Format2::renamed(Digest old) const {
  const auto found = digests_.find(old);
  return found != digests_.end() ? found->second : old;
}

}  // namespace sc::quorum

#include "quorum/store.h"

#include "base/random.h"
#include "wire/codec.h"

namespace sc::quorum {
namespace {

constexpr Duration kSaveRetry = 250ms;
// No honest epoch gets here, and a host must not be able to use up the rest.
constexpr Epoch kLargestEpochHeard = Epoch{3} << 51;
// An order raises the count past any that was heard of, forged or not. So this limit moves with it.
constexpr uint64_t kMostChangesMissed = uint64_t{1} << 53;

}  // namespace

Store::Store(const ServerSetup& setup, Incarnation fresh)
    : cluster_(setup.keys.cluster), self_(setup.self.id()) {
  Stored stored = read_stored(setup.disk.value_or(Bytes{}), setup.note.value_or(Bytes{}));
  obstacle_ = stored.obstacle;
  damaged_ = stored.disk_damaged;
  check_disk(stored.disk);
  auto& note = stored.note;
  if (note && note->charter) admit_level(*note->charter);
  if (obstacle_) return;
  DiskRecord disk = std::move(stored.disk).value_or(DiskRecord{});
  // A later incarnation on the disk shows that the note was out of use for a while.
  const bool outdated = note && disk.memory.incarnation != note->memory.incarnation &&
                        disk.memory.head.position > note->memory.head.position;
  if (note && note->cluster == cluster_ && note->server == self_ && !outdated) {
    start_from_note(std::move(*note), std::move(disk), fresh);
  } else {
    start_from_disk(std::move(disk), fresh);
  }
}

void Store::check_disk(std::optional<DiskRecord>& disk) {
  if (disk && disk->cluster != cluster_) {
    obstacle_ = {"the data directory belongs to another cluster than the keys do",
                 "correct the configuration, or empty the data directory, and restart"};
  }
  // The digest of a later level's charter covers fields that this release has skipped.
  if (disk && disk->charter) admit_level(*disk->charter);
  if (disk && disk->memory.head.membership != digest_of_charter(disk->charter)) {
    damaged_ = true;
    disk.reset();
  }
  if (!disk) account_ = damaged_ ? "the stored state is damaged" : "the disk is empty";
}

bool Store::admit_level(const Charter& charter) {
  if (charter.settings.feature_level <= kFeatureLevel) return true;
  obstacle_ = {fmt::format("the cluster is at feature level {}, and this release offers {}",
                           charter.settings.feature_level, kFeatureLevel),
               "upgrade this server"};
  return false;
}

void Store::start_from_disk(DiskRecord disk, Incarnation fresh) {
  memory_ = std::move(disk.memory);
  if (disk.charter) set_membership(share(std::move(*disk.charter)));
  if (!membership_) memory_.testimony.blank = true;
  reincarnate(fresh);
  if (account_.empty()) account_ = "no note from this boot vouches for the disk";
  account_ += ", so this is a new incarnation";
}

void Store::start_from_note(Note note, DiskRecord disk, Incarnation fresh) {
  memory_ = std::move(note.memory);
  frameless_ = note.frameless;
  memory_.ceiling = std::max(memory_.ceiling, disk.memory.ceiling);
  // What is read back may be older than what was synced, or newer and not yet synced.
  const Digest on_disk = disk.memory.head.membership;
  saved_ = {std::min(note.saved.position, disk.memory.head.position),
            note.saved.membership == on_disk ? on_disk : 0,
            std::min(note.saved.ceiling, disk.memory.ceiling)};
  account_ = "the note from this boot is intact, so this is the same incarnation";
  if (disk.charter && disk.memory.head.position > head().position) {  // a save overtook the note
    adopt(std::move(disk.memory.head), share(std::move(*disk.charter)));
  } else if (note.charter && digest_of_charter(note.charter) == head().membership) {
    set_membership(share(std::move(*note.charter)));
  } else if (on_disk == head().membership) {
    if (disk.charter) set_membership(share(std::move(*disk.charter)));
  } else {
    account_ = "the disk has lost the membership that the note names, so this is a new incarnation";
    if (disk.charter && disk.charter->version == note.roster_version && !note.changing) {
      // Only the seats are lost, so the note's payload is still of use.
      disk.charter->conclude_change();
      for (Seat& seat : disk.charter->seats) seat.holder = 0;
      set_membership(share(std::move(*disk.charter)));
      memory_.head.membership = membership_->digest();
    } else {
      memory_.head = std::move(disk.memory.head);
      frameless_ = 0ns;
      if (disk.charter) set_membership(share(std::move(*disk.charter)));
    }
    reincarnate(fresh);
  }
}

bool Store::seated() const {
  return membership_ && membership_->seated(self_, memory_.incarnation);
}

bool Store::on_roster() const { return membership_ && membership_->on_roster(self_); }

void Store::reserve(Epoch epoch) {
  if (memory_.ceiling >= advanced(epoch, kEpochReserve / 2)) return;
  memory_.ceiling = advanced(epoch, kEpochReserve);
  note_due_ = true;
}

Verdict Store::verdict_on(Epoch epoch) const {
  if (epoch <= saved_.ceiling) return Verdict::granted;
  return failing_since_ ? Verdict::cannot_save : Verdict::saving;
}

Verdict Store::verdict_in_poll() const {
  const bool unable = verdict_on(advanced(memory_.promised)) == Verdict::cannot_save;
  return unable ? Verdict::cannot_save : Verdict::granted;
}

void Store::promise(Epoch epoch, uint64_t round) {
  reserve(epoch);
  if (epoch <= memory_.promised) return;
  memory_.promised = epoch;
  memory_.round = round;
  note_due_ = true;
}

void Store::adopt(Head head, SharedMembership membership) {
  if (membership) set_membership(std::move(membership));
  check(membership_ && membership_->digest() == head.membership, "a head has its membership");
  check(!head.payload_missing, "a head has its payload");
  if (head.position.epoch > memory_.promised) {
    memory_.promised = head.position.epoch;
    memory_.round = 0;
  }
  Testimony& testimony = memory_.testimony;
  if (!head.saving && head.durable >= testimony.saved) {
    testimony.saved = head.durable;
    testimony.roster_version = roster_->version;
  }
  testimony.blank = testimony.blank && !seated();
  if (seated() && !head.untried()) memory_.heard = {};
  const bool resumed = head.lineage.resumed_in != memory_.head.lineage.resumed_in;
  if (head.payload != memory_.head.payload || (resumed && head.untried())) frameless_ = 0ns;
  memory_.head = std::move(head);
  note_due_ = true;
}

void Store::learn(Head head, SharedMembership membership) {
  const bool undone = head.lineage.undoes(memory_.head.lineage);
  if (undone) undone_ = roster_;
  const bool strayed = undone || head.refutes(memory_.head);
  const bool counted = seated() && on_roster();
  adopt(std::move(head), std::move(membership));
  if (strayed) {
    reincarnate(Random(memory_.incarnation)() | 1);
    memory_.testimony = {.blank = true};
    memory_.heard = {};
    saved_.position = {};
    if (under_way_) under_way_->position = {};
  }
  // A stray that is also behind shows only by having had a seat that the others never gave it.
  if (strayed || (counted && !seated())) ++histories_left_;
}

void Store::hear(const Hearsay& hearsay) {
  const Hearsay before = memory_.heard;
  const uint64_t most = std::min(head().lineage.changes + kMostChangesMissed, kLargestCounter / 2);
  memory_.heard.add({hearsay.changes <= most ? hearsay.changes : 0,
                     hearsay.epoch <= kLargestEpochHeard ? hearsay.epoch : 0});
  note_due_ = note_due_ || memory_.heard != before;
}

void Store::count_frameless(Duration count) {
  note_due_ = note_due_ || count / 1s > frameless_ / 1s;
  frameless_ = std::max(frameless_, count);
}

void Store::reckon(const Reckoning& reckoning) {
  if (!reckoning.valid()) return;
  reckoning_due_ = reckoning_due_ || reckoning.era != memory_.reckoning.era;
  memory_.reckoning = reckoning;
}

void Store::reincarnate(Incarnation fresh) {
  memory_.incarnation = fresh;
  memory_.promised = head().position.epoch;
  memory_.round = 0;
  note_due_ = true;
}

void Store::set_membership(SharedMembership membership) {
  membership_ = std::move(membership);
  Roster roster = membership_->charter().roster();
  if (!roster_ || *roster_ != roster) roster_ = std::make_shared<const Roster>(std::move(roster));
  memory_.was_member = memory_.was_member || on_roster();
}

bool Store::save_due() const {
  return !obstacle_ && (reckoning_due_ || saved_.position < head().durable ||
                        saved_.membership != head().membership || saved_.ceiling < memory_.ceiling);
}

void Store::on_saved(uint64_t serial, bool succeeded, LocalTime now) {
  if (!under_way_ || serial != serial_) return;
  if (succeeded) {
    saved_ = *under_way_;
    failing_since_.reset();
    damaged_ = false;
  } else {
    failing_since_ = failing_since_.value_or(now);
    retry_at_ = now + kSaveRetry;
  }
  under_way_.reset();
  note_due_ = true;
}

void Store::flush(LocalTime now, Actions& out) {
  if (obstacle_) return;
  const auto charter = [&] {
    return membership_ ? std::optional{membership_->charter()} : std::nullopt;
  };
  if (now >= next_timer()) {
    under_way_ = {head().position, head().membership, memory_.ceiling};
    // From here on the disk may hold either membership.
    if (saved_.membership != head().membership) saved_.membership = 0;
    serial_ = advanced(serial_);
    reckoning_due_ = false;
    out.save = {serial_, written(DiskRecord{cluster_, memory_, charter()})};
  }
  if (!std::exchange(note_due_, false)) return;
  Note note{cluster_, self_, memory_, saved_};
  note.frameless = frameless_;
  if (membership_) {
    note.roster_version = membership_->charter().version;
    note.changing = membership_->changing();
  }
  if (saved_.membership != head().membership) note.charter = charter();
  out.note = written(note);
}

}  // namespace sc::quorum

namespace sc {

Bytes founding_record(ClusterId cluster, const Roster& roster,
                      std::optional<uint64_t> first_counter, Duration wall) {
  using namespace quorum;
  const uint64_t before =
      std::clamp<uint64_t>(first_counter.value_or(1), 1, kLargestCounter / 2) - 1;
  Charter charter{std::max(roster.version, before + 1), before + 1, roster.settings, {}};
  for (const Member& member : roster.members) charter.seats.push_back({member});
  check(charter.valid(), "a founding roster has been validated");
  Memory memory{.promised = before, .ceiling = before, .founded = wall};
  // Newer than an empty disk's, whatever the counters.
  memory.head = {.position = {before, std::max<uint64_t>(before, 1)},
                 .membership = digest_of(encode(charter))};
  // This record may be put back one day, so its first start leaps as if it had been used before.
  if (!first_counter) memory.head.lineage.resumed_in = 1;
  return written(DiskRecord{cluster, memory, charter});
}

}  // namespace sc

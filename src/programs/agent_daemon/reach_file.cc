#include "programs/agent_daemon/reach_file.h"

#include <algorithm>
#include <utility>

#include "common/wire/codec.h"
#include "common/wire/digest.h"
#include "platform/os/log.h"
#include "platform/page/page.h"
#include "programs/agent_daemon/doubt_book.h"

namespace sc {
namespace {

constexpr Duration kRetry = 10s;
constexpr Duration kPatience = 2s;  // a disk that hangs must not keep the host from syncing

}  // namespace

std::optional<Span> Reach::into(const Span& first, uint64_t present_boot, LocalTime now) const {
  const Duration oldest = kRenewal + era.readable_for();
  const auto edge_after = [&](Duration age) {
    return highest_read(Slot({}, era, estimate), std::clamp(age, 0ns, oldest));
  };
  Span wrong = hull({tested, tested}, window.value_or(Span{tested, tested}));
  if (unseen > 0ns)
    wrong.latest = std::max(wrong.latest, std::min(first.latest + unseen, edge_after(oldest)));
  // Within a boot, the counter still shows a jump that no agent saw, unless drift could explain it.
  if (boot == present_boot && estimate.at(now, era.rates()).earliest > first.latest)
    wrong.latest = std::max(wrong.latest, edge_after(now + kReadersFollowIn - estimate.as_of));
  return wrong.latest >= first.earliest ? std::optional{wrong} : std::nullopt;
}

bool Reach::stands_for(const Reach& later) const {
  return oscillator == later.oscillator && era == later.era && unseen == later.unseen &&
         last_era().stands_for(later.last_era(), era.refuse) &&
         (!later.window || window == later.window) &&
         later.estimate.as_of - estimate.as_of < kRenewal;
}

bool Reach::valid() const {
  const auto sane = [](ClusterTime time) { return reasonable(Span{time, time}); };
  return last_era().valid() && era.valid() && reasonable(estimate.span) && sane(tested) &&
         estimate.as_of >= LocalTime{-kLargestTicks} &&
         estimate.as_of <= LocalTime{kLargestTicks} && unseen >= 0ns && unseen <= kLongestElapsed &&
         (!window || (sane(window->earliest) && sane(window->latest)));
}

std::string ReachFile::name_for(const Path& page) {
  return fmt::format("{:016x}.reach",
                     id_of(read_file("/etc/machine-id").value_or("") + page.native()));
}

std::optional<ReachFile::Stored> ReachFile::unpack(ByteView bytes) {
  Stored stored;
  Decoder decoder(bytes);
  decoder(stored);
  if (!decoder.ok()) return std::nullopt;
  const ByteView body = bytes.first(bytes.size() - decoder.rest().size());
  const bool whole = stored.version == 1 ? decoder.rest().empty()
                                         : decode<Digest>(decoder.rest()) == digest_of(body);
  if (!whole) return std::nullopt;
  stored.version = Stored{}.version;
  return stored;
}

Bytes ReachFile::packed() const {
  Bytes bytes = encode(stored_);
  Encoder{bytes}(digest_of(bytes));
  return bytes;
}

ReachFile::ReachFile(Path path, ClusterId cluster)
    : path_(std::move(path)), stored_{.cluster = cluster} {
  if (path_.empty()) return;
  Background<Result<std::optional<Bytes>>> reading;
  reading.start([file = path_] { return read_file_if_present(file); });
  const auto read = reading.collect(kPatience);
  const Bytes bytes = read ? read->value_or(std::nullopt).value_or(Bytes{}) : Bytes{};
  if (const auto left = unpack(bytes)) {
    if (left->cluster == cluster) stored_ = *left;
  } else if (!read || !*read || !bytes.empty()) {
    log(Level::warning, "cannot read {}, so the list of doubtful windows may miss an earlier jump",
        path_.native());
  }
}

void ReachFile::note(Scope scope, const Reach& reach) {
  auto& stored = stored_.scopes[scope];
  if (std::exchange(noted_[scope], true) && stored && stored->stands_for(reach)) return;
  const LastEra before = stored.value_or(Reach{}).last_era();
  stored = reach;
  stored->estimate.basis = before.basis_to_store(reach.last_era());
  unsaved_ = !path_.empty();
}

Duration ReachFile::unseen(uint64_t boot) const {
  std::optional<Duration> least;
  for (const auto& reach : stored_.scopes.all) {
    if (reach && reach->boot == boot)
      least = std::min(least.value_or(reach->unseen), reach->unseen);
  }
  return least.value_or(0ns);
}

void ReachFile::raise_unseen(uint64_t boot, Duration unseen) {
  for (auto& reach : stored_.scopes.all) {
    if (!reach || reach->boot != boot || reach->unseen >= unseen) continue;
    reach->unseen = unseen;
    unsaved_ = !path_.empty();
  }
}

ListedFloor ReachFile::disproved_before(uint64_t boot, SiteId home) const {
  const Disproof& left = stored_.disproof;
  return left.boot != boot && left.home == home ? left.floor : ListedFloor{};
}

void ReachFile::note_disproved(uint64_t boot, SiteId home, const ListedFloor& floor) {
  const Disproof disproof = floor.site != 0 ? Disproof{boot, home, floor} : Disproof{};
  if (std::exchange(stored_.disproof, disproof) != disproof) unsaved_ = !path_.empty();
}

void ReachFile::save(LocalTime now) {
  if (const auto written = writing_.collect()) {
    if (!*written && !failed_)
      log(Level::warning,
          "{}; until --data-dir is writable, a reboot may hide a jump of the clocks",
          written->error());
    failed_ = *written ? std::nullopt : std::optional{now};
    unsaved_ |= !*written;
  }
  if (!unsaved_ || writing_.running() || (failed_ && abs(now - *failed_) < kRetry)) return;
  writing_.start([file = path_, bytes = packed()] {
    return make_folder(file.parent_path(), Sync::durable).and_then([&] {
      return replace_file(file, bytes, Sync::durable);
    });
  });
  unsaved_ = !writing_.running();
}

}  // namespace sc

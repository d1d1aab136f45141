#include "platform/page/layout.h"

#include <cerrno>
#include <utility>

#include "common/wire/codec.h"

namespace sc {
namespace {

bool in_range(ClusterTime time) {
  return time >= ClusterTime{-kLargestDuration} && time <= ClusterTime{kLargestDuration};
}

bool intact(const TermsRecord& record, Slot slot) {
  slot.era.refuse = record.refuse;
  slot.estimate = record.base;
  return record.checksum == checksum_of(record) && in_range(record.unbroken_since) &&
         in_range(record.expiry) && slot.valid();
}

SlotTerms terms_in(const TermsRecord& record) {
  SlotTerms terms{.unbroken_since = record.unbroken_since};
  if (record.expiry != ClusterTime{})
    terms.lease = {record.expiry, record.has_base != 0 ? std::optional{record.base} : std::nullopt};
  return terms;
}

}  // namespace

uint64_t clock_key_of(const ClockOptions& clock) {
  uint64_t key = 0xcbf29ce484222325;  // FNV-1a
  for (const uint8_t byte : encode(clock)) key = (key ^ byte) * 0x100000001b3;
  return key | 1;
}

uint64_t ScopesRecord::key(Scope scope) const {
  const uint64_t kind = static_cast<uint8_t>(scope);
  return (std::rotl(cluster * 0x9e3779b97f4a7c15, 23) + id(scope)) * 0x9e3779b97f4a7c15 << 2 |
         (kind + 1);
}

bool intact(const SlotCopy& copy) {
  const auto& [record, more, further, late_vmclock] = copy;
  return record.checksum == checksum_of(record) && record.slot.valid() &&
         more.checksum == checksum_of(more) && more.slot_checksum == record.checksum &&
         reasonable(more.held) && reasonable(more.estimate) &&
         (!copy.has_course() ||
          (further.checksum == checksum_of(further) && reasonable(further.course)));
}

tl::expected<PageView, PageFault> PageView::open(const std::string& path) {
  auto file = Mapping::read_only(path);
  if (file) return of(std::move(*file));
  switch (file.error()) {
    case ENOENT:
    case ENOTDIR:
    case ENAMETOOLONG:
    case ELOOP:
      return tl::unexpected(PageFault::missing);
    case EACCES:
    case EPERM:
      return tl::unexpected(PageFault::forbidden);
    case ENODEV:
    case ENXIO:
      return tl::unexpected(PageFault::foreign);
    default:
      return tl::unexpected(PageFault::system);
  }
}

tl::expected<PageView, PageFault> PageView::of(std::shared_ptr<const Mapping> file) {
  if (file->size() < sizeof(PageHeader)) return tl::unexpected(PageFault::truncated);
  const PageHeader& header = *file->at<const PageHeader>();
  if (header.magic != kPageMagic) return tl::unexpected(PageFault::foreign);
  if (!header.readable()) return tl::unexpected(PageFault::version);
  if (file->size() < header.size) return tl::unexpected(PageFault::truncated);
  PageView view;
  view.file_ = std::move(file);
  return view;
}

tl::expected<ScopesRecord, PageFault> PageView::scopes() const {
  auto [record, generation] = file_->at<const PageLayout>()->second.scopes.load();
  if (generation == 0) return ScopesRecord{};
  if (record.checksum != checksum_of(record)) return tl::unexpected(PageFault::damaged);
  for (ScopesRecord::Name& name : record.names.all) name.back() = '\0';
  return record;
}

// The agent writes the sum of the steps after the slots that cover them, so it is read first. It
// writes a summit before the sum that follows it.
PageView::Loaded PageView::load(Scope scope) const {
  const LocalTime last_watched = file_->at<const PageLayout>()->second.steps_watched.load();
  const auto watched = last_watched != LocalTime{} ? std::optional(last_watched) : std::nullopt;
  const auto steps = wall_steps();
  Summit summit;
  if (steps) {
    const auto [sum, count] = file_->at<const PageLayout>()->second.summit.load();
    summit = {count, std::clamp(sum, -kLargestDuration, kLargestDuration)};
  }
  for (;;) {
    const Twin<SlotRecord>::Look look(slot(scope));
    const SlotCopy found = copy(scope, look);
    const Companion<TermsRecord>* place = terms(scope);
    const TermsRecord record = place != nullptr ? place->load(look.generation()) : TermsRecord{};
    if (!look.current()) continue;
    Loaded loaded{found, look.generation(), intact(found), steps, summit, watched};
    if (loaded.intact && place != nullptr && record.slot_checksum == found.record.checksum) {
      loaded.intact = intact(record, found.record.slot);
      loaded.terms = record;
    }
    return loaded;
  }
}

DelayedSlot PageView::Loaded::unlimited() const {
  DelayedSlot given = delayed();
  if (terms) given.slot.era.refuse = terms->refuse;
  return given;
}

const Companion<TermsRecord>* PageView::terms(Scope scope) const {
  if (scope == Scope::cluster || !reaches(offsetof(PageLayout, fourth))) return nullptr;
  return &file_->at<const PageLayout>()->third.terms.at(static_cast<size_t>(scope) - 1);
}

Duration PageView::refusal_limit(Scope scope) const {
  const Companion<TermsRecord>* place = terms(scope);
  for (;;) {
    const Twin<SlotRecord>::Look look(slot(scope));
    const auto word = [&](size_t offset) { return place->word(look.generation(), offset / 8); };
    const bool has_terms = place != nullptr && word(offsetof(TermsRecord, slot_checksum)) ==
                                                   look.field(offsetof(SlotRecord, checksum));
    const auto limit = std::bit_cast<Duration>(has_terms ? word(offsetof(TermsRecord, refuse))
                                                         : look.field(offsetof(Slot, era.refuse)));
    if (look.current()) return limit;
  }
}

std::optional<Duration> PageView::wall_steps() const {
  const auto [record, generation] = file_->at<const PageLayout>()->second.wall_steps.load();
  if (generation == 0) return std::nullopt;
  return std::clamp(record.sum, -kLargestDuration, kLargestDuration);
}

tl::expected<Notes, PageFault> PageView::notes() const {
  const auto [record, generation] = file_->at<const FirstPart>()->notes.load();
  if (generation == 0) return Notes{};
  if (record.checksum != checksum_of(record) || record.size > record.bytes.size())
    return tl::unexpected(PageFault::damaged);
  auto notes = decode<Notes>(ByteView(record.bytes).first(record.size));
  if (!notes) return tl::unexpected(PageFault::damaged);
  notes->memory = record.memory;
  return std::move(*notes);
}

namespace {

// Empty if it is damaged.
MarginList list_in(const MarginsRecord::List& record) {
  if (record.count > record.steps.size() || !in_range(record.since)) return {};
  MarginList list{record.since};
  for (ClusterTime from = record.since;
       const MarginList::Step& step : std::span(record.steps).first(record.count)) {
    if (!in_range(step.until) || step.until < std::exchange(from, step.until) || step.margin < 0ns)
      return {};
    list.steps.push_back(step);
  }
  return list;
}

// Empty if it is damaged, or has another owner.
DoubtList list_in(const DoubtsRecord& record, uint64_t owner) {
  if (record.checksum != checksum_of(record) || record.owner != owner ||
      record.count > record.windows.size())
    return {};
  DoubtList list;
  for (const Span& window : std::span(record.windows).first(record.count)) {
    if (!in_range(window.earliest) || !in_range(window.latest) || window.crossed()) return {};
    list.add(window);
  }
  if (record.complete_since != ClusterTime{} && in_range(record.complete_since))
    list.complete_since = record.complete_since;
  return list;
}

}  // namespace

DoubtList PageView::doubts(const ScopesRecord& scopes) const {
  DoubtList list =
      list_in(file_->at<const PageLayout>()->second.doubts.load().value, scopes.cluster);
  if (scopes.lists_doubts != 1) list.complete_since.reset();
  return list;
}

bool PageView::reaches(size_t offset) const {
  return std::min<size_t>(file_->size(), file_->at<const PageHeader>()->size) >= offset;
}

std::optional<PerScope<MarginList>> PageView::margins(uint64_t cluster) const {
  if (!reaches(offsetof(PageLayout, fifth))) return std::nullopt;
  const MarginsRecord record = file_->at<const PageLayout>()->fourth.margins.load().value;
  PerScope<MarginList> lists;
  if (record.checksum != checksum_of(record) || record.cluster != cluster) return lists;
  for (const Scope scope : kScopes) lists[scope] = list_in(record.lists[scope]);
  return lists;
}

Bytes PageView::list_notes() const {
  if (!reaches(sizeof(PageLayout))) return {};
  const ListNotesRecord record = file_->at<const PageLayout>()->fifth.lists.load().value;
  if (record.checksum != checksum_of(record) || record.size > record.bytes.size()) return {};
  return {record.bytes.begin(), record.bytes.begin() + record.size};
}

tl::expected<PageContents, PageFault> PageView::contents() const {
  // First, so that the lists are no older than what these call tested.
  Bytes lists = list_notes();
  const Loaded cluster = load(Scope::cluster);
  const SlotRecord& first = cluster.record;
  if (detached() || (cluster.generation != 0 && !cluster.intact))
    return tl::unexpected(PageFault::damaged);
  auto written = notes();
  if (!written) return tl::unexpected(written.error());
  const auto named = scopes();
  if (!named) return tl::unexpected(named.error());

  PageContents contents{.slot = cluster.generation != 0 ? cluster.delayed().slot : Slot{},
                        .clock = agents_clocks(written->clock, cluster.late_vmclock),
                        .notes = std::move(written->agent),
                        .memory = written->memory,
                        .wall_steps = cluster.wall_steps};
  contents.watched = cluster.steps_watched;
  contents.list_notes = std::move(lists);
  contents.slots.cluster() = cluster.delayed();
  contents.slots.cluster().slot = contents.slot;
  // After the slot: a window is in the list before another takes its place there.
  const DoubtList clusters = doubts(*named);
  for (const Scope scope : kScopes) contents.doubts[scope] = clusters.in_scope(scope);
  contents.margins = margins(named->cluster);
  // The agent names new scopes before it writes their slots.
  if (first.scope_key != named->key(Scope::cluster)) return contents;
  contents.scopes = {.cluster = named->cluster, .ids = named->ids};
  if (const auto record = utc();
      record && record->cluster == named->cluster && record->era == first.slot.era.id)
    contents.utc = record->offset();
  for (const Scope scope : {Scope::region, Scope::site}) {
    contents.scopes.names[scope] = named->names[scope].data();
    const Loaded loaded = load(scope);
    const SlotRecord& record = loaded.record;
    if (!loaded.intact || record.scope_key != named->key(scope) ||
        record.slot.baseline.oscillator != first.slot.baseline.oscillator)
      continue;
    contents.slots[scope] = loaded.unlimited();
    if (loaded.terms) contents.terms[scope] = terms_in(*loaded.terms);
  }
  if (!reaches(offsetof(PageLayout, fourth))) return contents;
  const ThirdPart* third = &file_->at<const PageLayout>()->third;
  const HistoryRecord history = third->history.load().value;
  if (history.checksum == checksum_of(history) && history.cluster == named->cluster)
    contents.history = history.memory;
  const ScopeMemoryRecord more = third->memory.load().value;
  if (more.checksum == checksum_of(more) && more.memory != ScopeMemory{})
    contents.scope_memory = more.memory;
  if (!contents.own_lists()) return contents;
  contents.doubts[Scope::region] =
      list_in(third->doubts[0].load().value, named->key(Scope::region));
  contents.doubts[Scope::site] = list_in(third->doubts[1].load().value, named->key(Scope::site));
  return contents;
}

}  // namespace sc

#pragma once

// The bytes of the page. docs/internals/page.md says how they are written and read.

#include <array>
#include <cstddef>
#include <numeric>

#include "common/time/wall_steps.h"
#include "platform/clock/mapping.h"
#include "platform/clock/twin.h"
#include "platform/page/page.h"

namespace sc {

inline constexpr uint64_t kPageMagic = 0x4b434c434e415053;  // "SPANCLCK"
inline constexpr uint32_t kPageVersion = 8;
// A later format only adds to the page, so a library that knows this one can still read it.
inline constexpr uint32_t kOldestPageVersion = 1;

struct SlotRecord {
  Slot slot;
  uint64_t clock_key = 0;  // of the ClockOptions whose readings these are
  uint64_t scope_key = 0;  // ScopesRecord::key of its scope
  uint64_t checksum = 0;
};

// Completes the slot of the same generation.
struct HeldRecord {
  Undelayed held;
  Span estimate;
  uint64_t slot_checksum = 0;
  uint64_t checksum = 0;
};

// Likewise, if `slot_checksum` says so. An agent of an earlier format leaves it as it finds it.
struct CourseRecord {
  Course course;
  uint64_t slot_checksum = 0;
  uint64_t checksum = 0;
};

// Likewise, for a region or a site: its SlotTerms.
struct TermsRecord {
  ClusterTime unbroken_since;
  Duration refuse{};   // the era's. A leased slot names a lower limit
  ClusterTime expiry;  // 0: the slot is not leased
  uint64_t has_base = 0;
  Estimate base;
  uint64_t slot_checksum = 0;
  uint64_t checksum = 0;
};

struct ScopesRecord {
  using Name = std::array<char, 64>;  // ends in a zero

  uint64_t cluster = 0;
  PerScope<ScopeId> ids;
  PerScope<Name> names;
  // 1 if the agent keeps the DoubtsRecord. One of format 3 leaves that as it finds it, but zeroes
  // this.
  uint64_t lists_doubts = 0;
  std::array<uint64_t, 2> spare{};
  uint64_t checksum = 0;

  bool operator==(const ScopesRecord&) const = default;
  bool known() const { return ids.cluster() != 0; }
  ScopeId id(Scope scope) const { return scope == Scope::cluster ? kClusterScope : ids[scope]; }
  // One word for the cluster and the scope, which ties a slot to this record. Never 0.
  uint64_t key(Scope scope) const;
};

struct UtcRecord {
  uint64_t cluster = 0;
  uint64_t era = 0;  // 0: there is no offset
  ClusterTime at;
  Duration least{};
  Duration most{};
  uint64_t leap = 0;
  RateRange real_per_cluster;
  Duration refuse{};
  uint64_t checksum = 0;

  UtcOffset offset() const { return {at, least, most, leap != 0}; }
};

struct DoubtsRecord {
  uint64_t owner = 0;          // the cluster's id, or for a narrower scope its ScopesRecord::key
  ClusterTime complete_since;  // 0: unknown
  uint64_t count = 0;
  std::array<Span, DoubtList::kMostWindows> windows{};
  uint64_t checksum = 0;
};

struct MarginsRecord {
  struct List {
    ClusterTime since;
    uint64_t count = 0;
    std::array<MarginList::Step, MarginList::kMostSteps> steps{};
  };

  uint64_t cluster = 0;
  PerScope<List> lists;
  uint64_t checksum = 0;
};

struct ListNotesRecord {
  uint64_t size = 0;
  std::array<uint8_t, kLargestListNotes> bytes{};
  uint64_t checksum = 0;
};

struct NotesRecord {
  uint64_t size = 0;
  std::array<uint8_t, 1680> bytes{};  // an encoded `Notes`
  PageMemory memory{};
  uint64_t checksum = 0;
};

struct ScopeMemoryRecord {
  ScopeMemory memory{};
  uint64_t checksum = 0;
};

struct HistoryRecord {
  uint64_t cluster = 0;
  HistoryMemory memory{};
  uint64_t checksum = 0;
};

struct Notes {
  ClockOptions clock;
  Bytes agent;
  PageMemory memory{};  // lies beside the encoded part

  void fields(auto& visit) { visit(clock, agent); }
};

struct PageHeader {
  uint64_t magic = kPageMagic;
  uint32_t oldest_version = kOldestPageVersion;
  uint32_t size = 20480;
  uint64_t version = kPageVersion;

  // A page of format 1 is smaller, and has no scopes.
  bool readable() const { return oldest_version == kOldestPageVersion && size >= 8192; }
};

struct FirstPart {
  PageHeader header;
  Twin<SlotRecord> slot;  // the cluster's
  Twin<NotesRecord> notes;
};

struct StepsRecord {
  Duration sum{};
  LocalTime unused{-kLargestTicks};  // holds the place of a retired field
};

struct SecondPart {
  Twin<ScopesRecord> scopes;
  Twin<SlotRecord> region;
  Twin<SlotRecord> site;
  std::atomic<uint64_t> counter_is_cycles;  // 1 if the agent last found that to be so
  Twin<StepsRecord> wall_steps;
  PerScope<Companion<HeldRecord>> held;
  Twin<UtcRecord> utc;
  // From format 3 on: the sum in `wall_steps` when it last turned from rising to falling.
  Twin<Duration> summit;
  Twin<DoubtsRecord> doubts;                  // from format 4 on
  std::atomic<LocalTime> steps_watched;       // likewise: when `wall_steps` was last true; 0: never
  PerScope<Companion<CourseRecord>> courses;  // from format 6 on
  // From format 7 on. If the agent watches the default VMClock while the notes name none, this is
  // the slots' marker xor kPageMagic, and is written after them. Otherwise it is 0.
  std::atomic<uint64_t> late_vmclock;
  std::array<uint8_t, 56> spare;
  uint64_t unused;  // holds the place of a retired field
};

// From format 5 on. The library can do without it.
struct ThirdPart {
  std::array<Twin<DoubtsRecord>, 2> doubts;  // the region's and the site's
  Twin<ScopeMemoryRecord> memory;
  std::array<Companion<TermsRecord>, 2> terms;  // from format 7 on
  Twin<HistoryRecord> history;                  // from format 8 on
  std::array<uint8_t, 4096 - sizeof doubts - sizeof memory - sizeof terms - sizeof history - 8>
      spare;
  uint64_t unused;  // format 6 had its `end` here
};

// From format 7 on. The library needs none of it.
struct FourthPart {
  Twin<MarginsRecord> margins;
  std::array<uint8_t, 4096 - sizeof(Twin<MarginsRecord>) - 8> spare;
  uint64_t unused;  // format 7 had its `end` here
};

// From format 8 on. The library needs none of it.
struct FifthPart {
  Twin<ListNotesRecord> lists;
  std::array<uint8_t, 4096 - sizeof(Twin<ListNotesRecord>) - 8> spare;
  uint64_t end;  // kPageMagic, by which the writer knows that the file is still whole
};

struct PageLayout {
  FirstPart first;
  SecondPart second;
  ThirdPart third;
  FourthPart fourth;
  FifthPart fifth;
};

static_assert(sizeof(SlotRecord) == 192 && sizeof(FirstPart) == 4096 &&
              sizeof(PageLayout) == PageHeader{}.size);

static_assert(offsetof(PageLayout, second.held) == 5760 &&
              offsetof(PageLayout, second.utc) == 6336 && offsetof(PageLayout, third) == 8192);

// Where in the file a scope's slot lies.
inline constexpr PerScope<size_t> kSlotOffsets{{offsetof(PageLayout, first.slot),
                                                offsetof(PageLayout, second.region),
                                                offsetof(PageLayout, second.site)}};

// Over every word but the last, which holds it. The oldest version is mixed in, so that a reader
// with the page already mapped notices a format that it can't read.
template <class Record>
uint64_t checksum_of(const Record& record) {
  const auto words = std::bit_cast<std::array<uint64_t, sizeof(Record) / 8>>(record);
  uint64_t sum = kPageMagic + kOldestPageVersion;
  for (size_t i = 0; i + 1 < words.size(); ++i)
    sum = std::rotl(sum, 23) + words[i] * 0x9e3779b97f4a7c15;
  return sum;
}

// Never 0.
uint64_t clock_key_of(const ClockOptions& clock);

// The clocks that the agent reads, from those that the notes name.
inline ClockOptions agents_clocks(ClockOptions named, uint64_t late_vmclock) {
  if (late_vmclock != 0 && named.vmclock == kNoVmClock) named.vmclock = kVmClockDevice;
  return named;
}

enum class PageFault : uint8_t { missing, forbidden, foreign, truncated, damaged, version, system };

// A slot's words as they were found. A cut of the file may have turned any of them into zeros.
struct SlotCopy {
  SlotRecord record;
  HeldRecord more;
  CourseRecord further;
  uint64_t late_vmclock = 0;  // as on the page, and no newer than the slot

  // That of the agent's VMClock when it made the slot.
  uint64_t vm_marker() const {
    return late_vmclock != 0 ? late_vmclock ^ kPageMagic : record.slot.baseline.reading.markers.vm;
  }
  // Quicker than the checksums, to know again a copy that was found intact.
  uint64_t digest() const { return sum_of(record) + sum_of(more) + sum_of(further); }
  bool has_course() const { return further.slot_checksum == record.checksum; }
  Course course() const { return has_course() ? further.course : Course{}; }
  // As the agent gave it.
  DelayedSlot delayed() const {
    DelayedSlot given{record.slot, more.held, more.estimate, course()};
    given.slot.baseline.reading.markers.vm = vm_marker();
    return given;
  }

 private:
  template <class Record>
  static uint64_t sum_of(const Record& record) {
    const auto words = std::bit_cast<std::array<uint64_t, sizeof(Record) / 8>>(record);
    return std::accumulate(words.begin(), words.end(), uint64_t{0});
  }
};

bool intact(const SlotCopy& copy);

// A page, mapped for reading.
class PageView {
 public:
  static tl::expected<PageView, PageFault> open(const std::string& path);
  static tl::expected<PageView, PageFault> of(std::shared_ptr<const Mapping> file);

  FileId id() const { return file_->id(); }
  const Twin<SlotRecord>& slot(Scope scope) const {
    return *file_->at<const Twin<SlotRecord>>(kSlotOffsets[scope]);
  }
  // It rises whenever a slot or the record of the scopes is written.
  uint64_t sum_of_generations() const {
    uint64_t sum =
        Twin<ScopesRecord>::Look(file_->at<const PageLayout>()->second.scopes).generation();
    for (const Scope scope : kScopes) sum += Twin<SlotRecord>::Look(slot(scope)).generation();
    return sum;
  }
  // It is of one generation if `look`, at that scope's slot, is current afterwards.
  SlotCopy copy(Scope scope, Twin<SlotRecord>::Look look) const {
    const SecondPart& second = file_->at<const PageLayout>()->second;
    return {.record = look.whole(),
            .more = second.held[scope].load(look.generation()),
            .further = second.courses[scope].load(look.generation()),
            .late_vmclock = late_vmclock()};
  }
  // An agent of an earlier format leaves that word as it finds it.
  uint64_t late_vmclock() const {
    const PageLayout& page = *file_->at<const PageLayout>();
    const uint64_t word = page.second.late_vmclock.load(std::memory_order_acquire);
    return word != 0 && page.first.header.version >= 7 ? word : 0;
  }
  // The file was cut short, and this view has only zeros from then on.
  bool detached() const { return file_->detached(); }
  struct Loaded : SlotCopy {
    uint64_t generation = 0;  // 0: never written
    bool intact = false;
    std::optional<Duration> wall_steps;  // that it covers, at least
    Summit summit;
    std::optional<LocalTime> steps_watched;  // no later than `wall_steps` was loaded
    std::optional<TermsRecord> terms;

    // The slot as the agent holds it, which ends at no expiry.
    DelayedSlot unlimited() const;
  };
  Loaded load(Scope scope) const;
  // That of the scope's era.
  Duration refusal_limit(Scope scope) const;
  bool in_memory() const { return file_->in_memory(); }
  bool counter_is_cycles() const {
    return file_->at<const PageLayout>()->second.counter_is_cycles.load(
               std::memory_order_relaxed) == 1;
  }
  // The sum of the wall clock's steps that the slots cover. Nothing before the agent's first.
  std::optional<Duration> wall_steps() const;
  // Nothing unless the page has an intact one.
  std::optional<UtcRecord> utc() const {
    const UtcRecord record = file_->at<const PageLayout>()->second.utc.load().value;
    if (record.era == 0 || record.checksum != checksum_of(record) || !record.offset().reasonable())
      return std::nullopt;
    return record;
  }
  // These give empty values until an agent has written them.
  tl::expected<ScopesRecord, PageFault> scopes() const;
  tl::expected<Notes, PageFault> notes() const;
  // It is also empty if it is damaged, or another cluster's.
  DoubtList doubts(const ScopesRecord& scopes) const;
  tl::expected<PageContents, PageFault> contents() const;

 private:
  // Whether the page reaches that far. It doesn't if the last agent was of an earlier format.
  bool reaches(size_t offset) const;
  const Companion<TermsRecord>* terms(Scope scope) const;  // null if the page has no such place
  std::optional<PerScope<MarginList>> margins(uint64_t cluster) const;
  Bytes list_notes() const;

  std::shared_ptr<const Mapping> file_;
};

}  // namespace sc

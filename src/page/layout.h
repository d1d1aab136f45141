#pragma once

// The bytes of the page. docs/formats/page.md describes them field by field.

#include <array>
#include <cstddef>

#include "clock/mapping.h"
#include "clock/twin.h"
#include "page/page.h"

namespace sc {

inline constexpr uint64_t kPageMagic = 0x4b434c434e415053;  // "SPANCLCK"
inline constexpr uint32_t kPageVersion = 1;

struct SlotRecord {
  Slot slot;
  uint64_t clock_key = 0;  // of the ClockOptions whose readings these are
  uint64_t spare = 0;
  uint64_t checksum = 0;
};

struct NotesRecord {
  uint64_t size = 0;
  std::array<uint8_t, 1680> bytes{};  // an encoded `Notes`
  PageMemory memory{};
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
  uint32_t version = kPageVersion;
  uint32_t size = 4096;
};

struct PageLayout {
  PageHeader header;
  Twin<SlotRecord> slot;
  Twin<NotesRecord> notes;
};

static_assert(sizeof(SlotRecord) == 192 && sizeof(PageLayout) == PageHeader{}.size);

// Over every word but the last, which holds it. The version is mixed in, so that a reader with the
// page already mapped notices an upgrade.
template <class Record>
uint64_t checksum_of(const Record& record) {
  const auto words = std::bit_cast<std::array<uint64_t, sizeof(Record) / 8>>(record);
  uint64_t sum = kPageMagic + kPageVersion;
  for (size_t i = 0; i + 1 < words.size(); ++i)
    sum = std::rotl(sum, 23) + words[i] * 0x9e3779b97f4a7c15;
  return sum;
}

inline bool intact(const SlotRecord& record) {
  return record.checksum == checksum_of(record) && record.slot.valid();
}

// Never 0.
uint64_t clock_key_of(const ClockOptions& clock);

enum class PageFault : uint8_t { missing, forbidden, foreign, truncated, damaged, version, system };

// A page, mapped for reading.
class PageView {
 public:
  static tl::expected<PageView, PageFault> open(const std::string& path);
  static tl::expected<PageView, PageFault> of(std::shared_ptr<const Mapping> file);

  const PageLayout& layout() const { return *layout_; }
  FileId id() const { return file_->id(); }
  // Both give empty values until an agent has written them.
  tl::expected<Notes, PageFault> notes() const;
  tl::expected<PageContents, PageFault> contents() const;

 private:
  const PageLayout* layout_ = nullptr;
  std::shared_ptr<const Mapping> file_;
};

}  // namespace sc

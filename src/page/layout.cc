#include "page/layout.h"

#include <cerrno>

#include "wire/codec.h"

namespace sc {

uint64_t clock_key_of(const ClockOptions& clock) {
  uint64_t key = 0xcbf29ce484222325;  // FNV-1a
  for (const uint8_t byte : encode(clock)) key = (key ^ byte) * 0x100000001b3;
  return key | 1;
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
  if (header.version != kPageVersion) return tl::unexpected(PageFault::version);
  if (file->size() < sizeof(PageLayout)) return tl::unexpected(PageFault::truncated);
  PageView view;
  view.layout_ = file->at<const PageLayout>();
  view.file_ = std::move(file);
  return view;
}

tl::expected<Notes, PageFault> PageView::notes() const {
  const auto [record, generation] = layout_->notes.load();
  if (generation == 0) return Notes{};
  if (record.checksum != checksum_of(record) || record.size > record.bytes.size())
    return tl::unexpected(PageFault::damaged);
  auto notes = decode<Notes>(ByteView(record.bytes).first(record.size));
  if (!notes) return tl::unexpected(PageFault::damaged);
  notes->memory = record.memory;
  return std::move(*notes);
}

tl::expected<PageContents, PageFault> PageView::contents() const {
  const auto [record, generation] = layout_->slot.load();
  if (generation != 0 && !intact(record)) return tl::unexpected(PageFault::damaged);
  return notes().map([&slot = record.slot, published = generation != 0](Notes notes) {
    return PageContents{published ? slot : Slot{}, std::move(notes.clock), std::move(notes.agent),
                        notes.memory};
  });
}

}  // namespace sc

#include "programs/server_daemon/note_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/wire/codec.h"
#include "protocol/quorum/pieces.h"
#include "protocol/quorum/register.h"

namespace sc {
namespace {

constexpr uint32_t kVersion = 2;
constexpr size_t kPointerRoom = 4096;
constexpr size_t kSlotRoom = size_t{1} << 20;  // only what is written or reserved takes memory
// Of each slot, so that a folder that fills up later doesn't stop the server. Most notes take under
// 1 kB, but one may hold an unsaved configuration, a frame, and the server's own time.
constexpr off_t kReserved = size_t{kMostPieces} * kPieceSize + kLargestPayload + (size_t{48} << 10);

// It lies within one page, so a fatal signal can't cut its write short.
struct Pointer {
  uint32_t version = kVersion;
  uint32_t slot = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

off_t offset_of(uint32_t slot) { return static_cast<off_t>(kPointerRoom + slot * kSlotRoom); }

std::optional<Pointer> read_pointer(const Fd& file) {
  Pointer pointer;
  if (pread(file.get(), &pointer, sizeof(pointer), 0) != sizeof(pointer) ||
      pointer.version != kVersion || pointer.slot > 1 || pointer.size > kSlotRoom) {
    return std::nullopt;
  }
  return pointer;
}

bool write_at(const Fd& file, const void* data, size_t size, off_t offset) {
  errno = ENOSPC;  // what a short write means
  return pwrite(file.get(), data, size, offset) == static_cast<ssize_t>(size);
}

Result<> prepare_folder(const Path& folder) {
  const auto in_memory = make_folder(folder).and_then([&] { return is_memory_backed(folder); });
  if (in_memory && *in_memory) return {};
  return fail("{}; set note_dir to a writable folder on tmpfs, such as one under /run or /dev/shm",
              in_memory ? fmt::format("{} is not memory-backed, so an old copy of it could pass "
                                      "for the newest",
                                      folder.native())
                        : in_memory.error());
}

}  // namespace

Result<NoteFile> NoteFile::open(const Path& folder, ClusterId cluster, std::string_view server) {
  TRY(prepare_folder(folder));
  const Path path = folder / fmt::format("{:016x}-{}.note", cluster, file_name(server));
  auto file = lock_file(path, kLockPatience);
  if (!file) return fail("{}; is this server running already?", file.error());
  struct stat facts{};
  if (fstat(file->get(), &facts) != 0 || facts.st_uid != geteuid()) {
    return fail("{} belongs to another user; remove it", path.native());
  }
  for (const off_t at : {off_t{0}, offset_of(0), offset_of(1)}) {
    if (const int error = posix_fallocate(file->get(), at, kReserved); error != 0)
      return fail("can't write {}: {}", path.native(), error_text(error));
  }
  NoteFile result(path, std::move(*file));
  result.slot_ = read_pointer(result.file_).value_or(Pointer{}).slot;
  return result;
}

std::optional<Memo> NoteFile::load() const {
  const auto pointer = read_pointer(file_);
  if (!pointer) return std::nullopt;
  Bytes bytes(pointer->size);
  if (pread(file_.get(), bytes.data(), bytes.size(), offset_of(pointer->slot)) !=
          std::ssize(bytes) ||
      digest_of(bytes) != pointer->checksum) {
    return std::nullopt;
  }
  Memo memo;
  bool has_note = false;
  Decoder decoder(bytes);
  decoder(memo.boot, memo.baseline, has_note, later());
  if (!decoder.ok()) return std::nullopt;
  if (has_note) memo.note.emplace(decoder.rest().begin(), decoder.rest().end());
  return memo;
}

Result<> NoteFile::store(const Memo& memo) {
  Bytes bytes;
  Encoder{bytes}(memo.boot, memo.baseline, memo.note.has_value(), later());
  if (memo.note) bytes.insert(bytes.end(), memo.note->begin(), memo.note->end());
  check(bytes.size() <= kSlotRoom, "a note fits its slot");
  const Pointer pointer{.slot = 1 - slot_, .size = bytes.size(), .checksum = digest_of(bytes)};
  if (!write_at(file_, bytes.data(), bytes.size(), offset_of(pointer.slot)) ||
      !write_at(file_, &pointer, sizeof(pointer), 0)) {
    return fail("can't write {}: {}", path_.native(), last_error());
  }
  slot_ = pointer.slot;
  return {};
}

}  // namespace sc

#include "tools/ledger/sorter.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <system_error>

#include "tools/ledger/turns.h"

namespace sc::ledger {
namespace {

tl::unexpected<std::string> file_error(int number) {
  return fail(
      "can't use a temporary file for sorting: {}. Set TMPDIR to a folder with room for {} bytes "
      "for each event and reference, or raise --memory-mib",
      error_text(number), sizeof(Keyed));
}

Result<Fd> open_unnamed_file() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "spanclock-order-XXXXXX";
  if (error) return file_error(error.value());
  Fd file(mkostemp(path.data(), O_CLOEXEC));
  if (!file || unlink(path.c_str()) != 0) return file_error(errno);
  return file;
}

// Moves all of `records` with pread or pwrite.
Result<> transfer(auto call, const Fd& file, std::span<Keyed> records, uint64_t first_record) {
  auto offset = static_cast<off_t>(first_record * sizeof(Keyed));
  for (auto bytes = std::as_writable_bytes(records); !bytes.empty();) {
    const ssize_t moved = call(file.get(), bytes.data(), bytes.size(), offset);
    if (moved <= 0) return file_error(moved < 0 ? errno : EIO);
    bytes = bytes.subspan(moved);
    offset += moved;
  }
  return {};
}

void sort(std::vector<Keyed>& records) {
  if (!std::ranges::is_sorted(records, std::less{})) std::ranges::sort(records, std::less{});
}

}  // namespace

// Three quarters of the memory gather records. The rest reads the file back.
Sorter::Sorter(unsigned workers, size_t memory_bytes)
    : memory_records_(memory_bytes / sizeof(Keyed)),
      run_records_(std::max<size_t>(memory_records_ * 3 / 4 / workers, 1)),
      filling_(workers) {}

Result<> Sorter::add(unsigned worker, const Keyed& record) {
  std::vector<Keyed>& records = filling_[worker].records;
  records.reserve(run_records_);
  records.push_back(record);
  return records.size() < run_records_ ? Result<>{} : spill(records);
}

Result<> Sorter::spill(std::vector<Keyed>& records) {
  sort(records);
  const std::scoped_lock lock(mutex_);
  if (!file_) file_ = TRY(open_unnamed_file());
  return transfer(pwrite, file_, records, file_records_).map([&] {
    spilled_.push_back({.stored_at = file_records_, .stored = records.size()});
    file_records_ += records.size();
    records.clear();
  });
}

Result<std::span<const Keyed>> Sorter::refill(Run& run, size_t most) const {
  run.records.resize(std::min(run.stored, most));
  return transfer(pread, file_, run.records, run.stored_at).map([&] {
    run.stored_at += run.records.size();
    run.stored -= run.records.size();
    return std::span<const Keyed>(run.records);
  });
}

Result<> Sorter::drain(const std::function<Result<>(const Keyed&)>& take) {
  on_threads(filling_.size(), [this](unsigned worker) { sort(filling_[worker].records); });

  struct Cursor {
    std::span<const Keyed> rest;
    Run* run;
  };
  const auto later = [](const Cursor& a, const Cursor& b) { return b.rest[0] < a.rest[0]; };
  const size_t piece = std::clamp<size_t>(memory_records_ / 4 / (spilled_.size() + 1), 64, 4096);
  std::vector<Cursor> heap;
  for (Run& run : filling_)
    if (!run.records.empty()) heap.push_back({run.records, &run});
  for (Run& run : spilled_) {
    const auto first = TRY(refill(run, piece));
    heap.push_back({first, &run});
  }

  std::ranges::make_heap(heap, later);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, later);
    Cursor& least = heap.back();
    // Ledgers are often nearly sorted, so stay with this run for as long as it leads.
    do {
      TRY(take(least.rest[0]));
      least.rest = least.rest.subspan(1);
    } while (!least.rest.empty() && (heap.size() == 1 || !later(least, heap[0])));
    if (least.rest.empty()) least.rest = TRY(refill(*least.run, piece));
    if (least.rest.empty())
      heap.pop_back();
    else
      std::ranges::push_heap(heap, later);
  }
  return {};
}

}  // namespace sc::ledger

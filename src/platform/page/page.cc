#include "platform/page/page.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <thread>

#include "common/base/check.h"
#include "common/wire/codec.h"
#include "platform/clock/machine.h"
#include "platform/os/files.h"
#include "platform/page/layout.h"

namespace sc {
namespace {

const char* wording(PageFault fault) {
  switch (fault) {
    case PageFault::missing:
      return "does not exist; is spanclock-agent running?";
    case PageFault::forbidden:
      return "may not be read by this user";
    case PageFault::foreign:
      return "is not a Spanclock page";
    case PageFault::truncated:
      return "is too short to be a Spanclock page";
    case PageFault::damaged:
      return "is damaged; restart spanclock-agent";
    case PageFault::version:
      return "was written by another version of Spanclock";
    case PageFault::system:
      break;
  }
  return "can't be mapped";
}

using PageWords = std::array<uint64_t, sizeof(PageLayout) / 8>;

// Writing, unlike growing the file, makes a full disk an error now and not a SIGBUS later.
// The header comes last, so that it never claims more than the file has.
bool write_page(int fd, const PageWords& words = {}) {
  const PageHeader header;
  errno = ENOSPC;  // what a short write means
  return std::cmp_equal(pwrite(fd, words.data(), sizeof words, 0), sizeof words) &&
         std::cmp_equal(pwrite(fd, &header, sizeof header, 0), sizeof header);
}

// The lock belongs to the open file, which the mapping keeps open. Unlike `flock`, it has a kind
// that only those who may write the file can take: F_WRLCK. Older releases of gVisor have
// only `flock`.
bool lock(const Fd& fd, short kind) {
  struct flock whole{.l_type = kind, .l_whence = SEEK_SET};
  if (fcntl(fd.get(), F_OFD_SETLK, &whole) == 0) return true;
  return errno == EINVAL && flock(fd.get(), (kind == F_WRLCK ? LOCK_EX : LOCK_SH) | LOCK_NB) == 0;
}

// The page appears whole and locked or not at all, and never replaces one that appeared meanwhile.
Result<Fd> create(const std::string& path) {
  std::string draft = path + ".XXXXXX";
  Fd fd(mkostemp(draft.data(), O_CLOEXEC));
  if (!fd) return fail("can't create the page {}: {}", path, last_error());
  Result<> made;
  if (!lock(fd, F_WRLCK) || fchmod(fd.get(), 0644) != 0 || !write_page(fd.get()) ||
      link(draft.c_str(), path.c_str()) != 0)
    made = fail("can't create the page {}: {}", path, last_error());
  unlink(draft.c_str());
  return made.map([&] { return std::move(fd); });
}

// Makes a blank page of one that is cut short or of a format that can't be read, of an empty file,
// or of the zeros that a power cut can leave. Anything else may be someone's data.
Result<> make_usable(int fd, const std::string& path) {
  struct stat status{};
  PageWords words{};
  if (fstat(fd, &status) != 0 || !S_ISREG(status.st_mode) ||
      pread(fd, words.data(), sizeof words, 0) < 0)
    return fail("{} is not an ordinary file, so it can't be the page", path);
  const bool ours = words[0] == kPageMagic;
  const auto header = std::bit_cast<PageHeader>(std::array{words[0], words[1], words[2]});
  const bool readable =
      ours && header.readable() && std::cmp_greater_equal(status.st_size, sizeof(FirstPart));
  if (!ours && (words != PageWords{} || std::cmp_greater(status.st_size, sizeof words)))
    return fail("{} is not a Spanclock page; move it away or choose another path", path);
  // An agent of an earlier format left the rest as it found it.
  if (readable)
    std::fill(words.begin() + std::min<ptrdiff_t>(header.size / 8, words.size()), words.end(), 0);
  if (!write_page(fd, readable ? words : PageWords{}))
    return fail("can't write the page {}: {}", path, last_error());
  return {};
}

struct Claim {
  Fd page;
  Fd side_lock;
};

// Any user can hold a read lock, and must neither keep the agent out nor drive it to another file.
// The agent then takes a read lock too, so that no other gets the write lock later, and locks a
// file beside the page that only agents can open. Returns that, if it was needed.
Result<Fd> exclude_other_agents(const Fd& fd, const std::string& path, Duration patience) {
  for (Duration waited{}; !lock(fd, F_WRLCK); waited += 10ms) {
    if (errno != EAGAIN && errno != EACCES)
      return fail("can't lock the page {}: {}", path, last_error());
    if (struct stat page{}; lock(fd, F_RDLCK) && fstat(fd.get(), &page) == 0) {
      auto side_lock = lock_file(fmt::format("{}.{}.lock", path, page.st_ino), patience);
      if (side_lock) return side_lock;
      return fail("another agent may be writing the page {}: {}", path, side_lock.error());
    }
    if (waited >= patience) return fail("another agent is writing the page {}", path);
    std::this_thread::sleep_for(10ms);
  }
  return Fd();
}

Result<Claim> claim(const std::string& path, Duration patience) {
  Fd fd(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  if (!fd && errno == ENOENT)
    return create(path).map([](Fd made) { return Claim{std::move(made)}; });
  if (!fd) return fail("can't open the page {}: {}", path, last_error());
  Fd side_lock = TRY(exclude_other_agents(fd, path, patience));
  TRY(make_usable(fd.get(), path));
  return Claim{std::move(fd), std::move(side_lock)};
}

DoubtsRecord record_of(uint64_t owner, const DoubtList& doubts) {
  DoubtsRecord record{owner, doubts.complete_since.value_or(ClusterTime{}), doubts.windows.size()};
  check(record.count <= record.windows.size(), "the doubtful windows fit the page");
  std::ranges::copy(doubts.windows, record.windows.begin());
  record.checksum = checksum_of(record);
  return record;
}

TermsRecord record_of(const SlotTerms& terms, const Era& era, const SlotRecord& slot) {
  const auto [expiry, base] = terms.lease.value_or(HeldLease{});
  TermsRecord record{terms.unbroken_since,      era.refuse,   expiry, base ? 1U : 0U,
                     base.value_or(Estimate{}), slot.checksum};
  record.checksum = checksum_of(record);
  return record;
}

}  // namespace

std::string page_path(const std::string& path) {
  if (!path.empty()) return path;
  const char* chosen = secure_getenv("SPANCLOCK_PAGE");
  return chosen != nullptr && *chosen != '\0' ? chosen : kDefaultPage;
}

DoubtList PageContents::all_doubts(Scope scope) const {
  DoubtList all = doubts[scope];
  const DoubtfulWindow latest =
      own_lists() ? slots[scope].slot.doubtful : in_scope(slot.doubtful, scope);
  if (latest.count > 0) all.add({latest.from, latest.to});
  return all;
}

Result<PageContents> read_page(const std::string& path) {
  auto contents = PageView::open(path).and_then(&PageView::contents);
  if (!contents) return fail("{} {}", path, wording(contents.error()));
  if (contents->clock == ClockOptions{} && contents->slot.baseline.oscillator == 0)
    return fail("no agent has written to the page {} yet", path);
  return std::move(*contents);
}

PageWriter::PageWriter(std::shared_ptr<Mapping> file, Fd side_lock)
    : file_(std::move(file)), side_lock_(std::move(side_lock)) {}

Result<PageWriter> PageWriter::open(const std::string& path, Duration patience) {
  Claim claimed = TRY(claim(path, patience));
  const auto file = Mapping::of(claimed.page.get(), true);
  if (!file) return fail("can't map the page {}: {}", path, error_text(file.error()));

  PageWriter writer(*file, std::move(claimed.side_lock));
  (*file)->at<PageLayout>()->fifth.end = kPageMagic;
  auto found = PageView::of(*file).and_then(&PageView::contents);
  if (found && found->slot.baseline.oscillator != 0) writer.found_ = std::move(*found);
  return writer;
}

bool PageWriter::is_at(const std::string& path) const {
  return !dropped_ && FileId::at(path) == file_->id();
}

bool PageWriter::drop_if_damaged() {
  // A cut within a memory page zeroes the rest of it, and causes no fault.
  const PageLayout& page = *file_->at<PageLayout>();
  const bool whole = page.first.header.magic == kPageMagic && page.fifth.end == kPageMagic;
  if (dropped_ || (whole && !file_->detached())) return false;
  file_->detach();
  side_lock_ = {};
  return dropped_ = true;
}

Result<> PageWriter::name_clock(const ClockOptions& clock, const PageWriter* former) {
  const size_t room = sizeof(NotesRecord::bytes) - encode(Notes{{}, Bytes(kLargestNotes)}).size();
  if (clock.software_clock.size() + clock.vmclock.size() > room)
    return fail("the paths of the software clock and the VMClock may be {} bytes long in all",
                room);
  const auto view = PageView::of(file_);
  const ClockOptions without{"", kNoVmClock};
  late_vmclock_ = clock == ClockOptions{"", kVmClockDevice} &&
                  (view.and_then(&PageView::notes).value_or(Notes{}).clock == without ||
                   (former != nullptr && former->late_vmclock_));
  encoded_clock_ = encode(late_vmclock_ ? without : clock);
  clock_key_ = clock_key_of(late_vmclock_ ? without : clock);
  const PageContents left = view.and_then(&PageView::contents).value_or(PageContents{});
  write_notes(left.notes, left.memory);
  return {};
}

void PageWriter::publish(const PageScopes& scopes, const PerScope<DelayedSlot>& slots,
                         const PerScope<SlotTerms>& terms) {
  check(clock_key_ != 0, "the clock is named before a slot is published");
  ScopesRecord named{scopes.cluster, scopes.ids};
  for (const Scope scope : kScopes)
    scopes.names[scope].copy(named.names[scope].data(), sizeof(ScopesRecord::Name) - 1);
  named.lists_doubts = lists_doubts_ ? 1 : 0;
  named.checksum = checksum_of(named);
  // Before the slots, so that a reader who finds a new key in one can look it up.
  Twin<ScopesRecord>& twin = file_->at<PageLayout>()->second.scopes;
  if (twin.load().value != named) twin.store(named);
  file_->at<PageLayout>()->second.counter_is_cycles.store(counter_is_cycles() ? 1 : 0,
                                                          std::memory_order_relaxed);
  for (const Scope scope : kScopes) {
    const auto& lease = terms[scope].lease;
    const auto [slot, held, estimate, course] =
        lease ? slots[scope].until(lease->expiry) : slots[scope];
    check(held || slot.era.id == 0, "a slot with a span has both parts");
    SlotRecord record{slot, clock_key_, named.key(scope)};
    if (late_vmclock_) record.slot.baseline.reading.markers.vm = 0;
    record.checksum = checksum_of(record);
    HeldRecord more{held.value_or(Undelayed{}), estimate, record.checksum};
    more.checksum = checksum_of(more);
    CourseRecord further{course, record.checksum};
    further.checksum = checksum_of(further);
    Twin<SlotRecord>& place = *file_->at<Twin<SlotRecord>>(kSlotOffsets[scope]);
    file_->at<PageLayout>()->second.held[scope].store(place.next_generation(), more);
    file_->at<PageLayout>()->second.courses[scope].store(place.next_generation(), further);
    if (scope != Scope::cluster) {
      file_->at<PageLayout>()
          ->third.terms.at(static_cast<size_t>(scope) - 1)
          .store(place.next_generation(), record_of(terms[scope], slots[scope].slot.era, record));
    }
    place.store(record);
  }
  // After the slots, so that no marker vouches for a slot from before it.
  const uint64_t marker = slots.cluster().slot.baseline.reading.markers.vm;
  file_->at<PageLayout>()->second.late_vmclock.store(late_vmclock_ ? marker ^ kPageMagic : 0,
                                                     std::memory_order_release);
}

void PageWriter::publish_doubts(uint64_t cluster, const DoubtList& doubts) {
  file_->at<PageLayout>()->second.doubts.store(record_of(cluster, doubts));
  lists_doubts_ = true;
}

void PageWriter::publish_doubts(const PageScopes& scopes, Scope scope, const DoubtList& doubts) {
  const uint64_t key = ScopesRecord{scopes.cluster, scopes.ids}.key(scope);
  file_->at<PageLayout>()
      ->third.doubts.at(static_cast<size_t>(scope) - 1)
      .store(record_of(key, doubts));
}

void PageWriter::publish_margins(uint64_t cluster, const PerScope<MarginList>& margins) {
  MarginsRecord record{cluster};
  for (const Scope scope : kScopes) {
    const auto& [since, steps] = margins[scope];
    check(steps.size() <= MarginList::kMostSteps, "the margins fit the page");
    record.lists[scope] = {since, steps.size()};
    std::ranges::copy(steps, record.lists[scope].steps.begin());
  }
  record.checksum = checksum_of(record);
  file_->at<PageLayout>()->fourth.margins.store(record);
}

void PageWriter::write_list_notes(ByteView notes) {
  check(notes.size() <= kLargestListNotes, "the notes on the lists fit the page");
  ListNotesRecord record{notes.size()};
  std::ranges::copy(notes, record.bytes.begin());
  record.checksum = checksum_of(record);
  file_->at<PageLayout>()->fifth.lists.store(record);
}

void PageWriter::write_scope_memory(const ScopeMemory& memory) {
  Twin<ScopeMemoryRecord>& place = file_->at<PageLayout>()->third.memory;
  if (place.load().value.memory == memory) return;
  ScopeMemoryRecord record{memory};
  record.checksum = checksum_of(record);
  place.store(record);
}

void PageWriter::write_history(uint64_t cluster, const HistoryMemory& memory) {
  Twin<HistoryRecord>& place = file_->at<PageLayout>()->third.history;
  HistoryRecord record{cluster, memory};
  record.checksum = checksum_of(record);
  if (place.load().value.checksum != record.checksum) place.store(record);
}

void PageWriter::publish_utc(uint64_t cluster, const Era& era, const UtcOffset& offset) {
  UtcRecord record{cluster,
                   era.id,
                   offset.at,
                   offset.least,
                   offset.most,
                   offset.leap ? 1U : 0U,
                   era.rates().real_per_cluster,
                   era.refuse};
  record.checksum = checksum_of(record);
  file_->at<PageLayout>()->second.utc.store(record);
}

void PageWriter::publish_wall_steps(Duration sum) {
  SecondPart& page = file_->at<PageLayout>()->second;
  const auto [last, generation] = page.wall_steps.load();
  if (generation != 0 && sum < last.sum && std::exchange(steps_rose_, false))
    page.summit.store(last.sum);
  steps_rose_ |= generation != 0 && sum > last.sum;
  page.wall_steps.store({sum});
}

void PageWriter::publish_watch(LocalTime at) {
  file_->at<PageLayout>()->second.steps_watched.store(at, std::memory_order_release);
}

void PageWriter::write_notes(ByteView notes, const PageMemory& memory) {
  check(clock_key_ != 0, "the clock is named before notes are written");
  check(notes.size() <= kLargestNotes, "the notes fit the page");
  // As `encode(Notes)` would, but an agent does this every round, so it allocates nothing.
  const auto count = std::bit_cast<std::array<uint8_t, 2>>(static_cast<uint16_t>(notes.size()));
  NotesRecord record{.memory = memory};
  for (const ByteView part : {ByteView(encoded_clock_), ByteView(count), notes}) {
    std::ranges::copy(part, record.bytes.begin() + record.size);
    record.size += part.size();
  }
  record.checksum = checksum_of(record);
  file_->at<FirstPart>()->notes.store(record);
}

}  // namespace sc

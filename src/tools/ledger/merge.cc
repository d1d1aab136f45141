#include "tools/ledger/merge.h"

#include <barrier>
#include <bit>
#include <list>
#include <numeric>
#include <queue>

namespace sc::ledger {
namespace {

// A slice searches a run of every file, so it should be long; and it should fit a core's cache.
constexpr size_t kSliceEvents = 16384;
constexpr size_t kSamplesInSlice = 16;
constexpr size_t kPrefetched = 24;  // stamps, which lie scattered over the runs
// Memory holds a round's events and up to two rounds' that are beyond the frontier, in vectors that
// may be half empty.
constexpr size_t kRoundsAhead = 2;
constexpr size_t kBytesForEvent = (1 + kRoundsAhead) * 2 * (sizeof(int64_t) + sizeof(Stamp));
constexpr size_t kChunksForWorker = 8;  // at least, in a round, so that all end it together
constexpr size_t kShortestChunk = 64;
// Rounds grow with the records up to this length, and no further, since short ones may follow.
constexpr uint64_t kLongRecord = 128;

// The events of one block.
struct Run {
  File* file = nullptr;
  File::Chunk chunk;
  Location start;
  std::vector<int64_t> seqs;
  std::vector<Stamp> stamps;
  int64_t first = 0;  // of `seqs`, if there are any
  int64_t last = 0;
  bool rises = true;
  Result<Census> census;
};

// One file's part in the merge.
struct Lane {
  File* file = nullptr;
  std::list<Run> runs;             // that have events beyond the last frontier
  std::list<Run> fresh;            // of this round
  std::optional<int64_t> reached;  // the last number read
  double seqs_per_byte = 0;        // when it was last read
};

struct Entry {
  int64_t seq = 0;
  const Stamp* stamp = nullptr;
};

uint64_t distance(int64_t from, int64_t to) {
  return static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
}

// A stable radix sort. Numbers with few gaps take two passes.
void sort(std::vector<Entry>& entries, std::vector<Entry>& spare) {
  if (std::ranges::is_sorted(entries, {}, &Entry::seq)) return;
  constexpr unsigned kBits = 10;
  const auto range = std::ranges::minmax(entries, {}, &Entry::seq);
  const unsigned width = std::bit_width(distance(range.min.seq, range.max.seq));
  spare.resize(entries.size());
  for (unsigned shift = 0; shift < width; shift += kBits) {
    std::array<size_t, 1U << kBits> next{};
    const auto digit = [&](Entry e) {
      return (distance(range.min.seq, e.seq) >> shift) % next.size();
    };
    for (const Entry entry : entries) ++next[digit(entry)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), size_t{0});
    for (const Entry entry : entries) spare[next[digit(entry)]++] = entry;
    entries.swap(spare);
  }
}

class Merger {
 public:
  Merger(Input& input, unsigned workers, size_t memory_bytes)
      : input_(&input),
        workers_(workers),
        round_events_(std::max<size_t>(memory_bytes / kBytesForEvent, 1)) {
    for (File& file : input.files()) lanes_.push_back({&file});
  }

  Result<Merged> run(const TakeSlice& take);

 private:
  using Numbered = std::pair<int64_t, Stamp>;
  struct Slice {
    int64_t from = 0;
    int64_t to = 0;  // included
    std::optional<Numbered> last;
    std::optional<std::pair<Stamp, Stamp>> twins;
  };
  // What slices need of a run, packed so that they can pass over it cheaply.
  struct View {
    int64_t first = 0;
    int64_t last = 0;
    std::span<const int64_t> seqs;
    const Stamp* stamps = nullptr;
  };
  struct Scratch {
    std::vector<Entry> entries;
    std::vector<Entry> spare;
    std::vector<Stamp> stamps;
  };

  void plan_reads();
  void parse(Run& run, BlockParser& parser, Buffer& buffer) const;
  void admit(Lane& lane);
  void plan_slices();
  void gather(Slice& slice, Scratch& scratch) const;
  void retire();
  bool stopped() const { return !state_ || !merged_.in_order || merged_.twins; }

  Input* input_;
  unsigned workers_;
  size_t round_events_;
  std::vector<Lane> lanes_;
  std::list<Run> unused_;     // kept for their memory
  uint64_t bytes_read_ = 16;  // these two give the length of a record; at first, a short one's
  uint64_t events_read_ = 1;

  std::vector<Run*> reads_;
  std::vector<View> views_;  // in the order of the input
  std::vector<Slice> slices_;
  uint64_t earlier_slices_ = 0;
  std::optional<Numbered> last_;  // of earlier rounds

  Result<> state_;
  Merged merged_;
};

// Gives each chunk to the file that would otherwise hold the frontier back.
void Merger::plan_reads() {
  reads_.clear();
  if (stopped()) return;
  const size_t bytes = round_events_ * std::min(bytes_read_ / events_read_, kLongRecord);
  const size_t size = std::clamp(bytes / std::max(lanes_.size(), kChunksForWorker * workers_),
                                 kShortestChunk, kBlockSize);
  constexpr __int128_t kBelowAll = __int128_t{INT64_MIN} - 1;
  using Forecast = std::pair<__int128_t, Lane*>;
  std::priority_queue<Forecast, std::vector<Forecast>, std::greater<>> lowest;
  for (Lane& lane : lanes_)
    if (!lane.file->ended()) lowest.emplace(lane.reached ? *lane.reached : kBelowAll, &lane);
  for (size_t planned = 0; planned < bytes && !lowest.empty();) {
    const auto [seq, lane] = lowest.top();
    lowest.pop();
    if (unused_.empty()) unused_.emplace_back();
    lane->fresh.splice(lane->fresh.end(), unused_, unused_.begin());
    Run& run = *reads_.emplace_back(&lane->fresh.back());
    run.file = lane->file;
    run.chunk = run.file->reserve(size);
    planned += run.chunk.size;
    if (lane->reached && !run.file->ended())
      lowest.emplace(
          seq + 1 + static_cast<__int128_t>(lane->seqs_per_byte * static_cast<double>(size)), lane);
  }
}

void Merger::parse(Run& run, BlockParser& parser, Buffer& buffer) const {
  run.seqs.clear();
  run.stamps.clear();
  Census census;
  const auto take = [&](const Event& event) -> Result<> {
    if (!event.seq) return fail("this event has no {}", input_->schema().names[kSeq]);
    census.add(event);
    run.seqs.push_back(*event.seq);
    run.stamps.push_back(event.stamp);
    return {};
  };
  run.census = input_->read(*run.file, run.chunk, buffer).and_then([&](const Block& block) {
    run.start = block.start;
    return parser.parse(block, take).map([&] { return census; });
  });
  if (run.seqs.empty()) return;
  run.first = run.seqs.front();
  run.last = run.seqs.back();
  run.rises = std::ranges::is_sorted(run.seqs);
}

// Checks that what was just read of a file goes on in order.
void Merger::admit(Lane& lane) {
  std::optional<int64_t> from = lane.reached;
  uint64_t bytes = 0;
  while (!lane.fresh.empty()) {
    const Run& run = lane.fresh.front();
    if (state_ && !run.census) state_ = tl::unexpected(run.census.error());
    bytes += run.chunk.size;
    events_read_ += run.seqs.size();
    if (!run.seqs.empty()) {
      if (!run.rises || run.first < lane.reached) merged_.in_order = false;
      from = from.value_or(run.first);
      lane.reached = run.last;
      lane.seqs_per_byte =
          static_cast<double>(distance(*from, run.last)) / static_cast<double>(bytes);
    }
    std::list<Run>& home = run.seqs.empty() ? unused_ : lane.runs;
    home.splice(home.end(), lane.fresh, lane.fresh.begin());
  }
  bytes_read_ += bytes;
}

void Merger::plan_slices() {
  std::optional<int64_t> frontier = INT64_MAX;  // nothing while a file has yet to show a number
  for (Lane& lane : lanes_) {
    admit(lane);
    if (!lane.file->ended()) frontier = std::min(frontier, lane.reached);
  }
  if (stopped() || !frontier) return;

  // The last number of the round before is taken again, since a file may go on with a repeat of it.
  int64_t from = last_ ? last_->first : INT64_MIN;
  const size_t stride = std::min(kSliceEvents, round_events_ / workers_) / kSamplesInSlice + 1;
  std::vector<int64_t> samples;
  views_.clear();
  for (size_t at = 0; const Lane& lane : lanes_)
    for (const Run& run : lane.runs) {
      if (run.first > *frontier) break;
      views_.push_back(
          {.first = run.first, .last = run.last, .seqs = run.seqs, .stamps = run.stamps.data()});
      for (; at < run.seqs.size(); at += stride) samples.push_back(run.seqs[at]);
      at -= run.seqs.size();
    }
  std::erase_if(samples, [&](int64_t seq) { return seq < from || seq >= *frontier; });
  std::ranges::sort(samples);
  for (size_t i = kSamplesInSlice; i < samples.size(); i += kSamplesInSlice)
    if (samples[i] >= from) slices_.push_back({std::exchange(from, samples[i] + 1), samples[i]});
  slices_.push_back({from, *frontier});
}

void Merger::gather(Slice& slice, Scratch& scratch) const {
  scratch.entries.clear();
  for (const View& run : views_) {
    if (run.last < slice.from || run.first > slice.to) continue;
    for (size_t i = std::ranges::lower_bound(run.seqs, slice.from) - run.seqs.begin();
         i < run.seqs.size() && run.seqs[i] <= slice.to; ++i)
      scratch.entries.push_back({run.seqs[i], &run.stamps[i]});
  }
  sort(scratch.entries, scratch.spare);

  scratch.stamps.clear();
  Entry last = last_ ? Entry{last_->first, &last_->second} : Entry{};
  for (size_t ahead = kPrefetched; const Entry entry : scratch.entries) {
    if (++ahead < scratch.entries.size()) {
      __builtin_prefetch(scratch.entries[ahead].stamp);
      __builtin_prefetch(&scratch.entries[ahead].stamp->unique);
    }
    if (last.stamp == nullptr || last.seq != entry.seq) {
      scratch.stamps.push_back(*entry.stamp);
      last = entry;
    } else if (!slice.twins && !last.stamp->same_spans(*entry.stamp)) {
      slice.twins = {*last.stamp, *entry.stamp};
    }
  }
  if (!scratch.stamps.empty()) slice.last = {last.seq, scratch.stamps.back()};
}

// Drops the runs that are judged. If too much was read too early, drops that too, to read it again.
void Merger::retire() {
  for (const Slice& slice : slices_) {
    if (slice.last) last_ = slice.last;
    if (!merged_.twins) merged_.twins = slice.twins;
  }
  size_t ahead = 0;
  for (Lane& lane : lanes_) {
    while (!slices_.empty() && !lane.runs.empty() && lane.runs.front().last <= slices_.back().to) {
      input_->count(*lane.runs.front().census);
      unused_.splice(unused_.begin(), lane.runs, lane.runs.begin());
    }
    for (const Run& run : lane.runs) ahead += run.seqs.size();
  }
  earlier_slices_ += slices_.size();
  slices_.clear();
  if (ahead <= kRoundsAhead * round_events_) return;
  for (Lane& lane : lanes_) {
    if (lane.runs.size() < 2) continue;
    const auto second = std::next(lane.runs.begin());
    input_->rewind(*lane.file, second->start);
    lane.reached = lane.runs.front().last;
    unused_.splice(unused_.begin(), lane.runs, second, lane.runs.end());
  }
}

Result<Merged> Merger::run(const TakeSlice& take) {
  std::atomic<size_t> next = 0;
  std::barrier all_read(workers_, [&]() noexcept {
    plan_slices();
    next = 0;
  });
  std::barrier all_taken(workers_, [&]() noexcept {
    retire();
    plan_reads();
    next = 0;
  });
  plan_reads();
  on_threads(workers_, [&](unsigned worker) {
    const auto buffer = std::make_unique_for_overwrite<Buffer>();
    BlockParser parser(input_->schema());
    Scratch scratch;
    while (!reads_.empty()) {
      for (size_t i = next++; i < reads_.size(); i = next++) parse(*reads_[i], parser, *buffer);
      all_read.arrive_and_wait();
      for (size_t i = next++; i < slices_.size(); i = next++) {
        gather(slices_[i], scratch);
        take(worker, earlier_slices_ + i, scratch.stamps);
      }
      all_taken.arrive_and_wait();
    }
  });
  return state_.map([&] { return merged_; });
}

}  // namespace

Result<Merged> merge_by_seq(Input& input, unsigned workers, size_t memory_bytes,
                            const TakeSlice& take) {
  if (input.has_pipe()) return Merged{.in_order = false};
  auto merged =
      input.open_all().and_then([&] { return Merger(input, workers, memory_bytes).run(take); });
  if (!merged || !merged->in_order) input.start_again();
  return merged;
}

}  // namespace sc::ledger

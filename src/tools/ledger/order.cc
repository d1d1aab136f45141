#include "tools/ledger/order.h"

#include <sodium.h>

#include <atomic>
#include <bit>
#include <deque>
#include <mutex>
#include <unordered_map>

#include "common/time/lease.h"
#include "tools/ledger/merge.h"
#include "tools/ledger/report.h"
#include "tools/ledger/sorter.h"
#include "tools/ledger/unread_lists.h"

namespace sc::ledger {
namespace {

uint64_t distance(Edges a, Edges b) {
  const int64_t start = std::max(a.earliest, b.earliest);
  const int64_t end = std::min(a.latest, b.latest);
  return static_cast<uint64_t>(std::max(start, end)) - static_cast<uint64_t>(std::min(start, end));
}

// A region's or a site's time may step when it resumes, so a long gap in it is a duration only if
// the later event's host knows of no resume since the earlier.
void allow_for_a_resume(Claim& claim, const Stamp& first, const Stamp& second, const Input& input) {
  constexpr auto kShortGap = static_cast<uint64_t>(kAcrossAResume.count());
  if (claim.scope == Scope::cluster && claim.second.timescale.empty())
    claim.scope = input.schema().doubts.scope_of_unnamed();
  if (claim.scope == Scope::cluster || claim.verdict == Verdict::unproved ||
      claim.distance_ns <= kShortGap)
    return;
  const bool proved = claim.verdict == Verdict::proved;
  const Mention& earlier = proved ? claim.first.value() : claim.second;
  const Mention& later = proved ? claim.second : claim.first.value();
  if (input.schema().doubts.unbroken_since(later.host, claim.scope.value(),
                                           {later.earliest, later.latest}) <= earlier.earliest)
    return;
  claim.may_cross_a_resume = true;
  claim.distance_ns = kShortGap;
  if (claim.second.timescale.empty() || first.origin.cluster() == 0 ||
      first.origin.cluster() != second.origin.cluster() ||
      judge(first, second, Scope::cluster) != claim.verdict)
    return;
  claim.distance_ns = std::max(kShortGap, distance(first.spans.cluster(), second.spans.cluster()));
}

Claim claim_of(const Scorecard::Pair& pair, const Input& input) {
  const auto& [ruling, first, second] = pair;
  if (!first) return {.second = input.mention(second)};
  const auto [verdict, scope] = ruling;
  Claim claim{verdict, 0, input.mention(*first, scope), input.mention(second, scope), scope};
  if (!scope) return claim;
  claim.distance_ns = distance(first->spans[*scope], second.spans[*scope]);
  return claim;
}

tl::unexpected<std::string> fail_as_twins(const Input& input, const Stamp& a, const Stamp& b,
                                          std::string_view field, std::string_view advice = "") {
  const Mention first = input.mention(a);
  const Mention second = input.mention(b);
  return fail("{}:{}: this event has the same {} as the one at {}:{}, but another span or stamp{}",
              second.file, second.line, field, first.file, first.line, advice);
}

tl::unexpected<std::string> fail_as_seq_twins(const Input& input, const Options& options,
                                              const Stamp& a, const Stamp& b) {
  return fail_as_twins(input, a, b, options.names[kSeq],
                       ". If each host numbers its own events, use --by file");
}

// Each check gives the sequence that the ledger claims, if that is a single one.
using Sequence = std::optional<Chain>;

Result<Sequence> check_by_file(Input& input, const Options& options, Scorecard& score) {
  struct alignas(64) Pending {
    std::vector<Stamp> stamps;
  };
  std::vector<Pending> pending(options.threads);
  SharedChain chain(options.threads, options.examples, /*by_file=*/true);
  TRY(input.scan(
      options.threads,
      [&](unsigned worker, const Event& event) -> Result<> {
        if (event.seq || !event.after.empty())
          return fail("this event has {}, but the ledger's first events don't. Choose with --by",
                      options.names[event.seq ? kSeq : kAfter]);
        pending[worker].stamps.push_back(event.stamp);
        return {};
      },
      [&](unsigned worker, uint64_t block) {
        chain.add(worker, block, pending[worker].stamps);
        pending[worker].stamps.clear();
      }));
  const Chain last = chain.finish(score);
  return options.paths.size() == 1 ? Sequence(last) : std::nullopt;
}

Result<uint64_t> scan_numbered(Input& input, const Options& options, const auto& take) {
  return input.scan(options.threads, [&](unsigned worker, const Event& event) -> Result<> {
    if (!event.seq) return fail("this event has no {}", options.names[kSeq]);
    return take(worker, Keyed{*event.seq, 0, event.stamp});
  });
}

Result<Sequence> check_by_sorting(Input& input, const Options& options, Scorecard& score) {
  Sorter sorter(options.threads, options.memory_bytes);
  TRY(scan_numbered(input, options, std::bind_front(&Sorter::add, &sorter)));

  Chain chain;
  std::optional<Keyed> last;
  const auto judged = sorter.drain([&](const Keyed& record) -> Result<> {
    if (last && last->key == record.key) {
      if (last->stamp.same_spans(record.stamp)) return {};
      return fail_as_seq_twins(input, options, last->stamp, record.stamp);
    }
    chain.add(record.stamp, score);
    last = record;
    return {};
  });
  return judged.map([&] { return Sequence(chain); });
}

Result<Sequence> check_by_seq(Input& input, const Options& options, Scorecard& score) {
  SharedChain chain(options.threads, options.examples, /*by_file=*/false);
  const auto merged = merge_by_seq(input, options.threads, options.memory_bytes,
                                   std::bind_front(&SharedChain::add, &chain));
  if (!merged) {
    // The merge meets errors in the order of `seq`. Name the first in the order of the input.
    TRY(scan_numbered(input, options, [](unsigned, const Keyed&) { return Result<>{}; }));
    return tl::unexpected(merged.error());
  }
  if (!merged->in_order) return check_by_sorting(input, options, score);
  if (const auto& twins = merged->twins)
    return fail_as_seq_twins(input, options, twins->first, twins->second);
  TRY(input.finish());
  return chain.finish(score);
}

// What a sorted record stands for. It is kept in the last bits of the id's hash, with a reference's
// Separators above it, and above those its position in its event's list.
enum Mark : uint8_t { kEvent, kReference, kItem };
constexpr uint64_t kMarks = 4;
constexpr uint64_t kOnePosition = kMarks * kSetsOfSeparators;
constexpr uint64_t kLastBits = kOnePosition << 16;

// `first` is null if the ledger lacks it.
void judge_reference(const Stamp* first, const Stamp& second, Scorecard& score) {
  const Ruling ruling = first != nullptr ? judge(*first, second) : Ruling{Verdict::unproved};
  score.add_claim(ruling, first, second);
  score.add_resolution(first != nullptr ? resolution_of(ruling, *first, second) : kNoResolution);
  score.add_neighbours(first, second);
}

// Each event comes out of the sorter just ahead of the references to it.
Result<> judge_references(Sorter& sorter, unsigned shard, const Input& input,
                          const Options& options, Scorecard& score, UnreadLists& lists,
                          std::atomic<bool>& any_found) {
  std::optional<Keyed> named;
  return sorter.drain([&](const Keyed& record) -> Result<> {
    const bool same_id =
        named && named->key == record.key && named->subkey / kLastBits == record.subkey / kLastBits;
    const uint64_t mark = record.subkey % kMarks;
    const auto position = static_cast<uint16_t>(record.subkey / kOnePosition);
    if (mark == kItem)
      return same_id ? lists.add_found_item(shard, record.stamp, position) : Result<>{};
    if (mark == kReference && !same_id)
      TRY(lists.add_missing(shard, record.stamp, position, record.subkey % kOnePosition / kMarks));
    if (mark != kEvent) {
      const Stamp* first = same_id ? &named->stamp : nullptr;
      if (same_id && !any_found) any_found = true;  // a store each time would have threads contend
      judge_reference(first, record.stamp, score);
    } else if (!same_id) {
      named = record;
    } else if (!named->stamp.same_spans(record.stamp)) {
      return fail_as_twins(input, named->stamp, record.stamp, options.names[kId]);
    }
    return {};
  });
}

// Events and references meet by sorting on 101 bits of the id's hash, and the Mark. The hash also
// picks one of several sorters, which are merged side by side.
Result<Sequence> check_by_after(Input& input, const Options& options, Scorecard& score) {
  const unsigned shards = std::min(options.threads, 8U);
  std::deque<Sorter> sorters;
  while (sorters.size() < shards)
    sorters.emplace_back(options.threads, options.memory_bytes / shards);
  std::array<uint8_t, crypto_shorthash_siphashx24_KEYBYTES> hash_key{};
  randombytes_buf(hash_key.data(), hash_key.size());
  const auto add = [&](unsigned worker, std::string_view id, uint64_t mark, const Stamp& stamp) {
    std::array<uint8_t, crypto_shorthash_siphashx24_BYTES> hash{};
    crypto_shorthash_siphashx24(hash.data(), reinterpret_cast<const uint8_t*>(id.data()), id.size(),
                                hash_key.data());
    const auto [high, low] = std::bit_cast<std::array<uint64_t, 2>>(hash);
    return sorters[high % shards].add(worker,
                                      {static_cast<int64_t>(high), low * kLastBits + mark, stamp});
  };

  UnreadLists lists(shards, options.memory_bytes / 16);
  const auto take = [&](unsigned worker, const Event& event) -> Result<> {
    if (event.id.empty()) return fail("this event has no {}", options.names[kId]);
    const Separators own = separators_in(event.id);
    lists.add_id(own);
    for (uint16_t position = 0; const std::string_view id : event.after) {
      if (id == event.id) return fail("{} claims to come after itself", shown(id));
      const Separators separators = separators_in(id);
      const uint64_t which = position++ * kOnePosition;
      TRY(add(worker, id, which + separators * kMarks + kReference, event.stamp));
      for (const std::string_view item : items_of(id, separators & ~own))
        TRY(add(worker, item, which + kItem, event.stamp));
    }
    return add(worker, event.id, kEvent, event.stamp);
  };
  TRY(input.scan(options.threads, take));

  std::atomic<bool> any_found = false;
  std::vector<Result<Scorecard>> parts(shards, Scorecard(0));
  on_threads(shards, [&](unsigned shard) {
    Scorecard part(options.examples);
    parts[shard] =
        judge_references(sorters[shard], shard, input, options, part, lists, any_found).map([&] {
          return part;
        });
  });
  for (Result<Scorecard>& judged : parts) {
    const Scorecard part = TRY(std::move(judged));
    score.add(part);
  }
  if (const auto stamp = TRY(lists.first())) {
    const Mention event = input.mention(*stamp);
    return fail(
        "{}:{}: {} holds what looks like a list, and no event has that as its {}. Write several "
        "ids as an array in JSON, or with ; between them in CSV",
        event.file, event.line, options.names[kAfter], options.names[kId]);
  }
  if (score.neighbours().pairs > 0 && !any_found)
    return fail("nothing to check: no {} names the {} of an event. Are the two written alike?",
                options.names[kAfter], options.names[kId]);
  return std::nullopt;
}

Outline outline_of(const Chain& chain, const Input& input, By by) {
  Outline outline;
  if (by == By::seq) outline.seqs = {input.census().lowest_seq, input.census().highest_seq};
  for (const auto& [origin, bounds] : chain.bounds()) {
    outline.groups.push_back({.bounds = bounds});
    for (const Scope scope : kScopes)
      if (origin[scope] != 0)
        outline.groups.back().timescales[scope] = input.schema().timescales.name(origin[scope]);
  }
  return outline;
}

Result<By> claimed_by(Input& input) {
  By by = By::file;
  const auto looked = input.look_ahead([&](const Event& event) {
    if (event.seq) by = By::seq;
    if (by == By::file && !event.after.empty()) by = By::after;
  });
  return looked.map([&] { return by; });
}

// If a narrower scope's edge is given as an edge or the stamp, the rest of its span comes with it.
// Otherwise the times of two sites would be compared as if they had one timescale.
void promote_named_scope(FieldNames& names) {
  constexpr std::array kMain{kEarliest, kLatest, kTimescale};
  for (const auto& narrower : {std::array{kRegionEarliest, kRegionLatest, kRegionTimescale},
                               std::array{kSiteEarliest, kSiteLatest, kSiteTimescale}}) {
    const auto is_edge = [&](Field role) {
      return same_name(names[role], names[narrower[0]]) ||
             same_name(names[role], names[narrower[1]]);
    };
    if (!is_edge(kEarliest) && !is_edge(kLatest) && !is_edge(kStamp)) continue;
    for (size_t i = 0; i < kMain.size(); ++i) {
      std::string name = std::exchange(names[narrower[i]], "");
      if (names[kMain[i]] == usual_field_names()[kMain[i]]) names[kMain[i]] = std::move(name);
    }
  }
}

// A field that plays no part in the check can't be a reason to fail it.
FieldNames names_for(std::optional<By> by, FieldNames names) {
  // One field for both edges is a stamp, since no clock gives a span of no width.
  if (same_name(names[kEarliest], names[kLatest])) {
    names[kStamp] = names[kLatest];
    for (const Field edge : {kEarliest, kLatest}) names[edge] = usual_field_names()[edge];
  }
  promote_named_scope(names);
  // Stamps that were sorted by themselves would always rise.
  if ((by && by != By::seq) || same_name(names[kSeq], names[kStamp])) names[kSeq].clear();
  if (by && by != By::after) names[kAfter].clear();
  return names;
}

// Leaves each event its commit stamp alone, as an instant.
FieldNames without_spans(FieldNames names) {
  for (const Field edge :
       {kEarliest, kLatest, kRegionEarliest, kRegionLatest, kSiteEarliest, kSiteLatest})
    names[edge].clear();
  return names;
}

Verdict judge_serial(const CommitStamp& first, const CommitStamp& second) {
  if (first.timescale != second.timescale) return Verdict::unrelated;
  const auto instant = [](const CommitStamp& stamp) {
    return Stamp{.spans = {{Edges{stamp.time, stamp.time}}}, .unique = stamp.unique};
  };
  return judge(instant(first), instant(second), Scope::cluster);
}

Result<std::optional<Scope>> scope_of_list(const std::vector<std::string_view>& words) {
  if (words.empty()) return std::nullopt;
  for (const Scope scope : kScopes) {
    if (words.size() == 1 && words.front() == kScopeWords[static_cast<size_t>(scope)]) return scope;
  }
  return fail("scope is {}, but must be cluster, region or site", shown(words.front()));
}

// A field that a store has dropped would otherwise pass for a list that had nothing to say.
Result<> check_fields_of_list(const Event& record) {
  const bool looks_later = record.unbroken_since_ns || (record.reboot && !record.after.empty());
  const int64_t version = record.version.value_or(looks_later ? 2 : 1);
  if (version < 1 || version > kListVersion)
    return fail("this list has version {}, and this spanclock reads only 1 to {}", version,
                kListVersion);
  if (record.margin_ns.value_or(0) < 0)
    return fail("margin_ns is {}, which is negative", record.margin_ns.value_or(0));
  const auto lacks = [&](std::string_view field, std::string_view advice = "") {
    return fail("this record has no {}, which its host printed. Keep every field of a list{}",
                field, advice);
  };
  if (version >= 3 && record.after.empty()) return lacks("scope");
  if (record.id != "clear") return {};
  if (version >= 3 && !record.reboot) return lacks("reboot_from_ns");
  if (version >= 2 && !record.margin_ns)
    return lacks("margin_ns", version > 2 ? ""
                                          : ". If its agent was of release 0.6.0, which gave no "
                                            "margins, set this record's version to 1");
  return {};
}

Result<Doubts> read_doubts(const Options& options) {
  if (std::ranges::count(options.paths, "-") + std::ranges::count(options.doubtful_paths, "-") > 1)
    return fail("standard input is needed twice, but can be read only once");
  Doubts doubts;
  if (options.doubtful_paths.empty()) return doubts;
  FieldNames names{"kind", "host", "from_ns", "to_ns", "", "scope"};
  names[kRebootFrom] = "reboot_from_ns";
  names[kRebootTo] = "reboot_to_ns";
  names[kRebootDrift] = "reboot_drift_ppm";
  names[kMargin] = "margin_ns";
  names[kUnbrokenSince] = "unbroken_since_ns";
  names[kListFormat] = "version";
  Input input(options.doubtful_paths, names);
  const auto read = input.scan(1, [&](unsigned /*worker*/, const Event& record) -> Result<> {
    const std::string_view kind = record.id;
    if (record.host.empty()) return fail("this window has no host");
    TRY(check_fields_of_list(record));
    const std::optional<Scope> scope = TRY(scope_of_list(record.after));
    if (record.reboot) doubts.add_reboot(record.host, scope, *record.reboot);
    if (kind == "clear")
      doubts.add_clear(record.host, scope, record.stamp.spans.cluster(),
                       record.margin_ns.value_or(0), record.unbroken_since_ns.value_or(INT64_MAX));
    else if (kind == "doubtful" || kind.empty())
      doubts.add_window(record.host, scope, record.stamp.spans.cluster());
    else
      return fail("kind is {}, but must be clear or doubtful", shown(kind));
    return {};
  });
  if (!read)
    return fail(
        "{}\nEach record of a --doubtful file has the fields host, kind, from_ns and to_ns, as "
        "`spanclock doubtful` prints them",
        read.error());
  doubts.close();
  return doubts;
}

// An event that a question names.
struct Sought {
  std::optional<Stamp> stamp;  // of its first record
  std::string host;
  std::optional<CommitStamp> commit_stamp;
  std::optional<Stamp> twin;  // has the same id, but another span or stamp

  void add(const Event& event) {
    const bool first = !stamp || event.stamp.place < stamp->place;
    if (stamp && (!stamp->same_spans(event.stamp) || commit_stamp != event.commit_stamp))
      twin = first ? *stamp : event.stamp;
    if (first) *this = {event.stamp, std::string(event.host), event.commit_stamp, twin};
  }
};

Result<Claim> answer(const Question& question, const Sought& first, const Sought& second,
                     const Input& input) {
  const std::string& field = input.schema().names[kId];
  for (const Sought* event : {&first, &second})
    if (event->twin) return fail_as_twins(input, *event->stamp, *event->twin, field);
  if (!first.stamp || !second.stamp)
    return fail("{}none of the {} events has the {} {}", question.asked_at, input.census().events,
                field, shown(first.stamp ? question.second : question.first));
  Stamp a = *first.stamp;
  Stamp b = *second.stamp;
  const auto gap_of_a = input.schema().doubts.allow_for_lost_list(first.host, a);
  const auto gap_of_b = input.schema().doubts.allow_for_lost_list(second.host, b);
  Claim claim = claim_of({judge(a, b), a, b}, input);
  if (gap_of_a) claim.in_gaps.push_back(input.mention(*gap_of_a));
  if (gap_of_b && (!gap_of_a || gap_of_a->place != gap_of_b->place))
    claim.in_gaps.push_back(input.mention(*gap_of_b));
  claim.first->host = first.host;
  claim.second.host = second.host;
  claim.first->id = question.first;  // which a pipe may no longer have
  claim.second.id = question.second;
  allow_for_a_resume(claim, a, b, input);
  if (first.commit_stamp) {
    claim.serial = judge_serial(*first.commit_stamp, *second.commit_stamp);
    claim.first->commit_stamp = first.commit_stamp->time;
    claim.second.commit_stamp = second.commit_stamp->time;
  }
  return claim;
}

}  // namespace

Result<Findings> check_order(const Options& options) {
  Doubts doubts = TRY(read_doubts(options));
  const FieldNames names = names_for(options.by, options.names);
  const bool serial = !names[kStamp].empty();
  Input input(options.paths, serial ? without_spans(names) : names, std::move(doubts),
              options.progress);
  const By by = TRY(options.by ? *options.by : claimed_by(input));

  constexpr std::array kChecks{check_by_seq, check_by_after, check_by_file};
  Scorecard score(options.examples);  // NOLINT(misc-const-correctness): the check changes it
  const Sequence sequence = TRY(kChecks[static_cast<size_t>(by)](input, options, score));
  const uint64_t events = input.census().events;

  Findings findings{.by = by,
                    .serial = serial,
                    .events = events,
                    .files = options.paths.size(),
                    .proved = score.count(Verdict::proved),
                    .unproved = score.count(Verdict::unproved),
                    .unrelated = score.count(Verdict::unrelated),
                    .contradicted = score.count(Verdict::contradicted),
                    .doubtful = input.census().doubtful,
                    .unlisted = input.census().unlisted,
                    .partly_listed = input.census().partly_listed,
                    .neighbours = score.neighbours(),
                    .resolution_ns = score.resolution_ns()};
  if (sequence) findings.outline = outline_of(*sequence, input, by);
  if (const auto& stamp = input.census().first_unlisted) {
    findings.first_unlisted = input.mention(*stamp);
    findings.resolution_ns = kNoResolution;
  }
  findings.has_narrower_scopes =
      input.schema().timescales.any_narrower() ||
      (!input.census().any_timescale && input.schema().doubts.scope_of_unnamed() != Scope::cluster);
  for (const auto& pair : score.examples()) {
    Claim& claim = findings.examples.emplace_back(claim_of(pair, input));
    if (pair.first && !serial) allow_for_a_resume(claim, *pair.first, pair.second, input);
  }
  if (findings.neighbours.pairs > 0) return findings;
  if (events == 0) return fail("the ledger has no events");
  if (by == By::after) return fail("nothing to check: no event has {}", options.names[kAfter]);
  return fail("nothing to check: {} one event",
              by == By::seq ? "the ledger has only" : "no file has more than");
}

Result<std::vector<Claim>> check_pairs(const Options& options,
                                       std::span<const Question> questions) {
  std::unordered_map<std::string_view, Sought> sought;
  sought.max_load_factor(0.125);  // so that most events meet an empty bucket
  for (const auto& [first, second, asked_at, may_be_cut] : questions) {
    if (first == second)
      return fail("{}{} is given twice; name two events", asked_at, shown(first));
    sought.try_emplace(first);
    sought.try_emplace(second);
  }
  Doubts doubts = TRY(read_doubts(options));
  Input input(options.paths, names_for(By::file, options.names), std::move(doubts),
              options.progress);
  std::mutex mutex;  // guards the map's values
  const Question* cut =
      !questions.empty() && questions.back().may_be_cut ? &questions.back() : nullptr;
  std::atomic<bool> has_longer_id = false;
  TRY(input.scan(options.threads, [&](unsigned /*worker*/, const Event& event) {
    if (const auto found = sought.find(event.id); found != sought.end()) {
      const std::scoped_lock lock(mutex);
      found->second.add(event);
    }
    if (cut && !has_longer_id && event.id.starts_with(cut->second) && event.id != cut->second)
      has_longer_id = true;
    return Result<>{};
  }));
  if (cut && has_longer_id)
    return fail(
        "{}the file ends without a line break, so {} may be cut short. If the file is whole, add "
        "one",
        cut->asked_at, shown(cut->second));
  std::vector<Claim> claims;
  for (const Question& question : questions) {
    Claim claim = TRY(answer(question, sought[question.first], sought[question.second], input));
    claims.push_back(std::move(claim));
  }
  return claims;
}

Result<Claim> check_pair(const Options& options, std::string_view first, std::string_view second) {
  const Question question{std::string(first), std::string(second)};
  return check_pairs(options, {&question, 1}).map([](const auto& claims) { return claims[0]; });
}

}  // namespace sc::ledger

#include "tools/utc_log/archive.h"

#include <fstream>
#include <ranges>

#include "protocol/utc/vote.h"

namespace sc::utc_log {
namespace {

// Edges that `needed` of these allow, or else the outer edges of all. They are of one stamp.
UtcOffset combined(std::span<const UtcOffset> offsets, size_t needed, const RateRange& rate,
                   bool& contradicted) {
  if (offsets.size() == 1) return offsets.front();
  if (const auto agreed = outvoted(offsets, 2 * needed - 1, rate)) return *agreed;
  contradicted = true;
  return {offsets.front().at, std::ranges::min(offsets, {}, &UtcOffset::least).least,
          std::ranges::max(offsets, {}, &UtcOffset::most).most};
}

// The time before which this entry voids all others, as of `time`.
ClusterTime withdrawal_by(const UtcOffset& entry, ClusterTime time) {
  return !entry.known() && entry.at <= time ? entry.at : ClusterTime::min();
}

auto refuse(const Path& file) {
  return fail(
      "{} may hold a log, and can't be read as one; unpack it and name it as "
      "2027-01-06.s1.utc, or move it away",
      file.native());
}

// A signature or a checksum, beside its log.
bool accompanies_a_log(const Path& file) {
  constexpr std::array<std::string_view, 13> kEndings{
      ".sig",    ".asc",    ".minisig", ".p7s",    ".tsr",       ".md5",      ".sha1",
      ".sha256", ".sha512", ".b2",      ".md5sum", ".sha256sum", ".sha512sum"};
  return std::ranges::count(kEndings, file.extension().native()) > 0 &&
         parse_file_name(file.stem().native()) && is_regular_file(file.parent_path() / file.stem());
}

// A server's own files may lie beside its logs, and be closed to an auditor.
bool is_a_nodes_own(const Path& file) {
  return file.extension() == ".keys" || file.extension() == ".toml" || file.filename() == "state" ||
         file.filename() == "admin.toml.seen";
}

Result<std::string> first_bytes_of(const Path& file) {
  if (!is_regular_file(file) || file_size(file) == 0) return "";
  std::string bytes(16384, '\0');
  std::ifstream stream(file);
  bytes.resize(static_cast<size_t>(stream.read(bytes.data(), std::ssize(bytes)).gcount()));
  if (stream.is_open() && !stream.bad()) return bytes;
  return fail("can't read {}, which may hold a log: {}", file.native(), last_error());
}

}  // namespace

bool Selection::admits(const Timescale& candidate) const {
  if (timescale) return candidate == timescale;
  return scope ? candidate.scope != Scope::cluster && candidate.id == scope
               : candidate.scope == Scope::cluster;
}

// Whether it is, or may hold, a log.
Result<bool> Archive::add(const Path& file, std::set<Path>& seen) {
  if (is_directory(file)) return false;
  if (is_symlink(file) && !exists(file)) return fail("{} is a link to nothing", file.native());
  const std::string name = file.filename();
  const auto log = parse_file_name(name);
  if (log && is_regular_file(file)) {
    if (seen.insert(canonical(file)).second) files_.insert({log->first, {file, log->second}});
    return true;
  }
  const auto day = name.find(".utc") != std::string::npos ? day_in_name(name) : std::nullopt;
  const Result<std::string> read = first_bytes_of(file);
  if (!read && !day && !is_a_nodes_own(file)) return tl::unexpected(read.error());
  const std::string bytes = read.value_or("");
  // An encrypted file may end in .asc too.
  if (accompanies_a_log(file) && !holds_a_header(bytes) &&
      !bytes.starts_with("-----BEGIN PGP MESSAGE"))
    return false;
  if (!may_hold_a_log(name, bytes)) return false;
  if (!day) return refuse(file);
  unreadable_.emplace(*day, file);
  return true;
}

Result<Archive> Archive::open(const std::vector<Path>& paths, const Selection& selection) try {
  Archive archive;
  archive.selection_ = selection;
  std::set<Path> seen;
  for (const Path& path : paths) {
    if (!exists(path)) return fail("{} does not exist", path.native());
    std::vector<Path> files{path};
    if (is_directory(path)) {
      using Walk = std::filesystem::recursive_directory_iterator;
      files.assign(Walk(path, std::filesystem::directory_options::follow_directory_symlink),
                   Walk());
    }
    bool any = false;
    for (const Path& file : files) any |= TRY(archive.add(file, seen));
    if (!any)
      return fail("{} is no log and holds none; logs are named as 2027-01-06.s1.utc",
                  path.native());
  }
  return archive;
} catch (const std::filesystem::filesystem_error& error) {
  return fail("can't read {}: {}", error.path1().native(), error.code().message());
}

Result<> Archive::read(const Path& file, Day day, const std::string& server) {
  std::ifstream lines(file);
  if (!lines) return fail("can't read {}: {}", file.native(), last_error());
  Parser parser;
  while (lines.good()) {
    std::string line;
    std::getline(lines, line);
    const auto parsed = parser.parse(line);
    if (!parsed) return fail("{}: {}", file.native(), parsed.error());
    const std::optional<Parser::Record>& record = *parsed;
    if (!record) continue;
    if (record->scope == Scope::cluster && day_of(record->offset.at) != day) {
      return fail("{} holds entries of another day, which belong in {}", file.native(),
                  file_name_for(day_of(record->offset.at), server));
    }
    const Header& header = parser.header();
    const LoggedEra era = header.era_of(record->scope);
    const Timescale timescale{header.cluster, era.id, record->scope, header.scopes[record->scope]};
    if (!selection_.admits(timescale)) continue;
    Series& series = timescales_[timescale][server];
    if (series.offsets.empty())
      series.real_per_cluster = Rates(era.oscillator_ppm, era.slew_ppm).real_per_cluster;
    series.offsets.push_back({record->offset, record->unbroken_since});
  }
  if (lines.bad()) return fail("can't read {}: {}", file.native(), last_error());
  damaged_[file] = parser.damaged();
  if (parser.corrupt() > 0) corrupt_.insert(file);
  return {};
}

// Keeps what it can of the days that are loaded.
Result<> Archive::load(Day first, Day last) {
  if (loaded_ && loaded_->first <= first && last <= loaded_->second) return {};
  const bool goes_on = loaded_ && loaded_->first <= first && first <= loaded_->second;
  const Day unread = goes_on ? loaded_->second + std::chrono::days{1} : first;
  if (!goes_on) timescales_.clear();
  loaded_.reset();
  for (auto file = files_.lower_bound(unread); file != files_.upper_bound(last); ++file)
    TRY(read(file->second.first, file->first, file->second.second));
  for (auto& [timescale, logs] : timescales_) {
    for (auto& [server, series] : logs) {
      std::erase_if(series.offsets, [&](const UtcOffset& old) { return day_of(old.at) < first; });
      std::ranges::sort(series.offsets, {}, &UtcOffset::at);
    }
  }
  loaded_ = {first, last};
  return {};
}

// A narrower scope's entries come from one server's own readings, so two logs that share one are
// of the same server, whatever their names. The longest stands for them all.
bool Archive::is_a_copy(const std::string& server, std::span<const Logged> entries,
                        const Timescales::value_type& logs) {
  if (logs.first.scope == Scope::cluster) return false;
  const size_t length = logs.second.at(server).offsets.size();
  return std::ranges::any_of(logs.second, [&](const auto& log) {
    const Series& other = log.second;
    const auto shared = [&](const UtcOffset& entry) {
      return std::ranges::any_of(
          std::ranges::equal_range(other.offsets, entry.at, {}, &UtcOffset::at),
          [&](const UtcOffset& its) { return its == entry; });
    };
    return std::forward_as_tuple(other.offsets.size(), log.first) > std::tie(length, server) &&
           std::ranges::any_of(entries, shared);
  });
}

namespace {

// The last entry up to that time, and the first after it.
template <class Entry>
std::span<const Entry> entries_around(const std::vector<Entry>& entries, ClusterTime time) {
  const auto next = std::ranges::upper_bound(entries, time, {}, &UtcOffset::at);
  return {next == entries.begin() ? next : next - 1, next == entries.end() ? next : next + 1};
}

}  // namespace

std::optional<Archive::Candidate> Archive::weigh(const Timescales::value_type& logs,
                                                 ClusterTime stamp) {
  Candidate found{{.timescale = logs.first}};
  Evidence& evidence = found.evidence;
  const ClusterTime time = stamp - kDelay;
  ClusterTime withdrawn = ClusterTime::min();  // a server that was down has not logged that
  // An entry is by a base span, which holds the time after a later resume, but not before one.
  const auto reaches = [stamp](const Logged& entry) { return stamp >= entry.unbroken_since; };
  Duration closest = kReach;
  for (const auto& [server, series] : logs.second) {
    for (const Logged& entry : entries_around(series.offsets, time)) {
      if (reaches(entry)) closest = std::min(closest, abs(entry.at - time));
      withdrawn = std::max(withdrawn, withdrawal_by(entry, time));
      Duration& nearest = entry.at <= time ? found.before : found.after;
      nearest = std::min(nearest, abs(entry.at - time));
    }
  }
  // The last entry of a log that has ended may be from references that were since dismissed.
  const Duration reach = std::min(closest + kGap, kReach);
  std::vector<UtcOffset> by_server;
  for (const auto& [server, series] : logs.second) {
    if (is_a_copy(server, entries_around(series.offsets, time), logs)) continue;
    evidence.real_per_cluster = series.real_per_cluster;
    std::array<UtcOffset, 2> around;
    size_t count = 0;
    for (const Logged& entry : entries_around(series.offsets, time)) {
      if (abs(entry.at - time) > reach || !entry.known() || entry.at < withdrawn || !reaches(entry))
        continue;
      around.at(count) = offset_of_stamp(entry, stamp, series.real_per_cluster);
      around.at(count++).leap = false;  // it has been allowed for
    }
    if (count == 0) continue;
    by_server.push_back(combined(std::span(around).first(count), 1, series.real_per_cluster,
                                 evidence.contradicted));
  }
  if (by_server.empty()) return std::nullopt;
  // A narrower scope's offset rests on the clocks of the server that logged it.
  evidence.offset = combined(by_server, logs.first.scope == Scope::cluster ? 1 : 2,
                             evidence.real_per_cluster, evidence.contradicted);
  found.rests_on_one_server = logs.first.scope != Scope::cluster && by_server.size() == 1;
  const bool enclosed = std::max(found.before, found.after) <= kReach;
  evidence.in_gap =
      (enclosed ? found.before + found.after : std::min(found.before, found.after)) > kGap;
  return found;
}

Result<std::optional<Evidence>> Archive::at(ClusterTime stamp) {
  if (const auto file = unreadable_.find(day_of(stamp)); file != unreadable_.end())
    return refuse(file->second);
  const Day first = day_of(stamp - kReach - kGap);
  const Day last = day_of(stamp + kReach + kGap);
  TRY(load(first, last));
  bool any_before = unreadable_.contains(first);
  bool any_after = unreadable_.contains(last);
  std::optional<Candidate> chosen;
  for (const auto& logs : timescales_) {
    const auto candidate = weigh(logs, stamp);
    if (!candidate) continue;
    any_before |= candidate->before <= kReach;
    any_after |= candidate->after <= kReach;
    const bool enclosed = std::max(candidate->before, candidate->after) <= kReach;
    if (!selection_.timescale && !enclosed && candidate->evidence.in_gap) continue;
    if (chosen)
      return fail("the logs hold several timescales at that time; name one with --timescale");
    chosen = candidate;
  }
  if (!chosen) return std::nullopt;
  if (const auto [near, far] = std::minmax(chosen->before, chosen->after);
      !selection_.timescale && near > 0ns && far > kReach) {
    chosen->evidence.era_in_doubt =
        near > kOverhang || (far == chosen->before ? any_before : any_after);
  }
  if (!chosen->rests_on_one_server || selection_.trust_one_server) return chosen->evidence;
  lacked_a_server_ = true;
  return std::nullopt;
}

ClusterTime Archive::next_entry(ClusterTime stamp) const {
  const auto unread = loaded_ ? files_.upper_bound(loaded_->second) : files_.begin();
  const auto last_day = floor<std::chrono::days>(kLargestDuration);
  ClusterTime next{unread == files_.end() ? last_day
                                          : std::min(unread->first.time_since_epoch(), last_day)};
  if (const auto file = unreadable_.upper_bound(day_of(stamp)); file != unreadable_.end())
    next = std::min(next, ClusterTime{std::min(file->first.time_since_epoch(), last_day)});
  for (const auto& [timescale, logs] : timescales_) {
    for (const auto& [server, series] : logs) {
      const auto entry = std::ranges::upper_bound(series.offsets, stamp, {}, &UtcOffset::at);
      if (entry != series.offsets.end()) next = std::min(next, entry->at);
    }
  }
  return next;
}

Result<Span> Archive::extent() {
  if (!unreadable_.empty()) return refuse(unreadable_.begin()->second);
  Span extent{ClusterTime::max(), ClusterTime::min()};
  // Widens `extent` by the first of these files' days that has an entry.
  const auto cover = [&](const auto& files) -> Result<> {
    bool any = false;
    for (auto file = files.begin(); file != files.end() && !any; ++file) {
      TRY(load(file->first, file->first));
      for (const auto& [timescale, logs] : timescales_) {
        for (const auto& [server, series] : logs) {
          if (series.offsets.empty()) continue;
          any = true;
          extent = {std::min(extent.earliest, series.offsets.front().at + kDelay),
                    std::max(extent.latest, series.offsets.back().at + kDelay)};
        }
      }
    }
    return any ? Result<>{} : fail("the logs hold no entry of that scope or timescale");
  };
  TRY(cover(std::views::reverse(files_)));
  TRY(cover(files_));
  return extent;
}

uint64_t Archive::damaged_lines() const {
  uint64_t lines = 0;
  for (const auto& [file, count] : damaged_) lines += count;
  return lines;
}

std::vector<std::string> Archive::corrupt_files() const {
  return {corrupt_.begin(), corrupt_.end()};
}

std::set<std::string> Archive::servers() const {
  std::set<std::string> servers;
  for (const auto& [day, file] : files_) {
    if (damaged_.contains(file.first)) servers.insert(file.second);
  }
  return servers;
}

}  // namespace sc::utc_log

#include "utc_log/archive.h"

#include <fstream>

#include "utc/vote.h"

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

}  // namespace

bool Selection::admits(const Timescale& candidate) const {
  if (timescale) return candidate == timescale;
  return scope ? candidate.scope != Scope::cluster && candidate.id == scope
               : candidate.scope == Scope::cluster;
}

Result<Archive> Archive::open(const std::vector<Path>& paths, const Selection& selection) try {
  Archive archive;
  archive.selection_ = selection;
  std::set<Path> seen;
  const auto add = [&](const Path& file) {
    const auto name = parse_file_name(file.filename().native());
    if (!name || !is_regular_file(file)) return false;
    if (seen.insert(canonical(file)).second)
      archive.files_.insert({name->first, {file, name->second}});
    return true;
  };
  for (const Path& path : paths) {
    if (!exists(path)) return fail("{} does not exist", path.native());
    bool any = add(path);
    if (is_directory(path)) {
      for (const auto& entry : std::filesystem::recursive_directory_iterator(path))
        any |= add(entry);
    }
    if (!any)
      return fail("{} is no log and holds none; logs are named as 2027-01-06.s1.utc",
                  path.native());
  }
  return archive;
} catch (const std::filesystem::filesystem_error& error) {
  return fail("can't read {}: {}", error.path1().native(), error.code().message());
}

Result<> Archive::read(const Path& file, const std::string& server) {
  std::ifstream lines(file);
  if (!lines) return fail("can't read {}: {}", file.native(), last_error());
  Parser parser;
  for (std::string line; std::getline(lines, line);) {
    const auto parsed = parser.parse(line);
    if (!parsed) return fail("{}: {}", file.native(), parsed.error());
    const std::optional<Parser::Record>& record = *parsed;
    if (!record) continue;
    const Header& header = parser.header();
    const Timescale timescale{header.cluster, header.era, record->scope,
                              header.scopes[record->scope]};
    if (!selection_.admits(timescale)) continue;
    Series& series = timescales_[timescale][server];
    if (series.offsets.empty())
      series.real_per_cluster = Rates(header.oscillator_ppm, header.slew_ppm).real_per_cluster;
    series.offsets.push_back(record->offset);
  }
  if (lines.bad()) return fail("can't read {}: {}", file.native(), last_error());
  damaged_[file] = parser.damaged();
  return {};
}

// Keeps what it can of the days that are loaded.
Result<> Archive::load(Day first, Day last) {
  if (loaded_ && loaded_->first <= first && last <= loaded_->second) return {};
  const bool goes_on = loaded_ && loaded_->first <= first && first <= loaded_->second;
  const Day unread = goes_on ? loaded_->second + std::chrono::days{1} : first;
  if (!goes_on) timescales_.clear();
  loaded_.reset();
  for (auto file = files_.lower_bound(unread); file != files_.upper_bound(last); ++file) {
    if (auto done = read(file->second.first, file->second.second); !done) return done;
  }
  for (auto& [timescale, logs] : timescales_) {
    for (auto& [server, series] : logs) {
      std::erase_if(series.offsets, [&](const UtcOffset& old) { return day_of(old.at) < first; });
      std::ranges::sort(series.offsets, {}, &UtcOffset::at);
    }
  }
  loaded_ = {first, last};
  return {};
}

std::optional<Archive::Candidate> Archive::weigh(const Timescales::value_type& logs,
                                                 ClusterTime stamp) {
  Candidate found{{.timescale = logs.first}};
  Evidence& evidence = found.evidence;
  const ClusterTime time = stamp - kDelay;
  std::vector<UtcOffset> by_server;
  for (const auto& [server, series] : logs.second) {
    evidence.real_per_cluster = series.real_per_cluster;
    std::array<UtcOffset, 2> around;
    size_t count = 0;
    const auto take = [&](const UtcOffset& entry, Duration& nearest) {
      if (abs(entry.at - time) > kReach) return;
      nearest = std::min(nearest, abs(entry.at - time));
      around.at(count) = offset_of_stamp(entry, stamp, series.real_per_cluster);
      around.at(count++).leap = false;  // it has been allowed for
    };
    const auto next = std::ranges::upper_bound(series.offsets, time, {}, &UtcOffset::at);
    if (next != series.offsets.begin()) take(*std::prev(next), found.before);
    if (next != series.offsets.end()) take(*next, found.after);
    if (count == 0) continue;
    by_server.push_back(combined(std::span(around).first(count), 1, series.real_per_cluster,
                                 evidence.contradicted));
  }
  if (by_server.empty()) return std::nullopt;
  // A narrower scope's offset rests on the clocks of the server that logged it.
  evidence.offset = combined(by_server, logs.first.scope == Scope::cluster ? 1 : 2,
                             evidence.real_per_cluster, evidence.contradicted);
  const bool enclosed = std::max(found.before, found.after) <= kReach;
  evidence.in_gap =
      (enclosed ? found.before + found.after : std::min(found.before, found.after)) > kGap;
  return found;
}

Result<std::optional<Evidence>> Archive::at(ClusterTime stamp) {
  if (auto done = load(day_of(stamp - kReach - kGap), day_of(stamp + kReach + kGap)); !done)
    return tl::unexpected(done.error());
  std::optional<Evidence> chosen;
  for (const auto& logs : timescales_) {
    const auto candidate = weigh(logs, stamp);
    if (!candidate) continue;
    const bool enclosed = std::max(candidate->before, candidate->after) <= kReach;
    if (!selection_.timescale && !enclosed && candidate->evidence.in_gap) continue;
    if (chosen)
      return fail("the logs hold several timescales at that time; name one with --timescale");
    chosen = candidate->evidence;
  }
  return chosen;
}

ClusterTime Archive::next_entry(ClusterTime stamp) const {
  const auto unread = loaded_ ? files_.upper_bound(loaded_->second) : files_.begin();
  const auto last_day = floor<std::chrono::days>(kLargestDuration);
  ClusterTime next{unread == files_.end() ? last_day
                                          : std::min(unread->first.time_since_epoch(), last_day)};
  for (const auto& [timescale, logs] : timescales_) {
    for (const auto& [server, series] : logs) {
      const auto entry = std::ranges::upper_bound(series.offsets, stamp, {}, &UtcOffset::at);
      if (entry != series.offsets.end()) next = std::min(next, entry->at);
    }
  }
  return next;
}

Result<Span> Archive::extent() {
  Span extent{ClusterTime::max(), ClusterTime::min()};
  const auto cover = [&](Day day) {
    return load(day, day).map([&] {
      bool any = false;
      for (const auto& [timescale, logs] : timescales_) {
        for (const auto& [server, series] : logs) {
          if (series.offsets.empty()) continue;
          any = true;
          extent = {std::min(extent.earliest, series.offsets.front().at + kDelay),
                    std::max(extent.latest, series.offsets.back().at + kDelay)};
        }
      }
      return any;
    });
  };
  Result<bool> found = false;
  for (auto file = files_.rbegin(); file != files_.rend() && found == false; ++file)
    found = cover(file->first);
  if (found == false) return fail("the logs hold no entry of that scope or timescale");
  if (found) found = false;
  for (auto file = files_.begin(); file != files_.end() && found == false; ++file)
    found = cover(file->first);
  return found.map([&](bool /*any*/) { return extent; });
}

uint64_t Archive::damaged_lines() const {
  uint64_t lines = 0;
  for (const auto& [file, count] : damaged_) lines += count;
  return lines;
}

std::set<std::string> Archive::servers() const {
  std::set<std::string> servers;
  for (const auto& [day, file] : files_) {
    if (damaged_.contains(file.first)) servers.insert(file.second);
  }
  return servers;
}

}  // namespace sc::utc_log

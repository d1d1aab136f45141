#include "tools/ledger/join.h"

#include <cctype>
#include <cmath>
#include <nlohmann/json.hpp>

#include "tools/ledger/report.h"
#include "tools/ledger/small_file.h"

namespace sc::ledger {
namespace {

using Json = nlohmann::ordered_json;

// Of the outline. Version 2 has its numbers as text, which no program rounds.
constexpr int kVersion = 2;

struct Part {
  std::string name;
  std::string by;
  Joined alone;
  Outline outline;
};

// The library would take a fraction too, which is what a program that rounds stamps leaves.
template <class T>
T integer(const Json& written) {
  const Json json = written.is_string() ? Json::parse(written.get<std::string>()) : written;
  const bool fits = json.is_number_unsigned()
                        ? std::in_range<T>(json.get<uint64_t>())
                        : json.is_number_integer() && std::in_range<T>(json.get<int64_t>());
  if (!fits) throw std::invalid_argument("a number is rounded or out of range");
  return json.get<T>();
}

size_t index_in(const auto& words, const std::string& word) {
  const auto found = std::ranges::find(words, word);
  if (word.empty() || found == words.end())
    throw std::invalid_argument(shown(word) + " is unknown");
  return found - words.begin();
}

// A program that holds numbers as doubles writes a large one exactly as held, or with zeros last.
// It can't keep kNoUnique in range.
bool may_be_rounded(const Position& position) {
  const auto [time, unique] = position;
  const auto held = static_cast<double>(time);
  return unique != Stamp::kNoUnique && std::abs(held) >= 0x1p53 &&
         (time % 10 == 0 || static_cast<__int128_t>(held) == time);
}

// Version 1 has bare numbers. Unless one of them shows that they were kept as printed, each time
// stands for all that could have been rounded to it.
void allow_for_rounding(Bounds& bounds) {
  constexpr int64_t kMostNs =
      2048;  // a double's step at 2^63, once to hold it and once to print it
  auto& [first_start, first_end, last_start, last_end] = bounds;
  if (!std::ranges::all_of(std::array{first_start, first_end, last_start, last_end},
                           may_be_rounded))
    return;
  for (Position* start : {&first_start, &last_start})
    start->first = std::max(start->first, INT64_MIN + kMostNs) - kMostNs;
  for (Position* end : {&first_end, &last_end})
    end->first = std::min(end->first, INT64_MAX - kMostNs) + kMostNs;
}

Json as_texts(const auto& pair) {
  return Json::array({std::to_string(pair.first), std::to_string(pair.second)});
}

Outline outline_in(const Json& json) {
  const int version = integer<int>(json.at("version"));
  if (version < 1 || version > kVersion) throw std::invalid_argument("it is of another version");
  Outline outline;
  if (json.contains("seq"))
    outline.seqs = {integer<int64_t>(json["seq"].at(0)), integer<int64_t>(json["seq"].at(1))};
  for (const Json& origin : json.at("origins")) {
    Outline::Group& group = outline.groups.emplace_back();
    for (const auto& item : origin.items()) {
      const auto scope = static_cast<Scope>(index_in(kScopeWords, item.key()));
      const auto position = [&](const char* key) {
        const Json& pair = item.value().at(key);
        return Position(integer<int64_t>(pair.at(0)), integer<uint64_t>(pair.at(1)));
      };
      auto name = item.value().at("timescale").get<std::string>();
      for (char& c : name) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
      group.timescales[scope] = name;
      group.bounds[scope] = {position("first_start"), position("first_end"), position("last_start"),
                             position("last_end")};
      if (version == 1) allow_for_rounding(group.bounds[scope]);
    }
  }
  if (outline.groups.empty()) throw std::invalid_argument("its outline is empty");
  return outline;
}

Result<Part> part_in(std::string_view line, const std::string& name) try {
  const Json json = Json::parse(line);
  const Json& resolution = json.at("resolution_ns");
  if (!json.contains("outline"))
    return fail("{}: only a check by seq, or of one file's lines, can be joined", name);
  const Joined alone{
      .verdict =
          static_cast<Verdict>(index_in(kVerdictWords, json.at("verdict").get<std::string>())),
      .serial = json.at("judged") == "serial_order",
      .events = integer<uint64_t>(json.at("events")),
      .unlisted = integer<uint64_t>(json.at("unlisted")),
      .resolution_ns = resolution.is_null() ? kNoResolution : integer<uint64_t>(resolution)};
  Outline outline = outline_in(json["outline"]);
  auto by = json.at("by").get<std::string>();
  if ((by == "seq") != outline.seqs.has_value())
    throw std::invalid_argument("it lacks its range of seq");
  return Part{name, std::move(by), alone, std::move(outline)};
} catch (const std::exception& error) {
  return fail("{}: this is not a line that `spanclock order --json` printed: {}", name,
              error.what());
}

Result<std::vector<Part>> read_parts(const std::vector<std::string>& paths) {
  std::vector<Part> parts;
  for (const std::string& path : paths) {
    const std::string all = TRY(read_small_file(path));
    std::string_view text = all;
    const size_t before = parts.size();
    for (uint64_t number = 1; !text.empty(); ++number) {
      const std::string_view line = trimmed(take_line(text));
      if (line.empty()) continue;
      Part part = TRY(part_in(line, fmt::format("{}:{}", Source{path}.name(), number)));
      if (!parts.empty() && (part.by != parts[0].by || part.alone.serial != parts[0].alone.serial))
        return fail("{}: this part was checked with another --by or --stamp-field than {}",
                    part.name, parts[0].name);
      parts.push_back(std::move(part));
    }
    if (parts.size() == before)
      return fail("{}: this has no report. Was the check of that part refused?",
                  Source{path}.name());
  }
  if (parts.empty()) return fail("there are no reports to join");
  std::ranges::stable_sort(parts, {}, [](const Part& part) { return part.outline.seqs; });
  for (size_t i = 1; i < parts.size(); ++i) {
    const auto& before = parts[i - 1].outline.seqs;
    const auto& after = parts[i].outline.seqs;
    if (before && after && before->second >= after->first)
      return fail(
          "{}: this part starts at seq {}, but {} goes on to {}. Cut all files at the same seq, or "
          "check the two parts as one",
          parts[i].name, after->first, parts[i - 1].name, before->second);
  }
  return parts;
}

// Judges the claim that all events of one group came before all of another.
std::pair<Verdict, uint64_t> judge_groups(const Outline::Group& first,
                                          const Outline::Group& second) {
  Origin shared;
  for (const Scope scope : kScopes)
    if (first.timescales[scope] && first.timescales[scope] == second.timescales[scope])
      shared[scope] = 1;
  const Ruling ruling = judge_in_shared_scopes(shared, shared, [&](Scope scope) {
    const Bounds& a = first.bounds[scope];
    const Bounds& b = second.bounds[scope];
    if (a.last_end < b.first_start) return Verdict::proved;
    return b.first_end < a.last_start ? Verdict::contradicted : Verdict::unproved;
  });
  return {ruling.verdict, resolution_of(ruling, shared, shared, [&](Scope scope) {
            return Edges{second.bounds[scope].first_start.first,
                         first.bounds[scope].last_end.first};
          })};
}

}  // namespace

Json json_of_outline(const Outline& outline) {
  Json json{{"version", kVersion}};
  if (outline.seqs) json["seq"] = as_texts(*outline.seqs);
  for (const Outline::Group& group : outline.groups) {
    Json& origin = json["origins"].emplace_back();
    for (const Scope scope : kScopes) {
      const Bounds& bounds = group.bounds[scope];
      if (const auto& timescale = group.timescales[scope])
        origin[kScopeWords[static_cast<size_t>(scope)]] = {
            {"timescale", *timescale},
            {"first_start", as_texts(bounds.first_start)},
            {"first_end", as_texts(bounds.first_end)},
            {"last_start", as_texts(bounds.last_start)},
            {"last_end", as_texts(bounds.last_end)}};
    }
  }
  return json;
}

Result<Joined> join_reports(const std::vector<std::string>& paths) {
  const std::vector<Part> parts = TRY(read_parts(paths));
  Joined all{.serial = parts[0].alone.serial, .reports = parts.size()};
  std::vector<Outline::Group> earlier;
  for (const Part& part : parts) {
    Verdict seam = Verdict::proved;
    for (const Outline::Group& first : earlier)
      for (const Outline::Group& second : part.outline.groups) {
        const auto [verdict, resolution] = judge_groups(first, second);
        seam = std::max(seam, verdict);
        all.resolution_ns = std::max(all.resolution_ns, resolution);
      }
    for (const Outline::Group& group : part.outline.groups) {
      all.has_narrower_scopes |= group.timescales[Scope::region] || group.timescales[Scope::site];
      const auto known = std::ranges::find(earlier, group.timescales, &Outline::Group::timescales);
      if (known == earlier.end())
        earlier.push_back(group);
      else
        for (const Scope scope : kScopes) known->bounds[scope].add(group.bounds[scope]);
    }
    if (seam != Verdict::proved) all.seams.push_back({part.name, seam});
    all.verdict = std::max({all.verdict, part.alone.verdict, seam});
    all.resolution_ns = std::max(all.resolution_ns, part.alone.resolution_ns);
    all.events += part.alone.events;
    all.unlisted += part.alone.unlisted;
  }
  all.verdict = std::max(all.verdict, best_verdict_with(all.unlisted));
  return all;
}

}  // namespace sc::ledger

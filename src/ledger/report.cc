#include "ledger/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace sc::ledger {
namespace {

using Json = nlohmann::ordered_json;
using Words = std::array<std::string_view, 3>;

constexpr Words kVerdicts{"proved", "unproved", "contradicted"};
constexpr Words kOrders{"before", "uncertain", "after"};
constexpr Words kBys{"seq", "after", "file"};
constexpr Words kBysInFull{"by sequence number", "by their references",
                           "by the order of lines within each file"};

std::string_view word(const Words& words, auto choice) {
  return words[static_cast<size_t>(choice)];
}

// Exact, so that a gap of one nanosecond doesn't read as none.
std::string milliseconds(uint64_t ns) {
  return fmt::format("{}.{:06} ms", ns / 1'000'000, ns % 1'000'000);
}

std::string line_of(const Mention& event) {
  std::string text = fmt::format("  {}:{}", event.file, event.line);
  if (!event.id.empty()) text += "  " + shown(event.id);
  if (!event.host.empty()) text += " on " + shown(event.host);
  if (event.seq) text += fmt::format("  seq {}", *event.seq);
  return text + fmt::format("  [{}, {}]\n", event.earliest, event.latest);
}

std::string example_of(const Claim& claim) {
  if (!claim.first)
    return "Unproved: this event follows one that is not in the ledger.\n" + line_of(claim.second);
  return fmt::format(
      fmt::runtime(claim.verdict == Verdict::contradicted
                       ? "Contradicted: claimed in this order, but the second came at least {} "
                         "before the first.\n{}{}"
                       : "Unproved: claimed in this order, but the spans overlap by {}.\n{}{}"),
      milliseconds(claim.distance_ns), line_of(*claim.first), line_of(claim.second));
}

Json json_of(const Mention& event) {
  Json json{{"file", event.file}, {"line", event.line}};
  if (!event.id.empty()) json["id"] = event.id;
  if (!event.host.empty()) json["host"] = event.host;
  if (event.seq) json["seq"] = *event.seq;
  json["earliest_ns"] = event.earliest;
  json["latest_ns"] = event.latest;
  return json;
}

Json json_of(const Claim& claim, const char* key, const Words& words) {
  Json json{{key, word(words, claim.verdict)}};
  if (claim.first)
    json[claim.verdict == Verdict::unproved ? "overlap_ns" : "gap_ns"] = claim.distance_ns;
  json["first"] = claim.first ? json_of(*claim.first) : Json();
  json["second"] = json_of(claim.second);
  return json;
}

std::string dumped(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace

std::string to_text(const Findings& findings) {
  std::string text;
  for (const Claim& claim : findings.examples) text += example_of(claim);
  return text + fmt::format(
                    "{}Checked {} events in {} file{} {}.\n"
                    "Claims: {} proved, {} unproved, {} contradicted.\nThe order is {}.\n",
                    text.empty() ? "" : "\n", findings.events, findings.files,
                    findings.files == 1 ? "" : "s", word(kBysInFull, findings.by), findings.proved,
                    findings.unproved, findings.contradicted, word(kVerdicts, findings.verdict()));
}

std::string to_json(const Findings& findings) {
  Json examples = Json::array();
  for (const Claim& claim : findings.examples)
    examples.push_back(json_of(claim, "verdict", kVerdicts));
  return dumped({{"verdict", word(kVerdicts, findings.verdict())},
                 {"by", word(kBys, findings.by)},
                 {"events", findings.events},
                 {"files", findings.files},
                 {"proved", findings.proved},
                 {"unproved", findings.unproved},
                 {"contradicted", findings.contradicted},
                 {"examples", examples}});
}

std::string to_text(const Claim& pair) {
  const std::string_view order = word(kOrders, pair.verdict);
  const std::string distance = milliseconds(pair.distance_ns);
  const std::string reason =
      pair.verdict == Verdict::unproved
          ? fmt::format("the spans overlap by {}", distance)
          : fmt::format("the first came at least {} {} the second", distance, order);
  return fmt::format("{}: {}\n{}{}", order, reason, line_of(*pair.first), line_of(pair.second));
}

std::string to_json(const Claim& pair) { return dumped(json_of(pair, "order", kOrders)); }

}  // namespace sc::ledger

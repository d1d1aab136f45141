#include "tools/ledger/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <utility>

#include "common/time/lease.h"

namespace sc::ledger {
namespace {

using Json = nlohmann::ordered_json;

constexpr Words kOrders{"before", "uncertain", "unrelated", "after"};
constexpr Words kSerialOrders{"before", "tied", "unrelated", "after"};
constexpr Words kSerialReasons{"the first has the lower stamp", "the stamps have the same time",
                               "the stamps share no timescale", "the first has the higher stamp"};
constexpr Words kBys{"seq", "after", "file"};
constexpr Words kBysInFull{"by sequence number", "by their references",
                           "by the order of lines within each file"};
constexpr std::string_view kUnlistedReason = "a host's list of doubtful windows may be incomplete";
constexpr std::string_view kUnlistedRemedy =
    "Give --doubtful what `spanclock doubtful` prints on each host, after its last event and\n"
    "before each of its reboots, once its programs have stopped.\n";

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
  if (event.commit_stamp) text += fmt::format("  stamp {}", *event.commit_stamp);
  if (event.trust == Trust::unlisted) return text + "  outside its host's list\n";
  if (event.trust == Trust::beside_gap) return text + "  its host's lists have a gap\n";
  text += fmt::format("  [{}, {}]", event.earliest, event.latest);
  if (!event.timescale.empty()) text += " in " + shown(event.timescale);
  if (event.trust == Trust::padded) text += ", padded by its host's margin";
  if (event.trust == Trust::backdated) text += ", widened back to before its host's reboot";
  if (event.lost_a_span && event.trust != Trust::doubtful)
    text += ", with a span left out by its host's list";
  return text + (event.trust == Trust::doubtful ? ", widened over a doubtful window\n" : "\n");
}

std::string why_unrelated(const Claim& claim) {
  return claim.any_lost_a_span() ? "their hosts' lists leave them no spans in one timescale"
                                 : "they share no timescale";
}

std::string reason_of(const Claim& claim, bool serial) {
  const std::string distance = milliseconds(claim.distance_ns);
  if (claim.verdict == Verdict::unrelated) return why_unrelated(claim);
  if (claim.any_is(Trust::unlisted)) return std::string(kUnlistedReason);
  if (claim.verdict == Verdict::contradicted && claim.distance_ns == 0)
    return "the second id has the same time and a lower `unique`";
  if (claim.verdict == Verdict::contradicted)
    return serial ? fmt::format("the second's stamp is {} below the first's", distance)
                  : fmt::format("the second came at least {} before the first", distance);
  if (!serial) return "the spans overlap by " + distance;
  return claim.any_is(Trust::doubtful) ? "a stamp is doubtful" : "the stamps have the same time";
}

std::string example_of(const Claim& claim, bool serial) {
  if (!claim.first)
    return "Unproved: this event follows one that is not in the ledger.\n" + line_of(claim.second);
  constexpr Words kHeadings{"", "Unproved", "Unrelated", "Contradicted"};
  return fmt::format("{}: claimed in this order, but {}.\n{}{}", word(kHeadings, claim.verdict),
                     reason_of(claim, serial), line_of(*claim.first), line_of(claim.second));
}

Json json_of(const Mention& event) {
  Json json{{"file", event.file}, {"line", event.line}};
  if (!event.id.empty()) json["id"] = event.id;
  if (!event.host.empty()) json["host"] = event.host;
  if (event.seq) json["seq"] = *event.seq;
  if (event.commit_stamp) json["stamp_ns"] = *event.commit_stamp;
  json["earliest_ns"] = event.earliest;
  json["latest_ns"] = event.latest;
  if (!event.timescale.empty()) json["timescale"] = event.timescale;
  if (event.trust == Trust::padded || event.trust == Trust::backdated) json["padded"] = true;
  if (event.lost_a_span && event.trust < Trust::doubtful) json["partly_listed"] = true;
  if (event.trust == Trust::doubtful) json["doubtful"] = true;
  if (event.trust >= Trust::unlisted) json["unlisted"] = true;
  return json;
}

Json json_of(const Claim& claim, const char* key, const Words& words) {
  Json json{{key, word(words, claim.verdict)}};
  if (claim.scope) {
    json[claim.verdict == Verdict::unproved ? "overlap_ns" : "gap_ns"] = claim.distance_ns;
    json["scope"] = word(kScopeWords, *claim.scope);
  }
  if (claim.may_cross_a_resume) json["may_cross_a_resume"] = true;
  if (claim.serial) json["serial_order"] = word(kSerialOrders, *claim.serial);
  json["first"] = claim.first ? json_of(*claim.first) : Json();
  json["second"] = json_of(claim.second);
  return json;
}

uint64_t proved_in_all(const Neighbours& neighbours) {
  return std::reduce(neighbours.proved.all.begin(), neighbours.proved.all.end());
}

// The share is rounded down, so that 100% means all.
std::string line_of(const Neighbours& neighbours) {
  const uint64_t proved = proved_in_all(neighbours);
  const uint64_t hundredths = proved * 10'000 / neighbours.pairs;
  std::string text = fmt::format("Neighbours: {} of {} pairs proved ({}.{:02}%)", proved,
                                 neighbours.pairs, hundredths / 100, hundredths % 100);
  if (proved != neighbours.proved.cluster())
    text += fmt::format(": {} within a site, {} within a region, {} across the cluster",
                        neighbours.proved[Scope::site], neighbours.proved[Scope::region],
                        neighbours.proved.cluster());
  return text + ".\n";
}

Json json_of(const Neighbours& neighbours) {
  const uint64_t proved = proved_in_all(neighbours);
  Json json{{"pairs", neighbours.pairs},
            {"proved", proved},
            {"share", static_cast<double>(proved) / static_cast<double>(neighbours.pairs)}};
  for (const Scope scope : kScopes)
    json["by_scope"][word(kScopeWords, scope)] = neighbours.proved[scope];
  return json;
}

std::string dumped(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

// What a resolution covers. Along a chain of references, reversals can add up to more.
std::string_view judged_pairs(bool serial, By by = By::seq, size_t files = 1) {
  if (by == By::after) return serial ? "Directly linked stamps" : "Directly linked events";
  if (by == By::file && files > 1) return serial ? "Stamps of one file" : "Events of one file";
  return serial ? "Stamps" : "Events";
}

// Of Findings or Joined. Spans from the two sides of a resume could give no lower resolution.
bool excepts_resumes(const auto& found) {
  return found.has_narrower_scopes && !found.serial && found.resolution_ns != kNoResolution &&
         std::cmp_greater_equal(found.resolution_ns, kAcrossAResume.count());
}

std::string resolution_line(const auto& found, std::string_view pairs) {
  const uint64_t ns = found.resolution_ns;
  if (ns == kNoResolution) return "Resolution: none, since some events can't be compared.\n";
  return fmt::format(
      "Resolution: {}. {} further apart than that are in the claimed order{}.\n", milliseconds(ns),
      pairs, excepts_resumes(found) ? ", unless a site or region resumed between them" : "");
}

Json json_of_resolution(uint64_t ns) { return ns == kNoResolution ? Json() : Json(ns); }

std::string_view in_full(Verdict verdict) {
  return verdict == Verdict::unrelated ? "unproved: some stamps are unrelated"
                                       : word(kVerdictWords, verdict);
}

std::string conclusion(Verdict verdict, bool serial) {
  return fmt::format("The {} is {}.\n{}", serial ? "serial order of the stamps" : "order",
                     in_full(verdict),
                     serial ? "That does not say which event came first; only spans can.\n" : "");
}

}  // namespace

std::string to_text(const Joined& joined) {
  std::string text;
  for (const auto& [report, verdict] : joined.seams)
    text += fmt::format("{}: that this part follows the earlier ones is {}.\n", report,
                        in_full(verdict));
  text += fmt::format("Joined {} report{} of {} events.\n", joined.reports,
                      joined.reports == 1 ? "" : "s", joined.events);
  if (joined.unlisted > 0)
    text += fmt::format("Unlisted: {} of them prove nothing, since {}.\n", joined.unlisted,
                        kUnlistedReason);
  return text + resolution_line(joined, judged_pairs(joined.serial)) +
         conclusion(joined.verdict, joined.serial);
}

std::string to_json(const Joined& joined) {
  Json seams = Json::array();
  for (const auto& [report, verdict] : joined.seams)
    seams.push_back({{"report", report}, {"verdict", word(kVerdictWords, verdict)}});
  return dumped({{"verdict", word(kVerdictWords, joined.verdict)},
                 {"judged", joined.serial ? "serial_order" : "real_order"},
                 {"events", joined.events},
                 {"reports", joined.reports},
                 {"unlisted", joined.unlisted},
                 {"resolution_ns", json_of_resolution(joined.resolution_ns)},
                 {"resolution_excepts_resumes", excepts_resumes(joined)},
                 {"seams", seams}});
}

std::string to_text(const Findings& findings) {
  std::string text;
  for (const Claim& claim : findings.examples) text += example_of(claim, findings.serial);
  if (!text.empty()) text += '\n';
  text += fmt::format("Checked {} events in {} file{} {}.\n", findings.events, findings.files,
                      findings.files == 1 ? "" : "s", word(kBysInFull, findings.by));
  if (findings.doubtful > 0)
    text += fmt::format("Doubtful: {} of them, whose spans were widened.\n", findings.doubtful);
  if (findings.partly_listed > 0)
    text += fmt::format("Partly listed: {} of them, whose lists don't cover all their scopes.\n",
                        findings.partly_listed);
  if (findings.first_unlisted)
    text += fmt::format("Unlisted: {} of them prove nothing, since {}. The first is\n{}{}",
                        findings.unlisted, kUnlistedReason, line_of(*findings.first_unlisted),
                        kUnlistedRemedy);
  text += resolution_line(findings, judged_pairs(findings.serial, findings.by, findings.files));
  text += line_of(findings.neighbours);
  text +=
      fmt::format("Claims: {} proved, {} unproved, {} contradicted{}.\n", findings.proved,
                  findings.unproved, findings.contradicted,
                  findings.unrelated > 0 ? fmt::format(", {} unrelated", findings.unrelated) : "");
  return text + conclusion(findings.verdict(), findings.serial);
}

std::string to_json(const Findings& findings) {
  Json examples = Json::array();
  for (const Claim& claim : findings.examples)
    examples.push_back(json_of(claim, "verdict", kVerdictWords));
  Json json{{"verdict", word(kVerdictWords, findings.verdict())},
            {"judged", findings.serial ? "serial_order" : "real_order"},
            {"by", word(kBys, findings.by)},
            {"events", findings.events},
            {"files", findings.files},
            {"proved", findings.proved},
            {"unproved", findings.unproved},
            {"contradicted", findings.contradicted},
            {"unrelated", findings.unrelated},
            {"doubtful", findings.doubtful},
            {"unlisted", findings.unlisted},
            {"partly_listed", findings.partly_listed},
            {"neighbours", json_of(findings.neighbours)},
            {"resolution_ns", json_of_resolution(findings.resolution_ns)},
            {"resolution_excepts_resumes", excepts_resumes(findings)},
            {"examples", examples}};
  if (findings.outline) json["outline"] = json_of_outline(*findings.outline);
  return dumped(json);
}

std::string to_text(const Claim& pair) {
  const std::string_view order = word(kOrders, pair.verdict);
  const std::string distance = milliseconds(pair.distance_ns);
  std::string reason = fmt::format("the first came at least {} {} the second", distance, order);
  if (pair.verdict == Verdict::unproved)
    reason = (pair.serial ? "the times at which they may have been stamped overlap by "
                          : "the spans overlap by ") +
             distance;
  const bool unlisted = pair.any_is_unlisted();
  if (unlisted) reason = kUnlistedReason;
  if (pair.verdict == Verdict::unrelated) reason = why_unrelated(pair);
  std::string text = fmt::format("{}: {}\n", order, reason);
  if (pair.may_cross_a_resume)
    text +=
        "The spans are further apart, but no list shows that their scope made no step between.\n";
  if (pair.serial)
    text += fmt::format("In the serial order, {}. That alone is no evidence of which came first.\n",
                        word(kSerialReasons, *pair.serial));
  text += line_of(*pair.first) + line_of(pair.second);
  for (const Mention& event : pair.in_gaps)
    text +=
        "No list covers this event, so any stamp of its host may be a wrong one of that time:\n" +
        line_of(event);
  return unlisted ? text.append(kUnlistedRemedy) : text;
}

std::string to_json(const Claim& pair) { return dumped(json_of(pair, "order", kOrders)); }

}  // namespace sc::ledger

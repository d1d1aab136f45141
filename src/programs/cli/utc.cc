// `utc convert` and `utc report`. The work is in src/tools/utc_log.

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "programs/cli/commands.h"
#include "programs/cli/utc_stamps.h"
#include "tools/admin/text.h"
#include "tools/ledger/event.h"
#include "tools/utc_log/report.h"

namespace sc::cli {
namespace {

using utc_log::Archive;
using utc_log::Evidence;
using utc_log::Stretch;

int64_t ns(const auto& time) { return time.time_since_epoch().count(); }
std::string utc_text(UtcTime time) { return date_text(ClusterTime{time.time_since_epoch()}); }

std::string corruption_text(const std::string& file) {
  return file + " has damaged lines that no crash explains; restore it, or move it away";
}

constexpr std::string_view kLoneLog =
    "a site's or a region's time takes the logs of two of its servers; add another's, or give "
    "--trust-one-server if it has only one";

Archive open_logs(const UtcLogOptions& options) {
  utc_log::Selection selection{.trust_one_server = options.trust_one_server};
  if (options.scope == "site") stop(ExitCode::bad_input, "--scope takes the site's name here");
  if (options.scope != "cluster") selection.scope = id_of(options.scope);
  if (!options.timescale.empty())
    selection.timescale = or_reject(parse_timescale(options.timescale));
  return or_reject(Archive::open({options.logs.begin(), options.logs.end()}, selection));
}

// A blank line has no stamp, but keeps its place.
std::vector<std::optional<Span>> read_stamps(const std::vector<std::string>& arguments) {
  auto stamps = mapped(arguments,
                       [](const auto& text) { return std::optional(or_reject(parse_span(text))); });
  if (!arguments.empty()) return stamps;
  if (isatty(STDIN_FILENO) == 1)
    stop(ExitCode::bad_input, "give the stamps, or pipe them in, one to a line");
  std::ios::sync_with_stdio(false);
  std::string line;
  for (size_t number = 1; std::getline(std::cin, line); ++number) {
    stamps.emplace_back();
    if (ledger::trimmed(line).empty()) continue;
    const auto stamp = parse_span(line);
    if (!stamp) stop(ExitCode::bad_input, "line {}: {}", number, stamp.error());
    stamps.back() = *stamp;
  }
  if (std::cin.bad()) stop(ExitCode::bad_input, "can't read standard input: {}", last_error());
  return stamps;
}

struct Converted {
  std::optional<UtcSpan> utc;
  utc_log::Timescale timescale;
  bool contradicted = false;
};

Converted convert(Archive& archive, const Span& stamp) {
  const std::optional<Evidence> first = or_reject(archive.at(stamp.earliest));
  const std::optional<Evidence> last = or_reject(archive.at(stamp.latest));
  if (!first || !last || first->timescale != last->timescale) return {};
  if (first->era_in_doubt || last->era_in_doubt) return {};
  // UTC goes back at a leap second, so either end may have the outer edge.
  const UtcSpan from = first->offset.utc();
  const UtcSpan to = last->offset.utc();
  return {UtcSpan{std::min(from.earliest, to.earliest), std::max(from.latest, to.latest)},
          first->timescale, first->contradicted || last->contradicted};
}

std::string line_for(const Converted& converted, bool json) {
  const auto& [utc, timescale, contradicted] = converted;
  if (json) {
    return json_text({{"earliest_ns", utc ? Json(ns(utc->earliest)) : Json()},
                      {"latest_ns", utc ? Json(ns(utc->latest)) : Json()},
                      {"half_width_ns", utc ? Json(utc->half_width().count()) : Json()},
                      {"from_timescale", utc ? Json(timescale_text(timescale)) : Json()},
                      {"contradicted", contradicted}});
  }
  if (!utc) return "unknown";
  return fmt::format("{} {}{}", utc_text(utc->earliest), utc_text(utc->latest),
                     contradicted ? " contradicted" : "");
}

Json stretch_json(const Stretch& stretch) {
  return {{"from_ns", ns(stretch.period.earliest)},
          {"to_ns", ns(stretch.period.latest)},
          {"worst_ns", ns_or_null(stretch.worst)},
          {"certain", stretch.certain}};
}

std::string stretches_text(const char* title, const std::vector<Stretch>& stretches) {
  std::vector<Row> rows{{fmt::format("{} FROM", title), "LASTED", "DIVERGENCE UP TO", "LIMIT"}};
  for (const Stretch& stretch : stretches) {
    rows.push_back({date_text(stretch.period.earliest),
                    duration_text(stretch.period.latest - stretch.period.earliest),
                    stretch.worst ? duration_text(*stretch.worst) : "unknown",
                    stretch.certain ? "surely exceeded" : "-"});
  }
  return stretches.empty() ? "" : '\n' + table_text(rows);
}

void show(const utc_log::Question& question, const utc_log::Findings& findings,
          const Archive& archive, bool json) {
  const auto timescales = mapped(findings.timescales, timescale_text);
  const Stretch known = findings.known.value_or(Stretch{});
  if (json) {
    print_json({{"from_ns", ns(question.period.earliest)},
                {"to_ns", ns(question.period.latest)},
                {"limit_ns", question.limit.count()},
                {"margin_ns", question.margin.count()},
                {"limit_held", findings.limit_held()},
                {"worst_ns", ns_or_null(known.worst)},
                {"worst_at_ns", known.worst ? Json(ns(known.worst_at)) : Json()},
                {"breaches", mapped(findings.breaches, stretch_json)},
                {"gaps", mapped(findings.gaps, stretch_json)},
                {"contradictions", mapped(findings.contradictions, stretch_json)},
                {"timescales", timescales},
                {"servers", archive.servers()},
                {"damaged_lines", archive.damaged_lines()},
                {"corrupt_files", findings.corrupt_files}});
    return;
  }
  print(table_text(
      {{"period", date_text(question.period.earliest) + " to " + date_text(question.period.latest)},
       {"timescale", fmt::to_string(fmt::join(timescales, ", "))},
       {"logs of", fmt::format("{}; {} damaged line(s)", fmt::join(archive.servers(), ", "),
                               archive.damaged_lines())},
       {"divergence", known.worst
                          ? fmt::format("{} at most, at {}, wherever the logs give a bound",
                                        duration_text(*known.worst), date_text(known.worst_at))
                          : "unknown"},
       {"stamps", fmt::format("those of hosts whose spans were at most {} wide",
                              duration_text(question.margin))},
       {"limit",
        fmt::format("{}: {}", duration_text(question.limit),
                    findings.limit_held() ? "held throughout" : "NOT SHOWN TO HAVE HELD")}}));
  print(stretches_text("BREACH", findings.breaches) + stretches_text("GAP", findings.gaps) +
        stretches_text("CONTRADICTION", findings.contradictions));
  for (const std::string& file : findings.corrupt_files)
    print(fmt::format("\n{}\n", corruption_text(file)));
}

Span period_of(const UtcReportOptions& options, Archive& archive) {
  Span period = options.from.empty() || options.to.empty() ? or_reject(archive.extent()) : Span{};
  if (!options.from.empty()) period.earliest = or_reject(parse_stamp(options.from));
  if (!options.to.empty()) period.latest = or_reject(parse_stamp(options.to));
  if (period.earliest < period.latest) return period;
  stop(ExitCode::bad_input, "the period from {} to {} is empty", date_text(period.earliest),
       date_text(period.latest));
}

}  // namespace

void run_utc_convert(const UtcConvertOptions& options) {
  Archive archive = open_logs(options);
  const std::vector<std::optional<Span>> stamps = read_stamps(options.stamps);

  std::vector<std::pair<Span, size_t>> rising;
  for (size_t n = 0; const auto& stamp : stamps) {
    if (stamp) rising.emplace_back(*stamp, n);
    ++n;
  }
  std::ranges::sort(rising, {}, [](const auto& one) { return one.first.earliest; });
  std::vector<Converted> results(stamps.size());
  size_t unsure = 0;
  for (const auto& [stamp, n] : rising) {
    results[n] = convert(archive, stamp.padded(options.margin.value_or(0ns)));
    unsure += !results[n].utc || results[n].contradicted ? 1 : 0;
  }
  for (size_t n = 0; n < results.size(); ++n)
    std::puts(stamps[n] || options.json ? line_for(results[n], options.json).c_str() : "");
  std::fflush(stdout);
  if (const auto corrupt = archive.corrupt_files(); !corrupt.empty())
    stop(ExitCode::failed, "{}", corruption_text(corrupt.front()));
  if (unsure == 0) return;
  if (archive.lacked_a_server()) stop(ExitCode::failed, "{}", kLoneLog);
  stop(ExitCode::failed,
       "{} stamp(s) lie outside the logs, or where they contradict each other; add more logs, or "
       "name the --timescale",
       unsure);
}

void run_utc_report(const UtcReportOptions& options) {
  if (!options.margin) {
    stop(ExitCode::bad_input,
         "give --margin-ms: a stamp lies up to its host's whole width from the time that "
         "the logs bound. Twice the cluster's refuse_ms covers every stamp, and twice "
         "the largest half-width that hosts had covers that period's");
  }
  Archive archive = open_logs(options);
  const utc_log::Question question{period_of(options, archive), options.limit.value_or(0ns),
                                   *options.margin};
  const utc_log::Findings findings = or_reject(examine(archive, question));
  show(question, findings, archive, options.json);
  if (archive.lacked_a_server()) {
    std::fflush(stdout);
    stop(ExitCode::failed, "{}", kLoneLog);
  }
  if (!findings.limit_held()) throw Stop(ExitCode::failed);
}

}  // namespace sc::cli

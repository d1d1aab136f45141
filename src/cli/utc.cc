// `utc convert` and `utc report`. The work is in src/utc_log.

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "admin/text.h"
#include "cli/commands.h"
#include "cli/utc_stamps.h"
#include "ledger/event.h"
#include "utc_log/report.h"

namespace sc::cli {
namespace {

using utc_log::Archive;
using utc_log::Evidence;
using utc_log::Stretch;

int64_t ns(const auto& time) { return time.time_since_epoch().count(); }
std::string utc_text(UtcTime time) { return date_text(ClusterTime{time.time_since_epoch()}); }

Result<Archive> open_logs(const UtcLogOptions& options) {
  utc_log::Selection selection;
  if (options.scope == "site") return fail("--scope takes the site's name here");
  if (options.scope != "cluster") selection.scope = id_of(options.scope);
  if (!options.timescale.empty()) {
    const auto timescale = parse_timescale(options.timescale);
    if (!timescale) return tl::unexpected(timescale.error());
    selection.timescale = *timescale;
  }
  return Archive::open({options.logs.begin(), options.logs.end()}, selection);
}

Result<std::vector<Span>> read_stamps(const std::vector<std::string>& arguments) {
  std::vector<Span> stamps;
  const auto add = [&](std::string_view text) {
    return parse_span(text).map([&](const Span& span) { stamps.push_back(span); });
  };
  for (const std::string& argument : arguments) {
    if (const auto added = add(argument); !added) return tl::unexpected(added.error());
  }
  if (!arguments.empty()) return stamps;
  if (isatty(STDIN_FILENO) == 1) return fail("give the stamps, or pipe them in, one to a line");
  std::ios::sync_with_stdio(false);
  std::string line;
  for (size_t number = 1; std::getline(std::cin, line); ++number) {
    if (ledger::trimmed(line).empty()) continue;
    if (const auto added = add(line); !added) return fail("line {}: {}", number, added.error());
  }
  if (std::cin.bad()) return fail("can't read standard input: {}", last_error());
  return stamps;
}

struct Converted {
  std::optional<UtcSpan> utc;
  utc_log::Timescale timescale;
  bool contradicted = false;
};

Result<Converted> convert(Archive& archive, const Span& stamp) {
  return archive.at(stamp.earliest).and_then([&](const std::optional<Evidence>& first) {
    return archive.at(stamp.latest).map([&](const std::optional<Evidence>& last) {
      if (!first || !last || first->timescale != last->timescale) return Converted{};
      // UTC goes back at a leap second, so either end may have the outer edge.
      const UtcSpan from = first->offset.utc();
      const UtcSpan to = last->offset.utc();
      return Converted{
          UtcSpan{std::min(from.earliest, to.earliest), std::max(from.latest, to.latest)},
          first->timescale, first->contradicted || last->contradicted};
    });
  });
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

Json stretches_json(const std::vector<Stretch>& stretches) {
  Json list = Json::array();
  for (const Stretch& stretch : stretches) {
    list.push_back({{"from_ns", ns(stretch.period.earliest)},
                    {"to_ns", ns(stretch.period.latest)},
                    {"worst_ns", stretch.worst ? Json(stretch.worst->count()) : Json()},
                    {"certain", stretch.certain}});
  }
  return list;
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
  std::vector<std::string> timescales(findings.timescales.size());
  std::ranges::transform(findings.timescales, timescales.begin(), timescale_text);
  const Stretch known = findings.known.value_or(Stretch{});
  if (json) {
    print_json({{"from_ns", ns(question.period.earliest)},
                {"to_ns", ns(question.period.latest)},
                {"limit_ns", question.limit.count()},
                {"margin_ns", question.margin.count()},
                {"limit_held", findings.limit_held()},
                {"worst_ns", known.worst ? Json(known.worst->count()) : Json()},
                {"worst_at_ns", known.worst ? Json(ns(known.worst_at)) : Json()},
                {"breaches", stretches_json(findings.breaches)},
                {"gaps", stretches_json(findings.gaps)},
                {"contradictions", stretches_json(findings.contradictions)},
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
    print(fmt::format(
        "\n{} has damaged lines that no crash explains; restore it, or move it away\n", file));
}

Result<Span> period_of(const UtcReportOptions& options, Archive& archive) {
  Result<Span> period = options.from.empty() || options.to.empty() ? archive.extent() : Span{};
  const auto take = [&](const std::string& text, ClusterTime Span::* edge) {
    if (!period || text.empty()) return;
    const auto time = parse_stamp(text);
    time ? void((*period).*edge = *time) : void(period = tl::unexpected(time.error()));
  };
  take(options.from, &Span::earliest);
  take(options.to, &Span::latest);
  if (period && period->earliest >= period->latest) {
    return fail("the period from {} to {} is empty", date_text(period->earliest),
                date_text(period->latest));
  }
  return period;
}

}  // namespace

ExitCode run_utc_convert(const UtcConvertOptions& options) {
  auto archive = open_logs(options);
  if (!archive) return complain(ExitCode::bad_input, archive.error());
  const auto stamps = read_stamps(options.stamps);
  if (!stamps) return complain(ExitCode::bad_input, stamps.error());

  std::vector<size_t> rising(stamps->size());
  std::iota(rising.begin(), rising.end(), 0);
  std::ranges::sort(rising, {}, [&](size_t n) { return (*stamps)[n].earliest; });
  std::vector<Converted> results(stamps->size());
  for (const size_t n : rising) {
    const auto converted = convert(*archive, (*stamps)[n].padded(options.margin.value_or(0ns)));
    if (!converted) return complain(ExitCode::bad_input, converted.error());
    results[n] = *converted;
  }
  size_t unsure = 0;
  for (const Converted& result : results) {
    std::puts(line_for(result, options.json).c_str());
    unsure += !result.utc || result.contradicted ? 1 : 0;
  }
  std::fflush(stdout);
  if (unsure == 0) return ExitCode::ok;
  return complain(ExitCode::failed,
                  fmt::format("{} stamp(s) lie outside the logs, or where they contradict each "
                              "other; add more logs, or name the --timescale",
                              unsure));
}

ExitCode run_utc_report(const UtcReportOptions& options) {
  if (!options.margin) {
    return complain(
        ExitCode::bad_input,
        "give --margin-ms: a stamp lies up to its host's whole width from the time that "
        "the logs bound. Twice the cluster's refuse_ms covers every stamp, and twice "
        "the largest half-width that hosts had covers that period's");
  }
  auto archive = open_logs(options);
  const auto period = archive.and_then([&](Archive& logs) { return period_of(options, logs); });
  if (!period) return complain(ExitCode::bad_input, period.error());
  const utc_log::Question question{*period, options.limit.value_or(0ns), *options.margin};
  const auto findings = examine(*archive, question);
  if (!findings) return complain(ExitCode::bad_input, findings.error());
  show(question, *findings, *archive, options.json);
  return findings->limit_held() ? ExitCode::ok : ExitCode::failed;
}

}  // namespace sc::cli

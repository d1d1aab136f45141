#include "tools/admin/utc.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "tools/admin/text.h"

namespace sc {
namespace {

constexpr Duration kStale = 5s;

std::string problem_of(const ReferenceSummary& reference, const Roster& roster) {
  if (!reference.listed)
    return "it has a chronyd, but no vote; see `spanclock settings set --utc-references`";
  if (roster.find(id_of(reference.server)) == nullptr)
    return "it is no member; take it off `spanclock settings set --utc-references`";
  const UtcStatus status = reference.status.value_or(UtcStatus{.state = ReferenceState::good});
  if (status.state == ReferenceState::good && status.leap_list_expires)
    return "its list of leap seconds has expired or soon will; update tzdata, or the chart's "
           "leapList, before June or December ends";
  return std::string(wording(status.state).problem);
}

}  // namespace

std::string_view ReferenceSummary::state() const {
  if (!listed) return "unlisted";
  return status ? wording(status->state).name : "unreachable";
}

UtcSummary summarize_utc(const ClusterView& view) {
  const std::vector<std::string>& listed = view.roster.settings.utc_references;
  UtcSummary summary;
  for (const std::string& name : listed) {
    const ServerStatus* status = view.status_of(id_of(name));
    summary.references.push_back(
        {name, true, status != nullptr ? std::optional(status->utc) : std::nullopt});
  }
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status == nullptr) continue;
    if (status->utc.state != ReferenceState::none && !has(listed, member.name))
      summary.references.push_back({member.name, false, status->utc});
    const auto& offset = status->utc.offset;
    if (!offset || !offset->reasonable() || !status->span || status->era != view.era() ||
        (summary.offset && summary.offset->half_width() <= offset->half_width()))
      continue;
    summary.offset = offset;
    summary.age = status->utc.age;
  }
  return summary;
}

std::vector<std::string> utc_warnings(const ClusterView& view) {
  const UtcSummary utc = summarize_utc(view);
  std::vector<std::string> warnings;
  for (const ReferenceSummary& reference : utc.references) {
    if (const std::string problem = problem_of(reference, view.roster); !problem.empty())
      warnings.push_back(fmt::format("UTC reference {}: {}", reference.server, problem));
  }
  const size_t listed = view.roster.settings.utc_references.size();
  if (listed == 0) return warnings;
  const bool too_wide = utc.offset && utc.offset->half_width() > view.era().refuse;
  if (too_wide && utc.age <= kStale) {
    warnings.emplace_back(
        "reads of UTC are refused: the references disagree, or their bounds are too wide; see "
        "`chronyc tracking`, and with a `refclock`, `pulse_rate` in server.toml");
  } else if (!utc.offset || too_wide) {
    warnings.push_back(fmt::format("reads of UTC are refused: it takes {} of the {} references",
                                   listed / 2 + 1, listed));
  } else if (utc.age > kStale) {
    warnings.push_back(
        fmt::format("UTC is widening: a majority of the references was last heard {} ago",
                    duration_text(utc.age)));
  }
  if (listed < 3)
    warnings.emplace_back("UTC is unmasked: it takes three references to outvote one");
  return warnings;
}

std::string offset_text(const UtcOffset& offset) {
  return fmt::format("{}{} ± {}", offset.center() < 0ns ? '-' : '+',
                     duration_text(abs(offset.center())), duration_text(offset.half_width()));
}

Json offset_json(const std::optional<UtcOffset>& offset) {
  return {{"offset_ns", offset ? Json(offset->center().count()) : Json()},
          {"half_width_ns", offset ? Json(offset->half_width().count()) : Json()}};
}

Json utc_json(const ClusterView& view) {
  const UtcSummary utc = summarize_utc(view);
  if (utc.references.empty()) return {};
  Json json = offset_json(utc.offset);
  json["age_ns"] = utc.offset ? Json(utc.age.count()) : Json();
  for (const ReferenceSummary& reference : utc.references) {
    Json entry{{"name", reference.server}, {"state", reference.state()}};
    entry.update(offset_json(reference.status ? reference.status->reference : std::nullopt));
    json["references"].push_back(entry);
  }
  return json;
}

}  // namespace sc

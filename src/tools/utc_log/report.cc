#include "tools/utc_log/report.h"

namespace sc::utc_log {
namespace {

void extend(Stretch& stretch, const Stretch& step) {
  stretch.period.latest = step.period.latest;
  stretch.certain |= step.certain;
  if (!stretch.worst || (step.worst && step.worst <= stretch.worst)) return;
  stretch.worst = step.worst;
  stretch.worst_at = step.worst_at;
}

// A bound that hovers at the limit crosses it between every two entries, which is one breach.
void note(std::vector<Stretch>& stretches, const Stretch& step) {
  if (stretches.empty() || step.period.earliest - stretches.back().period.latest > 1s) {
    stretches.push_back(step);
  } else {
    extend(stretches.back(), step);
  }
}

// Time with no bound stands apart, or it would hide the length and the size of a breach beside it.
void note_breach(std::vector<Stretch>& breaches, const Stretch& step) {
  if (!breaches.empty() && breaches.back().worst.has_value() != step.worst.has_value()) {
    breaches.push_back(step);
  } else {
    note(breaches, step);
  }
}

Stretch judge(const Span& period, const Evidence& evidence, const Question& question) {
  const Duration half = period.half_width();
  const RateRange& rate = evidence.real_per_cluster;
  const Duration drift = std::max(rate.most(half) - half, half - rate.least(half));
  const UtcOffset& offset = evidence.offset;
  return {.period = period,
          .worst = std::max(-offset.least, offset.most) + drift + question.margin,
          .worst_at = offset.at,
          .certain = std::max(offset.least, -offset.most) - question.margin > question.limit};
}

}  // namespace

Result<Findings> examine(Archive& archive, const Question& question) {
  Findings findings;
  for (ClusterTime from = question.period.earliest; from < question.period.latest;) {
    const Span period{from, std::min(from + Findings::kStep, question.period.latest)};
    const std::optional<Evidence> evidence = TRY(archive.at(period.center()));
    Stretch step = evidence ? judge(period, *evidence, question) : Stretch{period};
    if (evidence) {
      findings.timescales.insert(evidence->timescale);
      findings.known ? extend(*findings.known, step) : void(findings.known = step);
      if (evidence->contradicted) note(findings.contradictions, step);
    } else {
      step.period.latest = std::clamp(archive.next_entry(from) - Archive::kGap, period.latest,
                                      question.period.latest);
    }
    if (!evidence || evidence->in_gap) note(findings.gaps, step);
    if (!step.worst || step.worst > question.limit) note_breach(findings.breaches, step);
    from = step.period.latest;
  }
  findings.corrupt_files = archive.corrupt_files();
  return findings;
}

}  // namespace sc::utc_log

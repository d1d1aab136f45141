#include "programs/agent_daemon/narrator.h"

namespace sc {
namespace {

// A state must last this many rounds to be worth a line, so that lost packets fill no log.
constexpr uint64_t kLastingRounds = 8;
constexpr uint64_t kRoundsBetweenWarnings = 25;

std::string doubt_text(const Doubt& doubt, Scope scope) {
  return fmt::format(
      "this host's clocks jumped by about {} ns; reads from {} to {} ns may have been wrong{}{}",
      doubt.jump.count(), doubt.stamps().earliest.time_since_epoch().count(),
      doubt.stamps().latest.time_since_epoch().count(),
      PerScope<const char*>{{"", " in its region's scope", " in its site's scope"}}[scope],
      doubt.jump < 0ns ? ". A declared floor that is too high looks the same" : "");
}

}  // namespace

void Narrator::tell_state(const AgentReport& report, std::vector<Line>& lines) {
  if (report.state != state_) state_since_ = report.counts.rounds;
  state_ = report.state;
  const bool well = state_ == AgentState::synced;
  const bool same = state_told_ && state_ == told_state_ && report.other_site == told_other_site_;
  if (same || (!well && report.counts.rounds < state_since_ + kLastingRounds)) return;
  state_told_ = true;
  told_state_ = state_;
  told_other_site_ = report.other_site;
  const Wording words = wording(state_);
  lines.push_back({well ? Level::info : Level::warning,
                   fmt::format("{}: {}{}", words.name, words.meaning,
                               report.other_site != 0 ? " (servers of another site)" : "")});
}

std::vector<Narrator::Line> Narrator::news(const AgentReport& report) {
  std::vector<Line> lines;
  const AgentCounts& counts = report.counts;
  // Every doubtful window gets its line, once its end is known in some scope.
  for (const Scope scope : kScopes) {
    const Doubt& doubt = report.doubt_in(scope);
    if (counts.jumps == told_.jumps || !doubt.any() || doubt.until == ClusterTime{kLargestDuration})
      continue;
    told_.jumps = counts.jumps;
    lines.push_back({Level::error, doubt_text(doubt, scope)});
  }
  tell_state(report, lines);
  if (std::exchange(told_unknown_site_, report.unknown_site) != report.unknown_site &&
      report.unknown_site) {
    lines.push_back(
        {Level::error, "the cluster knows no site of this host's name; see `spanclock why`"});
  }
  if (counts.rounds < quiet_until_) return lines;
  const size_t before = lines.size();
  if (std::exchange(told_.oscillator_changes, counts.oscillator_changes) !=
      counts.oscillator_changes) {
    lines.push_back({Level::warning,
                     "the clocks parted, or the machine was suspended or moved; syncing afresh"});
  }
  if (const OscillatorRate& rate = report.oscillator;
      !std::exchange(told_out_of_bound_, rate.out_of_bound) && rate.out_of_bound)
    lines.push_back({Level::error, "alarm: " + out_of_bound_text("this host", rate)});
  const bool alarm = std::exchange(told_.alarms, counts.alarms) != counts.alarms;
  if (alarm) {
    lines.push_back(
        {Level::error, fmt::format("alarm: {}", wording(AgentState::no_majority).meaning)});
  }
  if (std::exchange(told_.outvoted, counts.outvoted) != counts.outvoted || alarm) {
    for (const SourceReport& source : report.sources) {
      if (source.verdict != Verdict::disagrees && source.verdict != Verdict::impossible) continue;
      const Wording words = wording(source.verdict);
      lines.push_back({Level::warning, fmt::format("server {}: {}: {}", source.address.text(),
                                                   words.name, words.meaning)});
    }
  }
  if (lines.size() > before) quiet_until_ = counts.rounds + kRoundsBetweenWarnings;
  return lines;
}

}  // namespace sc

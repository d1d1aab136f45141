#include "monitor/server_metrics.h"

#include <algorithm>

#include "monitor/exposition.h"

namespace sc {
namespace {

double flag(bool holds) { return holds ? 1 : 0; }

void add_roles(Exposition& out, const ServerSnapshot& snapshot) {
  const ServerStatus& status = snapshot.status;
  out.begin_gauge("state", "1 for the server's present state.");
  for (const Standing standing : {Standing::catching_up, Standing::following, Standing::candidate,
                                  Standing::steering, Standing::removed}) {
    out.sample({{"state", name_of(standing)}}, flag(standing == status.standing));
  }
  out.gauge("has_steerer", "1 while it knows of a steerer in office.", flag(status.steerer != 0));
  out.gauge("anchor", "1 while it is the anchor of its site.",
            flag(std::ranges::count(status.anchors, status.id, &SiteAnchor::anchor) > 0));
  out.gauge("epoch", "The steering epoch. It rises with each election.",
            static_cast<double>(status.epoch));
  out.gauge("members", "Servers in the cluster.",
            snapshot.roster ? static_cast<double>(snapshot.roster->members.size()) : 0);
  out.gauge("unmasked", "1 while too few servers run in its site to outvote a bad clock.",
            flag(status.unmasked));
  out.gauge("waiting_seconds", "How long it has been unable to go on, or 0.",
            status.wait ? in_seconds(status.wait->so_far) : 0);
}

void add_widths(Exposition& out, const ServerSnapshot& snapshot) {
  const ServerStatus& status = snapshot.status;
  out.gauge("serving", "1 while it has time to give to hosts.", flag(status.span.has_value()));
  if (status.span) {
    out.gauge("half_width_seconds", "Half the width of its span.",
              in_seconds(status.span->half_width()));
    out.begin_gauge("half_width_part_seconds", "The parts that add up to the half-width.");
    out.sample(named_parts(status.parts));
  }
  if (!snapshot.roster || status.distances.empty()) return;
  out.begin_gauge("site_round_trip_seconds", "From this anchor to that of another site.");
  const auto& members = snapshot.roster->members;
  for (const SiteDistance& distance : status.distances) {
    const auto far = std::ranges::find(members, distance.site, &Member::site_id);
    if (far != members.end()) out.sample({{"to", far->site}}, in_seconds(distance.round_trip));
  }
}

}  // namespace

std::string server_metrics(const ServerSnapshot& snapshot, Duration age) {
  const std::string cluster = fmt::format("{:016x}", snapshot.admin.cluster);
  Exposition out(
      "spanclock_server_",
      {{"cluster_id", cluster}, {"site", snapshot.self.site}, {"server", snapshot.self.name}});
  out.gauge("snapshot_age_seconds", "The age of these values. It grows if the server is stuck.",
            in_seconds(age));
  add_roles(out, snapshot);
  add_widths(out, snapshot);
  const ServerStatus& status = snapshot.status;
  out.counter("frames_committed", "Steering frames committed.", status.frames_committed);
  out.counter("clock_faults", "Times that its own clocks misbehaved.", status.clock_faults);
  out.counter("alarms", "Times that an assumption was proved wrong.", status.alarms);
  out.counter("rejected_packets", "Control packets that were not authentic.",
              status.rejected_packets);
  for (const auto& [name, help, value] : snapshot.counters) out.counter(name, help, value);
  return out.text();
}

}  // namespace sc

#include "protocol/recovery/monitor.h"

namespace sc {

void OutageMonitor::hear_host(const HostClaim& claim) {
  clocks.hear_host(claim.from, claim.clock, claim.wall, claim.last_era);
  if (watcher_) watcher_->hear(claim, now_);
}

void OutageMonitor::listen_again() {
  if (watcher_) watcher_->listen_again(now_);
}

void OutageMonitor::run_on(AwakeTime now, Duration elapsed) {
  now_ = now;
  if (watcher_) watcher_->run_on(now);
  clocks.run_on(elapsed);
}

// Hosts that get the cluster's time no longer tell their clocks, and that time serves instead.
void OutageMonitor::on_frames() {
  had_frames_ = true;
  watcher_.reset();
  clocks.forget_hosts();
}

void OutageMonitor::on_stall(Duration period, bool new_cluster) {
  if (!watcher_) watcher_.emplace(now_, period, new_cluster);
}

void OutageMonitor::on_peers_witness() {
  if (watcher_) watcher_->on_peers_witness();
}

std::optional<Watch> OutageMonitor::watch() const {
  if (!watcher_) return std::nullopt;
  Watch watch = watcher_->watch(now_, instant);
  watch.keeps_time = own_time.readable;
  watch.had_frames = had_frames_;
  // A process that began in this outage has heard no more than its watch has.
  if (had_frames_ && !watch.once_read) watch.once_read = silent_reader;
  return watch;
}

std::optional<ClusterTime> OutageMonitor::wall_bound(const WallEstimate& stored,
                                                     const Era& of_floor, bool has_frame) const {
  auto span = stored.at(of_floor.id > own_time.era.id ? of_floor : own_time.era, wall);
  if (!has_frame && of_floor.id == 0) span = Span{ClusterTime{wall}, ClusterTime{wall}};
  const bool dated = span && WallEstimate::dated(span->latest.time_since_epoch());
  return dated ? std::optional{span->latest} : std::nullopt;
}

}  // namespace sc

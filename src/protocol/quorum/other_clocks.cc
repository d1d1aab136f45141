#include "protocol/quorum/other_clocks.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "common/base/random.h"
#include "common/base/vectors.h"

namespace sc {
namespace {

constexpr Duration kSilentAfter = 1min;

bool is_a_date(Duration wall) { return wall != 0ns && WallEstimate::dated(wall); }

uint32_t digest_of_ip(const Address& address) {
  uint64_t digest = 0;
  for (const uint8_t byte : address.ip) digest = Random(digest + byte)();
  return static_cast<uint32_t>(digest);
}

}  // namespace

bool ClockSample::Reading::is_of_host(const Reading& other) const {
  return address == other.address || (machine != 0 && machine == other.machine);
}

bool ClockSample::Reading::supersedes(const Reading& other) const {
  // The furthest clock speaks for the machines at one address. One that has fallen silent beside
  // another may be that one before a reboot.
  if (machine != other.machine)
    return std::pair{age < kSilentAfter, wall} > std::pair{other.age < kSilentAfter, other.wall};
  // A copy of a reading stands still on the network, and in a pause.
  return std::tie(hearings, wall) > std::tie(other.hearings, other.wall);
}

void ClockSample::add_host(const Reading& host) {
  const auto same = [&](const Reading& old) { return old.is_of_host(host); };
  const auto known = std::ranges::find_if(hosts_, same);
  if (known != hosts_.end() && !host.supersedes(*known)) return;
  std::erase_if(hosts_, same);
  hosts_.insert(std::ranges::upper_bound(hosts_, host.address, {}, &Reading::address), host);
  if (hosts_.size() > kMostHosts) hosts_.pop_back();
}

void ClockSample::hear_host(const Address& from, uint64_t machine, Duration wall,
                            const LastEra& last) {
  if (!is_a_date(wall)) return;
  Reading host{digest_of_ip(from), machine != 0 ? static_cast<uint32_t>(Random(machine)()) : 0, 1,
               wall};
  host.last = last;
  for (const Reading& old : hosts_) {
    if (old.is_of_host(host)) host.hearings = std::max(host.hearings, old.hearings + 1);
  }
  add_host(host);
}

void ClockSample::hear_operator(Duration wall, Word word) {
  if (word == Word::hosts_right || (!ends_old_spans(word) && wall < operators_.wall)) return;
  if (is_a_date(wall) && std::exchange(operator_said_, wall) != wall)
    operators_ = {.hearings = operators_.hearings + 1, .wall = wall};
}

void ClockSample::merge(const ClockSample& other) {
  for (const Reading& host : other.hosts_) add_host(host);
  if (other.operators_.supersedes(operators_)) operators_ = other.operators_;
}

void ClockSample::run_on(Duration elapsed) {
  const auto run = [&](Reading& reading) {
    if (!is_a_date(reading.wall) || !is_a_date(reading.wall + elapsed)) return;
    reading.wall += elapsed;
    reading.age = std::min(reading.age + elapsed, kSilentAfter);
  };
  std::ranges::for_each(hosts_, run);
  run(operators_);
}

OtherClocks ClockSample::clocks(uint64_t known_era) const {
  std::vector<Duration> walls = mapped(hosts_, &Reading::wall);
  std::ranges::sort(walls, std::greater{});
  OtherClocks clocks{ClusterTime{operators_.wall}};
  if (!walls.empty())
    clocks.usual = std::max(clocks.usual, ClusterTime{walls[(walls.size() - 1) / 2]});
  if (walls.size() >= kEnoughHosts)
    clocks.agreed = ClusterTime{walls[std::max(walls.size() / 2, kEnoughHosts - 1)]};
  std::vector<Duration> times;
  for (const Reading& host : hosts_) {
    if (host.last.id > known_era && is_a_date(host.wall + host.last.lead))
      times.push_back(host.wall + host.last.lead);
  }
  std::ranges::sort(times, std::greater{});
  if (times.size() >= 2) clocks.missed = ClusterTime{times[times.size() / 2]};
  // Of any era, since one that began on old disks may have a lower number than an earlier one.
  std::vector<ClusterTime> bases;
  for (const Reading& host : hosts_) {
    if (is_a_date(host.last.basis.time_since_epoch())) bases.push_back(host.last.basis);
  }
  std::ranges::sort(bases, std::greater{});
  if (!bases.empty()) clocks.stored_by_any = bases[0];
  if (bases.size() >= 2) clocks.stored = bases[1];
  return clocks;
}

}  // namespace sc

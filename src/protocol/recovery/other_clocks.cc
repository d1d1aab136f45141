#include "protocol/recovery/other_clocks.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "common/base/vectors.h"
#include "common/wire/codec.h"

namespace sc {
namespace {

// A host that nobody has heard for so long may have been mended or replaced.
constexpr Duration kHostSilentAfter = 1min;

bool is_a_date(Duration wall) { return wall != 0ns && WallEstimate::dated(wall); }

}  // namespace

bool ClockSample::Reading::supersedes(const Reading& other) const {
  // The furthest clock speaks for the machines at one address. One that has fallen silent beside
  // another may be that one before a reboot.
  if (host.machine != other.host.machine)
    return std::pair{age < kHostSilentAfter, wall} >
           std::pair{other.age < kHostSilentAfter, other.wall};
  // A copy of a reading stands still on the network, and in a pause.
  return std::tie(hearings, wall) > std::tie(other.hearings, other.wall);
}

void ClockSample::keep(std::vector<Reading>& list, const Reading& reading, size_t most, auto rank) {
  const auto same = [&](const Reading& old) { return old.host.is_host(reading.host); };
  const auto known = std::ranges::find_if(list, same);
  if (known != list.end() && !reading.supersedes(*known)) return;
  std::erase_if(list, same);
  const auto address = [](const Reading& one) { return one.host.address; };
  list.insert(std::ranges::upper_bound(list, reading.host.address, {}, address), reading);
  if (list.size() > most) list.erase(std::ranges::max_element(list, {}, rank));
}

// A clock that has been set back leaves the list, while other servers may still pass its old
// reading around. Nothing renews that, so it gives way once it is as old as that of a silent host.
void ClockSample::add_if_far(const Reading& reading) {
  keep(extremes_.clocks, reading, kManyHosts,
       [](const Reading& one) { return std::pair{one.age >= kHostSilentAfter, -one.corrected()}; });
}

void ClockSample::add_host(const Reading& reading, const Address& from) {
  keep(hosts_, reading, kMostHosts, [](const Reading& one) { return one.host.address; });
  add_if_far(reading);
  extremes_.frames.hear(reading.host, reading.last, from);
}

void ClockSample::hear_host(const Address& from, uint64_t machine, Duration wall,
                            const LastEra& last) {
  if (!is_a_date(wall)) return;
  Reading reading{.host = HostName::of(from, machine), .hearings = 1, .wall = wall, .last = last};
  for (const auto* list : {&hosts_, &extremes_.clocks}) {
    for (const Reading& old : *list) {
      if (old.host.is_host(reading.host))
        reading.hearings = std::max(reading.hearings, old.hearings + 1);
    }
  }
  add_host(reading, from);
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

Bytes ClockSample::extremes() const { return encode(extremes_); }

void ClockSample::merge_extremes(ByteView bytes) {
  const Extremes other = decode<Extremes>(bytes).value_or(Extremes{});
  for (const Reading& reading : other.clocks) add_if_far(reading);
  extremes_.frames.merge(other.frames);
}

void ClockSample::forget_hosts() {
  hosts_.clear();
  extremes_ = {};
}

void ClockSample::run_on(Duration elapsed) {
  const auto run = [&](Reading& reading) {
    if (!is_a_date(reading.wall) || !is_a_date(reading.wall + elapsed)) return;
    reading.wall += elapsed;
    reading.age = std::min(reading.age + elapsed, kHostSilentAfter);
  };
  std::ranges::for_each(hosts_, run);
  std::ranges::for_each(extremes_.clocks, run);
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
  if (extremes_.clocks.size() == kManyHosts) {
    clocks.reached_by_many =
        ClusterTime{std::ranges::min(extremes_.clocks, {}, &Reading::corrected).corrected()};
  }
  clocks.stored = extremes_.frames.newest();
  return clocks;
}

}  // namespace sc

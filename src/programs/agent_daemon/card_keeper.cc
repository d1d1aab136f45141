#include "programs/agent_daemon/card_keeper.h"

#include <unistd.h>

#include "common/base/version.h"
#include "platform/os/entropy.h"

namespace sc {
namespace {

// Without a sync. A lost packet or two is no trouble.
constexpr uint64_t kPatientRounds = 8;

std::string machine_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

}  // namespace

CardKeeper::CardKeeper(const AgentConfig& config)
    : card_{.name = (config.name.empty() ? machine_name() : config.name).substr(0, kLongestName),
            .site = config.site,
            .version = std::string(version().substr(0, HostCard::kLongestVersion)),
            .run = static_cast<uint16_t>(1 + random_u64() % UINT16_MAX)} {
  // Machines may share a name, and agents a machine. Were two taken for one, the live one would
  // hide the other's death.
  card_.id = id_of(fmt::format("{}\n{}\n{}", card_.name, config.page.native(),
                               read_file("/etc/machine-id").value_or("")));
}

const HostCard* CardKeeper::update(const AgentReport& report, const Published& page,
                                   const HostKeys& keys, bool doubtful) {
  const AgentCounts& counts = report.counts;
  if (std::exchange(syncs_, counts.syncs) != counts.syncs) synced_in_round_ = counts.rounds;
  const bool in_touch = counts.rounds < synced_in_round_ + kPatientRounds;
  if (counts.syncs == 0 && in_touch) return nullptr;

  bool changed = !std::exchange(issued_, true);
  const auto set = [&]<class T>(T& field, T value) {
    changed |= std::exchange(field, value) != value;
  };
  set(card_.newest_key, KeyStage::of(keys.ring).newest);
  set(card_.poll_ms,
      static_cast<uint32_t>(std::chrono::ceil<std::chrono::seconds>(report.poll) / 1ms));
  // A request shows how wide each span is, but not which scopes lack one.
  const bool lacking = page.times.cluster().estimate &&
                       std::ranges::any_of(page.times.all, [](const HeldTime& time) {
                         return time.id != 0 && !time.estimate;
                       });
  set(card_.syncing, in_touch && !report.unknown_site && !lacking);
  set(card_.wide, std::ranges::any_of(kScopes, [&](Scope scope) {
        return report.width[scope].total() >= report.expected_in(scope);
      }));
  set(card_.doubtful, doubtful);
  set(card_.bad_oscillator, report.oscillator.out_of_bound);
  return changed ? &card_ : nullptr;
}

}  // namespace sc

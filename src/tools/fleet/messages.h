#pragma once

// What an administrator asks a server about hosts, on its control port. Each request and each reply
// is one datagram, and every request is safe to repeat. See docs/internals/formats.md.

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "common/wire/codec.h"
#include "protocol/sync/card.h"

namespace sc {

// The gravest first, but for the last two. Widths and refusals are of any scope that the host has.
enum class Trouble : uint8_t {
  silent,          // no card for too long: its agent is dead or cut off
  refusing,        // it holds no span that may be read
  wide,            // not known to be under the promised half-width
  not_syncing,     // its agent runs, but isn't given the time, or has a site that nobody knows
  doubtful,        // its clocks have lately jumped
  old_key,         // a step behind in a rotation
  old_version,     // older than a server
  duplicate,       // several agents have used its id at once, so one may hide another's death
  bad_oscillator,  // it is outside `oscillator_ppm`
};

inline constexpr std::array<std::string_view, 9> kTroubleNames{
    "silent",  "refusing",    "wide",      "not_syncing",   "doubtful",
    "old_key", "old_version", "duplicate", "bad_oscillator"};

class Troubles {
 public:
  Troubles() = default;
  constexpr Troubles(std::initializer_list<Trouble> all) {
    for (const Trouble trouble : all) add(trouble);
  }

  constexpr void add(Trouble trouble, bool holds = true) { bits_ |= holds ? bit(trouble) : 0U; }
  void take(Troubles from, Troubles which) { bits_ |= from.bits_ & which.bits_; }
  bool has(Trouble trouble) const { return (bits_ & bit(trouble)) != 0; }
  bool any() const { return bits_ != 0; }
  // Whether the host's applications suffer now, or may do so unseen.
  bool acute() const {
    return (bits_ & (bit(Trouble::doubtful) - 1)) != 0 || has(Trouble::duplicate);
  }
  // These last until the host expires, or an operator has it forgotten.
  bool forgettable() const { return has(Trouble::silent) || has(Trouble::duplicate); }
  // The gravest first.
  std::vector<std::string_view> names() const {
    std::vector<std::string_view> names;
    for (size_t n = 0; n < kTroubleNames.size(); ++n) {
      if (has(static_cast<Trouble>(n))) names.push_back(kTroubleNames.at(n));
    }
    return names;
  }

  bool operator==(const Troubles&) const = default;
  void fields(auto& visit) { visit(bits_); }

 private:
  static constexpr uint32_t bit(Trouble trouble) { return 1U << static_cast<unsigned>(trouble); }

  uint32_t bits_ = 0;
};

// What one server makes of one host.
struct HostVerdict {
  Duration age{};  // of its last card
  Troubles troubles;

  void fields(auto& visit) { visit(age, troubles); }
};

struct HostRecord {
  Sighting last;
  HostVerdict verdict;

  // Its agent said goodbye, which is no trouble.
  bool has_left() const { return last.card.leaving; }
  bool forgettable() const { return has_left() || verdict.troubles.forgettable(); }

  void fields(auto& visit) {
    visit(last.card, last.site, last.key, last.half_width, last.from, verdict, later(last.rate));
  }
};

// Lists the hosts whose ids lie from `first` to `last`. Answered with a `HostPage`.
struct AskHosts {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
  bool all = false;  // and not only those in trouble

  void fields(auto& visit) { visit(first, last, all, later()); }
};

struct HostPage {
  std::vector<HostRecord> hosts;
  std::optional<uint64_t> next;  // where to go on, unless the range is done

  void fields(auto& visit) { visit(hosts, next, later()); }
};

inline constexpr size_t kMostAskedHosts = 64;
// An answer for more has no room for goodbyes. Commands of 0.6.0 ask for more, and read none.
inline constexpr size_t kUsualAskedHosts = 48;

// Answered with `Verdicts`, in the same order.
struct AskVerdicts {
  static constexpr uint64_t kTicketWanted = 1;

  std::vector<uint64_t> hosts;
  bool forget = false;  // drop those that are forgettable. The answer is from before that
  // From a recent answer of this server, to show that this is no replay.
  uint64_t ticket = 0;
  bool retire = false;  // an operator has them forgotten, so remember that for servers that miss it

  void fields(auto& visit) { visit(hosts, forget, later(ticket, retire)); }
  bool valid() const { return hosts.size() <= kMostAskedHosts; }
  // Tickets count nanoseconds. In their life, no host can come back and fall silent again.
  bool is_valid_at(uint64_t newest_ticket) const {
    constexpr uint64_t kLife = Duration{10s}.count();
    return ticket != 0 && newest_ticket - ticket <= kLife;
  }
};

struct Verdicts {
  struct Retired {
    uint8_t index = 0;  // among the hosts that were asked for
    Duration ago{};

    void fields(auto& visit) { visit(index, ago); }
  };

  struct Goodbye {
    uint8_t index = 0;  // likewise
    uint16_t run = 0;   // of the agent that said it

    void fields(auto& visit) { visit(index, run); }
  };

  std::vector<std::optional<HostVerdict>> hosts;  // absent: not known here
  uint64_t ticket = 0;                            // 0 for a read-only key, which can forget nothing
  std::vector<Retired> retired;                   // of those that have no verdict
  std::vector<Goodbye> goodbyes;

  void fields(auto& visit) { visit(hosts, later(ticket, retired, goodbyes)); }
};

// Answered with `Spreads`.
struct AskSpreads {
  // For the sites with the lowest ids from this one on, and not those with the most hosts.
  std::optional<SiteId> first;

  void fields(auto& visit) { visit(later(first)); }
};

// The half-widths of those hosts of one site that hold a span, and that a server has lately heard.
// They are in microseconds, rounded up.
struct Spread {
  static constexpr std::array kQuantiles{0.5, 0.9, 0.99, 1.0};

  SiteId site = 0;
  uint32_t hosts = 0;
  std::array<uint32_t, kQuantiles.size()> half_width_us{};

  // Hosts tell several servers, so what those say can't be added up.
  void widen_to(const Spread& other) {
    hosts = std::max(hosts, other.hosts);
    std::ranges::transform(half_width_us, other.half_width_us, half_width_us.begin(),
                           std::ranges::max);
  }

  bool operator==(const Spread&) const = default;
  void fields(auto& visit) { visit(site, hosts, half_width_us); }
};

inline constexpr size_t kMostSpreads = 31;  // so many fit a datagram

// The range of many oscillators' rates against one clock.
struct FleetRates {
  // One machine that has just started would otherwise hide what is known of the rest.
  static constexpr double kMostUncertaintyPpm = 5;

  PpmRange range;
  bool incomplete = false;  // some are left out

  static bool counts(const PpmRange& rate) {
    return rate.measured() && rate.uncertainty() <= kMostUncertaintyPpm;
  }

  bool operator==(const FleetRates&) const = default;
  void fields(auto& visit) { visit(range, incomplete); }
};

struct Spreads {
  std::vector<Spread> sites;  // with kMostSpreads, there may be more
  bool full = false;          // the server has lately turned hosts away, for want of room
  // For how long every host that asked the server has been sure to be listed. It is negative just
  // after a restart.
  std::optional<Duration> listening;
  uint64_t missing = 0;  // one of the hosts whose recent card names a `missed` server; 0: none
  FleetRates rates;      // of its hosts, against its own oscillator

  void fields(auto& visit) { visit(sites, full, later(listening, missing, rates)); }
};

struct FleetRequest {
  uint64_t nonce = 0;   // the reply repeats it
  ServerId server = 0;  // no other answers, since sites may reuse private addresses
  std::variant<AskHosts, AskVerdicts, AskSpreads> ask;

  void fields(auto& visit) { visit(nonce, server, ask, later()); }
};

struct FleetReply {
  uint64_t nonce = 0;
  std::variant<HostPage, Verdicts, Spreads> answer;  // in the order of the requests

  void fields(auto& visit) { visit(nonce, answer, later()); }
};

}  // namespace sc

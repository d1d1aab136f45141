#pragma once

// What servers say to each other about time. The quorum carries these.

#include <optional>
#include <variant>
#include <vector>

#include "cluster/status.h"
#include "steering/evidence.h"
#include "time/exchange.h"

namespace sc {

struct Poll {
  uint64_t nonce = 0;
  OscillatorId accused = 0;  // the receiver's oscillator, if it disagrees with the sender's
  ClusterTime wall;

  void fields(auto& visit) { visit(nonce, accused, wall); }
  bool valid() const { return plausible(wall); }
};

struct PollReply {
  uint64_t nonce = 0;
  OscillatorId oscillator = 0;
  LocalTime received;
  LocalTime replied;
  LocalTime vouched;  // up to here, the oscillator is known to have run true
  Era era;
  std::optional<Answer> answer;
  WidthParts parts;
  Slip slip;
  bool deserted = false;  // it lately heard no site peer, and so vouched for itself

  void fields(auto& visit) {
    visit(nonce, oscillator, received, replied, vouched, era, answer, parts, slip, deserted);
  }
  bool valid() const {
    return plausible(received) && plausible(replied) &&
           (!answer || (plausible(answer->earliest_at_reply) &&
                        plausible(answer->latest_at_receipt) && plausible(answer->basis)));
  }
};

// From the steerer to each anchor, once a frame.
struct Probe {
  uint64_t nonce = 0;
  std::vector<ServerId> anchors;
  std::optional<Pin> pin;  // the last notice again, in case it was lost
  OscillatorId doubted =
      0;  // the receiver's oscillator, if its last report contradicted the others

  void fields(auto& visit) { visit(nonce, anchors, pin, doubted); }
  bool valid() const { return anchors.size() <= kMostAnchors; }
};

inline constexpr Duration kShakenFor = 3s;

struct ProbeReply {
  uint64_t nonce = 0;
  bool shaken = false;  // its clocks misbehaved lately, so another anchor would be better
  bool deserted = false;
  Era era;
  Report report;

  void fields(auto& visit) { visit(nonce, shaken, deserted, era, report); }
};

using TimeMessage = std::variant<Poll, PollReply, Probe, ProbeReply, Pin>;

// One batch of work from the parts of a server that keep and steer time.
struct Mail {
  struct Letter {
    ServerId to = 0;
    TimeMessage message;
  };
  std::vector<Letter> letters;
  std::vector<Event> events;

  void notice(std::string text) { events.push_back({.text = std::move(text)}); }
  void alarm(std::string text) {
    events.push_back({.kind = Event::Kind::alarm, .text = std::move(text)});
  }
};

}  // namespace sc

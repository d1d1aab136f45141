#pragma once

// The merger's rules, with no sockets, threads or clock.
//
// The stream is final up to the frontier, which follows the lowest watermark of the writers that
// have joined. No event is late, because only those above the frontier are accepted. None is lost
// or repeated, because a writer's events are accepted in one session at a time, with no gap, and
// each session begins by telling it their count.

#include <algorithm>
#include <map>
#include <unordered_map>

#include "link.h"

namespace stream {

struct Event {
  spanclk::Id id;
  uint64_t payload = 0;
};

class Merger {
  struct Member {
    uint64_t session = 0;  // 0 while it is fenced
    uint64_t accepted = 0;
    spanclk::Time mark;
    Steady::time_point rose;  // when `mark` last did
  };

 public:
  // What it keeps for each connection.
  struct Session {
    Member* member = nullptr;
    uint64_t number = 0;
    Steady::time_point acked;
  };

  // A writer whose watermark stands still for `patience` is fenced.
  Merger(uint64_t scope, Steady::duration patience) : scope_(scope), patience_(patience) {}

  // Gives the reply, if there is one.
  std::optional<Message> hear(Session& session, const Message& message, Steady::time_point now) {
    if (message.kind == Kind::hello) return join(session, message, now);
    if (session.member == nullptr) return std::nullopt;
    Member& member = *session.member;
    if (member.session != session.number || !accepts(message)) {
      session.member = nullptr;
      return Message{Kind::fenced};
    }
    if (message.kind == Kind::event) {
      held_[slice_of(message.id.time)].push_back({message.id, message.value});
      ++member.accepted;
      ++held_count_;
      return std::nullopt;
    }
    if (message.id.time > member.mark) {
      member.mark = message.id.time;
      member.rose = now;
    }
    if (now - session.acked < kAckEvery) return std::nullopt;
    session.acked = now;
    return Message{Kind::ack, {}, member.accepted};
  }

  // Takes out the events that have become final, unsorted. `past` is any time that is certainly
  // past, which lets the last events out when no writer is left.
  std::vector<Event> release(spanclk::Time past, Steady::time_point now) {
    std::erase_if(joined_, [&](Member* member) {
      if (now - member->rose > patience_) member->session = 0;
      return member->session == 0;
    });
    for (const Member* member : joined_) past = std::min(past, member->mark);
    frontier_ = std::max(frontier_, past);

    std::vector<Event> out;
    for (auto slice = held_.begin(); slice != held_.end() && slice->first <= slice_of(frontier_);) {
      std::erase_if(slice->second, [&](const Event& event) {
        if (event.id.time > frontier_) return false;
        out.push_back(event);
        return true;
      });
      slice = slice->second.empty() ? held_.erase(slice) : std::next(slice);
    }
    held_count_ -= out.size();
    return out;
  }

 private:
  // An acknowledgement for each watermark would double the packets.
  static constexpr auto kAckEvery = 5ms;
  // If nobody takes the stream, writers are refused before memory runs out.
  static constexpr size_t kMostHeld = 1 << 22;
  static constexpr int kUniqueBits = 54;

  static int64_t slice_of(spanclk::Time time) { return time.time_since_epoch() / 250us; }

  bool accepts(const Message& message) const {
    if (message.kind != Kind::event) return message.kind == Kind::mark;
    return message.id.time > frontier_ && message.id.unique >> kUniqueBits == 0 &&
           held_count_ < kMostHeld;
  }

  Message join(Session& session, const Message& hello, Steady::time_point now) {
    if (hello.id.unique != scope_) return {Kind::unrelated};
    Member& member = members_[hello.value];
    if (member.session == 0) {
      joined_.push_back(&member);
      member.rose = now;  // only here, or repeated hellos could hold the frontier for good
    }
    member.session = ++sessions_;  // which fences its old connection
    session = {&member, member.session, now};
    return {Kind::welcome, {}, member.accepted};
  }

  uint64_t scope_;
  Steady::duration patience_;
  std::unordered_map<uint64_t, Member> members_;
  std::vector<Member*> joined_;
  uint64_t sessions_ = 0;
  spanclk::Time frontier_;
  std::map<int64_t, std::vector<Event>> held_;
  size_t held_count_ = 0;
};

}  // namespace stream

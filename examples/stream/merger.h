#pragma once

// The merger's rules, with no sockets, threads or clock.
//
// The stream is final up to the frontier, which follows the lowest watermark of the writers that
// have joined. No event is late, because only those above the last that was released are accepted.
// None is lost or repeated, because a writer's events are accepted in one session at a time, with
// no gap, and each session begins by telling it their count.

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
    spanclk::Time joined_at;  // it holds the frontier no lower than this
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
    past_ = past;
    spanclk::Time frontier = past;
    for (Member* member : joined_) {
      member->joined_at = std::min(member->joined_at, past);  // this host's clocks may have jumped
      frontier = std::min(frontier, std::max(member->mark, member->joined_at));
    }
    return release_up_to(std::max(frontier, past - kWidestSpan - patience_));
  }

  // Once it will hear nothing more, all events are final.
  std::vector<Event> release_all() { return release_up_to(spanclk::Time::max()); }

 private:
  // An acknowledgement for each watermark would double the packets.
  static constexpr auto kAckEvery = 5ms;
  // If nobody takes the stream, writers are refused before memory runs out.
  static constexpr size_t kMostHeld = 1 << 22;
  static constexpr int kUniqueBits = 54;
  // A sound watermark lags by no more than this, and its way here.
  static constexpr auto kWidestSpan = 500ms;

  static int64_t slice_of(spanclk::Time time) { return time.time_since_epoch() / 250us; }

  std::vector<Event> release_up_to(spanclk::Time frontier) {
    std::vector<Event> out;
    for (auto slice = held_.begin(); slice != held_.end() && slice->first <= slice_of(frontier);) {
      std::erase_if(slice->second, [&](const Event& event) {
        if (event.id.time > frontier) return false;
        released_ = std::max(released_, event.id.time);
        out.push_back(event);
        return true;
      });
      slice = slice->second.empty() ? held_.erase(slice) : std::next(slice);
    }
    held_count_ -= out.size();
    return out;
  }

  bool accepts(const Message& message) const {
    if (message.kind != Kind::event) return message.kind == Kind::mark;
    return message.id.time > released_ && message.id.unique >> kUniqueBits == 0 &&
           held_count_ < kMostHeld;
  }

  Message join(Session& session, const Message& hello, Steady::time_point now) {
    if (hello.id.unique != scope_) return {Kind::unrelated};
    Member& member = members_[hello.value];
    if (member.session == 0) {
      joined_.push_back(&member);
      member.rose = now;  // only here, or repeated hellos could hold the frontier for good
      member.joined_at = past_;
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
  spanclk::Time past_;      // at the last release
  spanclk::Time released_;  // the highest time in the stream so far
  std::map<int64_t, std::vector<Event>> held_;
  size_t held_count_ = 0;
};

}  // namespace stream

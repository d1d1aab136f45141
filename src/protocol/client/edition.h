#pragma once

// Which directory a host is working from, and when it should take another.

#include "protocol/sync/messages.h"

namespace sc {

struct Edition {
  SiteId site = 0;  // 0: it has none
  uint64_t roster_version = 0;
  uint64_t changes = 0;  // that its server held
  uint32_t anchors = 0;
  uint32_t site_servers = 0;
  size_t sources_needed = 2;

  static Edition of(const HostReply& reply, const Directory& directory) {
    return {directory.site,    reply.roster_version,   reply.changes.held,
            directory.anchors, directory.site_servers, directory.sources_needed()};
  }
  bool precedes_roster_of(const HostReply& reply) const {
    return reply.changes.saved > changes || reply.roster_version > roster_version;
  }
  // `reply` is from a server of `site`, which has a newer directory to give.
  bool outdated_by(const HostReply& reply) const {
    return precedes_roster_of(reply) || (reply.roster_version == roster_version &&
                                         reply.anchors != anchors && reply.anchors != 0);
  }
  // A stray's version may be the higher, but it lacks a saved change. While the servers listed are
  // `failing`, any that gives time will do: one that gives none may be removed, with an old roster.
  // Once they are `silent`, so will one that needs the host's time and lacks no change, since its
  // roster can differ only in addresses.
  bool yields_to(const HostReply& reply, bool failing, bool silent) const {
    const bool needs_time =
        reply.offer == Offer::no_time && reply.wants_handback && reply.changes.held >= changes;
    return reply.changes.saved > changes || reply.roster_version >= roster_version ||
           (failing && reply.offer == Offer::time) || (silent && needs_time);
  }
};

}  // namespace sc

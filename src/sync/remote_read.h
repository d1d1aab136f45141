#pragma once

// A read that asks the servers each time, and so rests on no clock of this machine. The span
// contains cluster time at some instant between `start` and the last reply, even if one server is
// wrong. One object serves many reads in turn, and remembers the servers between them.

#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "sync/messages.h"
#include "wire/datagram.h"

namespace sc {

struct ScopedSpan {
  ScopeId id = 0;            // 0: the site has no scope of this kind
  std::optional<Span> span;  // absent: too few of the servers that answered have time in it
};

struct RemoteSpan {
  Span span;  // the cluster's, with kReadMargin; the caller refuses it past era.refuse
  Era era;
  bool unmasked = false;  // only one server runs in the site
  PerScope<ScopedSpan> scopes;
};

class RemoteRead {
 public:
  RemoteRead(HostKeys keys, SiteId site, std::vector<Address> seeds);

  // Begins a read, and abandons any earlier one. `entropy` must be fresh each time, after a fork
  // too.
  void start(uint64_t entropy, std::vector<Outgoing>& out);
  void on_packet(ByteView packet, std::vector<Outgoing>& out);
  // Call when the read has gone on for `patience()` since `start` or the last such call. Timing
  // affects only how soon a read ends.
  void on_silence(std::vector<Outgoing>& out);
  Duration patience() const;

  // Present once the read has ended.
  const std::optional<RemoteSpan>& result() const { return result_; }
  // What stands in the way, for a caller that gives up.
  const char* obstacle() const;

 private:
  struct Source {
    ListedServer server;
    uint64_t nonce = 0;  // 0: not asked in this read
    bool answered = false;
    std::optional<Span> told;
    PerScope<ScopeAnswer> times;
  };

  void search(std::vector<Outgoing>& out);
  void adopt(const HostReply& reply, const Directory& directory, std::vector<Outgoing>& out);
  void ask(size_t most, std::vector<Outgoing>& out);
  void hear(Source& source, const HostReply& reply);
  void conclude(bool patience_over);
  Outgoing request(const Address& to, uint64_t nonce, Listing listing) const;

  HostKeys keys_;
  SiteId site_;
  std::vector<Address> seeds_;
  std::vector<Address> contacts_;
  std::vector<Source> sources_;
  std::vector<Address> home_;  // of the own site; each read that goes elsewhere probes one
  SiteId listed_site_ = 0;     // that of `sources_`
  PerScope<ScopeId> scopes_;
  size_t site_servers_ = 0;
  uint64_t roster_version_ = 0;
  bool stale_ = false;  // a server has a newer roster
  Random random_{0};
  uint64_t search_nonce_ = 0;
  uint32_t silences_ = 0;
  bool heard_ = false;
  Era era_;
  std::optional<RemoteSpan> result_;
};

}  // namespace sc

#pragma once

// A read that asks the servers each time, and so rests on no clock of this machine. The span
// contains the scope's time at some instant between `start` and the last reply, even if one server
// is wrong. One object serves many reads in turn, and remembers the servers between them.

#include <string>
#include <vector>

#include "sync/edition.h"
#include "sync/trust.h"
#include "wire/datagram.h"

namespace sc {

struct RemoteSpan {
  Span span;  // with kReadMargin; the caller refuses it past era.refuse
  Era era;
  bool unmasked = false;  // only one server runs in the site
  Scope scope = Scope::cluster;
  ScopeId scope_id = 0;
};

class RemoteRead {
 public:
  // `scope` is "cluster", "site", or the name of the site's region.
  RemoteRead(HostKeys keys, SiteId site, std::vector<Address> seeds, std::string scope = "cluster");

  // Of the same cluster.
  void set_keys(HostKeys keys) { keys_ = std::move(keys); }

  // Begins a read, and abandons any earlier one. `entropy` must be fresh each time, after a fork
  // too. `now` is on any clock of the caller's, and only spaces out what is done now and then.
  void start(uint64_t entropy, LocalTime now, std::vector<Outgoing>& out);
  void on_packet(ByteView packet, std::vector<Outgoing>& out);
  // Call when the read has gone on for `patience()` since `start` or the last such call. Timing
  // affects only how soon a read ends.
  void on_silence(std::vector<Outgoing>& out);
  Duration patience() const;

  // Present once the read has ended.
  const std::optional<RemoteSpan>& result() const { return result_; }
  // The servers have said, in this read, that the site is in no such scope.
  bool lacks_scope() const { return listed_ && trust_.ready() && scope_id_ == 0; }
  // What stands in the way, for a caller that gives up.
  const char* obstacle() const;

 private:
  struct Source {
    ListedServer server;
    uint64_t nonce = 0;  // 0: not asked in this read
    bool answered = false;
    bool accompanied = false;
    std::optional<Span> told;
  };

  void search(std::vector<Outgoing>& out);
  void ask_strangers(std::vector<Outgoing>& out);
  void adopt(const HostReply& reply, const Directory& directory, std::vector<Outgoing>& out);
  void ask(size_t most, std::vector<Outgoing>& out);
  void conclude(bool patience_over);
  Outgoing request(const Inquiry& inquiry) const;

  HostKeys keys_;
  SiteId site_;
  std::vector<Address> seeds_;
  std::string scope_name_;
  Scope scope_;
  ScopeId scope_id_ = 0;  // 0: the site is in no such scope, or no server has said yet
  Trust trust_;
  std::vector<Address> contacts_;
  std::vector<Source> sources_;
  std::vector<Address> home_;  // of the own site; each read that goes elsewhere probes one
  Edition edition_;            // of the directory that `sources_` came from
  bool stale_ = false;         // a server has a newer one
  bool was_alone_ = false;     // the last read rested on one server
  LocalTime seeds_asked_;      // all of them, while reads did
  // The present read.
  Random random_{0};
  LocalTime now_;
  uint64_t search_nonce_ = 0;
  uint32_t silences_ = 0;
  bool heard_ = false;
  bool listed_ = false;  // a directory has come
  std::optional<RemoteSpan> result_;
};

}  // namespace sc

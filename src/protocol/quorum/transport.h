#pragma once

// Addressing, authentication and relaying of messages between servers. A message may be lost, late
// or repeated, but it can't be forged or altered. It takes at most one relay.

#include <map>
#include <optional>
#include <vector>

#include "protocol/quorum/messages.h"
#include "protocol/quorum/store.h"

namespace sc::quorum {

// Where a message came from, and so the way back.
struct Sender {
  ServerId server = 0;
  ServerId via = 0;
  Address source;  // of the datagram; used for a server that is on no known roster
};

struct ReceivedMessage {
  Sender sender;
  Message message;
};

// A message in its wire form, so that a broadcast encodes it once. If it is too large for one
// datagram, each of several has the message without its payload or body, and a fragment of that.
struct Packed {
  explicit Packed(Message message);
  std::vector<Bytes> datagrams;
};

class Transport {
 public:
  Transport(const ServerSetup& setup, const Store& store);

  void set_keys(const ServerKeys& keys) { keys_ = keys; }
  KeyStage key_stage() const { return KeyStage::of(keys_.server); }
  uint64_t rejected() const { return rejected_; }

  // These give nothing for a packet that is bad, or that was only to be passed on, or that leaves
  // its message incomplete.
  std::optional<ReceivedMessage> open(const Incoming& packet);
  std::optional<ForwardedRequest> open_admin(const Incoming& packet);

  void send(ServerId to, const Packed& message, ServerId via = 0, uint64_t tag = 0);
  // Directly, and also through the relay that `to` was last reached by, if one is in use.
  void send_any(ServerId to, const Packed& message, LocalTime now);
  // To a control port, for servers that are on no known roster. `to` may be 0.
  void send_at(const Address& port, ServerId to, const Packed& message);
  // To the first of each group, which passes it on to the rest. A heartbeat must name it.
  void spread(ByteView payload, const std::vector<std::vector<ServerId>>& groups);
  void reply(const Sender& sender, const Packed& message);
  void reply_admin(const Client& client, const AdminReply& reply);

  void use_relay(ServerId to, ServerId via, LocalTime until) { relays_[to] = {via, until}; }
  void drop_relay(ServerId to) { relays_.erase(to); }
  // 0: none in use.
  ServerId relay(ServerId to, LocalTime now) const;

  struct Redirect {
    Member listed;  // on the roster, when the move was accepted
    Member moved;
  };
  // Uses a member's new addresses until the roster's entry for it changes.
  void redirect(const Member& moved);
  void drop_outdated_redirects();
  const std::map<ServerId, Redirect>& redirects() const { return redirects_; }
  // A member, with the addresses in use for it. Null if it is none.
  const Member* find(ServerId server) const;

  Address port_of(const Member& member) const { return member.address_from(site_).control(); }
  void flush(Actions& out);

 private:
  struct Relay {
    ServerId via = 0;
    LocalTime until;
  };

  const Member* listed(ServerId server) const;
  std::optional<Address> port_of(ServerId server) const;
  std::optional<ReceivedMessage> on_spread(ServerId steerer, const SpreadFragment& spread);
  bool add_payload(ReceivedMessage& heartbeat);
  bool make_whole(ServerId sender, Message& message, const Fragment& fragment);
  void post(const Address& port, const Envelope& envelope, const Packed& message, uint64_t tag = 0);
  void post(const Address& port, const Envelope& envelope, ByteView datagram, uint64_t tag = 0);

  const Store* store_;
  ServerId self_;
  SiteId site_;
  ServerKeys keys_;
  std::map<ServerId, Relay> relays_;
  std::map<ServerId, Redirect> redirects_;
  Reassembly reassembly_;
  std::optional<ReceivedMessage>
      awaiting_;  // the last heartbeat that came before the payload it names
  std::vector<Outgoing> outbox_;
  uint64_t rejected_ = 0;
};

}  // namespace sc::quorum

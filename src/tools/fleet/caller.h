#pragma once

// Many requests to several servers at once, over one socket. It repeats those that get no reply,
// and keeps few enough on their way that no socket's queue overflows.

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "common/wire/keys.h"
#include "tools/fleet/command_socket.h"
#include "tools/fleet/messages.h"

namespace sc {

class FleetCaller {
 public:
  using Ask = decltype(FleetRequest::ask);
  using Answer = decltype(FleetReply::answer);
  // On the caller's own steady clock.
  using Time = std::chrono::steady_clock::time_point;
  // It may ask further.
  using Then = std::function<void(Answer&, Time received)>;

  FleetCaller(std::shared_ptr<CommandSocket> socket, AdminKeys keys,
              const std::vector<Member>& servers, Time deadline, Duration round_trip);

  // `server` is an index into those of the constructor.
  void ask(size_t server, Ask what, Then then);
  // Until each request is answered, or its server is given up.
  void run();

  // Whether it has answered all that it was asked.
  bool answered(size_t server) const { return !servers_[server].given_up; }

 private:
  struct Server {
    ServerId id = 0;
    std::vector<Address> addresses;  // only one, once it has answered there
    Time heard;
    bool given_up = false;
  };
  struct Call {
    size_t server = 0;
    Ask what;
    Then then;
    Time first_sent;
    Time sent;
  };

  void send(uint64_t nonce, Call& call, Time now);
  void repeat_or_give_up(Time now);
  void take(const Received& packet, Time now);

  std::shared_ptr<CommandSocket> socket_;
  AdminKeys keys_;
  std::vector<Server> servers_;
  Time deadline_;
  Duration patience_;
  uint64_t next_nonce_;
  std::deque<Call> unsent_;
  std::map<uint64_t, Call> awaited_;  // by nonce
};

}  // namespace sc

// One shard of a ledger that spans regions. See ../README.md.

#include <iostream>
#include <thread>

#include "session.h"

namespace {

void serve(int fd, shards::Shard& shard, const std::string& name,
           const shards::Addresses& addresses) {
  shards::Lines client(fd);
  shards::Session session(shard, name, addresses);
  try {
    while (true) client.send(session.answer(client.receive()));
  } catch (const std::exception&) {  // the other end has gone
    session.settle();
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const shards::Words words(argv + 1, argv + argc);
  shards::Addresses addresses;
  for (size_t n = 2; n < words.size(); ++n) {
    const size_t equals = words[n].find('=');
    addresses[words[n].substr(0, equals)] = shards::address(words[n].substr(equals + 1));
  }
  if (addresses.empty() || !addresses.contains(words[0])) {
    std::cerr << "usage: shard NAME SCOPE NAME=IP:PORT...\n"
                 "SCOPE is this host's region, or `site`. List every shard, this one too.\n";
    return 2;
  }
  // Threads may use it until the process has ended.
  static auto& shard =
      *new shards::Shard(*new spanclk::Clock, *new spanclk::Clock(nullptr, words[1].c_str()));
  const int listener = tcp::listen_at(addresses.at(words[0]));
  std::cerr << "ready\n";
  while (true) {
    const int client = shards::checked(accept(listener, nullptr, nullptr), "accept");
    std::thread(serve, client, std::ref(shard), words[0], addresses).detach();
  }
} catch (const std::exception& error) {
  std::cerr << "shard: " << error.what() << '\n';
  return 1;
}

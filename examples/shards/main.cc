// One shard of a ledger that spans regions. See ../README.md.

#include <sys/resource.h>

#include <atomic>
#include <iostream>
#include <memory>
#include <thread>

#include "session.h"

namespace {

std::atomic<size_t> connections = 0;

// Each takes a thread, a descriptor, and one more for each shard. None may run short halfway.
size_t most_connections(size_t shards) {
  constexpr rlim_t kMostFiles = 16384;
  constexpr rlim_t kSpareFiles = 16;
  rlimit files{};
  shards::checked(getrlimit(RLIMIT_NOFILE, &files), "getrlimit");
  return (std::clamp(files.rlim_cur, kSpareFiles, kMostFiles) - kSpareFiles) / (1 + shards);
}

void converse(shards::Lines& client, shards::Session session) {
  try {
    while (true) client.send(session.answer(session.next_request(client)));
  } catch (const std::exception&) {  // the other end has gone
    session.settle();
  }
}

// The accounts are only in memory, so no failure of one connection may end the process.
void admit(int listener, size_t most, shards::Shard& shard, const std::string& name,
           const shards::Addresses& addresses) try {
  auto client = std::make_unique<shards::Lines>(
      shards::checked(accept(listener, nullptr, nullptr), "accept"));
  if (connections >= most) {
    client->send("error: too many connections");
    return;
  }
  shards::Session session(shard, name, addresses, *client);
  std::thread([client = std::move(client), session = std::move(session)]() mutable {
    converse(*client, std::move(session));
    client.reset();
    --connections;
  }).detach();
  ++connections;
} catch (const std::exception& error) {
  std::cerr << "shard: a connection is dropped: " << error.what() << '\n';
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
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
  const size_t most = most_connections(addresses.size());
  std::cerr << "ready\n";
  while (true) admit(listener, most, shard, words[0], addresses);
} catch (const std::exception& error) {
  std::cerr << "shard: " << error.what() << '\n';
  return 1;
}

// Prints the final stream: each event's id and payload, in the order of the ids.

#include <iostream>

#include "server.h"

int main(int argc, char** argv) try {
  using namespace stream;
  if (argc != 3) throw std::invalid_argument("usage: stream_merger IP PORT");
  const spanclk::Clock clock;
  Server server(clock, address(argv[1], number<uint16_t>(argv[2])), 100ms, 1);
  std::cerr << "listening on port " << ntohs(server.address().sin_port) << '\n';
  while (std::cout.flush())
    for (const Event& event : server.next())
      std::cout << event.id.text() << ',' << event.payload << '\n';
  throw std::runtime_error("can't write the stream");
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

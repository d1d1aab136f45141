// Prints the final stream: each event's id and payload, in the order of the ids.

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <iostream>

#include "server.h"

namespace {

std::atomic<int> stopped = 0;  // by this signal

// Supervisors may send one signal twice, so a repeat loses nothing. Only a SIGINT after another
// signal gives up the rest of the stream, and only if nobody takes that.
void on_signal(int number) {
  const int before = stopped.exchange(number);
  pollfd output{STDOUT_FILENO, POLLOUT};
  if (number == SIGINT && before != 0 && before != SIGINT && poll(&output, 1, 0) == 0)
    std::_Exit(128 + number);
}

void print(const std::vector<stream::Event>& events) {
  for (const stream::Event& event : events)
    std::cout << event.id.text() << ',' << event.payload << '\n';
  if (!std::cout.flush()) throw std::runtime_error("can't write the stream");
}

}  // namespace

int main(int argc, char** argv) try {
  using namespace stream;
  if (argc != 3) throw std::invalid_argument("usage: stream_merger IP PORT");
  for (const int stop : {SIGINT, SIGTERM, SIGHUP}) {
    const auto before = std::signal(stop, on_signal);
    if (stop == SIGHUP && before == SIG_IGN) std::signal(stop, SIG_IGN);  // under nohup
  }
  const spanclk::Clock clock;
  Server server(clock, address(argv[1], number<uint16_t>(argv[2])), 100ms, 1);
  std::cerr << "listening on port " << ntohs(server.address().sin_port) << '\n';
  while (stopped == 0) print(server.next());
  print(server.finish());
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

// Sends each number on its input to the merger, and prints it once it is acknowledged.

#include <poll.h>

#include <iostream>
#include <thread>

#include "sender.h"

namespace {

// Adds what has come on the input, without waiting. False at its end.
bool read_some(std::string& text) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  if (poll(&input, 1, 0) <= 0) return true;
  std::array<char, 4096> bytes{};
  const int size =
      stream::checked(static_cast<int>(read(input.fd, bytes.data(), bytes.size())), "read");
  text.append(bytes.data(), size);
  if (size == 0 && !text.empty()) text += '\n';
  return size > 0;
}

}  // namespace

int main(int argc, char** argv) try {
  using namespace stream;
  constexpr size_t kMostUnacked = 1 << 14;
  if (argc != 3) throw std::invalid_argument("usage: stream_writer IP PORT < NUMBERS");
  const spanclk::Clock clock;
  Sender sender(clock, address(argv[1], number<uint16_t>(argv[2])));
  std::deque<uint64_t> waiting;
  std::string text;
  for (bool more = true; more || !waiting.empty();
       std::this_thread::sleep_for(Sender::kTickEvery)) {
    if (more && waiting.size() < kMostUnacked) more = read_some(text);
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1))
      sender.append(waiting.emplace_back(number<uint64_t>({text.data(), end})));
    sender.tick();
    for (; waiting.size() > sender.unacked(); waiting.pop_front())
      std::cout << waiting.front() << '\n';
    std::cout.flush();
  }
  std::cerr << sender.stamped_again() << " events were stamped again\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

// Sends each number on its input to the merger, and prints it once it is acknowledged.

#include <poll.h>

#include <iostream>
#include <thread>

#include "sender.h"

namespace {

// Adds the first input that comes within `patience`. False at its end.
bool read_some(std::string& text, spanclk::Duration patience) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  const timespec timeout{.tv_nsec = std::max<int64_t>(patience.count(), 0)};
  if (ppoll(&input, 1, &timeout, nullptr) <= 0) return true;
  std::array<char, 4096> bytes{};
  const int size = tcp::checked(read(input.fd, bytes.data(), bytes.size()), "read");
  text.append(bytes.data(), size);
  if (size == 0 && !text.empty()) text += '\n';
  return size > 0;
}

// Without blanks, a carriage return or a byte order mark.
std::string_view trimmed(std::string_view line) {
  if (line.starts_with("\uFEFF")) line.remove_prefix(3);
  line.remove_prefix(std::min(line.find_first_not_of(" \t\r"), line.size()));
  return line.substr(0, line.find_last_not_of(" \t\r") + 1);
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
  Steady::time_point next_tick = Steady::now();
  for (bool more = true; more || !waiting.empty();) {
    // An event is stamped as it comes. One that waited for a tick would be final a whole tick
    // later.
    if (more && waiting.size() < kMostUnacked)
      more = read_some(text, next_tick - Steady::now());
    else
      std::this_thread::sleep_until(next_tick);
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1))
      if (const std::string_view line = trimmed({text.data(), end}); !line.empty())
        sender.append(waiting.emplace_back(number<uint64_t>(line)));
    if (Steady::now() < next_tick) continue;
    next_tick = Steady::now() + Sender::kTickEvery;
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

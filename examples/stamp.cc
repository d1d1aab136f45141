// Stamps one event, waits until the stamp is past on every host, and prints a ledger line.

#include <iostream>
#include <spanclock/spanclock.hpp>

int main() try {
  const spanclk::Clock clock;
  if (!clock.wait_ready(std::chrono::seconds(10))) throw std::system_error(SPANCLOCK_ERR_TIMEOUT);
  const spanclk::Span span = clock.now();
  clock.wait_past(span.latest);
  std::cout << R"({"earliest_ns": )" << span.earliest.time_since_epoch().count()
            << R"(, "latest_ns": )" << span.latest.time_since_epoch().count() << "}\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

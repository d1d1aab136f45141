#include "platform/os/entropy.h"

#include <sys/random.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>

#include "common/base/check.h"

namespace sc {

void fill_random(std::span<uint8_t> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(getrandom(bytes.data(), bytes.size(), 0));
    check(size > 0, "the kernel gives random bytes");
    bytes = bytes.subspan(size);
  }
}

uint64_t random_u64() {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  fill_random(bytes);
  return std::bit_cast<uint64_t>(bytes);
}

}  // namespace sc

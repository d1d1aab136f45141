#include "common/base/version.h"

#include <cstring>

namespace sc {

std::string_view version() { return SPANCLOCK_VERSION; }

bool is_before(const std::string& version, const char* release) {
  return !version.empty() && strverscmp(version.c_str(), release) < 0;
}

}  // namespace sc

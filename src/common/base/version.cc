#include "common/base/version.h"

namespace sc {

std::string_view version() { return SPANCLOCK_VERSION; }

}  // namespace sc

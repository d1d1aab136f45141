#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace sc {

void check_failed(const char* what, const std::source_location& where) {
  std::fprintf(stderr, "%s:%u: broken invariant: %s\n", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace sc

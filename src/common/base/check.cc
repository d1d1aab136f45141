#include "common/base/check.h"

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

namespace sc {
namespace {

constinit thread_local int throwing_scopes = 0;

}  // namespace

ChecksThrow::ChecksThrow() { ++throwing_scopes; }
ChecksThrow::~ChecksThrow() { --throwing_scopes; }

void check_failed(const char* what, const std::source_location& where) {
  if (throwing_scopes > 0) throw std::logic_error(what);
  std::fprintf(stderr, "%s:%u: broken invariant: %s\n", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace sc

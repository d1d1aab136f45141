#pragma once

#include <memory>
#include <string_view>

#include "tools/ledger/event.h"

namespace sc::ledger {

// The parser may read, and ignores, this many bytes past the end of a line.
inline constexpr size_t kPadding = 64;

class JsonLine {
 public:
  JsonLine();
  ~JsonLine();

  // Null for a blank line.
  Result<const Event*> event(std::string_view line, EventBuilder& builder);

 private:
  struct Parser;
  std::unique_ptr<Parser> parser_;
};

}  // namespace sc::ledger

#pragma once

#include <filesystem>

#include "library/reader/reader.h"

struct spanclock : sc::Reader {  // NOLINT(readability-identifier-naming): the C name
  // Takes spanclock_open_scope's arguments, and opens nothing: each read attaches if it must.
  // The path is absolute, because the process may change directory before then.
  spanclock(const char* page, const char* scope)
      : Reader(std::filesystem::absolute(sc::page_path(page != nullptr ? page : "")),
               scope != nullptr ? scope : "cluster") {}
  explicit spanclock(std::unique_ptr<sc::FakeClock> fake) : Reader(std::move(fake)) {}
};

#pragma once

#include <string>

namespace sc::test {

struct Fetched {
  int status = 0;  // 0: no answer
  std::string body;
};

// `url` is http://IP:PORT/PATH.
Fetched http_get(const std::string& url);
Fetched http_post(const std::string& url);

}  // namespace sc::test

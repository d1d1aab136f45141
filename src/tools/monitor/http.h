#pragma once

// A small HTTP server that answers GET and HEAD on fixed paths, and nothing else. What clients
// can take is bounded: a connection has 32 KiB for its request, and each one past kHttpConnections
// ends the oldest. So slow or idle clients can't keep out a health check, or use up descriptors.

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/base/result.h"
#include "common/wire/address.h"

namespace sc {

inline constexpr size_t kHttpConnections = 64;

struct HttpReply {
  int status = 200;
  std::string body;
  const char* type = "text/plain; charset=utf-8";
};

// 200 and "ok", or 503 and the problem.
HttpReply verdict_reply(const Result<>& verdict);

// Handlers run on several threads at once.
using HttpRoutes = std::map<std::string, std::function<HttpReply()>>;

class HttpServer {
 public:
  // Serves on threads of its own, at a low priority, until destroyed. Port 0 picks a free one.
  static Result<std::unique_ptr<HttpServer>> start(const Address& listen, HttpRoutes routes);

  HttpServer() = default;
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  virtual ~HttpServer() = default;

  virtual Address address() const = 0;
};

}  // namespace sc

#include "monitor/http.h"

#include <httplib.h>

#include <atomic>
#include <thread>

#include "os/fd.h"
#include "os/resolve.h"

namespace sc {
namespace {

constexpr size_t kThreads = 4;

class LibraryServer final : public HttpServer {
 public:
  explicit LibraryServer(HttpRoutes routes) : routes_(std::move(routes)) {
    server_.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
    // A connection holds a thread, so none may linger.
    server_.set_keep_alive_max_count(1).set_keep_alive_timeout(1);
    server_.set_read_timeout(1s).set_write_timeout(1s);
    // The library's default, SO_REUSEPORT, would let two servers share a port unawares.
    server_.set_socket_options([](int fd) {
      const int on = 1;
      setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    server_.set_default_headers(
        {{"Cache-Control", "no-store"},
         {"X-Content-Type-Options", "nosniff"},
         {"Content-Security-Policy",
          "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'"}});
    // This comes before the library would read a request's body.
    server_.set_pre_routing_handler([this](const auto& request, auto& response) {
      const HttpReply reply = answer(request);
      response.status = reply.status;
      response.set_content(reply.body, reply.type);
      return httplib::Server::HandlerResponse::Handled;
    });
  }

  ~LibraryServer() override {
    if (!thread_.joinable()) return;
    // `stop` does nothing until the thread has begun to listen.
    while (!server_.is_running() && !ended_) std::this_thread::yield();
    server_.stop();
    thread_.join();
  }

  Result<> listen(const Address& address) {
    const std::string host = split_host(Address{address.ip, kDefaultPort}.text())->host;
    int port = address.port;
    if (port == 0) {
      port = server_.bind_to_any_port(host);
    } else if (!server_.bind_to_port(host, port)) {
      port = -1;
    }
    if (port < 0) return fail("can't listen for HTTP on {}: {}", address.text(), last_error());
    address_ = {address.ip, static_cast<uint16_t>(port)};
    thread_ = std::thread([this] {
      server_.listen_after_bind();
      ended_ = true;
    });
    return {};
  }

  Address address() const override { return address_; }

 private:
  HttpReply answer(const httplib::Request& request) const {
    if (request.method != "GET" && request.method != "HEAD") return {405, "this is read-only\n"};
    const auto route = routes_.find(request.path);
    return route == routes_.end() ? HttpReply{404, "no such page\n"} : route->second();
  }

  HttpRoutes routes_;
  httplib::Server server_;
  Address address_;
  std::atomic<bool> ended_ = false;
  std::thread thread_;
};

}  // namespace

HttpReply verdict_reply(const Result<>& verdict) {
  return verdict ? HttpReply{200, "ok\n"} : HttpReply{503, verdict.error() + "\n"};
}

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Address& listen, HttpRoutes routes) {
  auto server = std::make_unique<LibraryServer>(std::move(routes));
  if (auto listening = server->listen(listen); !listening) return tl::unexpected(listening.error());
  return server;
}

}  // namespace sc

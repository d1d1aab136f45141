#include "tools/monitor/http.h"

#include <microhttpd.h>

#include <list>
#include <mutex>
#include <thread>

#include "platform/os/fd.h"
#include "platform/os/socket_address.h"
#include "platform/os/threads.h"

namespace sc {
namespace {

constexpr unsigned kIdleSeconds = 5;
constexpr size_t kRequestBytes = size_t{32} << 10;
// With those that were told to end, and whose threads have not run yet.
constexpr unsigned kMostSockets = 4 * kHttpConnections;
constexpr int kNiceSteps = 5;

Result<std::pair<Fd, Address>> open_listener(const Address& address) {
  SocketAddress bound(address, !address.is_v4());
  Fd fd(socket(bound.raw()->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (!fd || setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      bind(fd.get(), bound.raw(), bound.size) != 0 || listen(fd.get(), SOMAXCONN) != 0 ||
      getsockname(fd.get(), bound.raw(), &bound.size) != 0) {
    return fail("can't listen for HTTP on {}: {}", address.text(), last_error());
  }
  return std::pair{std::move(fd), bound.address()};
}

MHD_Result send_reply(MHD_Connection* connection, HttpReply reply) {
  const std::unique_ptr<MHD_Response, decltype(&MHD_destroy_response)> response(
      MHD_create_response_from_buffer(reply.body.size(), reply.body.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) return MHD_NO;
  for (const auto& [name, value] : std::initializer_list<std::pair<const char*, const char*>>{
           {"Content-Type", reply.type},
           {"Connection", "close"},
           {"Cache-Control", "no-store"},
           {"X-Content-Type-Options", "nosniff"},
           {"Content-Security-Policy",
            "default-src 'none'; script-src 'self'; connect-src 'self'; style-src "
            "'unsafe-inline'"}}) {
    MHD_add_response_header(response.get(), name, value);
  }
  return MHD_queue_response(connection, reply.status, response.get());
}

class LibraryServer final : public HttpServer {
 public:
  LibraryServer(HttpRoutes routes, Fd listener, const Address& address)
      : routes_(std::move(routes)), listener_(std::move(listener)), address_(address) {
    // The library's threads inherit the priority of the one that starts it.
    std::thread([this] {
      name_this_thread("http");
      lower_this_thread(kNiceSteps);
      daemon_ = MHD_start_daemon(
          MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC, 0, nullptr,
          nullptr, &on_request, this,                          //
          MHD_OPTION_LISTEN_SOCKET, listener_.get(),           //
          MHD_OPTION_NOTIFY_CONNECTION, &on_connection, this,  //
          MHD_OPTION_CONNECTION_LIMIT, kMostSockets,           //
          MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds,         //
          MHD_OPTION_CONNECTION_MEMORY_LIMIT, kRequestBytes, MHD_OPTION_END);
    }).join();
  }

  ~LibraryServer() override {
    if (!started()) return;
    MHD_quiesce_daemon(daemon_);  // or it would close `listener_` too
    MHD_stop_daemon(daemon_);
  }

  bool started() const { return daemon_ != nullptr; }
  Address address() const override { return address_; }

 private:
  // It answers as soon as the headers are in, so no body is ever read.
  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path,
                               const char* method, const char* /*version*/, const char* /*body*/,
                               size_t* /*body_size*/, void** /*state*/) {
    try {
      return send_reply(connection, static_cast<LibraryServer*>(self)->answer(method, path));
    } catch (const std::exception& error) {
      return send_reply(connection, {500, fmt::format("{}\n", error.what())});
    }
  }

  // The library closes a connection's socket only after it has reported the end here.
  static void on_connection(void* self, MHD_Connection* connection, void** /*state*/,
                            MHD_ConnectionNotificationCode event) {
    auto& server = *static_cast<LibraryServer*>(self);
    const int fd =
        MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
    const std::lock_guard lock(server.mutex_);
    if (event == MHD_CONNECTION_NOTIFY_CLOSED) {
      server.sockets_.remove(fd);
      return;
    }
    server.sockets_.push_back(fd);
    if (server.sockets_.size() <= kHttpConnections) return;
    shutdown(server.sockets_.front(), SHUT_RDWR);
    server.sockets_.pop_front();
  }

  HttpReply answer(std::string_view method, const std::string& path) const {
    if (method != "GET" && method != "HEAD") return {405, "this is read-only\n"};
    const auto route = routes_.find(path);
    return route == routes_.end() ? HttpReply{404, "no such page\n"} : route->second();
  }

  HttpRoutes routes_;
  Fd listener_;
  Address address_;
  std::mutex mutex_;
  std::list<int> sockets_;  // the oldest first
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace

HttpReply verdict_reply(const Result<>& verdict) {
  return verdict ? HttpReply{200, "ok\n"} : HttpReply{503, verdict.error() + "\n"};
}

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Address& listen, HttpRoutes routes) {
  auto [listener, address] = TRY(open_listener(listen));
  auto server = std::make_unique<LibraryServer>(std::move(routes), std::move(listener), address);
  if (!server->started()) return fail("can't serve HTTP on {}", listen.text());
  return server;
}

}  // namespace sc

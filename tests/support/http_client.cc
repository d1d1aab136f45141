#include "support/http_client.h"

#include <httplib.h>

namespace sc::test {
namespace {

Fetched fetch(const char* method, const std::string& url) {
  const size_t path = url.find('/', std::string_view("http://").size());
  httplib::Request request;
  request.method = method;
  request.path = url.substr(path);
  httplib::Client client(url.substr(0, path));
  client.set_read_timeout(60);
  const auto response = client.send(request);
  return response ? Fetched{response->status, response->body} : Fetched{};
}

}  // namespace

Fetched http_get(const std::string& url) { return fetch("GET", url); }
Fetched http_post(const std::string& url) { return fetch("POST", url); }

}  // namespace sc::test

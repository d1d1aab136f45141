#include "os/resolve.h"

#include <netdb.h>
#include <nss.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <memory>

#include "os/background.h"
#include "os/socket_address.h"

namespace sc {
namespace {

constexpr Duration kUnlimited = Duration::max();
std::atomic<Duration> patience = kUnlimited;

Result<std::vector<Address>> look_up(const HostAndPort& parts) {
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), nullptr, &hints, &list); error != 0) {
    return fail("can't resolve \"{}\": {}", parts.host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress found;
    std::memcpy(found.raw(), entry->ai_addr, std::min(entry->ai_addrlen, found.size));
    const Address address{found.address().ip, parts.port};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

Resolved flattened(const Result<std::vector<Address>>& found) {
  return found ? Resolved{*found, {}} : Resolved{{}, {found.error()}};
}

}  // namespace

std::optional<Address> HostAndPort::numeric() const {
  const bool ipv6 = host.find(':') != std::string::npos;
  return Address::parse(ipv6 ? fmt::format("[{}]:{}", host, port)
                             : fmt::format("{}:{}", host, port));
}

Result<HostAndPort> split_host(std::string_view text) {
  std::string_view host = text;
  std::string_view rest;
  if (const size_t close = text.find(']'); text.starts_with('[') && close != std::string::npos) {
    host = text.substr(1, close - 1);
    rest = text.substr(close + 1);
  } else if (std::ranges::count(text, ':') == 1) {
    host = text.substr(0, text.find(':'));
    rest = text.substr(host.size());
  }
  const auto misplaced = [](unsigned char letter) {
    return letter <= ' ' ||
           std::string_view{"[]/,%"}.find(static_cast<char>(letter)) != std::string::npos;
  };
  if (host.empty() || std::ranges::any_of(host, misplaced) ||
      (!rest.empty() && !rest.starts_with(':'))) {
    return fail("\"{}\" is no address: write HOST, HOST:PORT or [IPV6]:PORT", text);
  }
  HostAndPort result{std::string{host}};
  if (rest.empty()) return result;
  const auto [stop, error] = std::from_chars(rest.begin() + 1, rest.end(), result.port);
  if (error != std::errc{} || stop != rest.end()) {
    return fail("\"{}\" has a bad port: write a number up to 65535", text);
  }
  return result;
}

Result<std::vector<Address>> resolve(std::string_view text) {
  const auto parts = split_host(text);
  if (!parts) return tl::unexpected(parts.error());
  if (const auto numeric = parts->numeric()) return std::vector{*numeric};
  // glibc would read "10.0.1" as 10.0.0.1, and "010.0.0.1" as octal.
  if (parts->host.find(':') != std::string::npos ||
      parts->host.find_first_not_of("0123456789.") == std::string::npos) {
    return fail("\"{}\" is no valid IP address", parts->host);
  }
  const Duration limit = patience;
  if (limit == kUnlimited) return look_up(*parts);
  Background<Resolved> work;
  work.start([name = *parts] { return flattened(look_up(name)); });
  const auto found = work.collect(limit);
  if (!found) return fail("can't resolve \"{}\": no answer from the name server", parts->host);
  if (!found->problems.empty()) return tl::unexpected(found->problems.front());
  return found->addresses;
}

Resolved resolve_all(const std::vector<std::string>& texts) {
  // Under a limit they all wait side by side.
  const auto launch = patience.load() == kUnlimited ? std::launch::deferred : std::launch::async;
  std::vector<std::future<Resolved>> answers;
  answers.reserve(texts.size());
  for (const std::string& text : texts)
    answers.push_back(std::async(launch, [&text] { return flattened(resolve(text)); }));
  Resolved all;
  for (auto& answer : answers) {
    const Resolved one = answer.get();
    all.addresses.insert(all.addresses.end(), one.addresses.begin(), one.addresses.end());
    all.problems.insert(all.problems.end(), one.problems.begin(), one.problems.end());
  }
  return all;
}

void limit_look_ups(Duration limit) { patience = limit; }

void resolve_without_plugins() { __nss_configure_lookup("hosts", "files dns"); }

}  // namespace sc

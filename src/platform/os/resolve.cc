#include "platform/os/resolve.h"

#include <netdb.h>
#include <nss.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>

#include "common/base/number.h"
#include "platform/os/background.h"
#include "platform/os/socket_address.h"

namespace sc {
namespace {

constexpr Duration kUnlimited = Duration::max();
std::atomic<Duration> patience = kUnlimited;

struct Answer {
  int error = 0;
  std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> list;
};

Answer ask_for(const std::string& host) {
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* list = nullptr;
  const int error = getaddrinfo(host.c_str(), nullptr, &hints, &list);
  return {error, {list, freeaddrinfo}};
}

Result<std::vector<Address>> look_up(const HostAndPort& parts) {
  if (const auto numeric = parts.numeric()) return std::vector{*numeric};
  // glibc would read "10.0.1" as 10.0.0.1, and "010.0.0.1" as octal.
  if (parts.host.find(':') != std::string::npos ||
      parts.host.find_first_not_of("0123456789.") == std::string::npos)
    return fail("\"{}\" is no valid IP address", parts.host);
  const auto [error, list] = ask_for(parts.host);
  if (error != 0) return fail("can't resolve \"{}\": {}", parts.host, gai_strerror(error));
  std::vector<Address> addresses;
  for (const addrinfo* entry = list.get(); entry != nullptr; entry = entry->ai_next) {
    SocketAddress found;
    std::memcpy(found.raw(), entry->ai_addr, std::min(entry->ai_addrlen, found.size));
    const Address address{found.address().ip, parts.port};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

Resolved resolve_now(const std::string& text) {
  const auto found = split_host(text).and_then(look_up);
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
  const auto port = rest.empty() ? kDefaultPort : parse_number<uint16_t>(rest.substr(1));
  if (!port) return fail("\"{}\" has a bad port: write a number up to 65535", text);
  return HostAndPort{std::string{host}, *port};
}

Result<std::vector<Address>> resolve(std::string_view text) {
  const auto [addresses, problems] = resolve_all({std::string(text)});
  if (!problems.empty()) return tl::unexpected(problems.front());
  return addresses;
}

// Under a limit, names are looked up side by side, each on a thread that can be abandoned.
Resolved resolve_all(const std::vector<std::string>& texts) {
  const Duration limit = patience;
  const auto began = std::chrono::steady_clock::now();
  std::vector<Background<Resolved>> work(texts.size());
  for (size_t n = 0; n < texts.size() && limit != kUnlimited; ++n) {
    if (const auto parts = split_host(texts[n]); parts && !parts->numeric())
      work[n].start(std::bind_front(resolve_now, texts[n]));
  }
  Resolved all;
  for (size_t n = 0; n < texts.size(); ++n) {
    const auto one = work[n].running()
                         ? work[n].collect(limit - (std::chrono::steady_clock::now() - began))
                         : resolve_now(texts[n]);
    if (!one) {
      all.problems.push_back(fmt::format("can't resolve \"{}\": no answer from the name server",
                                         split_host(texts[n])->host));
      continue;
    }
    all.addresses.insert(all.addresses.end(), one->addresses.begin(), one->addresses.end());
    all.problems.insert(all.problems.end(), one->problems.begin(), one->problems.end());
  }
  return all;
}

bool awaits_name_server(std::string_view text) {
  const auto parts = split_host(text);
  if (!parts || ask_for(parts->host).error != EAI_AGAIN) return false;
  // The resolver also says that if any one search domain fails. A final dot leaves those out.
  return parts->host.ends_with('.') || ask_for(parts->host + '.').error != EAI_NONAME;
}

void limit_look_ups(Duration limit) { patience = limit; }

void resolve_without_plugins() { __nss_configure_lookup("hosts", "files dns"); }

}  // namespace sc

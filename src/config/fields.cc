#include "config/fields.h"

#include "os/resolve.h"

namespace sc {

std::string read_name(const Table& table, std::string_view key) {
  const auto name = table.text(key);
  if (name && (name->empty() || name->size() > kLongestName)) {
    table.reject(key, fmt::format("must have 1 to {} bytes", kLongestName));
  }
  return name.value_or("");
}

std::optional<Address> read_address(const Table& table, std::string_view key) {
  const auto text = table.text(key);
  if (!text) return std::nullopt;
  const auto addresses = resolve(*text);
  if (addresses) return addresses->front();
  table.reject(key, fmt::format("is unusable: {}", addresses.error()));
  return std::nullopt;
}

Member read_member(const Table& table) {
  table.require({"name", "site", "address"});
  Member member{.name = read_name(table, "name"),
                .site = read_name(table, "site"),
                .address = read_address(table, "address").value_or(Address{})};
  member.wan_address = read_address(table, "wan_address").value_or(member.address);
  return member;
}

}  // namespace sc

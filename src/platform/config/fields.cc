#include "platform/config/fields.h"

#include <cmath>

#include "platform/os/resolve.h"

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

Member read_member(const Table& table, HostNames& names) {
  table.require({"name", "site", "address"});
  Member member{.name = read_name(table, "name"),
                .site = read_name(table, "site"),
                .address = read_address(table, "address").value_or(Address{})};
  member.wan_address = read_address(table, "wan_address").value_or(member.address);
  names.note(member, table.text("address").value_or(""), table.text("wan_address").value_or(""));
  return member;
}

std::optional<Place> read_place(const Table& entry, const std::string& site) {
  Place place{site};
  const auto latitude = entry.number("latitude", -90, 90);
  const auto longitude = entry.number("longitude", -180, 180);
  const auto radius = entry.integer("radius_m", 0, 1'000'000);
  if (!latitude && !longitude && !radius) return std::nullopt;
  entry.require({"latitude", "longitude"});
  place.latitude = static_cast<int32_t>(std::rint(latitude.value_or(0) * 1e6));
  place.longitude = static_cast<int32_t>(std::rint(longitude.value_or(0) * 1e6));
  place.radius_m = radius.value_or(place.radius_m);
  return place;
}

}  // namespace sc

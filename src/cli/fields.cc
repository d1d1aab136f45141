#include "cli/fields.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ranges>

#include "admin/text.h"
#include "base/contains.h"
#include "config/description.h"
#include "config/suggest.h"
#include "os/resolve.h"

namespace sc::cli {
namespace {

// The values of one argument. It keeps the first problem, so callers check once, at the end.
class Fields {
 public:
  // `form` is as in --help, with the optional values in brackets.
  Fields(std::string_view option, const std::string& text, std::string_view form, size_t least,
         size_t most)
      : context_(fmt::format("{} {}", option, text)) {
    for (const auto part : std::views::split(text, ','))
      values_.emplace_back(part.begin(), part.end());
    if (values_.size() < least || values_.size() > most || std::ranges::count(values_, "") > 0) {
      problem_ = fmt::format("the form is {}", form);
    }
    values_.resize(most);
  }

  const std::string& text(size_t index) const { return values_[index]; }

  double number(size_t index, double least, double most) {
    const std::string& word = values_[index];
    double value = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
    if (error == std::errc{} && end == word.data() + word.size() && value >= least &&
        value <= most) {
      return value;
    }
    if (problem_.empty())
      problem_ = fmt::format("'{}' is not a number from {} to {}", word, least, most);
    return 0;
  }

  Duration milliseconds(size_t index, double most) {
    return Duration{std::llround(number(index, 0, most) * 1e6)};
  }

  template <class T>
  Result<T> finish(T value) const {
    if (!problem_.empty()) return fail("{}: {}", context_, problem_);
    return value;
  }

 private:
  std::string context_;
  std::vector<std::string> values_;
  std::string problem_;
};

Result<Place> parse_place(const std::string& text) {
  Fields fields("--place", text, "SITE,LATITUDE,LONGITUDE[,RADIUS_M]", 3, 4);
  Place place{fields.text(0), static_cast<int32_t>(std::lround(fields.number(1, -90, 90) * 1e6)),
              static_cast<int32_t>(std::lround(fields.number(2, -180, 180) * 1e6))};
  if (!fields.text(3).empty())
    place.radius_m = static_cast<uint32_t>(std::ceil(fields.number(3, 0, 1e6)));
  return fields.finish(place);
}

Result<DeclaredFloor> parse_floor(const std::string& text) {
  Fields fields("--floor", text, "SITE,SITE,MS", 3, 3);
  return fields.finish(DeclaredFloor{fields.text(0), fields.text(1), fields.milliseconds(2, 1000)});
}

Result<DeclaredFloor> parse_no_floor(const std::string& text) {
  const Fields fields("--no-floor", text, "SITE,SITE", 2, 2);
  return fields.finish(DeclaredFloor{fields.text(0), fields.text(1)});
}

Result<Region> parse_region(const std::string& text) {
  const Fields fields("--region", text,
                      fmt::format("NAME,SITE[,SITE...], with up to {} sites", kMostSites), 2,
                      1 + kMostSites);
  Region region{fields.text(0)};
  for (size_t n = 1; n <= kMostSites && !fields.text(n).empty(); ++n) {
    region.sites.push_back(fields.text(n));
  }
  return fields.finish(region);
}

template <class T>
Result<> parse_each(const std::vector<std::string>& texts, Result<T> (*parse)(const std::string&),
                    std::vector<T>& values) {
  for (const std::string& text : texts) {
    auto value = parse(text);
    if (!value) return tl::unexpected(value.error());
    values.push_back(std::move(*value));
  }
  return {};
}

void apply_numbers(const SettingsFlags& flags, Settings& settings) {
  if (flags.oscillator_ppm) {
    settings.oscillator_ppm = *flags.oscillator_ppm;
    settings.slew_ppm = usual_slew_ppm(*flags.oscillator_ppm);
  }
  settings.slew_ppm = flags.slew_ppm.value_or(settings.slew_ppm);
  settings.refuse = flags.refuse.value_or(settings.refuse);
  settings.frame_period = flags.frame_period.value_or(settings.frame_period);
  settings.takeover_after = flags.takeover_after.value_or(settings.takeover_after);
  settings.host_poll = flags.host_poll.value_or(settings.host_poll);
  settings.anchors_per_site = flags.anchors_per_site.value_or(settings.anchors_per_site);
  settings.feature_level = flags.feature_level.value_or(settings.feature_level);
}

void erase_floor(Settings& settings, const DeclaredFloor& link) {
  std::erase_if(settings.floors, [&](const DeclaredFloor& floor) {
    return std::minmax(floor.site_a, floor.site_b) == std::minmax(link.site_a, link.site_b);
  });
}

void erase_place(Settings& settings, const std::string& site) {
  std::erase_if(settings.places, [&](const Place& place) { return place.site == site; });
}

void erase_region(Settings& settings, const std::string& name) {
  std::erase_if(settings.regions, [&](const Region& region) { return region.name == name; });
}

void edit_list(std::vector<std::string>& list, const std::vector<std::string>& taken_off,
               const std::vector<std::string>& put_on) {
  for (const std::string& name : taken_off) std::erase(list, name);
  for (const std::string& name : put_on) {
    if (!has(list, name)) list.push_back(name);
  }
}

void apply_sites(const SettingsFlags& flags, const std::vector<Region>& regions,
                 Settings& settings) {
  edit_list(settings.host_sites, flags.no_host_sites, flags.host_sites);
  edit_list(settings.unmasked_sites, flags.no_unmasked_sites, flags.unmasked_sites);
  for (const std::string& name : flags.no_regions) erase_region(settings, name);
  for (const Region& region : regions) erase_region(settings, region.name);
  settings.regions.insert(settings.regions.end(), regions.begin(), regions.end());
}

}  // namespace

Result<> check_name(const std::string& name) {
  if (name.empty() || name.size() > kLongestName) {
    return fail("'{}' can't be a name: use 1 to {} bytes", name, kLongestName);
  }
  if (printable(name) != name)
    return fail("'{}' can't be a name: use UTF-8, with no control characters", name);
  return {};
}

Result<> check_references(const std::vector<std::string>& references, const Roster& roster) {
  std::vector<std::string> members(roster.members.size());
  std::ranges::transform(roster.members, members.begin(), &Member::name);
  for (const std::string& name : references) {
    if (!has(members, name))
      return fail("the reference '{}' is no server; {}", name, suggest(name, members));
  }
  return {};
}

Result<Member> make_member(const std::string& name, const std::string& site,
                           const std::string& address, const std::string& wan_address) {
  const auto near = resolve(address);
  if (!near) return fail("server '{}': {}", name, near.error());
  const auto far = wan_address.empty() ? near : resolve(wan_address);
  if (!far) return fail("server '{}': {}", name, far.error());
  return Member{name, site, near->front(), far->front()};
}

Result<Member> parse_server(const std::string& text, HostNames& names) {
  const Fields fields("--server", text, "NAME,SITE,HOST[:PORT][,WAN_HOST[:PORT]]", 3, 4);
  return fields.finish(true).and_then([&](bool /*well_formed*/) {
    auto member = make_member(fields.text(0), fields.text(1), fields.text(2), fields.text(3));
    if (member) names.note(*member, fields.text(2), fields.text(3));
    return member;
  });
}

Result<SitePair> parse_round_trip(const std::string& text) {
  Fields fields("--round-trip", text, "SITE,SITE,MS", 3, 3);
  return fields.finish(SitePair{fields.text(0), fields.text(1), fields.milliseconds(2, 10'000)});
}

Result<SettingsEdit> parse_settings(const SettingsFlags& flags) {
  std::vector<Place> places;
  std::vector<DeclaredFloor> floors;
  std::vector<DeclaredFloor> no_floors;
  std::vector<Region> regions;
  auto parsed = parse_each(flags.places, parse_place, places);
  if (parsed) parsed = parse_each(flags.regions, parse_region, regions);
  if (parsed) parsed = parse_each(flags.floors, parse_floor, floors);
  if (parsed) parsed = parse_each(flags.no_floors, parse_no_floor, no_floors);
  if (!parsed) return tl::unexpected(parsed.error());

  SettingsEdit edit{.sites = flags.anchor_sites};
  for (const auto* sites : {&flags.no_places, &flags.unmasked_sites})
    edit.sites.insert(edit.sites.end(), sites->begin(), sites->end());
  for (const Place& place : places) edit.sites.push_back(place.site);
  for (const Region& region : regions) {
    edit.sites.insert(edit.sites.end(), region.sites.begin(), region.sites.end());
  }
  for (const auto* links : {&floors, &no_floors}) {
    for (const auto& link : *links) edit.sites.insert(edit.sites.end(), {link.site_a, link.site_b});
  }
  edit.apply = [=](Settings& settings) {
    apply_numbers(flags, settings);
    if (flags.anchor_all_sites || !flags.anchor_sites.empty())
      settings.anchor_sites = flags.anchor_sites;
    for (const std::string& site : flags.no_places) erase_place(settings, site);
    for (const Place& place : places) erase_place(settings, place.site);
    settings.places.insert(settings.places.end(), places.begin(), places.end());
    for (const DeclaredFloor& link : no_floors) erase_floor(settings, link);
    for (const DeclaredFloor& link : floors) erase_floor(settings, link);
    settings.floors.insert(settings.floors.end(), floors.begin(), floors.end());
    apply_sites(flags, regions, settings);
    if (flags.no_utc || !flags.utc_references.empty())
      settings.utc_references = flags.utc_references;
  };
  return edit;
}

}  // namespace sc::cli

#include "programs/cli/fields.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/base/number.h"
#include "common/base/vectors.h"
#include "platform/config/description.h"
#include "platform/config/suggest.h"
#include "platform/os/resolve.h"
#include "tools/admin/text.h"

namespace sc::cli {
namespace {

// The values of one argument.
class Fields {
 public:
  // `form` is as in --help, with the optional values in brackets.
  Fields(std::string_view option, const std::string& text, std::string_view form, size_t least,
         size_t most)
      : context_(fmt::format("{} {}", option, text)) {
    for (const auto part : std::views::split(text, ','))
      values_.emplace_back(part.begin(), part.end());
    if (values_.size() < least || values_.size() > most || std::ranges::count(values_, "") > 0)
      stop(ExitCode::bad_input, "{}: the form is {}", context_, form);
    values_.resize(most);
  }

  const std::string& text(size_t index) const { return values_[index]; }

  double number(size_t index, double least, double most) const {
    const auto value = parse_number<double>(values_[index]);
    if (value >= least && value <= most) return *value;
    stop(ExitCode::bad_input, "{}: '{}' is not a number from {} to {}", context_, values_[index],
         least, most);
  }

  Duration milliseconds(size_t index, double most) const {
    return Duration{std::llround(number(index, 0, most) * 1e6)};
  }

 private:
  std::string context_;
  std::vector<std::string> values_;
};

Place parse_place(const std::string& text) {
  const Fields fields("--place", text, "SITE,LATITUDE,LONGITUDE[,RADIUS_M]", 3, 4);
  Place place{fields.text(0), static_cast<int32_t>(std::lround(fields.number(1, -90, 90) * 1e6)),
              static_cast<int32_t>(std::lround(fields.number(2, -180, 180) * 1e6))};
  if (!fields.text(3).empty())
    place.radius_m = static_cast<uint32_t>(std::ceil(fields.number(3, 0, 1e6)));
  return place;
}

DeclaredFloor parse_floor(const std::string& text) {
  const Fields fields("--floor", text, "SITE,SITE,MS", 3, 3);
  return {fields.text(0), fields.text(1), fields.milliseconds(2, 1000)};
}

DeclaredFloor parse_no_floor(const std::string& text) {
  const Fields fields("--no-floor", text, "SITE,SITE", 2, 2);
  return {fields.text(0), fields.text(1)};
}

ExpectedWidth parse_expected_width(const std::string& text) {
  const Fields fields("--expected-half-width", text, "SCOPE,MS", 2, 2);
  return {fields.text(0), fields.milliseconds(1, 250)};
}

Region parse_region(const std::string& text) {
  const Fields fields("--region", text,
                      fmt::format("NAME,SITE[,SITE...], with up to {} sites", kMostSites), 2,
                      1 + kMostSites);
  Region region{fields.text(0)};
  for (size_t n = 1; n <= kMostSites && !fields.text(n).empty(); ++n) {
    region.sites.push_back(fields.text(n));
  }
  return region;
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
  if (flags.feature_level)
    settings.feature_level = settings.level_when_asked_for(*flags.feature_level);
}

// Takes out of `list` what has the key of one in `taken_off` or `put_on`, and appends the latter.
template <class T>
void replace_in(std::vector<T>& list, auto key, const auto& taken_off,
                const std::vector<T>& put_on) {
  const auto replaced = mapped(put_on, key);
  std::erase_if(list, [&](const T& old) {
    return has(taken_off, std::invoke(key, old)) || has(replaced, std::invoke(key, old));
  });
  list.insert(list.end(), put_on.begin(), put_on.end());
}

std::pair<std::string, std::string> link_of(const DeclaredFloor& floor) {
  return std::minmax(floor.site_a, floor.site_b);
}

void edit_list(std::vector<std::string>& list, const std::vector<std::string>& taken_off,
               const std::vector<std::string>& put_on) {
  for (const std::string& name : taken_off) std::erase(list, name);
  for (const std::string& name : put_on) {
    if (!has(list, name)) list.push_back(name);
  }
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

void check_known(const std::vector<std::string>& named, const std::vector<std::string>& sites) {
  for (const std::string& site : named) {
    if (!has(sites, site))
      stop(ExitCode::bad_input, "no site is named '{}'; {}", site, suggest(site, sites));
  }
}

void check_references(const std::vector<std::string>& references, const Roster& roster) {
  const auto members = mapped(roster.members, &Member::name);
  for (const std::string& name : references) {
    if (!has(members, name))
      stop(ExitCode::bad_input, "the reference '{}' is no server; {}", name,
           suggest(name, members));
  }
}

Member make_member(const std::string& name, const std::string& site, const std::string& address,
                   const std::string& wan_address) {
  const auto resolved = [&](const std::string& text) {
    const auto found = resolve(text);
    if (!found) stop(ExitCode::bad_input, "server '{}': {}", name, found.error());
    return found->front();
  };
  const Address near = resolved(address);
  return {name, site, near, wan_address.empty() ? near : resolved(wan_address)};
}

Member parse_server(const std::string& text, HostNames& names) {
  const Fields fields("--server", text, "NAME,SITE,HOST[:PORT][,WAN_HOST[:PORT]]", 3, 4);
  Member member = make_member(fields.text(0), fields.text(1), fields.text(2), fields.text(3));
  names.note(member, fields.text(2), fields.text(3));
  return member;
}

std::map<std::string, std::string> parse_zones(const std::vector<std::string>& texts,
                                               const Roster& roster) {
  const auto members = mapped(roster.members, &Member::name);
  std::map<std::string, std::string> zones;
  for (const std::string& text : texts) {
    const Fields fields("--zone", text, "NAME,SERVER[,SERVER...]", 2, 1 + kMostServers);
    for (size_t n = 1; n <= kMostServers && !fields.text(n).empty(); ++n) {
      const std::string& name = fields.text(n);
      if (!has(members, name)) {
        stop(ExitCode::bad_input, "--zone {}: no server is named '{}'; {}", text, name,
             suggest(name, members));
      }
      if (!zones.emplace(name, fields.text(0)).second)
        stop(ExitCode::bad_input, "--zone {}: '{}' has a zone already", text, name);
    }
  }
  return zones;
}

SitePair parse_round_trip(const std::string& text) {
  const Fields fields("--round-trip", text, "SITE,SITE,MS", 3, 3);
  return {fields.text(0), fields.text(1), fields.milliseconds(2, 10'000)};
}

SettingsEdit parse_settings(const SettingsFlags& flags) {
  const auto places = mapped(flags.places, parse_place);
  const auto regions = mapped(flags.regions, parse_region);
  const auto floors = mapped(flags.floors, parse_floor);
  const auto expected_widths = mapped(flags.expected_widths, parse_expected_width);
  const auto no_floors = mapped(flags.no_floors, parse_no_floor);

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
    replace_in(settings.places, &Place::site, flags.no_places, places);
    replace_in(settings.floors, link_of, mapped(no_floors, link_of), floors);
    replace_in(settings.regions, &Region::name, flags.no_regions, regions);
    replace_in(settings.expected_widths, &ExpectedWidth::scope, flags.no_regions, expected_widths);
    settings.floors_hold_on_all_paths =
        flags.floors_hold_on_all_paths.value_or(settings.floors_hold_on_all_paths);
    edit_list(settings.host_sites, flags.no_host_sites, flags.host_sites);
    edit_list(settings.unmasked_sites, flags.no_unmasked_sites, flags.unmasked_sites);
    if (flags.no_utc || !flags.utc_references.empty())
      settings.utc_references = flags.utc_references;
  };
  return edit;
}

}  // namespace sc::cli

#include "protocol/cluster/trusted_roster.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

class TrustedPart : public testing::Test {
 protected:
  std::shared_ptr<const Roster> trusted(const Roster* last) const {
    return trusted_part(std::make_shared<const Roster>(held), last);
  }
  Duration floor(const Roster* last) const { return trusted(last)->settings.floor(a, id_of("b")); }

  const SiteId a = id_of("a");
  Roster saved{.members = {{.name = "s1", .site = "a"}, {.name = "s2", .site = "b"}}};
  Roster held = saved;
};

TEST_F(TrustedPart, UnmasksASiteOnlyOnceThatIsSaved) {
  held.settings.unmasked_sites = {"a"};
  EXPECT_EQ(trusted(&saved)->sources_needed(a), 2);
  EXPECT_EQ(trusted(nullptr)->sources_needed(a), 2);
  EXPECT_EQ(trusted(&held)->sources_needed(a), 1);
}

TEST_F(TrustedPart, MasksASiteAtOnce) {
  saved.settings.unmasked_sites = {"a"};
  EXPECT_EQ(trusted(&saved)->sources_needed(a), 2);
}

TEST_F(TrustedPart, MovesASiteToAnotherRegionOnlyOnceThatIsSaved) {
  saved.settings.regions = {{"east", {"a"}}};
  held.settings.regions = {{"west", {"a", "b"}}};
  EXPECT_EQ(trusted(&saved)->settings.regions, saved.settings.regions);
  EXPECT_EQ(trusted(&held)->settings.regions, held.settings.regions);
}

TEST_F(TrustedPart, HasTheLowerOfTwoFloors) {
  saved.settings.floors = {{"a", "b", 2ms}};
  held.settings.floors = {{"b", "a", 3ms}};
  EXPECT_EQ(floor(&saved), 2ms);
  EXPECT_EQ(floor(nullptr), 0ms);
  held.settings.floors = {{"b", "a", 1ms}};
  EXPECT_EQ(floor(&saved), 1ms);
}

TEST_F(TrustedPart, HasNoFloorFromUnsavedCoordinates) {
  held.settings.places = {{"a", 0, 0, 0}, {"b", 0, 90'000'000, 0}};
  EXPECT_EQ(floor(&saved), 0ms);
  EXPECT_GT(floor(&held), 30ms);
}

TEST_F(TrustedPart, HasNoFloorWhileOnlyAnUnsavedWordOpensAllPaths) {
  saved.settings.floors = held.settings.floors = {{"a", "b", 2ms}};
  held.settings.floors_hold_on_all_paths = true;
  EXPECT_EQ(floor(&saved), 0ms);
}

}  // namespace
}  // namespace sc

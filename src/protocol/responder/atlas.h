#pragma once

// A roster arranged by site, from which directories are drawn.

#include <memory>
#include <span>
#include <vector>

#include "protocol/sync/messages.h"

namespace sc {

class Atlas {
 public:
  Atlas() = default;
  // Hosts move to another region when the servers do, which is once the change is saved. So the
  // regions are those of `saved`, if that is known.
  Atlas(std::shared_ptr<const Roster> roster, std::vector<ServerId> anchors,
        std::shared_ptr<const Roster> saved = nullptr);

  // Null in an empty atlas.
  const std::shared_ptr<const Roster>& roster() const { return held_; }
  const std::shared_ptr<const Roster>& saved() const { return saved_; }
  const std::vector<ServerId>& anchors() const { return anchors_; }
  // Changes when the site's anchors do, whatever their order, and when a change of regions is
  // saved. Hosts then ask for a new directory. 0: it has none.
  uint32_t anchors_digest(SiteId site) const;

  // Some servers of `listed`, anchors first, for a host in `hosts_site`. Each `draw` gives its own
  // even choice, which changes as little as it can when members come and go.
  // A `crowd` gets its contacts from all servers, or it would swamp each site's few anchors.
  // Where sites steer themselves, only their own servers know how many anchors the load needs. So
  // a directory from `afar` calls every server an anchor, and the first to be asked corrects that.
  Directory directory(SiteId listed, SiteId hosts_site, uint64_t draw, bool crowd, bool afar);
  // On the seeds of a host in `hosts_site`. `unheard` is as in Service.
  SeedReport report_on(std::span<const SeedHash> seeds, SiteId hosts_site,
                       const std::optional<std::vector<ServerId>>& unheard) const;

 private:
  struct Entry {
    ServerId id = 0;
    const Member* member = nullptr;
    bool anchor = false;
  };
  struct Site {
    SiteId id = 0;
    ScopeId region = 0;
    std::vector<Entry> servers;
    Duration floor{};  // from `floors_from_`
  };
  struct KnownAddress {
    SeedHash hash = 0;
    ServerId server = 0;
    SiteId only_from = 0;  // elsewhere, a site's inner address may be another machine's
  };
  struct Drawn {
    __uint128_t score = 0;
    const Entry* entry = nullptr;
  };

  // Good until the next call.
  std::span<const Drawn> drawn(const Site& site, uint64_t draw, size_t most,
                               bool anchors_first = true);
  void list_servers(const Site& site, SiteId hosts_site, uint64_t draw, bool all_anchors,
                    Directory& directory);
  uint32_t anchors_digest(const Site& site, bool all_anchors) const;
  static uint32_t digest_of(const Site& site, bool only_anchors);
  ScopeServers servers_of_scopes(SiteId home, ScopeId region) const;
  void sort_sites_by_floor(SiteId from);

  std::shared_ptr<const Roster> held_;
  std::shared_ptr<const Roster> saved_;
  std::shared_ptr<const Roster> roster_;  // `held_`, with the regions of `saved_`
  std::vector<ServerId> anchors_;
  std::vector<Site> sites_;
  std::vector<KnownAddress> addresses_;  // of all members, by hash
  std::optional<SiteId> floors_from_;
  std::vector<Drawn> drawn_;
};

}  // namespace sc

#pragma once

// The steerer's choice of one anchor per site. It keeps each until it fails, since a change costs
// a local round trip of width.

#include <optional>
#include <vector>

#include "quorum/quorum.h"
#include "server/messages.h"

namespace sc {

class Anchors {
 public:
  struct Seat {
    SiteId site = 0;
    ServerId server = 0;    // 0: none of the site's servers has been heard from
    bool stand_in = false;  // its site is anchored only while `anchor_sites` are lost or split
    std::optional<LocalTime> reported;  // or was appointed
    std::optional<LocalTime> answered;  // when the newest probe that it answered was sent
    std::optional<LocalTime> doubted_since;
    LocalTime spared_until;
    std::vector<SiteId> hears;  // the sites that it has lately exchanged polls with
    bool shaken = false;
    uint32_t passed_over = 0;  // frames in a row in which its report was of no use
    uint64_t distrusted = 0;   // reports in a row that lacked the witnesses it should have
  };

  // `patience` is how long a report may take.
  void review(const Quorum& quorum, ServerId steerer, const Frame& frame, Duration patience,
              LocalTime now, Mail& out);
  Seat* seat_of(ServerId server);
  std::vector<Seat>& seats() { return seats_; }

 private:
  void review_sites(const Quorum& quorum, const Frame& frame, Duration patience, LocalTime now);
  bool chosen_are_split(LocalTime since) const;
  void choose_sites(const Roster& roster, const Frame& frame);

  std::vector<Seat> seats_;
  std::shared_ptr<const Roster> roster_;
  LocalTime chosen_heard_;   // an anchor that is no stand-in
  LocalTime chosen_joined_;  // when those that report were last linked among themselves
  LocalTime stand_in_until_;
  bool standing_in_ = false;
};

}  // namespace sc

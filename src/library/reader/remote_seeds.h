#pragma once

// Finds the seeds that a new handle would have, while an open one gets no answer.

#include "library/reader/remote_setup.h"
#include "platform/os/background.h"
#include "platform/os/resolve.h"

namespace sc {

class RemoteSeeds {
 public:
  explicit RemoteSeeds(const RemoteSetup& setup);

  // Call it as each read and each further round begins. It gives the seeds once they have been
  // looked up again, and never waits for a name server.
  std::optional<std::vector<Address>> follow(const std::vector<Address>& present, LocalTime now);
  void on_answer() { unanswered_since_.reset(); }

 private:
  void read_file_if_changed();

  const RemoteSetup* setup_;
  std::vector<std::string> texts_;
  FileEdition edition_;
  Background<Resolved> look_up_;
  std::optional<LocalTime> unanswered_since_;
  LocalTime next_look_up_;
};

}  // namespace sc

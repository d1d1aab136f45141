#include "library/reader/remote_seeds.h"

#include <csignal>

#include "common/base/check.h"
#include "common/base/vectors.h"

namespace sc {
namespace {

constexpr Duration kUsualRead = 100ms;
// A whole fleet may be lost at once. In between, the gap is an eighth of the time without an
// answer.
constexpr Duration kShortestGap = 500ms;
constexpr Duration kLongestGap = 5s;
constexpr size_t kMostKept = 64;

bool is_numeric(const std::string& text) {
  const auto parts = split_host(text);
  return parts && parts->numeric();
}

// A new thread inherits the mask, and so takes none of the program's signals.
void start_masked(Background<Resolved>& look_up, std::vector<std::string> texts) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  look_up.start([texts = std::move(texts)] {
    const ChecksThrow in_library;
    return resolve_all(texts);
  });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

// A name that can't be resolved now may still have the address that it had.
std::vector<Address> seeds_from(Resolved found, const std::vector<Address>& present) {
  for (const Address& address : present) {
    if (!found.problems.empty() && found.addresses.size() < kMostKept &&
        !has(found.addresses, address))
      found.addresses.push_back(address);
  }
  return found.addresses;
}

}  // namespace

RemoteSeeds::RemoteSeeds(const RemoteSetup& setup)
    : setup_(&setup),
      texts_(setup.config.seeds),
      edition_(setup.file_edition),
      next_look_up_(setup.resolved_at + kShortestGap) {}

std::optional<std::vector<Address>> RemoteSeeds::follow(const std::vector<Address>& present,
                                                        LocalTime now) {
  unanswered_since_ = unanswered_since_.value_or(now);
  if (auto found = look_up_.collect()) return seeds_from(std::move(*found), present);
  const Duration unanswered = now - *unanswered_since_;
  if (unanswered < kUsualRead || now < next_look_up_ || look_up_.running()) return std::nullopt;
  next_look_up_ = now + std::clamp(unanswered / 8, kShortestGap, kLongestGap);
  read_file_if_changed();
  if (std::ranges::all_of(texts_, is_numeric)) return seeds_from(resolve_all(texts_), present);
  start_masked(look_up_, texts_);
  return std::nullopt;
}

void RemoteSeeds::read_file_if_changed() {
  if (setup_->file.empty()) return;
  const FileEdition edition = edition_of(setup_->file);
  if (std::exchange(edition_, edition) == edition) return;
  if (const auto config = load_agent_config(setup_->file)) texts_ = config->seeds;
}

}  // namespace sc

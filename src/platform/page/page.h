#pragma once

// The shared-memory page from an agent to its readers. docs/internals/page.md has the layout.

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "common/time/doubt_list.h"
#include "common/time/margin_list.h"
#include "common/time/scope.h"
#include "common/time/slot.h"
#include "platform/clock/options.h"
#include "platform/os/fd.h"
#include "protocol/utc/offset.h"

namespace sc {

inline constexpr const char* kDefaultPage = "/run/spanclock/page";
// So long after a page is made anew, programs may still read the one that it replaced.
inline constexpr Duration kReadersFollowIn = 1s;
// The agent's notes: its diagnostics, in its own encoding.
inline constexpr size_t kLargestNotes = 1312;
// Likewise, what its lists of doubtful windows have yet to cover.
inline constexpr size_t kLargestListNotes = 1280;
// What the agent leaves for its successor alone. Zeros until one has written it.
using PageMemory = std::array<uint8_t, 64>;
// More of that, where scopes have their own steerers. Zeros elsewhere.
using ScopeMemory = std::array<uint8_t, 248>;
// And the history of the roster's changes that it goes by.
using HistoryMemory = std::array<uint8_t, 88>;

// `path`, or if that is empty $SPANCLOCK_PAGE, or else the default.
std::string page_path(const std::string& path);

// Whose time the slots hold.
struct PageScopes {
  uint64_t cluster = 0;  // its id
  // All 0 until a server has told the agent. After that, 0 means that the host has no such scope.
  PerScope<ScopeId> ids;
  PerScope<std::string> names;  // for people; the page keeps 63 bytes of each

  bool operator==(const PageScopes&) const = default;
};

// Of a scope that may have eras of its own, as at feature level 4.
inline constexpr ClusterTime kNotKnownUnbroken{kLargestDuration};

// Goes with the slot of a region or a site.
struct SlotTerms {
  std::optional<HeldLease> lease;
  ClusterTime unbroken_since;  // the scope's time has made no step since
};

struct PageContents {
  Slot slot;  // the cluster's
  ClockOptions clock;
  Bytes notes;
  PageMemory memory{};
  std::optional<Duration> wall_steps;  // the sum of those that the slots cover
  PageScopes scopes;
  PerScope<DelayedSlot> slots;               // with their eras' own refusal limits
  PerScope<std::optional<SlotTerms>> terms;  // absent if the agent is from before format 7
  std::optional<UtcOffset> utc;              // of the cluster's slot
  PerScope<DoubtList> doubts;                // each may lack its slot's own window
  std::optional<ScopeMemory> scope_memory;
  std::optional<HistoryMemory> history;         // absent if no agent since format 8 has left one
  std::optional<LocalTime> watched;             // see PageWriter::publish_watch
  std::optional<PerScope<MarginList>> margins;  // absent if the agent is from before format 7
  Bytes list_notes;                             // empty if the agent is from before format 8

  bool own_scopes() const { return scope_memory.has_value(); }
  // Otherwise the cluster's list serves all scopes.
  bool own_lists() const { return own_scopes() || !list_notes.empty(); }
  DoubtList all_doubts(Scope scope = Scope::cluster) const;
};

// One consistent copy of each part, for tools. It is an error if no agent has written the page.
Result<PageContents> read_page(const std::string& path);

class Mapping;

// Holds the page's lock through its one mapping. It has a file descriptor only if some reader had
// locked the page first.
class PageWriter {
 public:
  // Creates the page, or takes over the one that is there, in place. Fails if another writer holds
  // it for `patience`, or if the file is something else. Readers see no change until the first
  // `publish`.
  static Result<PageWriter> open(const std::string& path, Duration patience = 0s);

  // What the last agent left, if anything. Give `slot.baseline` to Clock::open: `slot.estimate`
  // still holds if the first reading is on that baseline's oscillator.
  const std::optional<PageContents>& found() const { return found_; }

  // False once the file has been deleted, replaced or dropped, so that new readers would miss it.
  bool is_at(const std::string& path) const;
  // If the file may have been cut short or overwritten, this lets go of it, so that `open` can mend
  // it. Later writes then reach nobody. It says so only once.
  bool drop_if_damaged();

  // Names the clocks (Clock::options()). Call it before `publish`, and when they change.
  //
  // Libraries before 0.7.0 refuse all reads unless they can open a VMClock that the page names. So
  // a page that has named none goes on doing so, and shows the default device only to later ones.
  // Give `former` if this page takes the place of another.
  Result<> name_clock(const ClockOptions& clock, const PageWriter* former = nullptr);
  bool vmclock_is_late() const { return late_vmclock_; }
  // A few stores, and once a second a look at the clock source. Publish again whenever the
  // oscillator changes.
  void publish(const PageScopes& scopes, const PerScope<DelayedSlot>& slots,
               const PerScope<SlotTerms>& terms = {});
  // Before the first slots, and before those whose doubtful window replaces another.
  void publish_doubts(uint64_t cluster, const DoubtList& doubts);
  // Likewise for a region or a site. See PageContents::own_lists.
  void publish_doubts(const PageScopes& scopes, Scope scope, const DoubtList& doubts);
  void publish_margins(uint64_t cluster, const PerScope<MarginList>& margins);
  // After the lists and the margins, and before the slots. At most kLargestListNotes bytes.
  void write_list_notes(ByteView notes);
  void write_scope_memory(const ScopeMemory& memory);
  void write_history(uint64_t cluster, const HistoryMemory& memory);
  // It names its timescale and never goes wrong with age, so it needn't keep step with the slots.
  void publish_utc(uint64_t cluster, const Era& era, const UtcOffset& offset);
  // The sum of the wall clock's steps, after the slots that cover them.
  void publish_wall_steps(Duration sum);
  // That sum was still true at `at`. See steps_went_unwatched.
  void publish_watch(LocalTime at);
  // At most kLargestNotes bytes.
  void write_notes(ByteView notes, const PageMemory& memory = {});

 private:
  PageWriter(std::shared_ptr<Mapping> file, Fd side_lock);

  std::shared_ptr<Mapping> file_;
  Fd side_lock_;
  std::optional<PageContents> found_;
  Bytes encoded_clock_;
  uint64_t clock_key_ = 0;
  bool steps_rose_ = true;  // since they last fell, as they may have under the last agent
  bool lists_doubts_ = false;
  bool dropped_ = false;
  bool late_vmclock_ = false;
};

}  // namespace sc

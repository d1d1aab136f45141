#include "sim/remote_order.h"

namespace sc::lab {
namespace {

ScopeKey key_of(const ServedSpan& read) { return {read.timescale.scope, read.timescale.id}; }

void raise_bound(RemoteOrder::Bounds& bounds, const ServedSpan& read) {
  ServedSpan& highest = bounds.try_emplace(key_of(read), read).first->second;
  if (read.span.earliest > highest.span.earliest) highest = read;
}

}  // namespace

void RemoteOrder::on_page_read(const ServedSpan& read) {
  check(read, of_remote_, "a page read after a remote one");
  raise_bound(of_all_, read);
}

void RemoteOrder::on_remote_read(const ServedSpan& read, const Bounds& before) {
  check(read, before, "a remote read");
  raise_bound(of_all_, read);
  raise_bound(of_remote_, read);
}

void RemoteOrder::check(const ServedSpan& read, const Bounds& earlier, std::string_view what) {
  const auto found = earlier.find(key_of(read));
  if (found == earlier.end() || found->second.span.earliest <= read.span.latest) return;
  const ServedSpan& other = found->second;
  violations_.add([&] {
    return fmt::format("{} on {}, {:.6f} s after the start, was {} ns below an earlier read on {}",
                       what, name_in_scope((*nodes_)[read.node], read.timescale.scope),
                       to_seconds(read.at), (other.span.earliest - read.span.latest).count(),
                       (*nodes_)[other.node].name);
  });
}

}  // namespace sc::lab

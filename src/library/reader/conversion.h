#pragma once

// Turns a stamp of one scope into bounds in another.
//
// Each scope's time keeps to the rate limits. A host has spans of both for one instant, now. The
// first bounds how far the stamp is from now in its own scope, and so in real time. The second,
// moved by that much real time, bounds the other scope's time at the stamp's instant.

#include <optional>

#include "library/reader/token.h"

namespace sc {

// What a host knows of one scope, at an instant that it shares with the other.
struct ScopeNow {
  Span span;
  Era era;
  uint64_t clusters_era = 0;  // that the scope is in. Only a fake's `era` has another number
  // Its time has made no step since this. A region or a site may step when it resumes, which it
  // can't before a leased span's expiry.
  ClusterTime unbroken_since = ClusterTime::min();
  ClusterTime expiry = ClusterTime::max();
};

// Whether both scopes keep to the rate limits between now and the stamp's instant, at which the
// time of `to` is within `bounds` if they do. Every reason for a step belongs here.
bool rates_hold(const Token& stamp, const ScopeNow& from, const ScopeNow& to, const Span& bounds);

// `stamp` is of the scope of `from`. Nothing unless `rates_hold`.
std::optional<Span> convert(const Token& stamp, const ScopeNow& from, const ScopeNow& to);

}  // namespace sc

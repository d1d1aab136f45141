// The C interface for tokens.

#include <cstring>

#include "library/reader/c_types.h"
#include "library/reader/conversion.h"
#include "library/reader/handle.h"
#include "library/reader/ids.h"

namespace sc {
namespace {

bool same(const spanclock_timescale& a, const spanclock_timescale& b) {
  return std::memcmp(&a, &b, sizeof a) == 0;
}

int next_token(Reader& reader, const std::optional<Token>& after, ClusterTime above,
               spanclock_id& id, Token& token) {
  // The id's era is known only if a read on each side of it shows the same.
  for (;;) {
    spanclock_reading before{};
    if (const int error = reader.read_named(before); error != SPANCLOCK_OK) return error;
    if (after) {
      if (const int error = after->check_against(before, reader.clusters_limit());
          error != SPANCLOCK_OK)
        return error;
      above = std::max(above, after->time);
    }
    Span unused;
    if (const int error = next_id(reader, above, id, unused); error != SPANCLOCK_OK) return error;
    spanclock_reading behind{};
    if (const int error = reader.read_named(behind); error != SPANCLOCK_OK) return error;
    token = {ClusterTime{Duration{id.time_ns}}, before.timescale};
    if (same(before.timescale, behind.timescale)) return SPANCLOCK_OK;
  }
}

// Why a read of all scopes has no span in the token's.
int error_without_span(Reader& reader, const Token& token, uint64_t cluster) {
  ScopesRecord scopes;
  if (const int error = reader.scopes(scopes); error != SPANCLOCK_OK) return error;
  if (token.timescale.cluster != cluster) return SPANCLOCK_ERR_FOREIGN_TOKEN;
  if (token.scope() == Scope::cluster || scopes.id(token.scope()) == token.timescale.scope_id)
    return SPANCLOCK_ERR_TOO_WIDE;
  return scopes.known() ? SPANCLOCK_ERR_FOREIGN_TOKEN : SPANCLOCK_ERR_NOT_SYNCED;
}

// The scopes are read one after another, and the thread may pause between them. So they are read
// twice: for an instant between the two rounds, the hull of a scope's spans holds its time.
int convert_from_another_scope(Reader& reader, const Token& token, Span& out) {
  const std::array scopes{token.scope(), reader.scope()};
  for (;;) {
    const uint64_t slots = reader.slots_written();
    PerScope<spanclock_reading> first;
    PerScope<spanclock_reading> second;
    for (PerScope<spanclock_reading>* all : {&first, &second}) {
      if (const int error = reader.read_all(*all); error != SPANCLOCK_OK) return error;
      if ((*all)[token.scope()].timescale.scope_id == 0)
        return error_without_span(reader, token, (*all)[reader.scope()].timescale.cluster);
    }
    std::array<ScopeNow, scopes.size()> now;
    bool unchanged = true;
    for (size_t n = 0; n < scopes.size(); ++n) {
      const auto& [span, timescale] = second[scopes.at(n)];
      if (const int error = reader.find_era(scopes.at(n), now.at(n)); error != SPANCLOCK_OK)
        return error;
      now.at(n).span = hull(span_of(first[scopes.at(n)].span), span_of(span));
      unchanged &=
          same(first[scopes.at(n)].timescale, timescale) && now.at(n).era.id == timescale.era;
    }
    if (!unchanged || reader.slots_written() != slots) continue;
    const auto& [from, to] = now;
    if (const int error = token.check_against(second[token.scope()], from.era.refuse);
        error != SPANCLOCK_OK)
      return error;
    const auto bounds = convert(token, from, to);
    if (!bounds) return SPANCLOCK_ERR_NO_CONVERSION;
    out = *bounds;
    return SPANCLOCK_OK;
  }
}

int convert_from_own_scope(Reader& reader, const Token& token, Span& out) {
  spanclock_reading reading{};
  if (const int error = reader.read_named(reading); error != SPANCLOCK_OK) return error;
  out = {token.time, token.time};
  return token.check_against(reading, reader.clusters_limit());
}

}  // namespace
}  // namespace sc

extern "C" {

int spanclock_next_token(spanclock* clock, const char* after, int64_t after_ns, spanclock_id* id,
                         char* token) {
  const sc::Duration above{after_ns};
  if (clock == nullptr || id == nullptr || token == nullptr || above > sc::kLargestDuration)
    return SPANCLOCK_ERR_ARGUMENT;
  const auto earlier = after != nullptr ? sc::Token::parse(after) : std::nullopt;
  if (after != nullptr && !earlier) return SPANCLOCK_ERR_BAD_TOKEN;
  spanclock_id drawn{};
  sc::Token next;
  const int error = sc::next_token(*clock, earlier, sc::ClusterTime{above}, drawn, next);
  if (error != SPANCLOCK_OK) return error;
  *id = drawn;
  next.write(token);
  return SPANCLOCK_OK;
}

int spanclock_convert(spanclock* clock, const char* token, spanclock_span* out) {
  if (clock == nullptr || token == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  const auto stamp = sc::Token::parse(token);
  if (!stamp) return SPANCLOCK_ERR_BAD_TOKEN;
  sc::Span bounds;
  const int error = stamp->scope() == clock->scope()
                        ? sc::convert_from_own_scope(*clock, *stamp, bounds)
                        : sc::convert_from_another_scope(*clock, *stamp, bounds);
  if (error == SPANCLOCK_OK) *out = to_c(bounds);
  return error;
}

}  // extern "C"

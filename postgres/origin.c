#include "origin.h"

#include <access/xact.h>

#include "in_place.h"
#include "tables.h"

void set_origin(size_t field, int64 value) { set_field(kOrigin, field, value); }

Origin read_origin(void) {
  Origin origin = {.txn_base = -1, .system = (int64)GetSystemIdentifier()};
  read_fields(kOrigin, &origin, sizeof origin);
  return origin;
}

bool is_upgraded(void) { return read_origin().system != (int64)GetSystemIdentifier(); }

void note_copied_scope(void) {
  set_origin(offsetof(Origin, scope_copier), GetCurrentTransactionId());
}

bool give_up_copied_scope(TransactionId maker) {
  const Origin origin = read_origin();
  if (maker != origin.scope_copier && maker != origin.earlier_scope_copier) return false;
  if (maker != GetCurrentTransactionId()) set_origin(offsetof(Origin, earlier_scope_copier), maker);
  return true;
}

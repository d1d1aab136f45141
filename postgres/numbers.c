#include "numbers.h"

#include <access/xact.h>
#include <commands/sequence.h>
#include <common/pg_prng.h>

#include "in_place.h"
#include "origin.h"
#include "tables.h"

static int64 own_number;

int64 txn_base(void) { return read_origin().txn_base; }

/* More than any server's transactions will ever number. */
static const int64 kSubscribersLead = INT64CONST(1) << 44;

bool has_taken_published_stamps(void) { return txn_base() >= kSubscribersLead; }

void raise_txn_base(int64 txn) {
  /* A random part is added, so that two subscribers of one publisher are far apart too. */
  static const int64 kSpread = INT64CONST(1) << 50;
  if (txn <= txn_base() - kSubscribersLead / 2 || txn > PG_INT64_MAX - 2 * kSpread) return;
  const int64 lead =
      kSubscribersLead + (int64)pg_prng_uint64_range(&pg_global_prng_state, 0, kSpread);
  raise_field(kOrigin, offsetof(Origin, txn_base), txn + lead);
}

/* Any database may come to subscribe to another's stamps, so each begins at a random distance from
 * those that it has. A dump that has an earlier release's small numbers goes on from them, since
 * programs may keep those in 32 bits. */
void number_on_from(int64 highest) {
  static const int64 kLead = INT64CONST(1) << 40;
  static const int64 kSpread = INT64CONST(1) << 44;
  const bool are_small = highest > 0 && highest <= PG_INT32_MAX;
  const int64 lead = kLead + (int64)pg_prng_uint64_range(&pg_global_prng_state, 0, kSpread);
  raise_field(kOrigin, offsetof(Origin, txn_base),
              are_small || highest > PG_INT64_MAX - 2 * kSpread ? highest : highest + lead);
}

/* A restore can set a sequence back, and using one changes lastval(). So only a database that has
 * yet to be updated takes its numbers from one. */
int64 take_txn_number(void) {
  const int64 base = txn_base();
  own_number = base < 0 ? nextval_internal(lock_table(kTxnNumbers, NoLock), false)
                        : base + (int64)U64FromFullTransactionId(GetTopFullTransactionId());
  return own_number;
}

int64 txn_number_if_any(void) { return own_number; }

void forget_txn_number(void) { own_number = 0; }

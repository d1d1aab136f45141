#pragma once

/* The numbers that tie a ledger's rows to their transaction's stamp. */

#include <postgres.h>

/* A transaction's number is this plus its id. It is -1 before the update to version 3. */
int64 txn_base(void);
/* Makes all later numbers higher than any that the server which gave `txn` will reach. */
void raise_txn_base(int64 txn);

/* Whether a subscription has done that. It holds only until the first use. */
bool has_taken_published_stamps(void);

/* At the first use, makes all numbers higher than those that were restored. */
void number_on_from(int64 highest);

/* Gives this transaction its number. Lock spanclock.txn_numbers first. */
int64 take_txn_number(void);
/* What spanclock.txn() has returned in this transaction, or else 0. */
int64 txn_number_if_any(void);
/* Call it as the transaction ends. Rolling back to a savepoint keeps the number. */
void forget_txn_number(void);

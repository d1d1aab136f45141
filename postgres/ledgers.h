#pragma once

/* What a ledger is. A table is a ledger, or a partition of one, if its rows have a trigger that
 * calls spanclock.refuse_change. Nothing else records that, so a dump needs nothing else.
 *
 * Planning a query on a table runs functions that its owner chose, with the caller's rights. So no
 * check here, in rows.c, admission.c or guard.c plans one, and none takes on a superuser's rights.
 */

#include <postgres.h>

#include <access/htup.h>
#include <catalog/pg_trigger.h>
#include <nodes/pg_list.h>
#include <utils/snapshot.h>

bool is_in_ledger(Oid table);

/* Whether it would be one without this trigger. */
bool is_in_ledger_without(Oid table, Oid trigger);

/* The ids of all ledgers and their partitions. Under version 1 any role can give a temporary table
 * the triggers, and those are left out. */
List* ledger_tables(void);

/* The same as a snapshot has them, with the temporary ones. */
List* ledger_tables_in(Snapshot snapshot);

/* Whether the table has numbers in a column txn, and is no ledger. */
bool is_unguarded(Oid table);

/* Whether numbers may be kept where no trigger guards them: there is such a table, or no ledger at
 * all. */
bool has_unguarded_table(void);

/* Whether the trigger calls any of the extension's functions. */
bool is_ours(const FormData_pg_trigger* trigger);

/* Whether the trigger makes its table a ledger. */
bool guards_rows(const FormData_pg_trigger* trigger);

/* Whether this row of pg_trigger does the job of one of a ledger's three triggers. */
bool is_guard(HeapTuple trigger);

/* Whether it has the name of one of them, but doesn't do that one's job. */
bool poses_as_guard(HeapTuple trigger);

void require_enabled(const FormData_pg_trigger* trigger);

/* Fails if the table could lose rows or columns without any command. */
void require_lasting(Oid table);

/* Makes the extension's triggers on the table fire whatever session_replication_role says. */
void keep_triggers_on(Oid id);

/* Checks one table of a ledger, and gives it the triggers that it lacks. What is right already is
 * neither locked nor touched, so that a parallel restore doesn't deadlock. */
void guard_table(Oid table);

#pragma once

/* A ledger gains a partition only under an exclusive lock. PostgreSQL's ATTACH PARTITION waits for
 * no reader, so a plan that is cached, or being made, could lack the new partition for good. */

#include <postgres.h>

#include <nodes/parsenodes.h>

/* Takes that lock on the partition's parent until the transaction ends, or fails with
 * lock_not_available. If a holder already waits for this transaction, that is deadlock_detected. */
void lock_out_readers(Oid parent);

/* ATTACH locks a default partition at once, which a reader waits for while it holds the parent. So
 * where there is one, this takes the locks beforehand, in the readers' order. */
void lock_before_attach(AlterTableStmt* command);

#pragma once

/* PostgreSQL's catalogs as they are now, whatever the transaction's snapshot would show. */

#include <postgres.h>

#include <access/htup_details.h>
#include <nodes/pg_list.h>
#include <storage/lock.h>
#include <utils/snapshot.h>

/* Copies of a catalog's rows that have `value` in the column `first` and `other` in `second`. A
 * column of 0 is left out. With SnapshotSelf they include the running command's changes, and with
 * NULL they don't. */
List* catalog_rows(Oid catalog, Oid index, Snapshot snapshot, AttrNumber first, Oid value,
                   AttrNumber second, Oid other);

#define ROW_AT(form, rows, i) ((form)GETSTRUCT((HeapTuple)list_nth(rows, i)))

/* Whether the object exists, and outside the temporary schemas. */
bool is_permanent(Oid catalog, Oid id);

/* Whether the object, or a column of it, would be dropped with some session's temporary schema. */
bool leans_on_temporary(Oid catalog, Oid id);

/* Whether the catalog holds what a table can use, and an owner can alter without the table's lock.
 */
bool is_definition(Oid catalog);

/* Whether the schema has another name in the snapshot than the caches give it. */
bool is_schema_renamed(Oid schema, Snapshot snapshot);

/* Whether the lock is of this type, and in this database. */
bool is_here(const LockInstanceData* lock, LockTagType type);

/* SQL's advisory locks are of the kinds 1 and 2. */
typedef enum { kFloorLock = 0x5343, kObjectLock = 0x5344, kCloserLock = 0x5345 } LockKind;

/* Names a lock of the extension's own, which no statement can take or release. */
LOCKTAG own_lock(LockKind kind, uint32 high, uint32 low);

/* Takes one on an object, until the transaction ends. */
void lock_object(Oid catalog, Oid id, LOCKMODE mode);
bool try_lock_object(Oid catalog, Oid id, LOCKMODE mode);
/* Waits for that lock, and doesn't keep it. */
void await_object(Oid catalog, Oid id, LOCKMODE mode);

/* Takes that lock, shared, on each definition that the object uses, however indirectly. */
void lock_definitions_under(Oid catalog, Oid id);

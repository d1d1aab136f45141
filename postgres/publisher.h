#pragma once

/* What a new subscriber to the stamps asks its publisher. */

#include <postgres.h>

/* Whether this transaction has subscribed to the stamps of the database with this id, which is its
 * server's system identifier XOR its oid. It asks each such publisher. One that gives no answer
 * counts as another database. */
bool has_just_subscribed_to(int64 database);

/* Whether such a publisher says that it was promoted or copied, and has yet to add its gap. */
bool new_publisher_owes_gap(void);

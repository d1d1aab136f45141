#pragma once

/* Which database a subscription to the stamps leads to. */

#include <postgres.h>

/* Whether this transaction has subscribed to the stamps of the database with this id, which is its
 * server's system identifier XOR its oid. It asks each such publisher. One that gives no answer
 * counts as another database. */
bool has_just_subscribed_to(int64 database);

#pragma once

/* What a new subscriber to the stamps asks its publisher. */

#include <postgres.h>

/* Whether this transaction has subscribed to the stamps of the database with this id, which is its
 * server's system identifier XOR its oid. It asks each such publisher. One that gives no answer
 * counts as another database. */
bool has_just_subscribed_to(int64 database);

/* NULL if each such publisher says that spanclock.gaps shows all the times that it would refuse.
 * Otherwise it gives the cause for doubt, which may be that one could not be asked. With
 * `has_new_connection`, it also asks those of the subscriptions that this transaction has altered.
 */
const char* doubt_about_new_publishers_gaps(bool has_new_connection);

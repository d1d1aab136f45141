#pragma once

/* Whether this database subscribes to another's stamps, or has taken over from that publisher. */

#include <postgres.h>

/* Whether it subscribes to the stamps, or has a subscription that could bring a publisher's rows
 * into a snapshot without them. */
bool may_subscribe_to_stamps(void);

bool subscribes_to_stamps(void);

/* Call it while that is so. The first use of the clock after the subscription then adds a gap for
 * the whole past. */
void note_subscription(void);
bool has_noted_subscription(void);

/* Whether that gap has yet to be added. */
bool may_lack_published_commits(void);

/* Whether it is due: the subscription has ended, and that is committed. */
bool has_taken_over(void);

/* Whether it subscribes to the stamps, and was never used. Its ledgers take the publisher's rows
 * only until that use, so reading the clock must not count as one. It gives no snapshots. */
bool restores_by_subscription(void);

/* Says whether a rollback of this transaction could bring back a subscription to the stamps. */
void set_takeover_tentative(bool is_tentative);

/* If so, it refuses the call of this procedure. */
void require_committed_takeover(const char* procedure);

/*
 * What a host can tell from the numbers of changes, as in ChangeHistory::add_change and Edition.
 *
 * Three servers elect steerers and copy their rosters. A steerer may be replaced while only a
 * minority has its change, which is then lost. A host hears any server at any time. The model checks
 * that
 *   - a server that has reached the number of a saved change holds that change;
 *   - a roster whose declarations the host relies on is never lost; and
 *   - a host that hears a steerer which a majority follows has that steerer's roster.
 */

#define N 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HOLDS(all, some) ((all & some) == some)

typedef Register {
  byte epoch;
  byte sequence;
  byte number;      /* of its last change */
  byte reserved;    /* for the next */
  byte version;     /* of the roster. It rises with the epoch of its last change */
  bool saved;
  byte changes      /* for the checks only: a bit for each that it holds */
}

Register server[N], host;
byte promised[N];
bool steers[N], has_number[N];
byte epochs, changes;

#define lost_change_replaced 1
#ifndef GOAL
#define GOAL 0
#endif

inline copy(to, from) {
  to.epoch = from.epoch;
  to.number = from.number;
  to.sequence = from.sequence;
  to.reserved = from.reserved;
  to.version = from.version;
  to.saved = from.saved;
  to.changes = from.changes
}

#define NEWER(a, b) (a.epoch > b.epoch || a.epoch == b.epoch && a.sequence > b.sequence)
#define SAME(a, b) (a.epoch == b.epoch && a.sequence == b.sequence)
#define COMMITTED(s) (SAME(server[s], server[(s + 1) % N]) || SAME(server[s], server[(s + 2) % N]))

#ifdef CHANGES_ONLY_COUNTED
#define LAST_TAKEN(s) server[s].number
#else
#define LAST_TAKEN(s) server[s].reserved
#endif
#ifdef NUMBER_USED_BEFORE_IT_IS_SAVED
#define RESERVED(s) has_number[s]
#else
#define RESERVED(s) (has_number[s] && COMMITTED(s))
#endif
#ifdef UNSAVED_ROSTER_COUNTS
#define HOST_RELIES true
#else
#define HOST_RELIES host.saved
#endif
#ifdef VERSIONS_ONLY_RISE
#define LOST_BY(reply) false
#else
#define LOST_BY(reply) (reply.version < host.version && !host.saved && reply.epoch > host.epoch)
#endif
#define PRECEDES(reply) \
  (reply.version > host.version && (reply.saved || reply.epoch >= host.epoch) || LOST_BY(reply))

inline elect(s, voter) {
  printf("server %d is elected with %d\n", s, voter);
  epochs++;
  if
  :: NEWER(server[voter], server[s]) -> copy(server[s], server[voter])
  :: else
  fi;
  server[s].epoch = epochs;
  promised[s] = epochs;
  promised[voter] = epochs;
  steers[s] = true;
  has_number[s] = false;
  steers[voter] = false;
  assert(!HOST_RELIES || HOLDS(server[s].changes, host.changes))
}

inline reserve(s) {
  printf("server %d reserves a number\n", s);
  server[s].sequence++;
  server[s].reserved = LAST_TAKEN(s) + 1;
  has_number[s] = true
}

inline change(s) {
  printf("server %d makes change %d\n", s, changes);
  server[s].sequence++;
  server[s].number = server[s].reserved;
  server[s].version = MAX(server[s].version + 1, server[s].epoch * CHANGES);
  has_number[s] = false;
  server[s].saved = false;
  server[s].changes = server[s].changes | 1 << changes;
  changes++
}

inline hear(s) {
  printf("the host hears server %d\n", s);
  assert(!host.saved || server[s].number < host.number || HOLDS(server[s].changes, host.changes));
  assert(!(GOAL == lost_change_replaced && LOST_BY(server[s])));
  if
  :: PRECEDES(server[s]) -> copy(host, server[s])
  :: server[s].version == host.version ->
    host.epoch = MAX(host.epoch, server[s].epoch);
    host.saved = host.saved || server[s].saved
  :: else
  fi;
  assert(!(steers[s] && server[s].epoch == epochs && COMMITTED(s)) ||
         host.changes == server[s].changes)
}

#define WITH(s, t) \
  :: d_step { epochs < EPOCHS -> elect(s, t) } \
  :: d_step { steers[s] && promised[t] <= server[s].epoch -> \
      printf("server %d copies %d\n", t, s); \
      copy(server[t], server[s]); promised[t] = server[s].epoch; steers[t] = false }

active [N] proctype Server() {
end:
  do
  WITH(_pid, (_pid + 1) % N)
  WITH(_pid, (_pid + 2) % N)
  :: d_step { steers[_pid] && COMMITTED(_pid) -> server[_pid].saved = true }
  :: d_step { steers[_pid] && server[_pid].saved && COMMITTED(_pid) && !has_number[_pid] &&
              changes < CHANGES -> reserve(_pid) }
  :: d_step { steers[_pid] && RESERVED(_pid) && changes < CHANGES -> change(_pid) }
  :: d_step { hear(_pid) }
  od
}

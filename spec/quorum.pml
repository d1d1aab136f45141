/*
 * Election, membership and recovery, as in src/protocol/quorum. spec/README.md says what is left out.
 *
 * There are no timers: any server may stand at any moment. A vote or an acknowledgement is recorded
 * with its receiver when it is given, and counted at any later step, whatever has become of the
 * giver. That stands for messages that are late, lost or duplicated.
 *
 * One entry of the register, any one, is marked. The model checks that
 *   - no epoch is won twice, and
 *   - once the mark is committed, every later epoch begins with it. Going on by the disks is
 *     excused from that only for an entry that wasn't durable. A forced election is not excused
 *     if its seated voters meet every majority.
 *
 * With STRAYS, the disk of a founder that was alone may go back, so that neither can hold. It then
 * checks that no server gives up a change that it knows to be saved.
 *
 * spec/check sets N and the budgets (CAMPAIGNS, ENTRIES, REBOOTS, CHANGES), and plants the faults.
 */

#define LAST_EPOCH (CAMPAIGNS + 1)
#define ALL ((1 << N) - 1)
#ifndef MEMBERS
#define MEMBERS ALL
#endif
#define BIT(n) (1 << (n))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

/* Incarnations count from 1, and are packed into two bits a server. 0 is a vacant seat. */
#define AT(packed, n) ((packed) >> 2 * (n) & 3)
#define WITH(packed, n, value) ((packed) & ~(3 << 2 * (n)) | (value) << 2 * (n))
#define FOUNDERS (85 & (1 << 2 * N) - 1)

typedef Register {
  byte position; /* 16 * epoch + sequence */
  byte seats;
  unsigned old : 4; /* the members; the two sets differ during a change */
  unsigned new : 4;
#ifdef STRAYS
  byte changes, saved, resumed_in;
  byte branches; /* `resumed_in` as of each change: two bits each, the first at the top */
#endif
  bit durable;
  bit marked
}

#ifdef STRAYS
#define WITH_STRAYS(action) action
#define WITHOUT_STRAYS(action) skip
#ifdef STRAY_ONLY_COUNTED
#define LACKS(a, b) (a.changes < b.saved)
#else
#define LACKS(a, b) (a.changes < b.saved || (a.branches ^ b.branches) >> 8 - 2 * b.saved != 0)
#endif
#define PREVAILS(a, b) (LACKS(b, a) && (!LACKS(a, b) || a.branches < b.branches))
#define REFUTES(a, b) (b.position > a.position && PREVAILS(a, b))
#define COUNT_CHANGE(r) r.changes++; r.branches = r.branches | r.resumed_in << 8 - 2 * r.changes
#else
#define WITH_STRAYS(action) skip
#define WITHOUT_STRAYS(action) action
#define REFUTES(a, b) false
#endif

#define EPOCH(r) (r.position / 16)
#define SAME_MEMBERSHIP(a, b) (a.seats == b.seats && a.old == b.old && a.new == b.new)
#define MAJORITY_OF(set, members) (2 * COUNT((set) & members) > COUNT(members))
#define BLOCKING_OF(set, members) (2 * COUNT((set) & members) >= COUNT(members))
#define MAJORITY(set, r) (MAJORITY_OF(set, r.old) && MAJORITY_OF(set, r.new))
#define BLOCKING(set, r) (BLOCKING_OF(set, r.old) && BLOCKING_OF(set, r.new))
#ifdef MAJORITY_OF_DISKS
#define EVERYONE(set, r) MAJORITY(set, r)
#else
#define EVERYONE(set, r) (((r.old | r.new) & ~(set)) == 0)
#endif
#define SEATED(n, r) (AT(r.seats, n) == AT(incarnations, n))

#define FOLLOWER 0
#define CANDIDATE 1
#define STEERER 2

/* In the note: lost by a reboot. */
Register held[N];
byte promised[N];
byte incarnations = FOUNDERS;

/* On disk. */
Register disk[N];
byte ceiling[N];

/* In the process. */
byte role[N];
byte epoch[N];
byte pre_voted[N];  /* the incarnations that a recovery may count; 0 in an ordinary election */
byte backers[N]; /* those that voted */
byte counted[N]; /* the seated ones among them; for a steerer, those that hold its last entry */

byte campaigns = CAMPAIGNS;
byte entries = ENTRIES;
byte reboots = REBOOTS;
byte changes = CHANGES;
bit disk_may_go_bad = 1;

/* The judge's. */
byte won = BIT(1);
byte won_unmarked = BIT(1);
byte mark_committed_in;
bit mark_made;
bit mark_durable;
bit mark_excused;
#ifdef STRAYS
byte marked_change = 255;
byte resumptions; /* stands for the wall clock, which puts them in order */
#endif

hidden byte k;

inline copy(to, from) {
  to.position = from.position;
  to.seats = from.seats;
  to.old = from.old;
  to.new = from.new;
  WITH_STRAYS(to.changes = from.changes; to.saved = from.saved);
  WITH_STRAYS(to.resumed_in = from.resumed_in; to.branches = from.branches);
  to.durable = from.durable;
  to.marked = from.marked
}

inline found(r) {
  r.position = 16;
  r.seats = FOUNDERS;
  r.old = MEMBERS;
  r.new = MEMBERS;
  WITH_STRAYS(r.changes = 0; r.saved = 0; r.resumed_in = 0; r.branches = 0);
  r.durable = 0;
  r.marked = 0
}

inline judge() {
  WITHOUT_STRAYS(
    assert(mark_committed_in == 0 || mark_excused || won_unmarked >> mark_committed_in + 1 == 0))
}

inline retire(n) {
  role[n] = FOLLOWER;
  epoch[n] = 0;
  pre_voted[n] = 0;
  backers[n] = 0;
  counted[n] = 0
}

/* The real servers save a hundred epochs ahead, which only makes this come sooner. */
inline reserve(n, e) {
#ifdef NO_FSYNC_BEFORE_VOTE
  skip
#else
  ceiling[n] = (e > ceiling[n] -> e : ceiling[n])
#endif
}

#define KNOWS_MARK_SAVED(n) (held[n].marked && held[n].saved >= marked_change)

inline learn(n, from) {
  if
  :: held[from].position > held[n].position && !REFUTES(held[n], held[from]) ->
     WITH_STRAYS(assert(held[from].marked || !KNOWS_MARK_SAVED(n)));
     if
     :: role[n] == STEERER || !SAME_MEMBERSHIP(held[n], held[from]) -> retire(n)
     :: else
     fi;
     copy(held[n], held[from]);
     promised[n] = (EPOCH(held[n]) > promised[n] -> EPOCH(held[n]) : promised[n])
  :: else
  fi
}

/* Election. */

#define MAY_STAND (campaigns > 0 && role[me] == FOLLOWER && held[me].new & BIT(me))

inline stand(e) {
  campaigns--;
  role[me] = CANDIDATE;
  epoch[me] = e;
  backers[me] = BIT(me);
  counted[me] = (SEATED(me, held[me]) -> BIT(me) : 0)
}

/* Takes a pre-vote of all but `absent`, and stands above all their promises and ceilings. */
inline recover(absent) {
  stand(0);
  for (k : 0 .. N - 1) {
    if
    :: k != absent ->
       pre_voted[me] = WITH(pre_voted[me], k, AT(incarnations, k));
       epoch[me] = (promised[k] >= epoch[me] -> promised[k] + 1 : epoch[me]);
       epoch[me] = (ceiling[k] >= epoch[me] -> ceiling[k] + 1 : epoch[me])
    :: else
    fi
  }
}

#define MAY_VOTE(n) \
  (role[me] == CANDIDATE && role[n] != STEERER && epoch[me] > promised[n] && \
   !REFUTES(held[n], held[me]) && !REFUTES(held[me], held[n]) && \
   (pre_voted[me] == 0 || AT(pre_voted[me], n) == AT(incarnations, n)))

inline vote(n) {
  promised[n] = epoch[me];
  reserve(n, epoch[me]);
  retire(n);
  backers[me] = backers[me] | BIT(n);
  counted[me] = counted[me] | (SEATED(n, held[me]) -> BIT(n) : 0);
#ifndef STALE_CANDIDATE
  learn(me, n)
#endif
}

#define BY_MAJORITY (pre_voted[me] == 0 && MAJORITY(counted[me], held[me]))
#define BY_BLOCKING_SET \
  (pre_voted[me] != 0 && BLOCKING(counted[me], held[me]) && MAJORITY(backers[me], held[me]))
#define BY_DISKS (pre_voted[me] != 0 && EVERYONE(backers[me], held[me]))
#define MAY_WIN \
  (role[me] == CANDIDATE && promised[me] < epoch[me] && \
   (BY_MAJORITY || BY_BLOCKING_SET || BY_DISKS))

/* The absent are down for good, on an operator's word, so the search need not go on from here. */
#ifdef FORCED_BY_ANY_HALF
#define FORCING_LOSES_NOTHING (pre_voted[me] != 0 && BLOCKING(backers[me], held[me]))
#else
#define FORCING_LOSES_NOTHING (pre_voted[me] != 0 && BLOCKING(counted[me], held[me]))
#endif

inline win_forced() {
  WITHOUT_STRAYS(assert(mark_committed_in == 0 || mark_committed_in >= epoch[me] || mark_excused ||
                        held[me].marked))
}

inline append(is_durable) {
  held[me].position = 16 * epoch[me] + held[me].position % 16 + 1;
  held[me].durable = is_durable;
  counted[me] = BIT(me)
}

inline win() {
  WITHOUT_STRAYS(assert((won & BIT(epoch[me])) == 0));
  won = won | BIT(epoch[me]);
  won_unmarked = won_unmarked | (held[me].marked -> 0 : BIT(epoch[me]));
  mark_excused = mark_excused || (BY_DISKS && !BY_BLOCKING_SET && mark_made && !mark_durable);
  judge();
  WITH_STRAYS(if
              :: BY_DISKS && !BY_BLOCKING_SET ->
                 resumptions++; held[me].resumed_in = resumptions
              :: else
              fi);
  promised[me] = epoch[me]; /* only now */
  reserve(me, epoch[me]);
  for (k : 0 .. N - 1) {
    if
    :: pre_voted[me] != 0 && backers[me] & BIT(k) ->
       held[me].seats = WITH(held[me].seats, k, AT(pre_voted[me], k))
    :: else
    fi
  }
#ifdef SAVE_NOT_RESTARTED
  append(pre_voted[me] != 0);
#else
  append(held[me].durable || pre_voted[me] != 0);
#endif
  role[me] = STEERER;
  pre_voted[me] = 0;
  backers[me] = 0
}

/* The register. */

#ifdef NO_EPOCH_CHECK
#define MAY_FOLLOW(n) (role[me] == STEERER && !(counted[me] & BIT(n)))
#else
#define MAY_FOLLOW(n) \
  (role[me] == STEERER && !(counted[me] & BIT(n)) && epoch[me] >= promised[n] && \
   !REFUTES(held[n], held[me]))
#endif

inline follow(n) {
  promised[n] = epoch[me];
  learn(n, me);
#ifndef ACK_BEFORE_SAVE
  if
  :: held[me].durable -> copy(disk[n], held[n])
  :: else
  fi;
#endif
  counted[me] = counted[me] | (SEATED(n, held[me]) -> BIT(n) : 0)
}

#define COMMITTED \
  (role[me] == STEERER && MAJORITY(counted[me], held[me]) && \
   (!held[me].durable || disk[me].position == held[me].position))
#ifdef CHANGE_BEFORE_COMMIT
#define MAY_CHANGE (role[me] == STEERER && entries > 0)
#else
#define MAY_CHANGE (COMMITTED && entries > 0)
#endif

inline commit() {
  if
  :: held[me].marked && COMMITTED && (mark_committed_in == 0 || epoch[me] < mark_committed_in) ->
     mark_committed_in = epoch[me];
     judge()
  :: else
  fi
}

inline mark() {
  held[me].marked = 1;
  mark_made = 1;
  mark_durable = held[me].durable
}

inline write(is_durable) {
  append(is_durable);
  mark()
}

inline reseat(n) {
  entries--;
  append(0);
#ifdef SEAT_TAKEN_AT_ONCE
  held[me].seats = WITH(held[me].seats, n, AT(incarnations, n))
#else
  held[me].seats = WITH(held[me].seats, n, (AT(held[me].seats, n) == 0 -> AT(incarnations, n) : 0))
#endif
}

#define MAY_ADD_OR_REMOVE (MAY_CHANGE && changes > 0 && held[me].old == held[me].new)

inline add_or_remove(n) {
  entries--;
  changes--;
  append(1);
  WITH_STRAYS(COUNT_CHANGE(held[me]));
  held[me].new = held[me].new ^ BIT(n)
}

inline change_settings() {
  entries--;
  changes--;
  append(1);
  WITH_STRAYS(held[me].saved = held[me].changes; COUNT_CHANGE(held[me]))
}

inline mark_change() {
  mark();
  WITH_STRAYS(marked_change = (disk_may_go_bad -> held[me].changes : 255))
}

inline conclude() {
  entries--;
  append(1);
  WITH_STRAYS(held[me].saved = held[me].changes; COUNT_CHANGE(held[me]));
  held[me].old = held[me].new
}

/* Faults. */

#define MAY_REBOOT (reboots > 0 && AT(incarnations, me) < 3)

inline reincarnate() {
  reboots--;
  retire(me);
#ifndef TRUSTED_OLD_DISK
  incarnations = WITH(incarnations, me, AT(incarnations, me) + 1);
#endif
  promised[me] = EPOCH(held[me])
}

inline reboot() {
  copy(held[me], disk[me]);
  reincarnate()
}

/* A stray hears of a change that it lacks. */
inline leave_for(n) {
  WITH_STRAYS(assert(held[n].marked || !KNOWS_MARK_SAVED(me)));
  copy(held[me], held[n]);
  reincarnate()
}

#ifdef STRAYS
#define DISK_MAY_GO_BACK (MEMBERS == BIT(me))
#else
#define DISK_MAY_GO_BACK (COUNT(MEMBERS) > 2) /* not if it is half of all there are */
#endif

#define STEP(guard, action) \
  :: d_step { (guard) -> printf("\nserver %d: ", me); printf(#action); action; commit() }

#define STEPS_WITH(n) \
  STEP(MAY_VOTE(n), vote(n)) \
  STEP(MAY_FOLLOW(n), follow(n)) \
  STEP(MAY_REBOOT && REFUTES(held[n], held[me]), leave_for(n)) \
  STEP(MAY_CHANGE && !SEATED(n, held[me]), reseat(n)) \
  STEP(MAY_ADD_OR_REMOVE, add_or_remove(n)) \
  STEP(MAY_ADD_OR_REMOVE && !mark_made, add_or_remove(n); mark_change()) \
  STEP(MAY_STAND && incarnations != FOUNDERS && N > 2, recover(n))

proctype server(byte me; byte second; byte third; byte fourth) {
end:
  do
  STEP(MAY_STAND && SEATED(me, held[me]) && promised[me] < LAST_EPOCH, stand(promised[me] + 1))
  STEP(MAY_STAND && SEATED(me, held[me]) && promised[me] + 1 < LAST_EPOCH, stand(promised[me] + 2))
  STEP(MAY_STAND && incarnations != FOUNDERS, recover(N))
  STEP(MAY_WIN, win())
  STEP(role[me] == CANDIDATE && promised[me] < epoch[me] && FORCING_LOSES_NOTHING, win_forced())
  STEP(COMMITTED && !mark_made, write(0))
  STEP(COMMITTED && !mark_made && REBOOTS > 0, write(1))
  STEP(MAY_CHANGE && held[me].old != held[me].new, conclude())
  STEP(held[me].durable && disk[me].position != held[me].position, copy(disk[me], held[me]))
  STEP(role[me] == STEERER && campaigns > 0, retire(me)) /* also a restart with the note */
#ifdef STRAYS
  STEP(MAY_ADD_OR_REMOVE && !disk_may_go_bad, change_settings())
#endif
  STEP(MAY_REBOOT, reboot())
  /* One disk goes back to its founding state. */
  STEP(MAY_REBOOT && disk_may_go_bad && DISK_MAY_GO_BACK,
       disk_may_go_bad = 0; found(disk[me]); ceiling[me] = 1; reboot())
  /* A voter whose candidate failed takes its promise back. */
  STEP(MAY_REBOOT && promised[me] > EPOCH(held[me]), reincarnate())
  STEPS_WITH(second)
#if N > 2
  STEPS_WITH(third)
#endif
#if N > 3
  STEPS_WITH(fourth)
#endif
  od
}

/* Server 0 steers in epoch 1, and all hold its first entry. */
init {
  byte n;
  atomic {
    for (n : 0 .. N - 1) {
      found(held[n]);
      found(disk[n]);
      promised[n] = 1;
      ceiling[n] = 1;
      run server(n, (n + 1) % N, (n + 2) % N, (n + 3) % N)
    }
    role[0] = STEERER;
    epoch[0] = 1;
    counted[0] = MEMBERS
  }
}

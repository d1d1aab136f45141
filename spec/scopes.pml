/*
 * A site's or region's own steering, as in scopes.md: tokens, claims, changes of voters, and the
 * wait before a new start. An "era" here is a line of leases.md, which can be read while it is live.
 * README.md says what is left out.
 *
 * Two steerers run at once. Any node may take any step, or fail to, at any moment, which stands for
 * every timeout, pause, loss and cut. The cluster's register is one variable that only rises, since
 * quorum.pml shows that its saved changes form one sequence.
 *
 * Frames are numbered in the order of their probes. Each has the set of earlier frames that it
 * allows for: those that its rows or a lost horizon stand for, and, in a new era, those that can't
 * be read any more and that it starts above. The model checks that of two committed frames, the
 * later allows for the earlier, and that no frame is committed that old voters made after a change
 * had ended.
 *
 * A void token accepts nothing, so the model takes it from its steerer at once. In return a steerer
 * may make a frame with any tokens, however few. A frame's claim reaches one voter at a time. A roll
 * call is one step: each token that accepts it was valid when it left, and nobody learns anything
 * from that voter without voiding the token.
 *
 * spec/check sets the budgets and the lists of voters: FIRST, then NEXT, then LAST,
 * each a bit mask or 0 for no change. It also plants the faults, and names the states that
 * must be reached.
 */

#define VOTERS 5
#ifdef FOUR_AND_AN_OUTSIDER
#define FIRST 31
#define OUTSIDER BIT(4)
#else
#define FIRST 7
#endif
#ifndef OUTSIDER
#define OUTSIDER 0  /* a voter that a roll call of all may go without */
#endif
#define LIAR 0  /* its clock is wild, and it follows the protocol */
#define BIT(n) (1 << (n))
#define IN(set, n) ((set) >> (n) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))
#define MOST(set, list) (2 * COUNT((set) & (list)) > COUNT(list))
#define ALL(set, list) (((set) & (list)) == (list))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define EVER (FIRST | NEXT | LAST)
#define FORGOTTEN 0
#define ERAS_END (WAITS > 0)

/* The cluster's register. A generation is joint if its two lists differ. */
byte old_list[5], new_list[5];
byte latest;
bool may_end;  /* a claim has been committed in the latest generation */

/* A voter's process. Its token is in the `joined` of one run, or of none. */
byte accepted[VOTERS];  /* its last frame in this generation */
byte sure = 255;        /* the voters that know that they have missed none of their own promises */
/* Its disk. */
byte saved_generation[VOTERS];
byte floor[VOTERS];      /* the newest frame that its saved horizon stands for */

/* One run of a steerer. Each set is of voters, and so of the tokens that it has from them. */
typedef Run {
  byte under;         /* the generation */
  byte joined;
  byte told[VOTERS];  /* what came with each token */
  byte highest;       /* of the floors that came with them, and its own frames */
  byte trusted;       /* these came from sure voters, or have been taken in */
  byte allowed;       /* its committed frames allow for all that these voters had accepted */
  byte counting;      /* these were given before the wait for an era began */
  bool waited;
  byte last;          /* its newest frame */
  /* Its claim, while that is under way. */
  byte asked;         /* the tokens that it had before the probes left */
  byte counts;        /* those that the claim has yet to reach */
  byte accepts        /* the trusted ones that it has reached */
}
Run runs[2];

/* Frame 1 is the scope's first. An era goes by the number of its first frame. */
byte frames = 1;
byte era[FRAMES + 1];

/* For the checks, and for what the anchors' spans show. */
byte allows[FRAMES + 1];
byte committed = BIT(1);
byte unreadable;
byte too_late;  /* frames that were made by voters that had been replaced */
byte barred;  /* voters whose disks an operator empties before they start again */
bool floors_lost;
byte restarts, old_disks, waits;
/* Only planted faults go by these. */
byte quiet;       /* voters that have accepted no frame for a whole wait */
byte unfit[2];    /* tokens that a frame was sent with, and that don't count for it */
byte have_saved;  /* voters that have said that they saved a change */

/* The choices within one step. They are 0 between steps. */
byte s, v, f, w, set, lost;
bool blind;

#define takeover_with_credit 1
#define frame_after_forgetting 2
#define taken_in_without_loss 3
#define frame_after_all_restart 4
#define old_voters_steer_in_a_change 5
#define new_voters_steer 6
#define change_on_word 7
#define era_after_wait 8
#ifndef GOAL
#define GOAL 0
#endif
#define REACH(name, condition) assert(!(GOAL == name && (condition)))

#define R runs[s]
#define OLD old_list[R.under]
#define NEW new_list[R.under]
#define JOINT (old_list[latest] != new_list[latest])

#if defined(ONE_VOTER_COMMITS)
#define QUORUM(set) ((set) != 0)
#elif defined(JOINT_NEEDS_ONLY_NEW)
#define QUORUM(set) MOST(set, NEW)
#else
#define QUORUM(set) (MOST(set, OLD) && MOST(set, NEW))
#endif
#ifdef MOST_DISKS_ARE_ENOUGH
#define ANSWERED(list) MOST(set, list)
#else
#define ANSWERED(list) (MOST(set & R.trusted, list) || ALL(set | OUTSIDER, list))
#endif

inline drop(from, n) { from = from & ~BIT(n) }

inline tidy() { f = 0; w = 0; set = 0; lost = 0; blind = false }

inline end_claim(steerer) {
  runs[steerer].asked = 0;
  runs[steerer].counts = 0;
  runs[steerer].accepts = 0
}

/* All that a run knows of a voter goes with its token. Each fault keeps one thing for the next. */
inline lose_token(steerer, voter) {
  drop(runs[steerer].joined, voter);
  drop(runs[steerer].trusted, voter);
  runs[steerer].told[voter] = FORGOTTEN;
#ifndef NEW_TOKEN_STAYS_ALLOWED
  drop(runs[steerer].allowed, voter);
#endif
#ifndef WAIT_OUTLIVES_TOKEN
  drop(runs[steerer].counting, voter);
#endif
#ifndef TAKEN_IN_BY_EARLIER_PROBES
  drop(runs[steerer].asked, voter);
#endif
#ifndef TOKEN_COUNTS_FOR_EARLIER_PROBES
  drop(runs[steerer].counts, voter);
#endif
  if
  :: runs[steerer].counts == 0 -> end_claim(steerer)
  :: else
  fi
}

inline void_token(voter) { lose_token(0, voter); lose_token(1, voter) }

/* A run keeps to one generation. It may be an old one, from a disk or a server that is cut off. */
inline begin_run(generation) {
  printf("the steerer %d begins, in generation %d\n", s, generation);
  end_claim(s);
  for (w : 0 .. VOTERS - 1) { R.told[w] = FORGOTTEN }
  R.under = generation;
  R.joined = 0;
  R.highest = 0;
  R.trusted = 0;
  R.allowed = 0;
  R.counting = 0;
  R.waited = false;
  R.last = 0;
  tidy()
}

inline adopt(generation) {
  if
  :: generation > saved_generation[v] ->
#ifdef CHANGE_ENDS_BY_SAVES
    have_saved = have_saved | BIT(v);
#endif
#ifndef HORIZON_OUTLIVES_GENERATION
    accepted[v] = FORGOTTEN;
#endif
    saved_generation[v] = generation;
    void_token(v)
  :: else
  fi
}

#ifdef OLD_GENERATION_JOINS
#define IS_CURRENT true
#else
#define IS_CURRENT (R.under >= saved_generation[v])
#endif
#define MAY_JOIN (IN((OLD | NEW) & ~barred & ~R.joined, v) && IS_CURRENT)

inline join() {
  adopt(R.under);
  printf("the steerer %d joins server %d, which tells of frame %d\n", s, v, accepted[v]);
#ifndef TOKEN_VOIDS_NONE
  void_token(v);
#endif
  R.joined = R.joined | BIT(v);
  R.told[v] = accepted[v];
  R.highest = MAX(R.highest, floor[v]);
  R.trusted = R.trusted | sure & BIT(v)
}

inline make_frame(e, tokens) {  /* which allows for the frames in `lost` */
  era[frames + 1] = e;
  frames++;
  printf("the steerer %d makes frame %d, of era %d, allowing for the set %d\n", \
    s, frames, era[frames], lost);
  allows[frames] = lost;
  too_late = too_late | (OLD != old_list[latest] && NEW != old_list[latest] -> BIT(frames) : 0);
  R.asked = R.joined;
#ifdef SENT_WITH_EVERY_TOKEN
  R.counts = R.joined;
  unfit[s] = R.joined & ~tokens;
#else
  R.counts = tokens;
#endif
  R.accepts = 0;
  R.last = frames;
#ifndef START_FORGETS_OWN_FRAMES
  R.highest = (ERAS_END -> frames : 0);
#endif
  R.counting = 0;
  R.waited = false
}

#define WITH(frame) (allows[frame] | BIT(frame))
#define OWN_ERA era[R.last]
#define MAY_GO_ON(e, tokens) (tokens != 0 && e <= frames && era[e] == e && IN(committed, e) && \
  (R.last == 0 || era[R.last] == e))

/* A frame that allows for what came with each of `tokens`. One that tells of no frame of this era
   leaves only the spans to go by, and those must then be readable. */
inline go_on(e, tokens) {
#ifdef FORGETS_OWN_FRAME
  lost = allows[R.last];
#else
  lost = (R.last == 0 -> 0 : WITH(R.last));
#endif
  for (w : 0 .. VOTERS - 1) {
    if
    :: !IN(tokens & ~R.allowed, w)
#ifdef FORGETFUL_VOTER_KNOWS_NOTHING
    :: IN(tokens, w) && R.told[w] == FORGOTTEN -> lost = lost | BIT(1)
#endif
#ifdef OTHER_ERA_IS_NO_LOSS
    :: IN(tokens, w) && R.told[w] != FORGOTTEN && era[R.told[w]] != e
#endif
#ifdef ONE_HORIZON_IS_ENOUGH
    :: IN(tokens, w) && lost != 0
#endif
    :: IN(tokens & ~R.allowed, w) && era[R.told[w]] == e ->
      lost = lost | WITH(R.told[w])
    :: else -> blind = true
    fi
  }
  for (f : 1 .. frames) { set = set | (era[f] == e -> BIT(f) : 0) }
  lost = lost | (blind -> set | allows[e] : 0);
  if
#ifdef UNREADABLE_SPANS_GO_ON
  :: true ->
#else
  :: !blind || (set & committed & ~unreadable) != 0 ->
#endif
    REACH(takeover_with_credit, !blind && R.last == 0 && QUORUM(tokens) && frames > 1);
    REACH(frame_after_forgetting, blind && QUORUM(tokens) && R.last != 0);
    REACH(taken_in_without_loss, !blind && IN(tokens, 0) && accepted[0] == FORGOTTEN);
    make_frame(e, tokens)
  :: else
  fi;
  tidy()
}

/* Any claim that is committed shows that these voters have missed nothing that counts. */
inline take_in(tokens) {
  R.trusted = R.trusted | tokens;
  may_end = may_end || JOINT && R.under == latest
}

/* What any claim does to a voter that accepts it. */
inline note_claim(voter) {
  sure = sure | R.trusted & BIT(voter);
#ifndef CLAIM_HANDS_ON_NO_FLOOR
  floor[voter] = MAX(floor[voter], R.highest);
#endif
}

inline commit() {
  printf("the frame %d is committed\n", R.last);
  committed = committed | BIT(R.last);
  assert(!IN(too_late, R.last));
  for (f : 1 .. frames) { assert(!IN(committed, f) || ALL(allows[f], committed & BIT(f) - 1)) }
  REACH(frame_after_all_restart, restarts == 3 && accepted[2] == FORGOTTEN &&
    R.told[0] + R.told[1] == FORGOTTEN && sure == (R.accepts | ~FIRST & 255));
  REACH(old_voters_steer_in_a_change, latest == 1 && R.under == 0);
  REACH(new_voters_steer, R.under == 2);
  REACH(era_after_wait, OWN_ERA > 1);
  R.allowed = R.allowed | R.asked;
  take_in(R.asked);
  tidy()
}

inline accept() {
  printf("server %d accepts the claim of steerer %d\n", v, s);
  note_claim(v);
#ifdef LATE_CLAIM_SETS_VOTER_BACK  /* server 1 gets the steerer's last claim again, after this one */
  accepted[v] = (v == 1 && IN(R.allowed, v) && accepted[v] != FORGOTTEN -> accepted[v] : R.last);
#else
  accepted[v] = R.last;
#endif
  floor[v] = MAX(floor[v], ERAS_END * R.last);
  drop(quiet, v);
  drop(R.counts, v);
  R.accepts = R.accepts | R.trusted & ~unfit[s] & BIT(v);
#ifdef TAKEN_IN_BEFORE_COMMIT
  R.allowed = R.allowed | R.asked;
#endif
  if
  :: QUORUM(R.accepts) -> commit()
  :: else
  fi;
  if
  :: R.counts == 0 -> end_claim(s)
  :: else
  fi
}

/* A claim without pins. `set` becomes the voters that it reaches. */
inline call_roll(missed) {
  set = R.joined & ~(missed);
  printf("the steerer %d calls the roll, and the set %d accepts\n", s, set);
  for (w : 0 .. VOTERS - 1) {
    if
    :: IN(set, w) -> note_claim(w)
    :: else
    fi
  }
  if
  :: ANSWERED(OLD) && ANSWERED(NEW) -> take_in(R.joined)
  :: else
  fi
}

/* Where no disk goes back and no voter changes, doubt only holds voters back. So it is left out. */
#define DOUBTS (OLD_DISKS > 0 || NEXT != 0 || GOAL == frame_after_all_restart)

inline restart(server) {
  printf("server %d restarts\n", server);
  void_token(server);
#ifdef HORIZON_FROM_DISK
  accepted[server] = floor[server];
#else
  accepted[server] = FORGOTTEN;
#endif
#ifndef SURE_BY_DISK
  sure = sure & ~(DOUBTS -> BIT(server) : 0);
#endif
  drop(quiet, server)
}

inline restore() {
  printf("server %d gets an old disk\n", v);
  old_disks++;
  floors_lost = ERAS_END;
  saved_generation[v] = 0;
  floor[v] = ERAS_END;
  restart(v)
}

inline catch_up() {
  printf("server %d catches up with the cluster\n", v);
  adopt(latest);
  sure = sure | BIT(v);
  drop(barred, v)
}

inline next_generation(from, to) {
  old_list[latest + 1] = from;
  new_list[latest + 1] = to;
  latest++;
  may_end = false;
  printf("the cluster saves generation %d: the sets %d and %d\n", \
    latest, old_list[latest], new_list[latest])
}

inline end_change() { next_generation(new_list[latest], new_list[latest]) }

#if defined(CHANGE_ENDS_AT_ONCE)
#define CHANGE_MAY_END JOINT
#elif defined(CHANGE_ENDS_BY_SAVES)
#define CHANGE_MAY_END (JOINT && MOST(have_saved, old_list[latest]))
#else
#define CHANGE_MAY_END may_end
#endif

/* The operator vouches that the old voters which didn't answer are down. If none answered, their
   disks must also be emptied, since nobody is left to tell them. */
#ifdef VOUCHES
#define WORD_ENDS_CHANGE (JOINT && R.under == latest && MOST(R.trusted, NEW))
#else
#define WORD_ENDS_CHANGE false
#endif

inline end_change_on_word() {
  call_roll(0);
  set = OLD & ~set;
#ifndef OLD_VOTERS_KEEP_THEIR_DISKS
  barred = (set == OLD -> set : 0);
#endif
  REACH(change_on_word, set == OLD);
  for (w : 0 .. VOTERS - 1) {
    if
    :: IN(set, w) -> restart(w)
    :: else
    fi
  }
  floors_lost = ERAS_END;
  end_change();
  tidy()
}

inline pass_wait() {
  printf("the wait for an era passes\n");
  waits++;
  unreadable = BIT(frames + 1) - 2;
#ifdef COUNTS_SINCE_OWN_LAST_CLAIM
  quiet = FIRST;
#endif
  runs[0].waited = runs[0].counting != 0;
  runs[1].waited = runs[1].counting != 0
}

#if defined(COUNTS_SINCE_OWN_LAST_CLAIM)
#define HAVE_WAITED (R.joined & (quiet | BIT(LIAR)))
#elif defined(STEERER_COUNTS_ALONE)
#define HAVE_WAITED (R.waited || s == LIAR -> R.counting : 0)
#else
#define HAVE_WAITED (R.waited -> R.counting : 0)
#endif

/* It starts above the floors that came with the tokens. Where those are lost, eras.pml applies. */
inline begin_era() {
  set = HAVE_WAITED;
  lost = unreadable & (floors_lost -> 255 : BIT(R.highest + 1) - 1);
  R.allowed = 0;
  make_frame(frames + 1, set);
  tidy()
}

/* Where no change or doubt calls for one, a roll call changes nothing. */
#define CALLS_ROLL (R.joined != 0 && DOUBTS)

/* Once the last frame is made, only what becomes of the claims matters. */
#ifdef TOKEN_COUNTS_FOR_EARLIER_PROBES
#define JOINS_MATTER true
#else
#define JOINS_MATTER MORE
#endif
#define MORE (frames < FRAMES)

inline voter_step() {
  if
  :: d_step { MORE && restarts < RESTARTS && IN(EVER, v) -> restarts++; restart(v) }
  :: d_step { MORE && old_disks < OLD_DISKS && IN(FIRST, v) -> restore() }
  :: d_step { MORE && DOUBTS && IN((old_list[latest] | new_list[latest]) & ~sure, v) ->
      catch_up() }
  :: d_step { JOINS_MATTER && MAY_JOIN -> join() }
  :: d_step { IN(R.counts & R.joined, v) -> accept() }
  :: d_step { MORE && CALLS_ROLL && IN(R.joined, v) -> call_roll(BIT(v)); tidy() }
  :: else
  fi
}

inline steerer_step() {
  if
  :: d_step { R.last != 0 -> begin_run(R.under) }
  :: d_step { R.under < latest -> begin_run(R.under + 1) }
  :: d_step { CALLS_ROLL -> call_roll(0); tidy() }
  :: d_step { MAY_GO_ON(1, R.joined) -> go_on(1, R.joined) }
  :: d_step { MAY_GO_ON(2, R.joined) -> go_on(2, R.joined) }
  :: d_step { MAY_GO_ON(3, R.joined) -> go_on(3, R.joined) }
  :: d_step { MAY_GO_ON(OWN_ERA, R.allowed) ->
      go_on(OWN_ERA, R.allowed) }
  :: d_step { waits < WAITS && !R.waited -> R.counting = R.joined }
  :: d_step { HAVE_WAITED != 0 -> begin_era() }
  :: d_step { WORD_ENDS_CHANGE -> end_change_on_word() }
  :: else
  fi
}

init {
  d_step {
    old_list[0] = FIRST;
    new_list[0] = FIRST;
    era[1] = 1;
    for (w : 0 .. COUNT(FIRST) - 1) { accepted[w] = 1; floor[w] = ERAS_END }
    tidy()
  }
end:
  do
  :: atomic {
      if :: v = 0 :: v = 1 :: v = 2 :: IN(EVER, 3) -> v = 3 :: IN(EVER, 4) -> v = 4 fi;
      if :: s = 0 :: s = 1 fi;
      voter_step();
      s = 0; v = 0 }
  :: atomic { MORE -> if :: s = 0 :: s = 1 fi; steerer_step(); s = 0 }
  :: d_step { MORE && waits < WAITS -> pass_wait() }
  :: d_step { MORE && latest == 0 && NEXT != 0 -> next_generation(FIRST, NEXT) }
  :: d_step { MORE && CHANGE_MAY_END -> end_change() }
  /* The roster changes again: after the first change, or while its old voters are cut off. */
  :: d_step { MORE && latest > 0 && LAST != 0 && new_list[latest] == NEXT ->
      next_generation(old_list[latest], LAST) }
  od
}

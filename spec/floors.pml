/*
 * Whole floors: rule 11 of scopes.md, as in src/protocol/server/claimant.cc.
 *
 * A scope that the cluster has not seen starts again above its voters' floors, if those are whole.
 * The model checks that such floors cover every frame that was ever committed, though disks are
 * emptied, voters miss claims and change, and an operator gives some up.
 *
 * Frames are numbered in the order of their horizons. A claim is one step, since scopes.pml shows
 * that a claim which succeeds is later than all that its voters have told.
 */

#define N 4
#define NEVER 255
#define has(set, v) ((set) >> (v) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define quorum(list, set) ((list) == 0 || 2 * count((list) & (set)) > count(list))

byte frames, losses, changes;

/* The register. */
byte generation = 1;
#ifdef FOUR_VOTERS
byte voters = 15;
#else
byte voters = 7;
#endif
byte old;
byte given_up;
byte copy;

/* The disks. */
byte floor[N];
byte whole_since[N];
bool lists_it[N];  /* every table that it has held has given its server a vote */

byte set, told, v;  /* of one step */
bool whole;

#define whole_after_a_loss 1
#define whole_after_a_strike 2
#define new_voters_are_whole 3
#ifndef GOAL
#define GOAL 0
#endif

#define is_whole(v, since) (whole_since[v] != NEVER && whole_since[v] >= (since))
#define wholes(since) (is_whole(0, since) | is_whole(1, since) << 1 | is_whole(2, since) << 2 | \
                       is_whole(3, since) << 3)
#ifdef NEW_LIST_ANSWERS_FOR_OLD
#define LIST voters
#else
#define LIST (old != 0 -> old : voters)
#endif

inline choose_quorum() {
  select(set : 1 .. 15);
  set = set & (voters | old)
}

inline join() {
  told = copy;
  for (v : 0 .. N - 1) { told = (has(set, v) && floor[v] > told -> floor[v] : told) }
  whole = quorum(LIST, set & wholes(given_up));
  assert(!whole || told == frames);
  assert(!(GOAL == whole_after_a_loss && whole && frames > 0 && losses == 2 && set == 3 &&
           whole_since[0] > 0 && whole_since[1] > 0));
  assert(!(GOAL == whole_after_a_strike && whole && old != 0 && given_up != 0 && frames > 0));
  assert(!(GOAL == new_voters_are_whole && whole && old == 0 && voters == 8 && frames > 0))
}

/* The word that a floor is whole comes with a later claim, which any voter may miss. */
inline hand_on(filled) {
  for (v : 0 .. N - 1) {
    if
    :: has(set, v) ->
      floor[v] = (told > floor[v] -> told : floor[v]);
      if
      :: filled -> whole_since[v] = generation
      :: true
      fi
    :: else
    fi
  }
}

inline end_change(is_whole_now) {
  copy = told;
#ifdef HAND_OVER_HIDES_A_LOSS
  given_up = 0;
#else
  given_up = (is_whole_now -> 0 : generation);
#endif
  generation++;
  old = 0
}

inline maybe_end_change(is_whole_now) {
  if
  :: old != 0 -> printf("the change ends\n"); end_change(is_whole_now)
  :: true
  fi
}

inline done() { set = 0; told = 0; v = 0; whole = false }

init {
end:
  do
  :: atomic { frames < FRAMES -> choose_quorum();
      if
      :: quorum(voters, set) && quorum(old, set) ->
        printf("the voters %d commit a frame\n", set);
        frames++; told = frames; hand_on(true); maybe_end_change(true)
      :: else
      fi; done() }
  :: atomic { choose_quorum();
      if
      :: quorum(voters, set) && quorum(old, set) ->
        printf("the voters %d answer a roll call\n", set);
        join();
#ifdef ANY_ROLL_CALL_FILLS
        hand_on(true);
#else
        hand_on(whole);
#endif
        maybe_end_change(whole)
      :: old != 0 && quorum(voters, set) && !quorum(old, set) ->
        printf("the voters %d end the change on a word\n", set);
        join(); hand_on(false);
#ifdef WORD_VOUCHES_FOR_FLOORS
        end_change(true)
#else
        end_change(false)
#endif
      :: else
      fi; done() }
  :: atomic { losses < LOSSES -> select(v : 0 .. N - 1);
      printf("the disk of %d is emptied\n", v);
      losses++; floor[v] = 0; lists_it[v] = true;
#ifndef EMPTY_DISK_IS_WHOLE
      whole_since[v] = NEVER;
#endif
      done() }
  :: atomic { select(v : 0 .. N - 1);
      printf("server %d sees the table\n", v);
#ifdef ANY_TABLE_CLEARS_A_DISK
      lists_it[v] = false;
#else
      lists_it[v] = lists_it[v] && has(voters | old, v);
#endif
      whole_since[v] = (!lists_it[v] && whole_since[v] == NEVER -> 0 : whole_since[v]);
      done() }
  :: atomic { changes < CHANGES ->
      if :: set = 7 :: set = 14 :: set = 8 fi;
      printf("the voters become %d\n", set);
      changes++; generation++; old = (old != 0 -> old : voters); voters = set; done() }
  :: atomic { old != 0 -> select(set : 1 .. 15);
      if
      :: (old & set) == set || set == 15 ->
        set = (set == 15 -> old : set);
        printf("the operator strikes %d off the old list\n", set);
        generation++;
#ifndef STRIKE_KEEPS_THE_FLOORS
        given_up = generation;
#endif
        old = old & ~set
      :: else
      fi; done() }
  od
}

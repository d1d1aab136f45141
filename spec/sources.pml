/*
 * Where a node's time may come from, and when an era may go on or begin: two sites, hosts, old
 * disks and `recover`. spec/README.md says what is left out.
 *
 * A span is reduced to its era, whether it can be read, and whether it is wrong. Any node may take
 * any step, or fail to, at any moment. That stands for every timeout, loss and partition.
 *
 * A liar and the wild host keep no span. They offer a wrong one of any era, which can be read and
 * overlaps every other, and a liar claims to have counted the whole wait for an era.
 *
 * The register is one variable, since quorum.pml shows that its commits form one sequence. Going on
 * by the disks, or by `recover`, may put it back to any earlier era.
 *
 * The model checks that
 *   - no sound node can read a wrong span, or one of an era that has ended, and
 *   - `recover` evicts no majority that makes frames, if one host reaches both sides.
 *
 * spec/check sets the sites' sizes A and B, UNMASKED (1 if site B is declared so) and the number of
 * ERAS. It also plants the faults, and names the states that must be reached.
 */

/* Site A has servers 0 to 2, and site B 3 to 5. The rest are hosts. */
#define NODES 9
#define WILD 6
#define BIT(n) (1 << (n))
#define IN(set, n) ((set) >> (n) & 1)
#define COUNT3(set) (IN(set, 0) + IN(set, 1) + IN(set, 2))
#define COUNT(set) (COUNT3(set) + COUNT3((set) >> 3))
#define SITE_A 7
#define SITE_B 56
#define SERVERS (BIT(A) - 1 | BIT(B) - 1 << 3)
#define SURVIVORS (SERVERS & (BIT(3) | BIT(4)))  /* those that `recover` is run on */

#if UNMASKED && !defined(UNMASKED_LIAR)
#define LIARS BIT(0)
#else
#define LIARS (BIT(0) | BIT(3))
#endif
#define UNSOUND(n) IN(LIARS | BIT(WILD), n)

#define NEEDED_IN_B (2 - UNMASKED)
#define ENOUGH(set) (COUNT((set) & SITE_A) >= 2 || COUNT((set) & SITE_B) >= NEEDED_IN_B)

byte era[NODES];  /* 0: it holds no span */
bool readable[NODES];
bool wrong[NODES];

byte members = SERVERS;
byte newest = 1;      /* the last era to have begun */
byte registered = 1;  /* the era of the register's frame */
bool frames_lost;     /* later frames than the register's may have been committed */
bool waited;          /* by a sound counter, the wait for an era has passed with no frame */

mtype = { no_word, no_host_survived, trust_hosts };
mtype word = no_word;  /* the operator's, which is true when given, and holds until a frame */
bool wild_host_off;

/* While `recover` listens to the hosts, the survivors are cut off from the other servers. */
bool listening;
byte pinned_since;  /* the servers that have had a pin since it began */
bool host_asked;    /* a host of site B that reaches all servers has since made a round */
bool host_fed;      /* and the survivors have seen its basis rise */

/* The choices within one step. They are 0 between steps. */
byte n, a, b, e, i;

#define UP(n) ((n) >= WILD || IN(members, n))
#define HOLDS(n) (UP(n) && (UNSOUND(n) -> (n) != WILD || !wild_host_off : era[n] == e))
#define READS(n) (UNSOUND(n) || readable[n])
#define WRONG(n) (UNSOUND(n) || wrong[n])
#define OFFERS(n) (HOLDS(n) && READS(n))
#define CUT_OFF(n) (listening && IN(SURVIVORS, n))
#define HEARS(n, from) ((n) != (from) && ((n) >= WILD || CUT_OFF(n) == CUT_OFF(from)))

#define ANY_SERVER_READS (readable[1] || readable[2] || readable[3] || readable[4] || readable[5])
#define ANY_HOST_READS (readable[7] || readable[8])

/* With GOAL set to `name`, the search stops here: that shows that the state can be reached. */
#define host_uses_other_site 1
#define era_from_hosts 2
#define era_from_vouched_host 3
#define era_after_wait 4
#define era_on_word 5
#define old_disk_finds_later_era 6
#define recover_refused 7
#define frame_after_recover 8
#ifndef GOAL
#define GOAL 0
#endif
#define REACH(name, condition) assert(!(GOAL == name && (condition)))

inline choose_sound_server() { if :: n = 1 :: n = 2 :: n = 3 :: n = 4 :: n = 5 fi }
inline choose_sound_node() { if :: choose_sound_server() :: n = 7 :: n = 8 fi }
inline choose_era() { if :: e = 1 :: newest >= 2 -> e = 2 :: newest >= 3 -> e = 3 fi }
inline choose_server() { if :: a = 0 :: a = 1 :: a = 2 :: a = 3 :: a = 4 :: a = 5 fi }
inline choose_host() { if :: b = WILD :: b = 7 :: b = 8 fi }

/* Enough servers of one site, as a and b. In an unmasked site they may be the same. */
inline choose_sources() {
  if
  :: a = 0; b = 1
  :: A > 2 -> a = 0; b = 2
  :: A > 2 -> a = 1; b = 2
  :: B > 1 -> a = 3; b = 4
  :: B > 2 -> a = 3; b = 5
  :: B > 2 -> a = 4; b = 5
  :: UNMASKED -> a = 3; b = 3
#ifdef TWO_OF_ANY_SITES
  :: a = 0; b = 3
#endif
  fi
}

inline forget(node) { era[node] = 0; readable[node] = false; wrong[node] = false }

/* A span of era e replaces an older era's, and narrows one of its own. */
inline take(node, can_be_read, is_wrong) {
  if
  :: UP(node) && !UNSOUND(node) && e >= era[node] ->
    printf("node %d takes a span of era %d\n", node, e);
    readable[node] = (can_be_read) || era[node] == e && readable[node];
    wrong[node] = (is_wrong) || era[node] == e && wrong[node];
    era[node] = e
  :: else
  fi
}

/* The outer edges of two spans can be read only if both can, and are wrong only if both are. */
inline take_from_both() {
  if
  :: HOLDS(a) && HOLDS(b) && HEARS(n, a) && (b >= WILD || HEARS(n, b)) ->
    REACH(host_uses_other_site, n > WILD && era[n] == 0 && members == SERVERS && b < 3 &&
                                READS(a) && READS(b));
    take(n, READS(a) && READS(b), WRONG(a) && WRONG(b))
  :: else
  fi
}

inline take_from_one(source) {
  if
  :: OFFERS(source) -> take(n, true, WRONG(source))
  :: else
  fi
}

/* The outer edges of three spans are wrong only if all of them are. */
inline take_from_hosts() {
  if
  :: OFFERS(WILD) && OFFERS(7) && OFFERS(8) ->
    REACH(era_from_hosts, frames_lost && !ANY_SERVER_READS);
    take(n, true, WRONG(WILD) + WRONG(7) + WRONG(8) == 3)
#ifdef UNREADABLE_HOSTS_VOTE
  /* Wide spans agree with anything, and so make up the three. */
  :: OFFERS(WILD) && HOLDS(7) && HOLDS(8) && !READS(7) && !READS(8) -> take(n, true, true)
#endif
  :: else
  fi
}

inline commit_frame() {
  printf("node %d and node %d are pinned in era %d\n", a, b, e);
  registered = e;
  frames_lost = false;
  waited = false;
#ifndef WORD_OUTLIVES_FRAME
  word = no_word;
#endif
  wild_host_off = false;
  pinned_since = (listening -> pinned_since | BIT(a) | BIT(b) : 0)
}

/* The rows prove a pin for any server, unless frames are lost. Then only its own span does. */
#ifdef UNREADABLE_SERVERS_GO_ON
#define PROVES_PIN(n) HOLDS(n)
#else
#define PROVES_PIN(n) OFFERS(n)
#endif
#define PINNABLE(n) (UP(n) && !CUT_OFF(n) && (!frames_lost && e == registered || PROVES_PIN(n)))

inline continue_era() {
  if
  :: e >= registered && PINNABLE(a) && PINNABLE(b) ->
    REACH(old_disk_finds_later_era, e > registered);
    REACH(frame_after_recover, members != SERVERS);
    commit_frame();
    take(a, true, false);
    take(b, true, false)
  :: else
  fi
}

#define COUNTED (waited -> members : members & LIARS)
#if defined(ONE_COUNT_ENDS_WAIT)
#define WAIT_IS_OVER (COUNTED != 0)
#elif defined(ANY_MAJORITY_ENDS_WAIT)
#define WAIT_IS_OVER (2 * COUNT(COUNTED) > COUNT(members))
#else
#define WAIT_IS_OVER (2 * COUNT(COUNTED) > COUNT(members) && ENOUGH(COUNTED))
#endif

inline begin_era() {
  if
  :: UP(a) && UP(b) && !CUT_OFF(a) && !CUT_OFF(b) ->
    REACH(era_after_wait, word == no_word && frames_lost);
    REACH(era_on_word, !waited && frames_lost);
    newest++;
    e = newest;
    commit_frame();
    take(a, true, false);
    take(b, true, false)
  :: else
  fi
}

inline lose_frames() {
  printf("the register goes back to era %d\n", e);
  registered = e;
  frames_lost = true;
  waited = false
}

inline stop_listening() { listening = false; pinned_since = 0; host_asked = false; host_fed = false }

#ifdef RECOVER_IGNORES_HOSTS
#define OBJECTION false
#else
#define OBJECTION host_fed
#endif

inline recover(others_are_down) {
  if
  :: OBJECTION -> REACH(recover_refused, !others_are_down)
  :: else ->
    printf("the survivors evict the other servers\n");
    assert(others_are_down);
    members = SURVIVORS;
    for (i : 0 .. WILD - 1) {
      if
      :: !IN(members, i) -> forget(i)
      :: else
      fi
    }
    lose_frames()
  fi;
  stop_listening()
}

inline step() {
  if
  /* The sources of an edge. */
  :: choose_era(); choose_sources(); choose_sound_node(); d_step { take_from_both() }
  :: choose_era(); choose_sound_server(); d_step { take_from_hosts() }
  :: word == trust_hosts -> choose_era(); choose_host(); choose_sound_server();
    d_step { REACH(era_from_vouched_host, OFFERS(b) && !ANY_SERVER_READS); take_from_one(b) }
  :: !frames_lost && !waited && word == no_word -> choose_sound_server();
    d_step { e = registered; if :: !CUT_OFF(n) -> take(n, true, false) :: else fi }  /* its pin */

  /* Sources that must not be used. A small lie passes any test against a wall clock. */
#ifdef SERVER_BELIEVES_ONE
  :: choose_era(); choose_server(); choose_sound_server(); take_from_one(a)
#endif
#ifdef HOST_BELIEVES_ONE
  :: choose_era(); choose_server(); n = 7; take_from_one(a)
#endif
#ifdef HOST_BEARS_OUT_PEER
  :: choose_era(); choose_server(); choose_host(); choose_sound_server(); take_from_both()
#endif
#ifdef WALL_CLOCK_AS_WITNESS
  :: choose_era(); choose_host(); choose_sound_server(); take_from_one(b)
#endif

  /* Frames. */
  :: choose_era(); choose_sources(); d_step { continue_era() }
#ifdef FRAME_OF_ONE_PIN
  :: choose_era(); choose_server(); b = a; continue_era()
#endif
  :: newest < ERAS && (WAIT_IS_OVER || word == no_host_survived) ->
    choose_sources(); d_step { begin_era() }

  /* Time passes, and machines reboot. */
  :: choose_sound_node(); readable[n] = false
  :: d_step { for (i : 0 .. NODES - 1) { readable[i] = false }; waited = true;
              printf("the wait for an era passes\n") }
  :: choose_sound_node(); printf("node %d reboots\n", n); forget(n)
  :: !listening -> choose_era(); lose_frames()

  /* The operator. */
#ifdef WORD_OMITS_SERVERS
  :: !ANY_HOST_READS -> word = no_host_survived
#else
  :: !ANY_HOST_READS && !ANY_SERVER_READS -> word = no_host_survived
#endif
  :: word = trust_hosts; wild_host_off = true
  :: members == SERVERS && 2 * COUNT(SURVIVORS) < COUNT(SERVERS) -> listening = true
  :: listening && ENOUGH(pinned_since) ->
    host_asked = true;
#ifdef HOST_STAYS_HOME
    host_fed = ENOUGH(pinned_since & SITE_B)
#else
    host_fed = ENOUGH(pinned_since & SITE_B) || ENOUGH(pinned_since & SITE_A)
#endif
  :: listening -> choose_era(); d_step { recover(true) }
  :: listening && host_asked -> choose_era(); d_step { recover(false) }
  fi
}

init {
  d_step { e = 1; for (i : 0 .. NODES - 1) { take(i, true, false) }; e = 0; i = 0 }
  do
  :: atomic {
      step();
      d_step {
        for (i : 0 .. NODES - 1) {
          assert(!readable[i] || !wrong[i]);
          assert(!readable[i] || era[i] == newest)
        }
        n = 0; a = 0; b = 0; e = 0; i = 0
      }
    }
  od
}

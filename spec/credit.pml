/*
 * Who may say that nobody steered, and what that lets new pins do: `recover --down-for`, before
 * frames resume and after.
 *
 * Times are given less real time, so a valid T rises or falls by at most 1 in a tick. The servers
 * are one sound oscillator with one span. While they make no frames, others may, unseen: silent
 * servers, originals or copies. The servers' own last frames may be lost with their processes.
 *
 * The model keeps the highest and the lowest T that pass through all pins, seen or not. It checks
 * that each new pin leaves one, and that the span contains both.
 *
 * spec/check sets the budgets (TICKS, OUTAGES, WORDS), plants the faults, and names the states
 * that must be reached.
 */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define FAR 100

/* A new pin's lower edge may be at most `top`, and its upper edge must be at least `bottom`. */
typedef Limit { short top; short bottom }

Limit old;      /* what the check can prove of the pins before the gap, lost ones too */
Limit resumed;  /* what the pins since then allow */
short earliest, latest;
bool steering = true;
byte now;
byte known;       /* the tick of the last frame that the servers have */
byte gap_known;   /* the same, when the gap opened */
byte uncredited;  /* the gap has had its credit from this tick on */

/* For the checks only. */
short highest, lowest;
byte last_unseen;  /* the tick of the last frame that the servers don't have */
byte outages, words;
byte last_duration;

/* The choices within one step. They are 0 between steps. */
short edge, low, high, start;
byte duration;

#define narrow_before_frames_resume 1
#define narrow_after_frames_resume 2
#define second_word_gives_the_rest 3
#ifndef GOAL
#define GOAL 0
#endif
#define REACH(name, condition) assert(!(GOAL == name && (condition)))

inline pin(from, to) {
  assert(from <= highest && to >= lowest);
  highest = MIN(highest, to);
  lowest = MAX(lowest, from)
}

#define TOP MIN(old.top, resumed.top)
#define BOTTOM MAX(old.bottom, resumed.bottom)

/* The narrowest pin that the check allows. Where it allows many, that is either outermost one. */
inline commit_frame() {
  low = MIN(TOP, edge);
  high = MAX(BOTTOM, edge);
  printf("the servers pin %d to %d\n", low, high);
  pin(low, high);
  resumed.top = MIN(resumed.top, high);
  resumed.bottom = MAX(resumed.bottom, low);
  earliest = MAX(earliest, low);
  latest = MIN(latest, high);
  known = now;
  edge = 0;
  low = 0;
  high = 0
}

/* Nothing is known of the old pins but that the span contains what they allow. */
inline resume() {
  printf("the servers go on, as if any frame were lost\n");
  steering = true;
  old.top = earliest;
  old.bottom = latest;
  resumed.top = FAR;
  resumed.bottom = -FAR;
#ifndef GAP_KEEPS_EARLIER_START
  gap_known = known;
#endif
  uncredited = now
}

/* The highest and the lowest T have parted by 2 in each tick in which nobody steered. */
inline give_credit(since) {
  printf("the servers take it that nobody steered after tick %d\n", since);
#ifdef CREDIT_BEFORE_KNOWN_FRAME
  start = since;
#else
  start = MAX(since, gap_known);
#endif
#ifdef CREDIT_UP_TO_THE_WORD
  uncredited = now;
#endif
  if
  :: start < uncredited ->
    old.top = old.top + 2 * (uncredited - start);
    old.bottom = old.bottom - 2 * (uncredited - start);
#ifdef WORD_FORGETS_RESUMED_PINS
    resumed.top = FAR;
    resumed.bottom = -FAR;
#endif
    REACH(narrow_before_frames_resume, resumed.top == FAR && TOP >= BOTTOM && now > start + 2);
    REACH(narrow_after_frames_resume, known > uncredited && TOP >= BOTTOM && latest > earliest + 4);
    REACH(second_word_gives_the_rest, words == 2 && outages == 1 && uncredited < known);
#ifndef WORD_COUNTS_TWICE
    uncredited = start
#endif
  :: else
  fi;
  start = 0
}

#ifdef WORD_ROUNDED_UP
#define IS_TRUE (now - duration >= last_unseen - 1)
#else
#define IS_TRUE (now - duration >= last_unseen)
#endif

inline tick() {
  now++;
  highest++; lowest--;
  latest++; earliest--;
  old.top++; old.bottom--;
  resumed.top++; resumed.bottom--
}

init {
end:
  do
  :: d_step { now < TICKS -> tick(); assert(earliest <= lowest && highest <= latest) }
  :: d_step { steering -> edge = TOP; commit_frame() }
  :: d_step { steering -> edge = BOTTOM; commit_frame() }

  :: d_step { steering && outages < OUTAGES ->
      printf("the servers stop\n"); outages++; steering = false }
  :: d_step { !steering && known > 0 -> printf("the last frames are lost\n");
      last_unseen = MAX(last_unseen, known); known-- }
  :: d_step { !steering -> printf("the others pin the top\n"); lowest = highest; last_unseen = now }
  :: d_step { !steering -> printf("the others pin the bottom\n"); highest = lowest; last_unseen = now }
  :: d_step { !steering -> resume() }

  :: atomic { steering && words < WORDS ->
      select (duration : 1 .. TICKS);
      if
      :: d_step { duration <= now && IS_TRUE ->
          words++; last_duration = duration; give_credit(now - duration) }
      :: else
      fi;
      duration = 0 }
#ifdef CREDIT_FROM_DISKS
  :: d_step { steering -> give_credit(0) }
#endif
#ifdef WORD_REPLAYED
  :: d_step { steering && words > 0 -> give_credit(now - last_duration) }
#endif
  od
}

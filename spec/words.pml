/*
 * How long an operator's word lasts, as in src/protocol/quorum/recovery_requests.cc and
 * src/tools/admin/operation.cc.
 *
 * A word is true of the outage in which the command got its first ticket. The model checks that
 * the server takes it in no other, although the command goes on asking, its packets may arrive at
 * any later time, and the server may be paused or restarted.
 */

byte outage = 1;  /* how many have begun */
bool frames;
bool paused;
bool paused_for_long;  /* for as long as an outage takes to end and the next to begin */

byte tickets;        /* how many the server has offered */
byte ticket;         /* the one that it accepts; 0: none */
bool same_outage;    /* it has run, and seen none begin, since the command's first ticket */
byte sent;           /* a bit for each ticket that the command has sent its word with */
byte word_is_about;  /* for the check only */

#define word_on_second_ticket 1
#ifndef GOAL
#define GOAL 0
#endif

inline notice_outage() {
#ifndef TICKET_OUTLIVES_OUTAGE
  ticket = 0;
#endif
  same_outage = false
}

inline wake() {
#ifndef TICKET_OUTLIVES_PAUSE
  ticket = 0;
#endif
#ifndef PAUSE_HIDES_NO_OUTAGE
  same_outage = same_outage && !paused_for_long;
#endif
  paused = false;
  paused_for_long = false
}

inline restart() {
  ticket = 0;
#ifndef RESTART_HIDES_NO_OUTAGE
  same_outage = false;
#endif
  paused = false;
  paused_for_long = false
}

#ifdef COMMAND_TAKES_ANY_TICKET
#define COMMAND_TAKES_IT true
#else
#define COMMAND_TAKES_IT same_outage
#endif

inline offer() {
  tickets++;
  ticket = tickets;
  if
  :: sent == 0 -> word_is_about = outage; same_outage = true
  :: else
  fi;
  sent = (COMMAND_TAKES_IT -> sent | 1 << ticket : sent)
}

init {
end:
  do
  :: d_step { !frames && outage < OUTAGES ->
      printf("the outage ends\n"); frames = true; paused_for_long = paused }
  :: d_step { frames ->
      printf("the next outage begins\n");
      frames = false;
      outage++;
      if
      :: paused_for_long
      :: else -> notice_outage()  /* the server saw the frames, and sees them stop */
      fi }
  :: d_step { !paused -> printf("the server pauses\n"); paused = true }
  :: d_step { paused -> printf("the server wakes\n"); wake() }
  :: d_step { printf("the server restarts\n"); restart() }
  :: d_step { !paused && !frames && tickets < TICKETS -> printf("the command asks\n"); offer() }
  :: d_step { !paused && !frames && ticket != 0 && (sent >> ticket & 1) ->
      printf("the server takes the word\n");
      assert(outage == word_is_about);
      assert(!(GOAL == word_on_second_ticket && ticket == 2)) }
  od
}

/*
 * A refusal limit that changes in a running cluster. The design that is tried is the most careful
 * one: the disks hold the limit and the wait apart, and the wait falls only once every longer span
 * that these servers know of has run out. One host is cut off, and may read on.
 *
 *   spin -a -DFIRST=3 -DSECOND=1 -DRESTORES=2 FILE && cc -O2 -DSAFETY pan.c && ./a.out
 */

typedef Disk { byte limit = FIRST; byte wait = FIRST }
Disk disk, backup[2];
bool steering = true;
byte counted;   /* ticks without a frame */
byte calm;      /* ticks of frames under the present limit, in this run of the servers */
byte readable;  /* for how long the host's span lasts; the servers can't see this */
byte restores;

inline put(to, from) { to.limit = from.limit; to.wait = from.wait }
inline stop() { steering = false; counted = 0; calm = 0 }
inline restore(n) { printf("backup %d is put back\n", n); put(disk, backup[n]); restores++; stop() }

init {
end:
  do
  :: d_step { steering -> printf("the host syncs for %d\n", disk.limit); readable = disk.limit }
  :: d_step { readable = (readable > 0 -> readable - 1 : 0);
      calm = (steering && calm < 3 -> calm + 1 : calm);
      counted = (!steering && counted < 3 -> counted + 1 : counted) }
  :: d_step { steering && disk.limit != SECOND && restores == 0 ->
      printf("the limit changes\n"); disk.limit = SECOND; calm = 0;
      disk.wait = (SECOND > disk.wait -> SECOND : disk.wait) }
  :: d_step { steering && disk.wait > disk.limit && calm >= disk.wait ->
      printf("the wait falls\n"); disk.wait = disk.limit }
  :: d_step { printf("backup 1 is taken\n"); put(backup[1], disk) }
  :: d_step { steering -> printf("the power fails\n"); stop() }
  :: d_step { restores < RESTORES -> restore(0) }
  :: d_step { restores < RESTORES -> restore(1) }
  :: d_step { !steering && counted >= disk.wait ->
      printf("an era begins\n"); assert(readable == 0); steering = true }
  od
}

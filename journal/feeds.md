# Serving programs that know only ClockBound or the system clock

**Problem.** Software that already wants a bounded clock speaks ClockBound, and the rest reads the
system clock. Neither will be rewritten for us.

## ClockBound

A library with its calls is exact, so it comes first. Programs that link ClockBound statically can be
reached only through its files, and their readers add a bound to their own wall clock. Two ways to
live with that:

| option | why not, or why |
| --- | --- |
| Publish a drift that covers the kernel's fastest slew, about 10% | Not built. It would be safe against any slew, but by arithmetic adds 2 to 4 ms to a half-width of 0.1 ms, and a step still beats it. |
| Publish a drift for 1,000 ppm, watch the wall clock, and say "unknown" when it does more | Chosen. |

The watch compares the wall clock with the raw clock at each write. `adjtimex` would tell the slew
directly, but the unit's `ProtectClock` forbids the call. A timer with `TFD_TIMER_CANCEL_ON_SET` wakes
the thread at a step. Tests give the judge made-up steps and slews; none has set a real clock.

Tried by hand, with ClockBound's own client libraries 1.0 and 2.0.2 on the segments, and with programs
compiled against both headers on our library: 5 million reads each, none out of order with another
host's spans. The segments' mean half-width was 170 µs, against 100. After the agent stopped, every
read was "unknown". ClockBound's C example ran on our library without relinking.

For a refusal, ClockBound's habit is success with the status "unknown". Not every caller checks the
status, so ours also returns an error, and an interval that can't be wrong.

## NTP

chrony's SOCK and SHM inputs carry no error bound, and NTP's root dispersion does. The danger is a
loop: cluster time leans toward the servers' wall clocks, and if those follow cluster time, nothing
ties either to real time.

| guard | why not, or why |
| --- | --- |
| Refuse if a server's address is one of the machine's | The agent reports twelve servers at most, so a large site would slip through. |
| Each server holds an abstract socket named for its cluster | Chosen. It needs no file or permission, and ends with the server. |
| Stratum 15 | Also chosen, for loops through a third machine. chronyd 4.3 selects the source, and is itself at 16, which NTP takes for unsynchronized. |

## Where it runs

A thread in the agent reads the page through the library, like any application. Writing the segments
from the agent's own loop would have been a few lines, but would notice a step only at the next poll,
and would put NTP requests in the way of syncing.

## Cost

With both feeds on, an agent took 0.27% of a core and 168 kB of private memory, and a plain one 0.10% and 132 kB. That is one
run of 10 s on a busy 32-vCPU KVM guest. With both off, no thread is started.

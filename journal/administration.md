# Administration from outside the cluster

## Who steers

A server's own claim to steer is stale for as long as it takes to notice that it is cut off, and
its followers' word is stale for as long after its death. `status` therefore names a steerer only
if it answers and a majority name it in the same epoch. Asking every member in parallel costs one
wait for all the dead together. The price: an operator who can reach only a minority sees
`steerer: null` while the cluster is fine, with a note of how many answered.

## Removing a name that is no member

A retry must succeed, since the first try may have committed and lost its reply. A misspelt name
must fail, or an operator switches off a server that still counts. The roster can't tell the two
apart, and a list of former members in it would grow for ever. The command already keeps the
latest addresses beside its configuration, so it keeps the names too, and writes them before it
asks for the change.

## Two retries that did harm

- **Transfer.** The client asked again until the chosen server steered. In the simulator, with that
  server's fsync at 300 ms, another server won each election, and the office changed hands every
  150 ms, more than 20 times. Now a transfer is tried in two epochs at most.
- **Adding just after a crash.** The steerer holds back a change that would leave no running
  majority. To be quick, the command used to look only until a majority named the steerer. Killing
  one of three servers and at once adding a fourth that wasn't running then stopped the steering:
  the steerer had not yet missed the dead one. Now the command first waits for every member, which
  gives the steerer that time. A crash just after the change has the same effect and can't be
  prevented, so `--files-only` lets the new server run before it is added.

## Watching costs nothing until someone watches

A status page with every site's history on every server would have each server poll all the others,
a mesh where all other control traffic is a star. A server surveys the cluster only when a browser
asks, at most five times a second, and the browser keeps the history. That left the page empty for
whoever opened it after a fault, so each server now also keeps five minutes of its own half-width
and of the takeovers that it saw, which takes no traffic.

For the same reason agents export no metrics. Their diagnostics are on the page already, and a
separate process that reads it can also report the one thing that an agent can't: that it is dead.

## Asking again sooner

Timing the commands showed `steer transfer` and `member add` both near 90 ms on three servers,
though the work takes a few. A server never sends a second reply, so the client learns that a change
is done only by asking again, and it asked every 75 ms. Starting at 4 ms and doubling took a transfer
from 88 ms to 19 and 17, and an addition from 92 and 90 ms to 49 and 26, timed alternately on
a busy machine.

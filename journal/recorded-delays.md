# Recorded delays in the simulator

## The problem

The simulator drew each packet's delay by itself, from an exponential. On real machines delays come in bursts, differ from
server to server, and hit all agents of one machine at once. The headline is a tail, so a way of asking that was tuned on
the exponential would be tuned on the wrong thing.

## Choices

- **Replay, and fit nothing.** A distribution for each server would lose the bursts, and they decide whether a second
  request helps.
- **One exchange takes both delays of one row.** A reply carries the time at which its request was sent. Looking the
  reply up by its own time would pair a slow way out with another row's way back.
- **A file that doesn't cover a site is an error.** A silent return to the scenario's delays would flatter the result.
- **A lag is added once to each packet,** also between two of its targets. On real processes it needs the relay, so `run`
  refuses it where a site's quick network bypasses that.

With 1,000 hosts on a recording of 80 machines, and one lagging server, the product of that day had a median of 2.27 ms and
a headline of 3.97. The real machines had given 2.4 to 2.6, and 4.2 to 5.4, with 20,000 hosts.

# The last microseconds in one site

**Replaced.** This was measured with one anchor a site, when hosts were two hops from it. Hosts now ask
[three anchors](three-anchors.md) directly, and read [delayed time](delayed-time.md).

## The problem

With no distance to pay for, the simulator's one-site.toml has a median of 121 to 125 µs against an aim of
100. Its parts: the host's hop and poll age 63, the server's hop 24, the server's poll age 19, the margin
10, the frame's age 4. The drift bound and the margins are not for sale, which leaves asking more often.

## Options

`spanclock-lab sim`, with `--scale 0.1`, before followers' margins were added. One site has three seeds, and
servers-256.toml one. Half-widths in µs.

| option | one site: median | headline | control packets a second | hosts' requests | 256 servers: median / headline | control packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| defaults | 121 to 125 | 191 to 198 | 1,944 | 1 | 280 / 674 | 47,800 |
| `frame_ms = 25` | 113 to 116 | 187 to 191 | 3,847 | 1 | 322 / 725 | 89,600 |
| followers poll their anchor twice a frame | 114 to 119 | 187 to 225 | 2,367 | 1 | 272 / 659 | 57,600 |
| `poll_ms = 150` | 112 to 116 | 176 to 179 | 1,944 | 1.33 | 267 / 655 | 47,900 |
| `poll_ms = 100` | 103 to 107 | 160 to 163 | 1,944 | 2 | 252 / 631 | 47,900 |

No option added fsyncs.

## The choice

The defaults stayed.

- Shorter frames were expected to help everywhere. With 256 servers they were 50 µs *worse*, in one run,
  and we did not trace why.
- Polling the anchor twice gets nearly the same gain for a fifth more packets instead of twice as many. It
  was expected to halve the server's poll age, and took 4 of its 19 µs. One seed's headline rose by 34 µs,
  also untraced, and the headline is the figure that counts. It is kept as
  `narrowing-one-site.anchor-twice.patch`, against commit fc2fa77.
- The host's poll is the only large part, and it is the one that every host pays for: twice the requests
  halves the hosts that a server can carry at the full rate. A host that needs it can set its own `poll_ms`.

None reaches 100 µs alone. None was run on two real cores, since none was adopted.

## Busy cores, a fix that wasn't needed

A reply's lower edge is fixed before the send, so we expected busy loops on a server's core to widen its
hosts, and planned to attack that. With four loops a core nothing moved. It took 16 loops and 400 hosts to
get 1.5 times the idle width, and that went away when the loops were lowered to the reply threads' priority.
So the cost is the wait for a core, not a preemption between the reading and the send. The figures are in
[docs/performance/width.md](../docs/performance/width.md#busy-cores).

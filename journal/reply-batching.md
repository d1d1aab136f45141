# How many replies share a system call

**The problem.** A reply's lower edge is signed before it is sent, so a transmit stamp can't correct it,
and there is no second packet to carry one. In a `sendmmsg` of n replies, the last waits for all the
others, and that wait is width for its host. But one call for each reply is slow.

**Numbers.** `server_replies_bench` on one core; three runs of each of the first three rows, in turn, and later six
of each of the last two. Lag is from the server's clock reading to the asker's receive stamp.

| taken at once, sent at once | saturated, replies a second | lag p50 |
| --- | --- | --- |
| 32, 1 | 122,000 to 144,000 | 17 to 20 µs |
| 32, 8 | 170,000 to 187,000 | 32 to 35 µs |
| 32, 32 | 178,000 to 197,000 | 65 to 96 µs |
| 64, 16 | 176,000 to 196,000 | 41 to 60 µs |
| 128, 32 | 173,000 to 200,000 | 73 to 102 µs |

At 100,000 requests a second, always sending up to eight at once gave a lag of 7.5 to 10 µs (p99: 36 to
44), and sending singly 3.1 to 4.2 µs (p99: under 6).

**The choice.** Both, by the length of the queue. Under 16 waiting requests, each reply gets its own
clock reading and its own call. From there on a batch of up to 64 goes out in quarters. A server with room
adds 3 µs, and only one that is falling behind trades width for rate. By then it also tells hosts to slow
down or move.

**Wrong guesses.**

- A system call was expected to cost a few tenths of a microsecond, which would have made single sends
  nearly free. The first two rows put it near 2 µs on this guest.
- The profile gave 2% to drawing IPv4 packet ids, which `IP_PMTUDISC_DO` avoids. With it: 170,000 to
  187,000. Without: 172,000 to 192,000. It was taken out again.
- Eight cores first gave only 6.1 times one. Every sender had the same address, which no real hosts do,
  and with an address each it was 6.9. The two were measured in separate sittings.

**A second attempt at 1.15 times chronyd.** The profile was flat: no function had more than 5%, and the top
ones copy or free packets that another core wrote. Three changes were tried, side by side, with 30 pairs of
runs against chronyd each.

| version | times chronyd: median | quartiles |
| --- | --- | --- |
| as it is | 1.14 | 1.05 to 1.24 |
| a receive queue a tenth the size, to keep packets in the cache | 1.16 | 1.12 to 1.22 |
| a full batch of 64 in one send | 1.12 | 1.08 to 1.16 |
| no kernel stamps on requests, only to see what they cost | 1.18 | 1.08 to 1.31 |

The small queue passes the aim on paper, by less than the noise, and has no room for thousands of hosts that
start at once. The full batch gained nothing and raised the lag from about 45 to about 165 µs. The stamps are
what keeps a queue out of the width. None was adopted.

**Where it stops.** With 92% of the time in the kernel, a faster responder can't add much. `io_uring`
or XDP might, but the first is often forbidden in containers and the second needs privileges; [AF_XDP](af-xdp.md)
came later. On an idle machine, with the 180-byte packets of 0.1.0, sockets gave 185,000 replies a second on one core
and 1,280,000 on eight.

## The responder alone

`build/bench/responder_bench` times the work between a request's bytes and its reply's, without
sockets. Best and worst of three runs:

| request | ns |
| --- | --- |
| time, one host key | 494 to 564 |
| time, a million host keys | 476 to 596 |
| directory, 48 servers | 2,440 to 3,040 |
| wrong MAC | 178 to 215 |

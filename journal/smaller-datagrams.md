# Smaller datagrams

**Problem.** Datagrams had up to 1,232 bytes, which needs an IPv4 path of 1,260. In the simulator, an MTU of 1,200 between four sites gave 78 takeovers
in 40 s, and 17.9 ms. A host's request for a directory had 1,056 bytes.

**Decision.** No datagram exceeds 952 bytes, which is 1,000 less the headers of IPv6 and UDP. Frames and reports that outgrow one are compressed.

Control packets a second when calm, in the simulator at seed 1:

| option | 12 servers | Harrowgate's 48 | MTU of 1,200 |
| --- | --- | --- | --- |
| 1,232 bytes | 6,971 | 14,872 | 78 takeovers |
| 952 bytes | 7,212 | 16,034 | none; 4.26 ms |
| 952 bytes, compressed | 6,712 | 13,903 | |

The second row was meant to be the answer. It failed the test that holds the traffic of 48 anchors to that of 12, at 43,885 against 43,173.

## Not built

- **Let the kernel fragment.** IPv6 fragments only at the sender, on ICMP, and firewalls drop fragments.
- **Learn each path's MTU.** It keeps the old packet count, but a path that narrows loses frames until that is noticed, and parallel paths may differ.
- **LZ4 or zlib.** Either is a new dependency of every package, for 60 lines. LZ4 spends three bytes on a match, and most matches here are the four or five upper bytes of a time. Neither was measured.

## Beside 0.4.0

| that release | so |
| --- | --- |
| drops a request for a directory of under 1,056 bytes | The wish moved to a later field. An old server answers with the time alone, and the host asks again in the old form. Trying both sizes in turn needs no new field, but loses half the requests on a narrow path. |
| accepts 72 fragments | Below level 3, a value that needs more keeps the old size. |
| can't decompress | Compression waits for level 3. A fragment has no room for a flag, so the digest is of the plain value, and a mismatch makes the receiver decompress. |

The largest directory no longer fits, and loses up to four of its 16 servers. We first missed two replies that have a fixed count and no
fragments: verdicts on 80 hosts, and the widths of 40 sites. They are now 64 and 31.

## Naming a narrow path

While `status` runs, servers call each other with a small datagram and with the largest. One large call a round gives 12 tries. At 50% loss each way that
would blame the MTU of 3% of all links (derived), so repeats go four at a time.

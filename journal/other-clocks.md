# What we measured of other clocks

These figures are behind [the comparison](../docs/comparison.md), and [the choice of pins](pins-not-leases.md). All
are from a 32-vCPU AMD EPYC KVM guest over loopback, which is a best case for every system. They are single runs, or
three for dclock-java's crash, and their scripts are not in this repository.

| system | measured |
| --- | --- |
| dclock-java, unmodified on Java 17, with 5 servers and 20 clients | A half-width of 0.98 ms at the median, and 2.7 ms at most. A read takes 32 ns, and is not thread-safe. A server gives 98,000 replies a second, falling to 62,000 in a flood. |
| the same, when its steerer crashes | 10 to 11 s without one, a peak of 5.6 to 6.0 ms, and 17 to 25 s until all are under 5 ms. |
| the same, with all its servers restarted | None had a clock. Setting them up anew gave stamps 141 s below those that old clients still read. |
| ClockBound's reader, against its own writer, with no daemon and no VMClock | A read takes 106 ns, or 3.4 clock reads, and 67 to 88 ns with link-time optimisation. Its authors give 82 to 94 ns. |
| chrony, with its default drift of 1 ppm | A bound of 37 µs, well under ours. |
| chrony in orphan mode, with three servers | With `distance` at 1 ms, each made itself the reference, with a bound under 10 µs. With the default they followed each other in a loop, and the client's bound fell from 8.2 to 1.3 ms with no reference alive. |

## Sources

- TrueTime: Corbett et al., *Spanner*, OSDI 2012, read as an excerpt of section 5.3, and
  [notes on it](https://sookocheff.com/post/time/truetime).
- [aws/clock-bound](https://github.com/aws/clock-bound), 2.0.2 at 239886c. The figures for EC2 are from
  `src/yb/server/clockbound_clock.cc` in [YugabyteDB](https://github.com/yugabyte/yugabyte-db) at 0a61b1b.
- [chrony](https://github.com/mlichvar/chrony): its `doc/` at 8f2db83, and Debian's 4.3.
- [niklasekstrom/dclock-java](https://github.com/niklasekstrom/dclock-java) at 2160de2.

# A lone receiver waits at a first setup

This is the cost of [an earlier fix](list-of-sources-vouches-for-pulses.md). A second model read chrony 4.3's `refclock.c` to refute its argument, and could not.

| sign of a receiver of the whole time | why it fails |
| --- | --- |
| stratum 0 | Pulses have it too, once an NTP source that numbered them is gone, and under `local stratum 1`. |
| samples off the second's edge | gpsd gives the whole time at the edge. |
| `sourcestats` | It has nothing on the kind of sample. |
| chronyd's configuration | A `SOCK` driver says for each sample whether it is a pulse. |

**Open.** `status` now names the remedy, which is to restart chronyd. The case `lone_receiver_waits_at_first_setup` is expected to fail.

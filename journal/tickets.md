# Tickets: known hosts outlast a flood

**Problem.** A full socket drops a host's request like any other. Asking more often only moved the limit, [to about twenty times the capacity](bugs/load/flood-past-five-ms.md).
The kernel must sort before the queue. Without privileges it offers only a classic filter, which keeps no state.

**Choice.** A ticket is the MAC of the present quarter second under the host's key. Four times a second the server gives its kernel a filter that lists the good ones.
Hosts already share a clock with their servers, so nothing is handed out or stored for each host. [The promise and its limits](../docs/security.md#floods).

## Figures

The simulator's widest half-width in ms, with one seed. In brackets is the agent as it was before its schedule. The files are in `tests/sim/faults/load` and `tests/cases/load`.

| flood, in times the capacity | one queue | tickets |
| --- | --- | --- |
| 23, from a load generator with a host key, for 26 s | 8.55 (5.58) | 0.35 (0.62) |
| 10, at `poll_ms` 2000, for 30 s | 11.72 (11.38) | 0.99 (0.99) |
| 23 for 13 s, replaying one request | 4.93 (4.83) | 0.51 (0.64) |
| the same, replaying 2,100, each from its arrival on | 5.04 (4.83) | 0.77 (1.10) |
| 23 for 13 s, while all servers restart | 4.87 (4.88) | 0.57 (0.80) |
| 23 for 13 s, always replaying the newest request (a trial, in no file) | (4.83) | **(4.87)** |

In the first row the earlier agents also sent 584 requests a second, where they had sent 2,413. The simulator charges nothing for the filter.

With real processes and the earlier agent, `flood_past_five_ms` was cut to two senders and 20 s, on four cores of a busy machine: 8 times what was answered.
Hosts reached 0.39 and 0.41 ms, and in turn with 0.4.0, 2.19 and 2.3.

## Other options

None of these was built, so they have reasons and no figures.

| option | why not |
| --- | --- |
| A ticket from the last reply. A model of it gave 0.59 ms for the first row | A leased reply has one spare byte. It must outlive 4 s of silence, and so would a copy. It is no good at another server, or after a restart |
| A list of known addresses | A filter has 4,096 instructions, and a server may have 10,000 hosts. NAT and forged addresses defeat it |
| Many queues, by a hash of the source | It would help 0.4.0's agents, but a flood from many ports fills them all |
| A ticket that the filter computes from the nonce | It stops junk with a copied ticket, but not the copy of a whole request |
| An eBPF map of spent nonces | It would mend the last row, but needs privileges |
| Strict priority for tickets | Hosts that have none could then starve, and never get their first reply |

## Wrong guesses

- At first any reply set a reader's idea of the time. One wrong server would then have spoilt its tickets for the others. Now a single reply counts only without an agreed span, or after a remote read meets silence.
- A test expected a server that is an hour wrong to answer in a flood. It lists the wrong tickets, so it is only silent.

# Trying to break the recovery

A tester that wrote none of the redesign, a model, looked for a wrong span, an era that begins too early, too low or ahead of the date, and a
cluster that stays stuck. Every assumption and every word had to be true. The machine was overloaded threefold, so widths were not judged against limits. Long stops
were made by advancing all clocks, so rates and growth were not judged in those. For `cluster up`, emptying its runtime folder stood in for a reboot.

## What the manual promises

| promise | result |
| --- | --- |
| Reads keep their order, whatever is restarted, paused, moved, late or replayed. | **Broken twice**, [by late heartbeats](bugs/replays/late-heartbeat-shortens-era-wait.md); mended |
| No era begins while an earlier read can succeed. | the same two |
| An era begins above all reads, and at the date unless wall clocks are behind. | held |
| A true `--down-for` narrows at once and keeps order, also when repeated. | held, but for the own scope of a site that returns after it |
| No frame passes the saved horizon, and a stall of 45 s costs no width. | held: 0.1 ms through 50 s, 2.6 ms at 60 s |
| `status` names the one command that helps, and what it vouches for. | **Broken** in several ways, below |
| A bad duration is refused at once. | held for 15 of them. An empty one is refused with a misleading error |
| `cluster up` comes back after a reboot, at the date. | held: 5 s, within 1 ms |

## What was run

| what | runs | reads | out of order |
| --- | --- | --- | --- |
| real processes, following `status`: a silent server, a second outage, a power cut with a majority or a minority back, a wall step, an absent site, a stop of an hour with three words | 8 | 266,000 | 0 |
| the same with kept, restored, mixed, empty and `init` disks; wall clocks 30 s back; stalled disks; level 2; a server and a host of 0.4.0 | 5 | 352,000 | 0 |
| 20 words, two for each outage, amid transfers, a liar, cut-off hosts and 20% replays, at 2,000 ppm | 2 | 383,000 | 0 |
| nine servers: the steerer is paused with replies on their way, while eight move to copies and back | 2 | 257,000 | 0 |
| `tests/record/eras.py`, 21 eras | 3 | 5,297,000 | 0 |
| late heartbeats, before the fix | 3 | not counted | 8,373 |
| the simulator, `tests/record/words.py` | 600 | 104,337,000 | 0 |

All but the cases ran before the fixes. After them, the 86 fault scenarios of eras, words and handbacks and 300 seeds of the swarm passed.

The first two drafts of `words.py` could not fail: with every word 60 s too long, 37 of 37 runs held. A credited pin lies near the middle of the span, so a false word shows only if
lost frames had steered to one edge, the hosts that hand the time back drift to the other, and those that hold the frames are out of reach. With that drawn, 4 of 52 such runs fail.
So even now only about one run in thirteen tests the credit hard.

Both wrong answers came from reading, not from random faults. The question was what else a restarted process takes from a heartbeat, now that it distrusts its note.

## What `status` and `recover` got wrong

Mended:

- `status` [named `--down-for` where it did nothing](bugs/recover/status-names-a-useless-word.md), and named `--no-host-survived` again once that had been given.
- A word that failed [hid the removal of servers](bugs/recover/failed-word-hides-removal.md). One that worked [told of the old width](bugs/recover/word-reports-width-it-has-ended.md).
- `--down-for` vouched for silent servers only. After a first `recover` has removed them none is silent, and any duration was true to the letter.
- Below level 3, `status` named `--trust-wall-clocks` without saying that the disks must be no backup.

Left:

- With no steerer, `status` names `--down-for` even if no span is left. It elects a steerer, then times out, and the next command is another.
- If most disks are empty or from `init` and one is not, no word ends the wait soon after a power cut. `--no-host-survived` took nothing off 17.5 minutes.
- On `init` disks with no surviving host, `status` names only `found`. The runbook now names the right word.
- A short outage after a long one loses the first one's credit.

## Wrong guesses

- That a paused steerer's queued replies would let it go on by the notes. Order held in both runs.
- That `--down-for` would demand `--down` for a silent server, which `status` doesn't print. It doesn't.

## Not reached

Changes of members during a word or a wait, and so lost changes. A word's own datagrams replayed after over 6 s. A second outage while one command still runs: it
takes a new ticket, and so applies the same duration to the new gap. Waits at the default 17 minutes. An era that a steerer of 0.4.0 begins, beside restored disks. References for UTC.

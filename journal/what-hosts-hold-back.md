# What hosts hold back

## The problem

After a restore, the servers' disks don't know how far stamps went. Three open cases sent stamps back although hosts knew better: a word skipped their files, a site's era never saw them,
and the sample of 31 clocks missed the hosts that were right. The aim was that evidence may hold an era back, but should not date one.

## How long a word waits for the hosts' files

| option | outcome |
| --- | --- |
| Until the date passes the stored frame and 30 s. This is a study's trial. | Passes its case. But hosts read on for 12 minutes after the last frame, and a clock that lost a minute of that is still believed. |
| Until it passes all that could be read after that frame, 18 minutes. | Built first, since it needs no wall clock. `--trust-wall-clocks` is refused on disks that missed an era, so no word then helped at all. At least seven cases on real processes got no time, and one of them demands it within a minute. |
| **Until it passes the latest read that a host has stored, and 32.5 s.** | Built. The file is renewed while a host coasts, in the same format. No read waits for it. |
| The same on the last disks too. | Not built. The plain word already waits 18 minutes there, and `--trust-wall-clocks` is promised to act at once. |

Renewing the file every 25 s, to leave time for the write, made files newer and so waits longer: an unattended era in `backup-misses-eras-and-keeps-the-date` came 25 s later. The servers add that margin instead, to reads only.
For the same reason a host that coasts renews the read in its file, but keeps the old frame.
At first the stored read was the span's upper edge, even if that was too wide to read. `slow_wall_clocks_after_a_restore` then once got no time within its minute, probably by a span of ±21 s after its day-long stop.
With the edge capped at what a read can be, 10 runs of 10 passed, and 48 more all counted down from 34 s.

One file now holds an era back, under any word. A host could already put an era's date ahead by showing a frame, so this trusts no more. But only two files move an era's start, since a file has no checksum.
At first one file from the far future then [stopped every era](bugs/eras/one-corrupt-file-stops-every-era.md) until all servers restarted.

## Which clocks hold an era back

A rule that never misses half of the hosts must let some fixed number speak for any fleet.

| option | outcome |
| --- | --- |
| The third-highest clock, and no sample. A study proposed this. | Three wrong clocks among 20,000 would hold up every era. |
| The same, but only if no host has a file, as the study has it. | Old files, as from snapshots of whole machines, would then silence right clocks. Such runs were right before. |
| The 31 furthest in place of the sample. | The sample also dates an era, when the servers' clocks are below a known frame, or an era was missed. Sixteen fast clocks would then put stamps ahead for good. |
| Each server reports a quantile of its own hosts. | To be safe it must be the top 1/(2S), for S servers. At Harrowgate that is a few dozen hosts again. |
| **The 16 furthest beside the sample, only to hold back.** | Built. No run is less safe than before, a fleet of up to 31 behaves as before, and servers of 0.6.0 get the sample that they know. |

The furthest clocks don't merge exactly, as the study had it. One that is mended drops off the list, and another server then passes its old reading back, for ever.
So a reading that nobody has renewed for a minute gives way to any that is fresh. Stored frames only rise, and do merge exactly.

A large fleet has hosts whose clocks are always wrong. A host's file says how far ahead of the stamps its clock was, and that much is taken off.

The sample can go once no host's clock dates an era.

## What can't be decided

In each row the servers hold and hear the same in both runs.

| | an era must begin when | and so it does when | the cautious branch |
| --- | --- | --- | --- |
| The last reader is away (`word-before-the-last-reader-returns`). | Everything was off for a minute, one host stays off, and the word is true. | That host read on for two minutes, and every clock in reach lost one. | Every word waits 18 minutes past the last frame, which is to have no `--trust-wall-clocks`, and no quick way on after a restore. |
| The backup is under a minute old. | The disks are the last ones, and `--trust-wall-clocks` is true. | They missed 20 s, the hosts' files too, and the clocks lost as much. | The same, or 33 s after every power cut for hosts that are heard. |
| No file that is heard is recent. | The last disks were off for a day. | A backup missed that day, the hosts' data folders are as old or empty, and nearly all clocks lost an hour. | None: no wait covers every error. |
| Under 16 clocks, and under half, are ahead. | They are fast. | All others are slow. | One host could hold up every era. |
| Many are ahead, by no more than their files say. | They were always fast. | They were mended in the outage, and the servers' are slow. Only the sample then counts. | Sixteen hosts without NTP hold up every era. |
| Many were ahead, and have been silent for a minute, while 16 others that agree with the servers still ask. | They were fast, and were replaced. | They were right. Only the sample then counts. | Mended clocks hold up an era for good. |

### A second opinion

Another model tried to refute these rows, and could not. They are now [an assumption's two runs](../docs/guarantees.md#why-a-restore-needs-the-wall-clocks).

| idea | why it fails |
| --- | --- |
| Don't wait, but begin the era at the bound, 18 minutes past the last stored frame. | It is safe in both runs of the first row. But stamps then lead the date for months, and the next restore relies on no era having begun ahead of the date. `ANewOneBeginsAboveOneThatTheDisksFromInitHaveLost` allows 100 ms. |
| Wait the 18 minutes only if a host is missing. | Restored disks can't list the hosts that joined since, so one may always be missing. |
| Let hosts store each other's reads. | The last reader was alone when it read. |

In the first four rows most clocks have gone back, which 0.6.0's assumption excludes. The last two are excluded only by its "half of a sample of 31".
That had been reworded to "half of the hosts' or 16 hosts'", which promised too much, so the old words are back.

## Were the tests' longer waits needed?

The same model played each lengthened scenario at its old length. All failed only for want of time at the end.

- All but one wait under a word, on restored disks. In `OneThatIsWaitedForBeginsAboveOneThatWasNotAndThatTheDisksHaveLost` that was the simulated operator's, who steps in near the end. Left alone, the era begins at 117.2 s on 0.6.0, and at 117.1 s now.
- `hosts-outlast-slow-wall-clocks` has no word. Its wait depends on the age of the hosts' files. With the cut at 105, 115, 118, 122, 125 or 135 s, both builds wait the same 53 to 79 s, to within 0.4 s. Only at the test's 120 s has the file now just been renewed.
- `seed-41001665` gives its last word 28 s later, to stay after the era. It also passes with that word at its old time.

The hosts' files also masked two planted bugs, `far-wall-clock-outvoted-by-a-part` and `trusted-era-ignores-hosts-frames`. Each now has a scenario in which no file helps, and the old scenarios stay.
A third, `era-without-a-silent-voter`, already hid what hosts tell, and now hides their files too.

On the last disks, 18 pairs of simulated power cuts gave exactly as many reads as on 0.6.0: at levels 3 and 4, with no word and with each, after slow disks, and beside hosts that coasted.
`cluster up` took 3.2 to 4.3 s after a reboot on both. `slow_wall_clocks_after_a_restore` got its time after 35.3 to 35.7 s in 30 runs, six at a time on three busy cores.

# The floor of an era, and whose clocks date it

## The problem

Seven reproductions sent stamps back after a restore. In four, the servers had held what bounds the next era, and dropped it. In three, the date was below the last read.

## Where the floor lives

| option | outcome |
| --- | --- |
| Amend the frame at each merge. | Rejected. One position would name two payloads. |
| Hand each server the others' estimate of the present. | Rejected. A server that boots with a slow wall clock would record a lead, and spread it once its clock is mended. |
| Keep the largest lead ever seen. | Rejected. A year-old disk would begin an era ahead of the date, and a newer backup would then fall below it. |
| **A floor in the register, until the next frame. The newest frame gives the lead.** | Built. |

Servers' own estimates still come first, since each was measured against the very clock that it is added to. The floor's lead serves only if none answers.
A frame replaces the floor, or a stray with a wild clock would burden the cluster for good.

## What is waited out

Each cause of a low date costs a wait of its own length, and no lead: a lead that no disk records, what oscillators can gain in a stop, and wall clocks that are behind the others.
The operator's clock, or half of the hosts', is waited for in full. If the servers' clocks are below a known frame, they
have surely gone back and the era must lead them anyway, so it begins at the date of most hosts, if three agree.

## One sample of other clocks

| option | outcome |
| --- | --- |
| Each server sends the steerer its own median. | Built first. One fast host that had a server to itself outvoted all others, and silence or a takeover lost what was known. |
| Heartbeats repeat the operator's clock. | Built, and dropped: scopes would need the same again, and the medians stay wrong. |
| Keep the lag in the register. | Rejected. It is against the servers' clocks, so it would outlast their being set right. |
| Pass readings on with their ages. | Rejected. Each hop makes a copy seem younger, so it would displace its own source. |
| **Servers pass one sample around. Each reading counts its hearings, and the 31 lowest digests of addresses stay.** | Built. Any order of merges gives the same sample. |

## What stays open

In each row, every node holds and receives the same in both runs. K23 [is narrower](bugs/eras/every-wall-clock-slow-after-a-restore.md) than its row says. K8 and K24 remain only where [hosts have no file](bugs/eras/hosts-date-the-era-that-a-backup-missed.md).

| | the era must begin when | and so it does when | the cautious branch |
| --- | --- | --- | --- |
| Every clock is slow (the rest of K23). | The last disks were off for a day. | A backup missed a day and a minute, and all wall clocks in reach lost that minute. | No wait covers every error. To ignore the plain word would cover 17 minutes, and cost them after each long outage. |
| A backup of level 2 missed several eras of 0.4.0 (K8). | It missed none. | It missed k, each 1,111 s further ahead, and every host has rebooted. | An era took about 4 s on a word, so the wait would be nearly 300 times the disks' age. Or no era would begin unattended below level 3. |
| One clock is fast, and the era begins at it (K128). | The disks missed an era that went by that clock. | They missed none. | Refusing `--trust-wall-clocks` beside a clock 10 s ahead of all others was built. It failed two fault scenarios, in which the time must come back beside such clocks. Outvoting it makes the first run wrong. |
| That clock is then silent after a restore (K24). | It was never fast. | A missed era went by it. | Begin no era while a server is silent, or wait an hour more. |
| `cluster up` after a reboot, [since fixed](bugs/eras/read-after-cluster-up-ends-is-ahead.md). | The machine went down just after a save, for 2 s. | It went down 8 s after that save, for 2 s, and its wall clock lost 8 s. | Programs read on for 12 minutes after the servers stop. So each quick reboot would cost a wait, or a lead, of 18 minutes. |

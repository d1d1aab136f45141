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
One or two clocks can only double the wait. Three hosts that are a majority are waited for in full. If the servers' clocks are below a known frame, they
have surely gone back and the era must lead them anyway, so it begins at those hosts' date.

## What stays open

In each row, every node holds and receives the same in both runs.

| | the era must begin when | and so it does when | the cautious branch |
| --- | --- | --- | --- |
| Every clock is slow (the rest of K23). | The last disks were off for a day. | A backup missed a day and a minute, and all wall clocks in reach lost that minute. | No wait covers every error. To ignore the plain word would cover 17 minutes, and cost them after each long outage. |
| A backup of level 2 missed several eras of 0.4.0 (K8). | It missed none. | It missed k, each 1,111 s further ahead, and every host has rebooted. | An era took about 4 s on a word, so the wait would be nearly 300 times the disks' age. Or no era would begin unattended below level 3. |
| `cluster up` after a reboot. | The machine went down just after a save, for 2 s. | It went down 8 s after that save, for 2 s, and its wall clock lost 8 s. | Programs read on for 12 minutes after the servers stop. So each quick reboot would cost a wait, or a lead, of 18 minutes. |

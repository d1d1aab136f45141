# An era for each scope, from the timekeeper to the program

## The problem

Once [each scope has its own steerer](own-scopes-on-paper.md), a site can have a time while the cluster has none, or is in another era. All code after a
committed pin assumed the opposite. A server had one era and gave nothing without cluster time and a seat. A host "had a span" if it had the cluster's. The hosts'
vote needed a result in the cluster's scope first, and a doubtful window was found in cluster time.

Below feature level 4 nothing was to change. The simulator's digest of all packets and pages is the same on 200 of 200 seeds, for the servers' half and for the hosts'.

## Room in a reply

An era takes 24 bytes, and a reply needs two more. It had 5 bytes to spare, and a leased one had 1.

| option | verdict |
| --- | --- |
| larger packets, once a host knows that eras differ | The kernel answers only packets of 352 bytes. Eras differ for good after one outage, so leases would end there. Not built. |
| only the era's id, as the trial did | 16 bytes are still too many. An era also fixes the rates, and those may differ. |
| the era's id xor the scope's | No bytes at all, but another region's answer then passes for one's own with some other era. Not built. |
| **the era in the place of the six parts of the width** | Chosen. The parts only explain a width and rank servers. They keep eight bits under one exponent, so each is within 0.8% of the largest. |

The sign of the last part marks the form. The scope's id is inverted, so 0.4.0 takes the answer for another scope's, and the server need not know who asks. So the kernel's common
reply serves both releases.

## Servers that missed a change

A host that has heard of a later roster calls its cut-off servers strays. The design asks for a count of changes in each scope, and replies have no room for that either.

A stray's span is still true in its era, and a scope's voters see to it that replaced servers stop. So believing every stray in a narrower scope would be right under the
assumptions. But it would give up what a host's memory protects against beyond them: a whole site on old disks. We put a digest of the site's members in each directory.
A stray counts if its directory has the newest digest that the host has seen. A restarted agent has no directory, so it may take a stray's with that digest.

We first meant to require a directory of the newest roster. A restarted agent in a cut could then not have synced until its cluster time was refused.

The server has the same rule in reverse: one that hosts contradict took no handback. In `hosts-know-of-a-change-in-a-cut`, all servers of the site reboot, and its scope was
refused 22 s later and stayed so after the heal. It now declines only the cluster's time.

## Rates

A host ages all its spans by the loosest rates of its eras, and only the page uses each era's own. Rates for each scope in `Trust` and `Keeper` would have cost each agent
384 bytes and touched every use. They differ only after `oscillator_ppm` has changed and just some scopes have begun an era.

## Which scope paces a host

The widest that is readable. "The widest that is steered" would change at each takeover, and widths of two scopes would be compared in the choice of a site.

A server that lacks a scope looks narrow, and would be preferred. Our first rule ranked it behind those that were known to give more. One that had never been asked
could not pass it, and a host reached 2.6 ms where 0.15 is usual. Behind all that have not failed, it was 0.20 ms, since a visit to it still took the place of one of a
round's two requests. Now it is under 0.15.

## Doubtful windows

A narrower scope's window was the cluster's, 500 ms longer at each end. That rested on the scope offset D. A site may now be 18 minutes from cluster time, and a host that
boots in a cut has no cluster time at all. So `OwnClock` keeps a window in each scope.

The page had 304 bytes to spare, which would hold three windows for each scope where the cluster has 32. The notes were full too. So the page has a third part of 4 KiB.
The library never touches it, and reads 0.4.0's pages as before.

## The log of UTC

A header names one era. A further field on each line would have been skipped by 0.4.0, which would then bound a site's stamps by another era's offsets. So a header has version 2
where eras differ, and 0.4.0 refuses that file.

## What a cut-off site's hosts see

Simulated, with three sites of three servers and six hosts, and reads refused at 8 ms. The files are in `tests/sim/faults/scopes`. Each figure is the widest read in the site's scope.

| in the cut | half-width |
| --- | --- |
| each server reboots in turn, so that none has a seat | under 0.2 ms |
| the others begin a new era of the cluster | under 0.2 ms |
| all agents restart | 0.41 ms |
| all servers' wall clocks step by 1 s | 0.77 ms, and under 0.2 after 3 s |
| all servers reboot at once, and the hosts hand the time back | 1.28 ms, and under 0.2 after 11 s |
| every machine freezes for 4 ms | 2.22 ms, and under 0.2 after 13 s |

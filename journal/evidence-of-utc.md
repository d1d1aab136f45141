# Evidence of UTC that outlived its source

**Problem.** Every server and host intersected each new offset with the one that it held. A lone reference that was 20 ms off
was replaced by two sound ones with a bound of 30 ms. They never contradicted it, so its edges stayed, and aged by only
0.25 ms a second.

| way | why not |
| --- | --- |
| always take the newest | a liar that is left with one sound reference widens UTC to its lie at once. `two-references` demands 3 ms there |
| ignore a held offset past some age | each intersection gives the old edge a new date |
| start afresh when the list changes | not enough: a reference that is corrected stays on the list |
| intersect only where the votes are counted | chosen |

While most references agree, an anchor uses its own tallies of the last second at most, and nothing that a peer relayed:
two anchors could otherwise hand an old edge back and forth. While they disagree, it holds over what it had. Everyone else keeps the
newest offset whole. The scenarios' limits on width, `target_factor = 1` among them, hold unchanged.

A reply with no offset leaves a host's in place, so forgetting one at the server withdraws nothing. Dismissing a reference
therefore publishes an offset that allows any time. That needs no new field.

The log had the same fault: the last entry of one server's log narrowed the others' for an hour. Only entries within 5 s of
the nearest now count.

## Evidence that a restart forgot

The opposite fault was found by someone who had only the manual. The wall clocks were stepped by 50 ms behind three real
chronyds with `-x`, and the servers were then restarted 6 s apart, as an upgrade would. Each had seen the step, and each
forgot it. Reads were 47 ms wrong, at a half-width of 11 ms, for 42 s of the 55 that were watched, and the log kept the error.

| way | why not |
| --- | --- |
| tell operators to restart chronyd too | a crashed server is restarted by no operator |
| distrust chronyd for 16 updates after each start | every upgrade would cost 17 minutes of UTC, or more |
| keep the reference's state beside the note | chosen |

The state is measured against the raw oscillator, which runs from the boot. So a move while the server was down shows at
its first reply, and needs no code of its own. A move before the first start of a boot is still unseen.

## The report

It passed a limit of 10 ms for a period in which an id was 50 ms off, as the margin was zero unless given. Logging hosts'
widths would not do: the widest hosts are those that no server hears. A default of twice `refuse_ms` is right, but fails every
limit under 500 ms. So the margin is required, and the manual says how to make it certain.

A file that may hold a log is known by its name or its first bytes, and is an error. Refusing every other file would break
`--log` on a server's own folder. Failing on every damaged line would make each day with a crash unprovable, so the one
line that a crash can tear is still allowed.

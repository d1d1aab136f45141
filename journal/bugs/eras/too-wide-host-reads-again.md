# A host that counted as rebooted read again

Found by a tester of the time core, a model. **The reader can't be fixed.** What the operator vouches for is corrected.

One host's agent was stopped. Every wall clock stepped an hour ahead, the host refused as too wide, and the operator ran
`recover --no-host-survived`, as the manual allowed. The clocks then stepped back, and that host read in the ended era.

A program that starts after both steps finds the same page and the same clocks as if there had been no step, and in that run it must
read. Readers can't write to the page, and the kernel keeps no count of steps. A handle that read in between does remember.

A running agent puts the step into the page's span, where no step back undoes it. So the runbook and `recover` now count a host
as rebooted only if its agent runs.

Another model tried the servers' side: they have heard that host lately, and have not seen it reboot, so `recover` could refuse. But a host that is switched off looks the same, and that is what the word is for.

# `recover --no-host-survived` overlooks a slow agent of 0.4.0

The model that listed 0.5.0's known bugs has it as K41. It is what [an earlier fix](../recover/recover-overlooks-slow-host.md) left.

**Cause.** Such an agent is silent for its whole poll, of up to a minute. Disks from before its first card don't know to listen for that long.

**A failed attempt.** An agent of 0.4.0 polls every 200 ms while replies say that servers want its span. So servers said that to every such agent. The case passed twice in two runs.
But the agent slows down again 2 s after the last such reply. With the servers off for 5 s, the word was taken in both of two runs. A real reboot takes longer, so this was dropped.

**The [reviewer's rule](../../refuting-the-arguments.md) was weighed, and not built.** Servers would listen for two minutes unless their disks had a mark under which such agents get no time.

- A server can't refuse only the slow ones. Their first request has no card, and its answer can be read for 12 minutes.
- Feature level 3 can't be the mark, since 0.5.0 serves those agents at that level, and an upgrade would cut them off.
- So it takes a new setting. Each upgraded cluster would wait two minutes at every word until its operator gave that, and a new cluster couldn't run beside 0.4.0.

**Fix, in 0.7.0.** Servers [give such agents no time](../../only-beside-0.6.0.md), and name them in the log. It costs one comparison for each request.

**Left.** A span that the agent got from a server of 0.6.0 can be read for 17 minutes more. No server that has rebooted can know of it, so a false word in that time may still be taken.

**Tests.** The case of this name, `Responding.GivesAnAgentOf040NoTimeButTakesNoteOfItsSpan` and `Leasing.TheKernelTellsAnOldAgentAsTheServerDoes`.

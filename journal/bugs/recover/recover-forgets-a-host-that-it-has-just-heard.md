# `recover` forgot a host that it had just heard

Found by a tester, a model. `--no-host-survived` was refused by a host's address. Its agent was killed, and 4 s later the same word was taken. Reads were 57 ms out of order.

**Cause.** A server kept three readers, for 3 s each. So silence counted as a reboot.

**Rule: a reader is remembered for as long as its span can last** (`HeardReaders`). It is forgotten sooner if it says that it has no span, or a new boot speaks from its address. A host that is off looks like one whose agent is dead, so `--silent-hosts-down` vouches for those. It overrules no host that is heard.

The tester proposed to name each host, as `--down` does. A site that loses power a minute after its servers has thousands. Remembering only three would not do either: those reboot, and the fourth is forgotten.

**Cost.** If hosts lose power after the servers did, and stay off or return at other addresses, the word needs one more option for 17 minutes. So it may if a rebooted host doesn't ask every server that had heard it. A server holds up to about 15 MB for this during an outage.

**What is left.** A host that no running server has heard since frames stopped. And behind one address, any new boot stands for all silent hosts.

**Tests.** The case of this name, `Word.ThatNoHostSurvivedIs*` and `Word.ThatSilentHostsAreDown*`.

# Whom a host believes

## The problem

Agents and remote reads each had rules for replies, and searches for servers, and they differed. A remote read followed a stray
and then stayed broken. Both believed whichever seed answered first, so a retired founder, restored from a backup, captured new hosts.
And once servers' answers carried no margin for their own lie, believing one server became the only way for a liar to get through.

Now `Trust` decides what counts, and `Finder` and `Pool` whom to ask, for both. A remote read is a few short rounds.

## Seeds outside the roster

A stray's roster leaves out the servers that would expose it, so the seeds that it doesn't name are the ones to ask.

| option | outcome |
| --- | --- |
| Ask them only when a lone server would be believed | Three restored founders agree with each other. Not built. |
| A filter of all members' addresses in the directory | It would spare healthy hosts a few packets at the start, for one more format. Not built. |
| Ask all that the directory doesn't list, and wait 0.3 s for the silent | Chosen. A cold host in a cluster of several sites waits one far round trip. |

The count of saved changes was forgotten in every round in which the host had no span. A cold host that had just heard a real
server would therefore have believed the stray a round later. It is now forgotten only after 5 s without such a server.

## One server alone

The host used to go by its own misses. At 20% loss, two other servers both miss three rounds in a row once in 500 rounds, and a host
that a firewall keeps from two servers misses them for ever. We began on an estimate of the loss rate, and dropped it: the server
knows better. Only its clock may lie, and it hears its peers twenty times a second. So replies say whether it does, and the host needs
both that word and its own search. A host that reaches one of several running servers now widens, and then tries another site.

The simulator then found two of three servers rebooting while the third jumped by 10 s. All hosts yielded to it, and handed its time to
the other two. One server against one host is a tie, so the host now publishes the outer edges, and hands back its own span.

With two servers that disagree, we expected that their outer edges would do. One edge then never narrows, and hosts reached 4.6 ms
in 20 s. But a server that misses the span of a sound host is the one liar, so the other can be believed for that round.

## A floor that is too high

The host used to notice only if the edges crossed, which wide servers hide. Refusing each exchange that beats the floor isn't enough
either: a slower one passes, and is as wrong. So one such exchange turns all floors off for ten minutes, and the host keeps its time.
We first reported a doubtful window if any floor had been used, and sound hosts did so in one swarm seed of 250 with wrong floors. It must be the same floor.
A host whose own clock ran slow then lost a true floor for those ten minutes, so one that has held for eight exchanges is set aside for 2 s at first.

## Handing the time back

After every server had rebooted, a far site came back 7 ms too wide in four seeds of eight. Hosts had backed off, asked two servers a round, and
needed a second visit for the echo. So one anchor of each site got its votes, and the first frame was made without the others. Keeping the old span
for longer didn't cure it. A host now answers a rebooted server at once, and asks the other anchors with it: twelve seeds of twelve.

## Hosts that were frozen with their servers

The audit froze three servers and two of four hosts for 2 s, and then set their wall clocks right. The servers dropped their time, and took the
frozen hosts' back. We first raised the upper edge of a handback by the step. The servers then had a span 2 s wide, the frozen hosts counted
that as a sync, and handed back their narrow wrong spans after all. So an answer that wide leaves the step in the host's span.
[Who weighs the step](a-step-or-a-freeze.md) took two more attempts.

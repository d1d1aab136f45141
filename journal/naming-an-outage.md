# One account of why no frames come

**Problem.** Under the rule of two sources a cluster stops more often, on purpose. The plain judge allows that only
while `status` names a command or a wait. Of 3,000 seeds, 72 failed, and about half of those were stops that `status`
didn't name, or named wrongly:

| what happened | what the servers said |
| --- | --- |
| `recover` left no site with two servers | "done", and then nothing |
| one server kept the time, and no host could read | nothing; `--no-host-survived` said "done" and did nothing |
| two hosts could read, and asked only one site | the other sites: that no host has the time |
| a slow election by the disks | the wait, but after more than 3 s |

**The cause they share.** Each server judged an outage by itself, and "some server has the time" still counted as
"frames will come". That had been true while one server was believed.

**The rule.** The steerer counts as a frame does, by site, and its heartbeat carries the cause. One function gives the
highest value that enough servers of one site have reached. It answers whether enough run, whether enough have the
time, and how long they have waited for an era. The last closes a hole that the model found: a majority of 2+1 servers
may be two liars. On the same 3,000 seeds, and together with four fixes to freezes and eras, failures fell from 72 to 35.
None of those was an unnamed stop.

## A lone server and `--no-host-survived`

| option | why not |
| --- | --- |
| refuse, and tell the operator to reboot it | two steps, and the server can do the first itself |
| begin the era beside it | a readable span would no longer prove that its era is the last, if the server were cut off just then |
| tell the operator to declare its site | right only if that server is sound. The runbook offers it, since it keeps the era |

So the server drops its time on the word, and the era begins once none can read. To the model that is a reboot.

## Two servers that disagree

In a cluster whose only site with time has two servers, one that drifted stayed 10 ms off after its fault, and one that
jumped stopped frames for good. Hosts could take the hull of the two, but that is as wide as the lie. The hosts
already know which is wrong, because their own spans miss it. So a server that is crossed by a peer, and borne out by
none, asks them, and starts afresh if three cross it too. Dropping a span needs no proof, so this adds no source.

The first version asked only servers that could read. A jump of 14 minutes also widens a span past the limit, and that
unreadable span then kept out every vote, even on `--trust-hosts`: 2 seeds of 3,000. Now either kind yields.

## A hasty `recover`

The first guess was that hosts had not had time to look elsewhere. That was true only with long polls. At the default,
they had looked, and had seen nothing: without the cut-off site the majority's pins were wider than any span, so they
narrowed nothing, and no basis rose. A separate bit in each reply, "I get frames", mended that too, and was dropped
once the basis itself was made to rise.

What stayed is that a host says whether it has yet to ask every contact, and the servers take no word until none says
so. The first version read that from the count of poor rounds of the pool in use. Hosts with no site of their own
replace that pool at each race, so the count never rose, and 7 of 2,000 seeds waited for ever after a true `recover`.

## Three hosts that no server hears

With two hosts in one site and one in another, each server heard too few. Servers could pool votes, but then one liar
would relay two of them. Instead, on hearing that the cause is too few hosts, a host asks the anchors of every site. No
other outage causes that traffic.

## Where an era starts

The wish was for a start that is safe if restored disks "missed at most one era begun by `--no-host-survived`". Spin
refutes that twice: by a waited era before the skip, and by a wait after it. No formula mends both. A waited era would
have to lead by a further wait, and then two missed waits would go back. What holds is narrower and easier to check:
the disks missed no skip that was made while stamps already led the date.

## Servers in doubt

In seed 40 one site rebooted, and the other's wall clocks stepped with only two hosts to bear witness. Its servers gave no time but
counted as keeping it, so no frame came for 11 s and `status` named nothing. A server in doubt now counts as having none.
Letting one host clear the doubt while other sites are away would also have ended the stall, but settles for less evidence.

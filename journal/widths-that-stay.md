# Widths that stayed for minutes

## The problem

Once the swarm held calm stretches to twice what the network allows, 140 of 100,000 seeds failed on width. None gave a
wrong answer. But an edge moves inward at 150 ppm at best, so a millisecond that is lost in one bad frame stays for
seven seconds, and a hundred stay for eleven minutes.

We shrank every seed. 44 were steps of wall clocks ([a step or a freeze](a-step-or-a-freeze.md)) or an agent's own
polling. This is about the other 96. Nearly all had a site with one or two running servers, where no second server
bears the first out.

## What they had in common

A server must show that its pin fits those of an oscillator that has died. If only one peer measured that oscillator,
the peer's word is no proof. The evidence that is left is the hosts' spans and the cluster's time, and we lost it in
three ways: by not asking for it, by spoiling it, and by recording a weak proof before the good one came.

The count is of those 96 and a few later seeds that fail when that one fix is taken out again.

| seeds | what happened | the missing invariant |
| --- | --- | --- |
| 14 | A liar among two was never caught, and every site widened at ρ to meet its row. Another site's only server contradicted it too, but one vote against one is no majority. | Once a site is conclusive, the liar's own peer counts as well. |
| 8 | After two jumps, or one jump back, a server went unpinned for 3 s, and its hosts widened with it. | It waits half a second. The count of jumps is gone. |
| 4 | A server came back beside one narrow peer, with narrow hosts, and stayed wide. Only a new oscillator asked hosts. | Hosts are a second source at any time: it takes the outer edges of the peer and their vote. |
| 3 | Hosts were refused as "narrower than the site's usual width", though the server's own span was too. | They may halve the lesser of the two. |
| 3 | One late packet made one of two hosts 146 ms wide, and the cluster with it. | A host's vote is its best edges in that round. |
| 2 | Hosts handed back spans from an outage that had ended 10 s before. | They keep one only while servers ask. |
| 2 | A server's 5 s of asking ran out while it was cut off. | They count from its first pin. |
| 2 | A liar's link to a small site beat its floor, and the small site lost its pin. | The first two pins of a site are worth more than a third. |
| 2 | One server kept a scope alive that no other could join, so no host could read it and it never began anew. | No lone pin where two servers run. |
| 2 | On a quick LAN, two anchors stayed at 90 µs for as long as time chased a wall clock. | The lean waits until pins are within twice their shape, not within 100 µs of it. |
| 1 | One host that had synced since an outage gave the vote its recent basis, which ended the credit of all. | If most spans are old, recent ones count as allowing no edge. |
| 1 | A returning anchor was pinned in its site's scope while its cluster span was still 9 ms wide. Its row kept that proof. | It gets the cluster's time first. |
| 1 | A dead row was retired into an heir that was 46 ms wide for half a second. | A pin that is held open makes no heir. |
| 1 | A cut healed, and 11 of 12 answers were enough to go on by the disks, a millisecond before the answer that would have made half the seats. | The campaign waits until answers stop coming. |

Two more were masked by these, and have unit tests. After a gap, a scope aimed at the center of the old cluster span
while the cluster's pins went to the wall clock, 5 ms away. And a strained anchor was left out before it was known that
another of its site would be.

## The next 100,000 seeds

Of those, 18 failed on width.

| what happened | the missing invariant |
| --- | --- |
| A server with one narrow peer waited up to a second for its hosts' vote, while their spans aged or took its own width. | Three hosts bear out a peer at once, and fewer after 400 ms. The vote goes on. Spans from before an outage wait for it: the peer's newer basis ended their credit in 4 seeds of 100,000. |
| An anchor that rested for 10 s asked its hosts all that time, so they kept spans from an outage long past. | A search waits for a first pin only until hosts have voted. |
| A scope had two rows left, one of a removed server, and could not begin again. | Such a row is one of two sources. It is only never believed alone. |

Each of these still fails about one seed in 100,000, on width alone:

| what happens | why it stays |
| --- | --- |
| A site has two running servers, and one comes back wide. Its hosts follow it before it asks them. | A host drops its older edges on purpose, in case it has slipped. |
| A lost answer makes the servers go on by their disks, though half had their seats. | Any wait for the last answer can be too short. |
| A clock that is 4% past the bound contradicts only one server of another site, and that one loses its pins. | Two sites of two servers have nobody to say which lies. |
| Hosts are refused as too narrow, after a link's delays changed and changed back. | That limit bounds what a stolen host key can do. |
| After an outage, one surviving anchor is pinned before the others have asked its peers. | The second-best edge carries the newer basis, and so earns no credit. |

## After lags and two sources

Once the swarm drew lags, and a site of two could no longer go on with one, 49 seeds in 100,000 failed on calm width.
Shrunk, most had a single fault. Printing each row's limit as each anchor sees it showed the cause every time. Widths alone never did.

We kept 64 shrunk files: those that were the steering's, some that passed the limit beside a slow server, and later finds. Each is played with
two seeds. With every fix, 5 of the 128 runs fail. The count is with that one fix taken out again.

| fail | what happened | the missing invariant |
| --- | --- | --- |
| 20 | A slow liar's round trips beat a true floor, which it then gave up for good. In a site of two no chain replaces its links, so every site widened to meet its row. | A disproof lasts only if the other site makes it too. A wrong floor is beaten at both ends. |
| 20 | A site of one lagged, and all others shared that as if it were distance. | [An anchor says when all its round trips have grown](a-slow-server-pays.md#a-whole-site). |
| 11 | An anchor lost its pin during a lag, and its row was handed over by a link of 4 ms. The heirs kept that loss, though the link was good again seconds later. | A row stays until a better link could gain its heirs nothing. |
| 8 | After an outage the cluster's time leapt toward the wall clocks, as far as it could prove. A site's scope could prove less, and had to widen to stay within D. | The cluster aims no further than its scopes can follow. |
| 7 | One of two anchors had a lucky exchange, and the other was called slow. | [Its local round trip must account for the excess](a-slow-server-pays.md#a-site-of-two). |
| 6 | One of two anchors was away for 15 s, while time chased the wall clocks at 240 ppm. It can follow only 50. | Time is paced while any anchor is away, and not only a whole site. |
| 6 | One of two came back first, and led its site's scope to where the other could not follow. | A scope's lone anchor gets no pin. No host could use it. |
| 5 | A row was kept for a better link, but nobody polled its server any more. | Former anchors are measured while their rows bind. With ten seeds of the six files that lag a site, this took 8 failures to none. |

Three more were the host's. It never repeated a lost request to a site's only server, so three losses sent it to another site.
With 20 hosts and 3% loss, some read passed 0.2 ms in 456 of 1,500 seconds. With one repeat it is 27, for 7% more requests.
It ranked sites by a floor that it had itself disproved, and so stayed at one that gave it nothing.
And it forgot its nearest site during 15 s of lag.

The first try at "keep a row while it binds" is under the wrong guesses. The test that works compares two limits: the one that the heir would get, and
the one that it would get if the link's whole uncertainty fell in its favour. A liar's row is wrong by more than any link explains, so it goes at once, as before.

These still fail:

| what happens | why it stays |
| --- | --- |
| Liars in two sites disprove the floor between them at the same time. | Each bears the other out. |
| A liar in a site of two drifts for seconds while another site has lost a server. | Nobody can outvote it, and time is dragged 2 ms its way. |
| The site that links two others is cut off, and comes back. | The cluster's pins widen and narrow about another center, and a site's scope follows at β. |
| One of two anchors is away for 50 s, at 500 ppm, and time runs off at the full slew though it is paced. | Not understood. We guessed that slow frames made drift look like steps of the wall clock, but allowing for that changed nothing. |
| One of two servers reboots in a site with two hosts, far from the others. | One peer is no source, so it starts at the far hop's width. |

## Options that we did not take

| option | why not |
| --- | --- |
| Believe the lone peer, as hosts do after a search | A reboot can be over before any host has believed it, so a liar among two would no longer be masked. [It once put a span 3.75 ms wrong](reviewing-the-argument.md). |
| Let hosts narrow any wide server | In a stall every server is wide, and whoever holds a host key could then move them all. With a peer's word as well, it takes a liar besides. |
| Begin a wide scope anew, under a new id | Stamps on either side would prove nothing about each other. It trades a width for a hole in the order. |
| Have hosts send both their old and their present spans | It would end the guessing about which is wanted, for 120 bytes and a second vote. Two seeds still fail for lack of it, at 2.1 and 2.7 times the network's width. |

## Wrong guesses

- **"The few hosts that gave a first span may narrow it later."** By then the site's own hosts have taken the wide span,
  and outvote them. Only the first vote matters.
- **"Keep a row while it binds an heir."** Another row bound it by a hair, and the one that mattered was retired. What
  counts is that the pin is held open, by anything.
- **"An older basis should replace a narrower estimate on the server."** It hid the spoiled vote until the next one.
  Mending the vote made it needless.
- **"A host can drop its old span once the news is as narrow."** The news that it compared was that of the narrower
  server, which is narrow at once.

## What is forced

The rest were errors of [the model](leeway.md#what-each-fault-excuses), each of which we first took for the product's.
The commonest: after an outage, one frame pins a server narrowly, and then it loses its clock. Its hosts never saw that
pin and one peer did, so it starts from the hosts' width.

## Beside a lagging site

After the change to two sources, half of the seeds that were too wide had one lagging site, most often of one declared
server, at 500 ppm. Once [the choice of site](choosing-a-site.md) and [the ranking](a-slow-server-pays.md) were mended, all of those seeds passed. That was partly luck: any
change redraws every packet. So we played each of 46 minimised files with 40 more seeds, and 18 of the 1,840 runs failed, in four files.

| runs, of 40 | what happened | the missing invariant |
| --- | --- | --- |
| 7 | The lagging server was the steerer. Now and then the other site's reports came late, and a frame pinned only the steerer. Each cost the others 0.8 ms for as long as the lag lasted. | No frame pins only lagging anchors, while another site gives time. |
| 5 | The lagging anchor was dropped when its pin outgrew its row, and pinned again half a second later. Each time the others had to slew from their own pins, and drifted apart. | It gets no pin until its links have stopped getting worse. |
| 3 | One lost packet sent a host back to its lagging home, where searches had long since backed off. | Only three dry rounds end a stay. |
| 3 | Two dead servers still ranked best, so the site didn't count as wide. | A host that is too wide searches at once if any server missed the round. |

With all four, none of those 160 runs was too wide. We didn't measure them singly. In the second file, the lone site's own scope now takes too long to narrow again in 2 runs of 25. Earlier we had built a second way to tell a lagging site from a far one, in
which the steerer remembers each pair of sites' round trips. It passed the same seeds, but forgets at a takeover, so we kept the anchors' own reports.

## More kinds

| what happened | the missing invariant |
| --- | --- |
| One of two servers jumped as three of five hosts rebooted. Frames went on, the new hosts refused every read, and `status` said nothing. | Giving up a time is always safe, so any number of hosts may tell a server to. The cluster then waits for `recover --trust-hosts`, and says so. The cost: two hosts that could have gone on by their own spans now wait too. |
| Both contacts that a host had in the only working site were paused. | Each search that finds nothing draws other contacts. |
| A host left a site that lost 40% of its packets for its own, which was dead. | A silent home is no better than a site that still replies. 9 of 25 runs failed before, and 2 after. |
| A new server could no longer reach the others, and asked its hosts for the time. Their spans named the newest frame, so it seemed steered, and they stayed with it. | A vote that narrows nothing gives no later basis. 3 of 25 runs failed before, and 1 after. We first made the hosts search sooner, which gained nothing. |
| A host's first span in its site's scope came from a packet that was 136 ms late. | It is held back for up to a second. On a LAN that loses 10% and replays 40%, that mended four of five failing runs. Holding it for 1.5 s mended all five, and made a rebooted host miss the 3 s. |

One kind is left, in about one seed of 100,000. A server's clock jumps, or it reboots beside a liar, while only one sound peer and
fewer than three hosts know the time. It must then cover both possibilities, and hosts that have just started get that width.

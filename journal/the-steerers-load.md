# The steerer's load, and where it sits

Every figure here is simulated, and from one run. So a difference of a few hundred packets a second is noise.

## The problem

In `scenarios/global.toml` the cluster's steerer met up to 35,000 packets a second, on an interface that carries 25,000. It was deposed a dozen times with no fault.
A study by a model traced that, and tried rules for it. We gave the gauges a count of each server's packets by purpose, and found five causes.

| cause | what showed |
| --- | --- |
| Every follower fetched the whole configuration after each change, and asked again every 62 ms, over round trips of up to 212. | 10,000 of 19,400 packets a second, while fifteen scopes were born at feature level 4 |
| A far follower's answer to an earlier heartbeat counted as a lost frame, and brought the whole frame again. | 2,700 datagrams of heartbeats a second, for 1,750 answers |
| Load made nearly all 96 servers anchors of the cluster. | Reports grow with the square of the anchors. |
| A site's steerer copied the cluster's list of anchors, and each left itself out of its own. | Anchors changed for as long as the load lasted. |
| Each silent follower got four relayed copies of every heartbeat. | 3,500 more packets a second, when the silence came from the steerer's own full queue |

## The rules for traffic

1. **A follower fetches the differences** from the configuration that it holds. At first it also asked again only after `takeover_ms`, but [that held frames up on lossy links](bugs/membership/lost-fetch-holds-up-frames.md).
2. **An answer is judged by the frame that its heartbeat carried.**
3. **A site's own scope follows its load.** A wider scope adds anchors only if its pins are under 20 local round trips wide, and to 48 at most.
   A site that paces its hosts needs all its servers, whatever its requests and its LAN show.
4. **Every scope leaves out the same server,** the cluster's steerer, while others can serve. The cluster's list only says who comes first.
   Until a site's scope has anchors, hosts spread over all its other servers.
5. **Only the first four silent followers of a heartbeat get four relays.** The rest get one.

## What each gains

`bench/scenarios/target/steerers-load.toml` at level 4, with `packet_us = 40`. Cells are the steerer's packets in its busiest second, with one rule left out.

| left out | at the start | calm | after a takeover |
| --- | --- | --- | --- |
| none | 10,500 | 4,900 | 6,600 |
| the differences | 15,100 | 4,700 | 6,800 |
| the later repeat | 11,200 | 5,000 | 6,300 |
| rule 2, in its first form | 10,300 | 5,300 | 7,300 |
| rule 5 | 9,900 | 4,800 | 6,700 |

- With the file's own slower interfaces, the first forms of rules 1 and 2 took the elections without a fault from 10 to none, and the time until all hosts read from 18 s to 4.6.
- Rule 5 shows only when many fall silent. With 40 of 96 cut off, the steerer sends 2,860 packets in the first second, and 4,480 without it.
- For rule 3 we paced 300 hosts in each site, by slow replies. In the fifth second the steerer met 5,600 packets, and 8,800 without the rule. That is with four frames a second.
- Rule 4 was measured only with rule 3. In `full-site`, servers were made anchors 17 times and not 28, and the busiest control port went from 1,630 packets a second to 970. The widest read didn't gain: 1.53 ms against 1.41 after the start, and 1.03 against 1.05 later.
- At the default level, births don't touch the register. The start then peaks at 7,400, and the calm is 5,000 to 5,700, since frames are larger.

## Where the steerer sits

In two of the study's four seeds the steerer was in the busiest site when that lost three of its eight servers. It took no hosts, so four servers carried 30,000.

A site is *crowded* if its pace is longer than that of half the sites. Requests can't show that, since a pace makes them equal everywhere.

| rule | why |
| --- | --- |
| The steerer names successors in crowded sites last. | The election happens anyway. |
| It hands over if its site is crowded and has lost a server. So does a region's. | The site needs the machine. |
| Until then it takes the lost server's hosts, and it gives them back when that returns. | A busy server is better than none. |
| The cluster's steerer gives up a busy site or region that it also steers. | Steering a region of 24 anchors as well took it from 4,700 packets a second to 7,000. |

`tests/sim/room_test.cc` fails without each of these. **Their gain in width was not measured.**

## A review

Another model played 16 servers in four paced sites and two regions. Equal loads brought no election in 25 s, and nor did they undo two transfers. A rolling restart of all but the steerer moved the cluster's steering once, and each region's once.
With 64 servers in eight sites, 1 ms apart and on LANs of 0.25 ms, the limit of 48 anchors cost no width: the widest read was 0.89 ms, and 1.02 before these rules and the scopes' own steerers.

## The whole target

One run at seed 3 and the default level, with an early form of the rules for pacing, and before leases. None of its 598 million reads was out of order.
All hosts had read after 9.9 s. The only elections were the founding one and the one after the steerer's death, which Docklands won.

| when | the steerer's packets a second |
| --- | --- |
| calm, or with a site lost | 4,300 to 5,600 |
| the start | up to 6,400 |
| the second of the takeover | 6,800 |
| Asia cut off, when frames come faster | up to 6,500, of which 5,600 pass its interface |

**It held one of its seven limits.**

| limit, ms | widest | cause |
| --- | --- | --- |
| surviving sites, 1.4 | 4.93 | Frankfurt's base pins widened in its cut. Carteret reached 3.5, as below. |
| Mahwah, 1.4 | 1.61 | A host or two at 2 s, still at the long poll of the start |
| sound regions, 1.7 | 3.62 | Tokyo's base pins widened in its cut. |
| New Jersey, 1.7 | 2.55 | Four restarted servers in Carteret named no pace, and drew nearly twice their share. |
| the same without Mahwah's servers, 2.5 | 8.51 | Nearly all guests went to Carteret, whose interfaces overflowed while Secaucus had room. |
| the cluster, 60 | 61.1 and 55.9 | The first is of those guests. |

When Mahwah was lost, its region's steering went to Carteret, the busiest site. A region's successors are not ranked by room.
Nor could paces have ranked them, since both sites' had stopped at 2 s. **This is open.**

## The whole target, with all of these rules

11d91b88 and 3f1e673e played three fresh seeds, 73101 to 73103, in turn on 32 idle cores. No read was wrong. The figures are the widest reads, in ms.

| limit | one steerer | own steerers, and the rules for load |
| --- | --- | --- |
| surviving sites, 1.4 | 38.0, 44.7, 38.8 | 4.59, 4.64, 5.03 |
| Mahwah, 1.4 | 6.67, 4.78, 8.21 | **1.14, 1.13, 1.25** |
| sound regions, 1.7 | 6.75, 6.66, 7.25 | 3.63, 3.61, 3.33 |
| New Jersey, 1.7 | 36.0, 38.4, 39.1 | 2.51, 2.04, 2.12 |
| the same without Mahwah's servers, 2.5 | 7.58, 9.02, 9.63 | 3.69, 3.78, 4.07 |
| the cluster in America and Europe, 60 | 68.1, 91.0, 91.3 | **56.6, 56.7, 56.9** |
| the cluster in Asia, 60 | 89.9, **58.3, 59.6** | **55.7, 56.1, 55.5** |
| takeovers | 16, 7, 14 | 1, 1, 1 |
| until all hosts read, s | 34.3, 32.5, 34.7 | 10.9, 9.6, 10.3 |
| time to play, s | 310, 271, 270 | 152, 153, 154 |

The worst site is always Frankfurt, in its cut, which only leases can mend. The two limits in New Jersey have not been traced on these runs.

## Options that we did not take

| option | why not |
| --- | --- |
| Hand over whenever the site is crowded | That is an election without a fault, and would undo `steer transfer`. So the first steerer stays in a busy site until something fails, and costs it one server. |
| Go to the site with the most room | At the target that is Osaka, which is far from a majority. The roomier half is enough. |
| Send the differences with the heartbeat | It saves a round trip, but a follower that misses one must fetch the whole, and misses come with overload. Not built. |
| Learn the round trip, and repeat a fetch after two | Built first. What a follower has learnt is stale once the way to the steerer changes, and with differences a repeat is cheap. |
| The study's rule that the cluster never follows load | In a cloud a local hop is a third of the width, which hosts of a server without a pin would pay. Hence the test by the pin's width. |
| The study's rule that a site ignores a quick LAN | [More pins widened such a site](anchors-by-load.md). A quick LAN now only keeps anchors from being added, and a pace overrides it. |
| The study's rule that no anchors are listed until the site names some | Built first. Starting hosts then spread over the steerer too, and deposed it once. Hosts also hand their time back to listed anchors. |
| One server that answers for each site | Heartbeats and their answers are 3,600 of the 5,000, and grow with the servers. 256 servers will need it. Not built. |

## A wrong first fix

Rule 2 first ignored every answer to a heartbeat from before the newest frame. But a follower whose round trip outlasts a frame gives no other answers.
If no neighbour could reach it, it was never sent a frame directly. We found that by reading.

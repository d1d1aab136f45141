# The widest host of 250,000

Every figure is simulated, and is the widest half-width of any host, in ms.

## The problem

`scenarios/global.toml` held three of its seven limits. Two misses were cuts, which leases mend. The other two were New Jersey's: 1.8 to 2.8 against 1.7, and 3.5 to 4.4 against 2.5.

**The roofline.** Carteret's hosts ask every 2 s, which is 0.7 of drift. With the pin (0.12), the median hop on five servers (0.25) and the spread of gaps (0.07), a host that never waits past its
ceiling reaches 1.15, or 1.45 in its region. A guest adds 0.5 for the way. The slowest 1% were already under that. The limits were broken by about ten hosts in 30,000.
So we logged every round of every host, and read the histories of the widest.

## What they had met

| what showed | the rule |
| --- | --- |
| One minute after their start, all 250,000 hosts asked the same seed, and 5 s later the next. We had taken that for Asia's cut, which comes 2 s earlier. | Each host has its own gap and order. |
| A steerer's burst made one reply 2 to 6 ms late, and a span is as good as its second reply. | If that would cost half a period, the host asks another server at once. That takes fewer requests, so the mark needs only half of its rise. |
| A reply of 6 ms counted as a queue. If the other server was dead, the host then waited a period. | A queue is long by a share of the pace. |
| A probe of a dead server used up the allowance for retries. | It is free. |
| Marks and paces of the start's rush stayed in the mean for several rounds. | Only the latest round's count. |
| Hosts stayed away from servers that they had met in the rush, so two of five had 80% of their interfaces busy. | When a queue ends, they forget what they measured in it. |
| A guest's one request to a contact was lost, and it waited two periods. | It asks two, in a region as elsewhere. |
| A far seed listed the cluster's four anchors, and the crowd fell on those. Hosts went back to them whenever they asked a seed. | A far seed names all servers, and has no say once a site gives time. |
| Servers without time lost their turns, and their pace went with them. | It stays. |
| The draw for a first pace brought hosts back into the queue within 1.15 s. | Those that met a queue keep their own draw. |
| Equal round trips of 80 ms passed for the path, so good ones were padded for three rounds. | While a paced host holds its first span back, each exchange counts as its first. |
| A host's first reply from each server looked like a reboot, and doubled its requests. | A paced server that lacks no time gets no handback at once. |
| The first frame made the steerer miss some seeds. All hosts asked those, and deposed it twice. All had read only after 17.6 s. | A crowd declines such an offer for up to 3.75 s. That seed then took 9.8 s, and 8.4 with the rule above. |
| Osaka's three seeds learnt their capacity, and its five anchors never did. | Over a third of a site is enough, and polls carry it too. |
| The cluster's steerer answered 1,400 polls a second as an anchor. | In a paced site it gives up the post. |
| A region's steering went to its busiest site. | Crowded sites try last. The gain was not measured. |

## What each gains

One rule is left out in each row, on seed 60721, which we had not tuned on. That build lacked leases, the free probe and the last five rules. Differences under 0.1 are noise.

| slice and limit | left out | widest |
| --- | --- | --- |
| `three-servers-lost`, 1.4 | none | 1.27 |
| | the request to another server | 1.67 |
| | the longer queue | 1.62 |
| | the latest round's marks and paces | 1.57 |
| | forgetting a queue | 1.35 |
| | the smaller rise of the mark | 1.33 |
| `cold-crowd`, 1.4 | none | 1.27 |
| | the far seed's list | 29 |
| | the queue's own draw | 29 |
| | each exchange as the first | refused |
| `guests`, 2.5 | none | 2.12 |
| | two contacts | 2.32 |

The other rules were not measured singly. [A later table](the-last-limits.md#the-earlier-rules-one-at-a-time) has most of them, on two more seeds.

## The whole target

b7656aa5 and the new code played seeds 60801 to 60806 in turn, two at a time on 32 idle cores. The new code also has leases, and the changes to pacing from real machines. No read was out of order.

| limit | before | after |
| --- | --- | --- |
| surviving sites, 1.4 | 4.46 to 4.75 | **1.43, 1.57,** 1.33, **1.56,** 1.38, 1.32 |
| Mahwah, 1.4 | 1.09 to 1.30 | 1.04 to 1.13 |
| sound regions, 1.7 | 3.47 to 4.05 | 1.37 to 1.50 |
| New Jersey, 1.7 | 1.84 to 2.76 | **1.73, 1.85,** 1.68, 1.63, 1.59, 1.65 |
| the same without Mahwah's servers, 2.5 | 3.50 to 4.42 | **2.53, 2.69,** 2.25, 2.23, 2.31, **2.51** |
| the cluster's two, 60 | up to 56.9 | up to 55.8 |
| limits held | 3 on each | 4, 4, 7, 6, 7, 6 |
| until all hosts read, s | 9.3 to 10.6 | 8.8, 9.2, **10.2,** 7.7, 8.7, 8.6 |
| the steerer's packets in its busiest second: at the start | 7,600 to 9,900 | 7,900 to 10,800 |
| later | 6,500 to 8,000 | 6,100 to 8,000 |

**So the target is met on two seeds of six,** and no limit is missed by more than 13%. The misses are not traced: Osaka in the first 4 s, Carteret 3 to 4 s after it loses three servers, and guests 4 s after their site's loss.
The steerer's peaks did not fall. On one other seed its calm load went from about 6,000 to 4,700.

On seed 60711, all eight scenarios of the study of scale and six of the seven slices passed. `cut-off-crowd` had 1.05 against 1.0.

## What failed

| tried | outcome |
| --- | --- |
| Retries for all hosts that hold a span back | They fed the queue: all read after 10.1 s, for 7.3. Only those with a short hop now return soon |
| All guests leave at once | Guests gain 0.3, but their hosts' site reaches 1.56 |
| A longer back-off, fewer seeds or one request a round for cold hosts | None cured `cold-crowd`, and it passes without them |
| Hosts try other servers after one silent anchor, in place of the far seed's list | Reads were still refused after 5 s |
| Retries whose gaps double only up to half a period | It mended `lost-site-of-small-servers`, but so did the free probe, which sends less |
| Only the smaller share of a site for a capacity | No change, since nobody polled the seeds |

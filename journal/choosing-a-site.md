# Choosing a site

## The problem

Of 100,000 seeds, 28 refused a read or stalled, and 43 more had a host over the limit beside narrow servers. We expected faults
of the election. Minimised, nearly all had one fault, and one host that used the wrong site for as long as that lasted.

| seeds, of the 28 | what the host did | the missing invariant |
| --- | --- | --- |
| 10 | A near site was down to one usable server. That server won each race, the host got no time there, and raced again. | A site is judged by as many servers as a span takes. |
| 6 | It stayed with servers that lagged by 1 to 80 ms. | It must look elsewhere before it reaches the limit, not at it. |
| 5 | After `recover`, the survivor was one of nine seeds. The host asked one seed in 2.3 s. | While nobody answers, every seed is asked within three rounds. |
| 1 | Two servers disagreed, and one then dropped its time. The host still ended the split by dropping its span. | A split ends when one of its votes goes. |
| 1 | It rebooted while its only two servers were 1.6 ms apart, and the other hosts were too far away to settle that. | The outer edges of two servers hold, with or without a span of its own. |

## Options for the race

| option | verdict |
| --- | --- |
| Ignore the site in use when it is dry | Two such sites take turns for ever. Not built |
| Remember how each site did | It needs a time to forget, and each new try costs three rounds without time. Not built |
| Let a server say whether it has company | It can't see a cut between its peer and the hosts. Not built |
| **Ask the winner's other servers, and go by the second reply** | Built. It costs a round trip |

That took 100 hosts that fall back to 1,501 requests in their busiest second, where the test allows 1,500. Making no extra visits to
servers that are all silent made up for it. We had first let a server that was in the race already serve as the second. That saved
nothing there, and within 2,000 seeds a host waited for ever on a dead one.

## What each change gained

The race and the seeds together mended 15 of the 28. The lagging sites took five changes, and each hid the next.

1. "Wide" meant over 5 ms, even with a refusal limit of 4. It now begins at half to three quarters of the limit. A site that is
   only wide is raced ever more rarely, since it may be the best there is.
2. A server's usual round trip rose by a quarter a round at most, so a lag of 34 ms took 26 rounds to show. Two slow trips in a
   row now count in full. With these two, 41 of 81 seeds that had been too wide passed.
3. Other sites carried a handicap of 5 ms for lacking the host's region, though its own site goes on giving that. Four seeds.
4. A server that takes its time from afar calls all of its width geography, which made any width look needed. One seed.
5. With `poll_ms = 400` and 500 ppm, three rounds of timeouts took 2.4 s, in which the span grew by 4 ms. A host whose own span is
   wide now searches after one. Two seeds.

## A wrong answer on the way

The new race shifted one seed's packets, and it then had reads out of order by 1 ms. The fault was older. A host keeps each server's
last answer by the *kind* of scope. When a directory moved it to another region in the middle of a round, the answers before that
counted for the new region. They are now dropped. Another seed had shown the same as "a scope that the scenario never had".

## Not built

A cold host still takes nothing from two servers that are over 10 ms apart. Its span would overlap both, and blur the hosts' vote on
which of them is wrong.

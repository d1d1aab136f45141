# Dating the report on seeds

## The problem

A starting host [skips the seeds](sparing-the-seeds.md) that its server reports as following the steerer. That report could be two takeover times old, and five of five hosts [took strays' time](bugs/strays/starting-host-skips-seeds.md) beside a seed that knew better.

## Options

| option | outcome |
| --- | --- |
| Ask every seed | Right, but it undoes what the report gained: 1,290,000 packets at other sites against 383,000. Kept for three seeds or fewer, and for remote handles, unless servers are busy. |
| The server asks the members when a host comes | The quickest. But the threads that answer hosts would drive the one that votes, in the middle of a crowd. Not built. |
| The host waits for a later heartbeat's number | A heartbeat that was held up carries a later number and an earlier answer. Not built. |
| Members date their answers in cluster time | It trusts the clocks that are in doubt. Not built. |
| A member keeps quiet for two takeover times after it changes sides | It passes the case, and protects no host. |
| **The server states the report's age, by cause and effect** | Built. |

Each heartbeat says by how many beats the members' answers lag. One that tells of a server's own answer left after that answer, and the others' answers to it came later still. So the server has a date on its own clock, about two heartbeats back.
The host takes a report whose age is less than the time for which it has been asking. Servers keep nothing for it, and any of them can give the second report. A host that has waited for the cluster's first time pays nothing.

## What it costs

Fifty hosts with 36 seeds, in the agent's unit test:

| the report's age | requests to other sites, for each host | all hosts read within |
| --- | --- | --- |
| 150 ms | at most 1, as before | 0.35 s |
| not given, as by 0.7.0 | at least 32 | 1.3 s |

In a rush of 3,000 hosts at three servers that are their seeds, and whose interfaces are full:

| | requests in the first two seconds | hosts that read after 3 s |
| --- | --- | --- |
| a report that counts at once, as in 0.7.0 | 30,800 | 2,213 |
| a report that is 100 ms old | 39,200 | 1,762 |
| no report | 41,900 | 1,421 |

## What it doesn't do

A member may change sides just after it has answered. A host then learns of that by its tour of the seeds, and gives its span up.

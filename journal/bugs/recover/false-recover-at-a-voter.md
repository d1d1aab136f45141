# A server that only votes obeyed a false `recover`

Known as K42, from the swarm. It was cut off from the other servers, heard no host, and took that silence for agreement.

**Rule.** Hosts ask such a server only once all others have failed them. So where all that answer only vote, and don't meet every majority, `recover` is refused until a host has done so,
unless the operator vouches that none survived. At first the host had to ask the very server that took the order (`voters_refuse_a_true_recover`).

**Cost.** A true `recover` at such servers is refused too, until a host has asked one. That delay was not measured.

**Left.** A site that gives time but has no hosts hears none either. It looks like a cluster without hosts, which must be able to recover.

**Tests.** `false-recover-at-a-voter`, the scenario `true-recover-at-a-voter`, and the swarm, which draws this again.

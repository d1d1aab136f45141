# Breaking the objections, and the mends of leases

A model that wrote none of the code read the [objections to an era](objections-to-an-era.md) and the mends that followed [the attack on leases](leases-attacked.md).
It played about a dozen scenarios and no random ones. This entry doesn't track the mends.

## What broke

| | result | shown by |
| --- | --- | --- |
| 1. `--trust-wall-clocks` skips the floor of a scope that leads the cluster | reads 102 s out of order, with all disks kept | the simulation below |
| 2. A new count clears `closing`, so a term may go on by leases after it has offered a fresh birth | two times in one scope | reading only |
| 3. `setback` is lost at a second era, at a birth around leases, and where not every scope is listed | too short a wait, if the scope's disks go back too | reading only |
| 4. A named time that `decide` has refuted still stands for the scopes' floors | too short a wait | reading only |

**1.** Site a goes on in a cut while the rest begins an era by wall clocks that are 110 s slow. Then everything loses power for 4 s.
The word is true, but it speaks of wall clocks and not of how far a scope led. So it can stand for the floor only of a scope that was near in the era that ended.
Release 0.6.0 has no read out of order in this run at feature level 4.

```toml
duration_s = 245
settings = {refuse_ms = 8}
site = [{name = "a", servers = 2, hosts = 2}, {name = "b", servers = 6, hosts = 2}, {name = "c", servers = 9, hosts = 2}]
link = [{between = ["a", "b"], delay_ms = 1},{between = ["a", "c"], delay_ms = 1},{between = ["c", "b"], delay_ms = 1}]
load = {stamps_per_s = 2, scopes = true}
fault = [
  {at_s = 3, do = "isolate", target = "site:a", for_s = 229},
  {at_s = 10, do = "jump", target = "site:a", clock = "wall", by_ms = -110000},
  {at_s = 4, do = "kill", target = "site:b", reboot = true, for_s = 120},
  {at_s = 4, do = "kill", target = "site:c", reboot = true, for_s = 120},
  {at_s = 124.01, do = "jump", target = "site:b", clock = "wall", by_ms = -110000},
  {at_s = 124.01, do = "jump", target = "site:c", clock = "wall", by_ms = -110000},
  {at_s = 230, do = "kill", target = "site:a", reboot = true, for_s = 4},
  {at_s = 230, do = "kill", target = "site:b", reboot = true, for_s = 4},
  {at_s = 230, do = "kill", target = "site:c", reboot = true, for_s = 4},
  {at_s = 237, do = "recover", no_host_survived = true, trust_wall_clocks = true},
]
```

## What held

| suspicion | why it holds | checked by |
| --- | --- | --- |
| Mended wall clocks make a `setback` of hours, and no scope has time | Either the new era kept the lead, or no scope waited for it | five simulations, with errors of half an hour and a day |
| Voters that remember hide a later lease from `remembered_horizon` | They meet every committing majority, and no mark is above its horizon | reading |
| A birth around leases races a rival's fresh birth | The cluster takes one. The first holds the old time, and the second follows the wait | reading |
| An era that began on a word fits in the time that `horizon_by_word` allows | That word is false while any server keeps an old span | reading |
| A named time outlives its word | Each declaration replaces it, and a new term ends the word | reading |
| `--since-majority` shortens a scope's wait | A scope counts its own | reading |

`decide` was read beside its last version, and no start that is newly out of order was found.
`Ready`, `OperatorClaim`, the hosts' leased slots, the challenge of hosts that are ahead, and the rules for seeds and strays were only skimmed.

## Wrong guesses

- I expected `setback` to stop scopes for good, as the lead over their own wall clocks had.
- My first run for 1 failed for a wrong reason. Too few servers answered for an era to begin in the cut, so the step of the wall clocks made the word false.

# Two regions from the manual

**The question.** Can someone who has only the README deploy two cloud regions, and run [the sharded ledger](../examples/README.md#a-ledger-in-two-regions) through the loss of a zone and of a region?
A model tried, reading only the pages that the README led to, and the C header. It ran 46b849f7 as real processes: 3 + 3 + 1 servers and six agents, each in a network namespace, with no added delay.

Eight clients moved and read 12 accounts. A checker written for this run built the graph of the accounts' versions and of real time from the answers, with no stamps.
It found no cycle and no wrong balance in 109,990 transactions, nor in 81,281 more with the mended example. Without delay the regions' times are very close, so that is a weaker check of order than the example's own test.

| what was tried | result |
| --- | --- |
| one zone lost in each region | No error. The slowest transaction took 8 ms. |
| the east cut off for 25 s | Its site's scope stayed at 62 µs while cluster time reached 8.8 ms. **Its shard stalled**: [a bug in the example](bugs/library/lost-region-locks-local-accounts.md). |
| the east lost, for 25 s and more | The west's local commits went on, at 0.33 ms. The east read cluster time 0.2 s after its return, and its own scope after 12.1 s, at 0.7 ms. |
| an agent stopped; two killed | The first was `left`, and a rotation of keys went on without it. The others were `silent`, and expired. |
| the read-only key | `status`, `hosts`, `member wait-to-stop` and `member add --dry-run` worked. `member remove` and `hosts --forget` exited 1. |
| tokens | A chain through a program with no agent rose. `convert` worked both ways, and refused another region's token and a token that was cut short. |
| `init --zone`, `member add --dry-run` | The first warned of two servers in one zone. The second estimated 55 ms for a site 110 and 160 ms away. |

Not tried: 10,000 hosts an hour, systemd, Grafana, and `recover`.

**Where the manual or the commands misled.**

| problem | remedy |
| --- | --- |
| `spanclock now --remote` ignored `SPANCLOCK_SEEDS`, so checking a setup with no agent took a program. | It now uses the library's default. |
| `status` warns for ever of the seventh server that the manual advises, and told the operator to unmask it. That would have made the whole cluster trust one small machine. | The warning says that it suits a tie-breaker, and the manual says to leave it. |
| `init --help` offered `--feature-level`, with a default of 3, though every new cluster rises to 5. | The option is accepted, but not shown. |
| The section on clouds had no command for two regions, and didn't say that a cloud's region is no `--region`. | It has both. |
| The table of losses said nothing of a region's return, and the 13 s for which its scope is refused. | It has a row. |
| `why` lists the site's scope as `east`, which `--scope` refuses. The error says to use `site`. | Left. |
| Inside a cut, `status` printed "no time" for the other site, which was well. That invites a false `recover`. | It prints "unknown" if none of the site's servers answers. |

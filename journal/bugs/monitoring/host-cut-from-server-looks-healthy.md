# A host that is cut from one server looks healthy

Left by [the fix for cuts between servers](followers-cut-apart-look-healthy.md). `status --check` passes, and stopping another server then leaves the host with one.

**Cause.** A host asks only as many servers as it needs, and its card doesn't say which others have been silent.

**Fix.** Hosts already visit idle servers: a pinned one every 6 polls, and any other every 32. So no request is added. A card now names a server that has
been silent four times in a row, if the host has no more left than a span needs. Each server tells `status` of one such host, and the check fails if the named server
answers the command.

**Rejected.** A new state in `hosts`. Whenever one of three servers was down, every host of the site would be listed, and fetched by each census.

**Cost.** After one of a site's three servers has been down, the check passes only once the hosts have reached it again. With 12 hosts on loopback that
took 1.7 s, not 0.2. At first it took 4.6 s, until hosts sent the good news at once. It grows with `poll_ms`.
A cut shows only after those four visits and a card, and never for an agent of 0.3.0. No alert covers it.

**Tests.** The case `host_cut_from_server_looks_healthy`, `Cards.NameASilentServer*` and `Table.NamesAHostThatMisses*`.

# First servers that were rebuilt at new addresses made a second cluster

A tester, a model, noted the lead. The three first servers of seven were lost, and set up again from their folders in `prod/`, with new addresses and seeds.
They waited out an era among themselves, and reads were out of order by 115 s.

**Cause.** [Their founding records were taken away](member-add-hands-out-founding-record.md) only once they were no members. At their old addresses the cluster would have found them.

**Fix.** That record names only the first servers, so `member add` moves every unused copy to `state-from-init`. The commands also find the folder through a link to `admin.toml` now.

**Cost.** After an addition, a script that copies `data/state` finds none. Copies outside that folder, and a cluster that grew under 0.3.0 and never since, remain exposed.

**Tests.** The case `first_servers_rebuilt_elsewhere`, and `FoundingRecord.IsFoundThroughALink*`.

# One host's corrupt file stopped every era

The model that let [one file hold an era back](../../what-hosts-hold-back.md) foresaw this, and a reviewer, another model, showed it. No release had it.

After a power cut, one host's file held times ten years ahead. No word began an era, even once that host was switched off, and `status` didn't name it.
The servers kept the newest stored frame of all, and passed it to each other, so only a restart of all at once forgot it.

Each file now carries its host's address, and the time since that host last showed it. `status` names a host whose file alone is ahead of the date.
Such a file stops counting once it has not been shown for a minute, and an operator gives `--trust-wall-clocks`.

| option | why not |
| --- | --- |
| Forget a file when its host falls silent. | A sound host that is switched off again would take back the only evidence of slow clocks, with nobody vouching for them. |
| Let `--trust-wall-clocks` skip a lone file at once. | Operators give that word before they read `status`, and a single sound host could no longer contradict it. |
| Ignore a file that is over some limit ahead. | Wall clocks that come back in 1970 look the same. |
| Add a checksum. | It needs a new format, and doesn't help a sound file from an era that was given up. |

The remedy costs a minute. After a restore it can cost 18, since the servers keep only the latest stored read, and cap a wild one at what the next file allows.
Two wild files still date an era, as they did in 0.6.0 if the sample drew both.

A file of another cluster, or of an earlier `init`, is never read. A host whose clocks jump stores no later frame, since frames come from the servers.

Test: `one_corrupt_file_stops_every_era`.

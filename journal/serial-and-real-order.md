# A stamp's serial order is not its real order

**Problem.** `order --stamp-field` took a commit stamp for one instant, and then spoke as it does of spans. In a trial,
host A took an id and told host B, which took its own. Both did commit wait. A's agent had been paused for 8 s, so A's
span was wider, though still healthy. In 199 of 200 exchanges B's id was the lower, and the tool said that the effect
"came at least 3 ms before" its cause.

The wrong guess was that commit wait makes stamps rise in real order. It does so only for an event that starts after the
other's wait has ended. A message that leaves before then is not covered, and a ledger doesn't say which events those are.

## Options

| option | why not, or why |
| --- | --- |
| Refuse `--pair` with stamps | The serial order is true and useful: it is the order in which a snapshot shows the events. |
| Change the words, and keep exit code 0 for the lower stamp | A script would go on reading 0 as "came first". |
| Never give a real order from stamps | Sound, but two ids a day apart would be "uncertain". |
| Give both orders, and let the exit code follow the real one | Chosen. |

The real order comes from the record's span, if it has one. Otherwise it comes from the widest span that can lie behind
a stamp. The first guess at that was 500 ms, twice the highest refusal limit, which the code for doubtful windows already
used. Reading `next_id` showed that this is too short: an id that must keep rising may pass the latest edge by 10 ms and
1 ns before the limit is looked at. So the bound is 510 ms and 1 ns, for windows too. It does not hold for a stamp that
a program made up, and the manual says what it assumes.

A check of a claimed order keeps its exit codes, since checking commit wait is what it is for. It now says that what it
judged is the serial order.

## One field, two uses

The stamp used to be "both edges have the same name", so a record could not have a stamp and a span. It is now a field of
its own, and often shares a column with another: `--stamp-field id`, or `latest_ns`. The reader used to give a column to
the first field of its name, with a special case for ids. That hid two more false proofs. `--id-field seq` hid `seq`, so
the order of lines was checked in its place, and `--timescale-field host` hid the timescale. A column now goes to every
field of its name, and the special case is gone.

## What a second reader found

Someone who had only the manual tried about 45 ledgers, and 600 pairs of live ids against the machine's clock. No pair was
wrong. Four ledgers were "proved" on less than they held:

| ledger | what was passed over | now |
| --- | --- | --- |
| `--stamp-field site_latest_ns`, or the site's edges as the edges | `site_timescale`, so two sites' times were compared | the scope's timescale comes with its edges |
| a `site_timescale` beside the main span alone | the same | refused |
| a site's spans, with the window that `why` gives by default | the 500 ms between scopes | added always, since a window doesn't name its scope |
| a stray quote that hides a row with no span | that row, which alone would be an error | refused |

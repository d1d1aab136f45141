# `status` named commands that could not help

Known as K137, and shown by the tester of the operator's tools, a model. After a power cut that left a server dead, it named `--down-for`, which timed out. On the files from `init`, it named only `found`.

**Rule.** Once hosts have been heard, and neither they nor the servers have a span, it names a plain `recover`. Beside `found` it names `--no-host-survived`.

**Cost.** None known. Only the advice changed.

**Tests.** `status_names_down_for_after_a_power_cut`; `Decide.NamesTheWeakestWordThatHelps`.

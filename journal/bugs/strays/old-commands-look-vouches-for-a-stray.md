# A look by a command of 0.6.0 vouched for a stray

[Known](../../a-word-counts-where-it-was-given.md), and reproduced by a tester, a model. A removed server had been recovered from another machine. One `status` of 0.6.0 noted it as the cluster, and this release's next change went to it and exited 0.

**Cause.** Both releases share `admin.toml.latest`, and 0.6.0 writes there whatever it meets.

**Rule: `admin.toml.vouched` has a copy that older commands don't know.** From the shared file only further changes on the same branch count. The copy counts only while the shared file exists, so deleting that one still makes commands forget.

A higher version in the shared file would not do: 0.6.0 takes such a file for deleted, and overwrites it.

**Cost.** One more file. After a `recover` by a command of 0.7.0, this release's commands on that machine want their own.

The rule on branches was [later changed](vouched-copy-hides-an-older-commands-change.md).

**What is left.** A look by 0.6.0 before this release has first looked from that machine.

**Tests.** The case of this name, and `Seen.TakesNoEarlierChange*`.

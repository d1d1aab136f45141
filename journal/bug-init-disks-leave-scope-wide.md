# Disks from `init` leave a site's scope wide

Found by the audit, which then [allowed for it](the-old-excuses.md) (item 38). **Not fixed, and not tried.**

Every server rebooted with the files from `init`, and hosts handed the time back. The cluster's scope was soon narrow. But a site with
one host had nobody to hand back its own, and that host was 9.9 ms wide after 27 s, and widening. With the disks kept, it stays under 5 ms.

With no frame, the steerer can't know how far [the offset D](two-sources-or-none.md#narrow-scopes-without-a-new-beginning) had risen, so it takes the most that D can be: 125 ms.
A fix needs hosts to carry D, which changes their messages.

Test, expected to fail: `init-disks-leave-scope-wide`.

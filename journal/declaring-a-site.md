# Declaring a site, and upgrading to that

Release 0.2.0 believed a site's only server without being asked. Now only a list in the roster makes a site unmasked.
Running clusters had to cross that change one node at a time.

## Where the list can't exist yet

All servers must agree on the roster's bytes, and an old one drops a field that it doesn't know. So the list stays empty
until feature level 2, and level 1 means "every site of one server".

| question | tried or considered | chosen, and why |
| --- | --- | --- |
| Who writes the list when the level rises? | The command. Any other client would then take a site's time away. | The steerer, in the same change. The saved settings then differ from those asked for, so a request counts as made once it has begun, and not only when they are equal. |
| What if a change at level 1 leaves a site with one member? | Allow it, as 0.2.0 did. That declares a site that nobody chose. | Refuse, and name the level. The command checks too, because an old steerer doesn't. |
| What if `recover` leaves no site that gives time? | Refuse, as for any other change. But with no steerer the operator can neither add a server nor declare a site, so the cluster would be stuck. | Go on, say so before and after, and refuse only the step from some source to none. |

I expected that adding a second server would be enough after such a recovery. With one host it waited: the newcomer may
not take the survivor's word either. It needs three hosts, and the runbook says so.

## What the real old release found

CI used to upgrade to a stand-in, which was this tree with one more field in every message. The first run against the
real 0.2.0 failed: an old agent in a site of one server coasted for good once its server was upgraded. Replies had
retired the flag `accompanied` as a constant true, and the old agent believes a lone server only if that is false. Every
byte still decoded. The stand-in shares this tree's meaning of each field, so it could never have shown that. It is
deleted, and `Messages.CanGrow` keeps the check that messages can gain fields.

With the flag sent again, 7 servers in sites of 3, 3 and 1 were upgraded, rolled back and upgraded again under load:
271,850 recorded reads in five scopes, none refused or out of order. Three sites of one server gave the same in 185,484.

## One meaning for "unmasked"

`status` and the metrics used the word for "fewer than three servers run". It now means only what was declared. The old
condition is the alert `SpanclockSiteAtRisk`, which leaves declared sites out: an alert that fires for ever on a
deliberate choice gets silenced.

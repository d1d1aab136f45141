# Readers without the VMClock

When an agent took up a VMClock, [containers that lacked the device lost all reads](bugs/library/vmclock-strands-pods.md). The page named the device, and each reader had to open it and find the slot's marker there.

**Rule: a device that appears takes from no reader what it had,** neither reads nor protection.

A new library watches the default device if it can open it, and otherwise ignores the marker. That is the position of any host without a VMClock, and a little better, since the agent drops the span when it next runs.
Only an absent or forbidden device counts, and not a lack of descriptors. A handle that has watched the device never goes on without it: a disruption makes it open its clocks again, which is just when it would lose them.
A device under another name was chosen by an operator, and is still required.

## Libraries of 0.6.0

They open what the notes name, and compare the slot's one marker with their own, which is 0 with no device. So once the device's marker isn't 0, a page can't both protect those that have it and serve those that don't.

| option | those with the device | those without | verdict |
| --- | --- | --- | --- |
| Always name it, as 0.6.0 did. | protected | lose all reads at the adoption | no |
| Never name it. | silently lose the protection at an upgrade of the agent | read | no: that turns refusals into wrong answers |
| Name `""`, with which each looks for the device itself. | protected | read until the marker leaves 0 | no: they would fail at the first migration, and not at deployment |
| Name a file in which the agent copies the marker. | protected only once the agent has run | read, if the folder has the same path there | no |
| **Keep for the page's life what it first named.** | keep what they had | keep what they had | chosen |

So after a late adoption the notes still say `none`, the slots' marker is 0, and the true marker is in one new word. The agent writes it after the slots, and readers load it within their look at a slot, so it never vouches for an older one.
The price is that an old library on the node doesn't gain the protection until the next reboot, where 0.6.0 gave it at the adoption. The agent's log says so. After that reboot, an old library without the device is refused, as it always was.

## Cost

The quickest read doesn't change. The next loads one more word.

Medians of `spanclock_now` in ns, in five turns each on one core of a busy machine:

| clock source | 0.6.0 | now |
| --- | --- | --- |
| TSC | 32.6, 33.0, 20.1, 32.7, 33.7 | 32.6, 33.2, 20.6, 35.9, 34.8 |
| another, as the agent was made to believe | 167, 158, 157, 173, 172 | 164, 158, 164, 170, 162 |

## Across a rollback

A reviewer, another model, rolled the agent of a page with a late device back to 0.6.0 and forward again, twice. It announced disruptions beside a paused agent and beside none.
Every reader that had the device refused until the next sync, and this library read without it throughout. From the rollback on the page names the device, so an old library that lacks it is refused, as under 0.6.0.
The rollback costs the agent its span and lists a doubtful window, since 0.6.0 finds the marker 0 in the slot. So does the next upgrade if there was a disruption in between, since `late_vmclock` is then stale. Both were left.

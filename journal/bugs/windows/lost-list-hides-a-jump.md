# A lost list hides a jump forward

Found by a tester of the hosts' fixes, a model (K28). Another saw it in 3 of 120 random sequences, with a lost page and no reboot.

A host jumped 6 s ahead, stamped an event, and lost power. Its next list gave the stamp's time as clear, and `order` proved a false order.
All that the host knew of its jump had been on the page.

**Rule.** A list that begins anew begins with a window over all that earlier reads may have reached. The agent keeps that in a file (`Reach`):

| evidence | shows a jump that |
| --- | --- |
| its windows that end in the future | a sync found |
| its absences of over 0.4 s since the last test | no sync found. To the agent, a jump forward looks like a pause |
| a span and its counter, at most a minute old | no agent saw, if the boot is the same |

**Cost.** One small synced write a minute, on a thread of its own, and one after a jump or a pause. The unit and the chart have a new folder.
A sound host whose agent is paused, and that reboots before its next sync, doubts as long a time after the reboot, up to 18 minutes from that sync.

**A failed form.** At first, every page that was lost within a boot gave a window, from the stored span to a second past the new one. That needed no limit on the jump's size.
But on a sound host it voided up to ten minutes of a saved list's clear time, and `earlier_windows_are_lost` and `last_release_keeps_no_list` failed.

**Three gaps** were found in the fix by a new tester, a model. The file's name went by the hostname (`renamed_host_hides_a_jump`). An agent that had lost its span noted no absence (`agent_without_a_span_notes_no_jump`).
A restarted one overwrote the last one's (`restarted_agent_erases_a_noted_jump`). Now the name goes by the machine's id and the page, and within a boot only a sync lowers the absence on disk.

A jump that no agent noted before a reboot [has a rule of its own](reboot-hides-a-jump-that-no-agent-saw.md).

**What stays open.** A machine that is resumed from an older image of its memory and disk (K133).

Tests: `lost_list_hides_a_jump`, `reboot_hides_a_jump`, `lost_page_hides_a_jump` and `Reach*`.

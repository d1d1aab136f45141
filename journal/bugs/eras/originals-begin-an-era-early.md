# Originals began an era while every host could read

Found by a tester of the time core, a model. The servers had been without frames for most of an era's wait when they were moved. After the copies had steered, the originals counted on from their notes. Reads were 131 s out of order.

**Fix.** When the steerer [admits that frames are lost](late-originals-refuse-the-hosts-time.md), every server's count begins again, and reports from before that are void. That needs one host, not three.

The tester's script copied the disks, which now [leaves the copies wide](restore-beside-cut-off-hosts.md), so the case links them instead, as a clone of a volume would look.

**Left.** Originals that had already rebooted and found no time before the move have admitted a loss before, so their count goes on. Three hosts end that by handing the time back. This was not run.

**Tests.** The case `originals_begin_an_era_early`, and `Frameless.BeginsAgainOnceHostsShowThatCopiesRanSinceTheNotes`.

# What a reader can learn from its machine

## A step of the wall clock

**Problem.** A guest was frozen for 2 s with its agent down, and its tools then set the wall clock right. Every
read stayed 2 s behind, though the step was there to see. But steps are also routine, and a syncing host
must not widen for them.

The first idea was to go by the span's age: widen if the last sync is some polls old. That fails on the very case,
because the counter lost the 2 s, and the span looks 0.1 to 0.3 s old. So a reader that sees a step also asks whether
the page's lock is held. Age covers an agent that is stopped or cut off, and the lock one that is dead. The system
calls are made only between a step and the next sync. The reproduction has no read out of order in 2,460.

The agent takes its mark before a round's requests leave. Taken after the replies, it could swallow a freeze
and its correction that fell in between.

Slews are left alone: a healthy chronyd slews at 8%.

## A container's boot id

LXC and systemd-nspawn mount their own boot id over the kernel's, so every page looked as if it came from another boot.

| other evidence that a page is of this boot | verdict |
| --- | --- |
| counter and witness agree with its baseline | when they don't, a read widens, and so would answer from an old boot |
| its generation rises while we watch | a one-shot command would wait for a poll, and a dead agent gives none |
| a writer holds its lock | the same for a dead agent, and over NFS it may be another machine's |
| it is on a tmpfs | chosen, and only where the boot id is seen to be mounted over |

## A time namespace for children

`/proc/self/timens_offsets` shows the namespace that a process's children will get, which after `unshare` is not its own.
The kernel shows a process's own offsets nowhere. The first namespace is known by its inode, and has none. In any other,
the reader walks up its ancestors to one whose children get its namespace. In the usual case that is itself.

## A VMClock that comes late

The device is 0600 until udev has run, and a daemon that started first never looked again. Making that an error would
stop the clock on machines that ran well before. Starting a new oscillator on adopting it would drop every server's time
at once when a fleet's rule is applied. So the oscillator goes on, with the device's present marker as its own.

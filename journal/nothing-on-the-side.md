# Nothing on the side may hold up the time

Three reproductions had one shape: something that doesn't matter could block, or use up, something that does.

## HTTP

Four clients that sent a byte every half second took all four threads of cpp-httplib 0.11. Connections then queued with no
limit until the process had no descriptor left for a save, and one line with no end took 534 MB.

| option | verdict |
| --- | --- |
| more threads and a bounded queue | that version bounds neither a line nor a request's whole time, so any number of threads can be held |
| our own poll loop and parser | a parser is the part to take from a library |
| Boost.Beast | has the limits, but brings Boost and an event loop into the build for eight paths |
| libmicrohttpd (chosen) | bounds a connection's memory. Its own limit on connections refuses the *newest*, which is the health check, so ours ends the oldest |

A thread for each connection keeps handlers simple: one may wait for a survey without holding up `/healthz`. The same
reproduction now gives 9 MB, 36 descriptors at most, and `/healthz` within 10 ms throughout.

## The log

The server had a queue for the control thread, but its main thread wrote it out and also took the signals. The agent wrote
directly, and froze on a full pipe. `O_NONBLOCK` would change the pipe for everyone who shares it, and `poll` says nothing of
a file on a hung disk, so it takes a thread. An agent is measured in kilobytes, so the thread exists only while lines wait. It
sits behind `write_log`, where no caller can forget it, and the server's own queue went.

Looking for the rest of the kind found SIGHUP: the agent read its files between two rounds. That is in the background now.

## A dead flow

A stale NAT entry lives as long as it is used, and the agent used it five times a second.

- A new socket changes the descriptor under anyone who polls it. `connect` to `AF_UNSPEC` gives up a port that the kernel
  picked and keeps one that was configured, which is just the rule wanted.
- A new port every few seconds while a server is silent would, with one dead server, 20,000 hosts and a two-minute timeout,
  hold over a million entries in connection tables. So it backs off from 8 rounds to 256.

The reproduction cuts a host off for about 5 s, where it was for good. Servers have fixed ports, and can't do this.

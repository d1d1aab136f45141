# Frames in fragments

## The problem

With several anchors in each site, and several scopes, a frame takes 1.5 to 3 KB and may take 48. It rides in
the heartbeat, which is also the steerer's sign of life.

## Options

The shares below are arithmetic, for 20% loss.

1. **Let IP fragment.** One lost piece loses the attempt, and each retry starts from nothing: 51% of attempts
   arrive with three pieces, and 0.08% with 32. Many firewalls drop fragments too.
2. **Cut up the whole message.** The same, because each heartbeat has a new beat and so other bytes.
3. **Send a digest, and let followers fetch, as for a charter.** A round trip more for every frame.
4. **A parity piece.** Three pieces and one of parity arrive 82% of the time, like one datagram. But a retry
   comes after 62 ms, which adds about 20 µs of width. That didn't pay for a second mechanism.
5. **Cut up the payload alone, and name it by its digest.** Built. Pieces from successive heartbeats add up.
   Each datagram repeats the rest of the message, about 200 bytes, so whichever piece comes last delivers it
   and order doesn't matter.

With 5 alone, a follower that missed a piece would hear no heartbeat, and takeovers would grow with the frame.
So the last datagram counts as a heartbeat even without its payload. Its head is marked, and is never adopted.
A large frame is then exactly as likely to be heard as a small one.

[The measured commit rates](#commit-rates) show no takeover at any size.

Reports and statuses use the same code, but differ each time, so nothing adds up for them.

## Commit rates

Nine simulated servers lose a fifth of all datagrams for a minute, in which 1,200 frames are due. There was
no takeover at any size. `build/tests/quorum_test --gtest_filter='Bytes/Lossy*'` prints these.

| frame, bytes | 900 | 3,000 | 49,152 |
| --- | --- | --- | --- |
| committed | 1,175 | 1,078 | 494 |

# What 0.5.0 leaves open

All of this was seen at 85b76acd.

## 50,000 fresh seeds

Of the seeds from 510000000 on, at level 3, three broke a rule of safety and 516 failed otherwise. Each of the three is an open case, cut down to its faults. None is mended.

| seed | what happens | 0.4.0 on that file, without the keys that it lacks |
| --- | --- | --- |
| 510030642 | Reads are out of order. Two of four hosts jump alike, 6 ms before the only server's wall clock steps, and one stays wrong for 4.8 s with no window. It fits a known issue, but we did not trace it. | out of order too |
| 510036359 | A half-width leaps from 0.08 to 4 ms, 5 s after a freeze. | a leap of 8 µs, on another host |
| 510009476 | A half-width grows 50 µs too fast, 5 s after a freeze. | passes |

All three known leaps, with seed 41004868, follow a freeze. Look for one rule there.

The global target at full size and level 3 held none of its seven limits, and had no wrong read. Its worst site was at 35.7 ms in its own scope.

## A replay hid a flaky case

`helm_removed_pod_takes_members_node` set no scene in 2 runs of 8. Such a case is played again alone, so CI seldom failed, and we blamed load.
The tests' kubelets never forgot a pod that vanished without terminating, as a finished Job's does. With that mended, 18 runs of 18 passed.
Count the first tries that set no scene, and not only the failures.

We also played some 800 real-time cases as the load average rose from 40 to 200. Eleven runs of nine cases failed, all at over 100.
`wall_step_on_two_sites_ends_era` and `slow_frames_leave_no_witness` failed both their runs: on starved machines, a step of all wall clocks can end an era.

## Leads

Nobody has proved the first two.

- `Timekeeper::on_timer` measures a pause from `next_round`, which a probe that waited through the pause can reset. The server might then count only its first few votes.
- `Doubts::widen` returns at the first scope whose list is clear, so at level 4 it might miss a window that is listed only for a site.
- In a starved run of the audit, seed 960005, a stranded host refused with `CLOCK_BREAK` and not `TOO_WIDE`.
- `init` and `status` suggest `--unmasked-site` for a witness, and don't name the risk. `settings set --feature-level 4` doesn't say that it can't be undone.
- `stream_writer` refuses CRLF and a BOM without naming them. `order --pairs` refuses a repeated header, and `--join` an hour with under two events.
- `status --commit-waits` shows `?` for a witness.

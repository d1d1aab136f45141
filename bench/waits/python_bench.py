"""The Python side of run.py, which describes the loads and the output. Each event or waiter is a
task."""

import asyncio
import os
import sys
import time

import spanclock

clock = spanclock.Clock()
late_us = [0] * 1_000_000


async def events(again: bool) -> None:
    while True:
        time_ns = clock.next_id().time_ns
        await clock.wait_past_async(time_ns)
        late = clock.now().earliest_ns - time_ns
        if late <= 0:
            os._exit(1)
        late_us[min(late // 1000, 999_999)] += 1
        if not again:
            return


async def arrive(a_second: int, most: int, again: bool) -> None:
    create_task = asyncio.get_running_loop().create_task
    start, made = time.monotonic(), 0
    while made < most:
        elapsed = time.monotonic() - start
        part = elapsed % 0.02
        even = 2 * part if part < 0.005 else 0.01 + (part - 0.005) * 2 / 3
        due = min(int((elapsed - part + even) * a_second), most)
        for _ in range(made, due):
            create_task(events(again))
        made = due
        await asyncio.sleep(0)


async def main(kind: str, number: int, seconds: int) -> None:
    global late_us
    counts = late_us.copy()
    arrivals = asyncio.create_task(arrive(number * 50, number, True) if kind == "waiters"
                                   else arrive(number, sys.maxsize, False))
    await asyncio.sleep(0.5)
    print("start", flush=True)
    late_us = counts
    await asyncio.sleep(seconds)
    print("end", flush=True)
    print(*(f"{us} {count}" for us, count in enumerate(counts) if count), sep="\n", flush=True)
    arrivals.cancel()
    os._exit(0)


asyncio.run(main(sys.argv[1], int(sys.argv[2]), int(sys.argv[4])))

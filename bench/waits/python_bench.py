"""The Python side of run.py, which describes the loads and the output. Each event or waiter is a
task."""

import asyncio
import os
import sys
import time

import spanclock

clock = spanclock.Clock()
late_us = [0] * 1_000_000


async def event() -> None:
    time_ns = clock.next_id().time_ns
    await clock.wait_past_async(time_ns)
    late = clock.now().earliest_ns - time_ns
    if late <= 0:
        os._exit(1)
    late_us[min(late // 1000, 999_999)] += 1


async def waiter() -> None:
    while True:
        await event()


async def arrive(a_second: int) -> None:
    create_task = asyncio.get_running_loop().create_task
    start, made = time.monotonic(), 0
    while True:
        elapsed = time.monotonic() - start
        part = elapsed % 0.02
        even = 2 * part if part < 0.005 else 0.01 + (part - 0.005) * 2 / 3
        due = int((elapsed - part + even) * a_second)
        for _ in range(made, due):
            create_task(event())
        made = due
        await asyncio.sleep(0)


async def main(kind: str, number: int, seconds: int) -> None:
    global late_us
    work = [waiter() for _ in range(number)] if kind == "waiters" else [arrive(number)]
    running = asyncio.gather(*work)
    counts = late_us.copy()
    await asyncio.sleep(0.5)
    print("start", flush=True)
    late_us = counts
    await asyncio.sleep(seconds)
    print("end", flush=True)
    print(*(f"{us} {count}" for us, count in enumerate(counts) if count), sep="\n", flush=True)
    os._exit(running.done())


asyncio.run(main(sys.argv[1], int(sys.argv[2]), int(sys.argv[4])))

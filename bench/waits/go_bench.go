// The Go side of run.py, which describes the loads and the output. Each event or waiter is a
// goroutine.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	spanclock "spanclock.example/spanclock.git/bindings/go"
)

var (
	clock    = must(spanclock.Open(""))
	lateUS   [1_000_000]atomic.Int64
	counting atomic.Bool
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dueBy(elapsed time.Duration, aSecond int64) int64 {
	const ms = time.Millisecond
	part := elapsed % (20 * ms)
	even := 2 * part
	if part >= 5*ms {
		even = 10*ms + (part-5*ms)*2/3
	}
	return (elapsed - part + even).Microseconds() * aSecond / 1_000_000
}

func event() {
	id := must(clock.NewSequence().Next())
	must(0, clock.WaitPast(context.Background(), id.Time))
	late := must(clock.Now()).Earliest - id.Time
	if late <= 0 {
		panic("a wait ended early")
	}
	if us := int(late / 1000); counting.Load() {
		if us >= len(lateUS) {
			us = len(lateUS) - 1
		}
		lateUS[us].Add(1)
	}
}

func waiter() {
	for {
		event()
	}
}

func arrive(aSecond, most int64, work func()) {
	start := time.Now()
	for made := int64(0); made < most; {
		for due := dueBy(time.Since(start), aSecond); made < due && made < most; made++ {
			go work()
		}
		syscall.Nanosleep(&syscall.Timespec{Nsec: 1000}, nil) // time.Sleep may take a millisecond
	}
}

func main() {
	if number := int64(must(strconv.Atoi(os.Args[2]))); os.Args[1] == "waiters" {
		go arrive(number*50, number, waiter)
	} else {
		threads := int64(must(strconv.Atoi(os.Args[3])))
		for i := int64(0); i < threads; i++ {
			go arrive(number/threads, 1<<62, event)
		}
	}
	time.Sleep(500 * time.Millisecond)
	fmt.Println("start")
	counting.Store(true)
	time.Sleep(must(time.ParseDuration(os.Args[4] + "s")))
	counting.Store(false)
	fmt.Println("end")
	for us := range lateUS {
		if count := lateUS[us].Load(); count > 0 {
			fmt.Println(us, count)
		}
	}
}

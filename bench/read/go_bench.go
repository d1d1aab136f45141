// Times the Go package. tests/bindings/run.py starts a cluster for it.
package main

import (
	"fmt"
	"testing"
	"time"

	spanclock "spanclock.example/spanclock.git/bindings/go"
)

func row(name string, call func() error) {
	result := testing.Benchmark(func(b *testing.B) {
		for i := 0; i < b.N; i++ {
			if err := call(); err != nil {
				panic(err)
			}
		}
	})
	fmt.Printf("| Go | %s | %d |\n", name, result.NsPerOp())
}

func main() {
	clock, err := spanclock.Open("")
	if err != nil {
		panic(err)
	}
	ids, batch := clock.NewSequence(), make([]spanclock.ID, 16)
	row("`time.Now`", func() error { time.Now(); return nil })
	row("`Now`", func() error { _, err := clock.Now(); return err })
	row("`NowUTC`", func() error { _, err := clock.NowUTC(); return err })
	row("`Next`", func() error { _, err := ids.Next(); return err })
	writer, err := clock.NewWriter()
	if err != nil {
		panic(err)
	}
	row("`Begin` and `End`", func() error { id, _, _ := writer.Begin(0); return writer.End(id) })
	row("`Watermark`", func() error { _, err := writer.Watermark(); return err })
	row("`Fill`, for 16", func() error { return ids.Fill(batch) })
}

// Times the Go package. tests/bindings/run.py starts a cluster for it.
package main

import (
	"context"
	"fmt"
	"os"
	"sort"
	"time"

	spanclock "spanclock.example/spanclock.git/bindings/go"
)

func row(name string, call func() error) { rowOf(100_000, name, call) }

// rowOf prints the median of several rounds.
func rowOf(calls int, name string, call func() error) {
	rounds := make([]int, 21)
	for round := range rounds {
		start := time.Now()
		for i := 0; i < calls; i++ {
			if err := call(); err != nil {
				panic(err)
			}
		}
		rounds[round] = int(time.Since(start)) / calls
	}
	sort.Ints(rounds)
	fmt.Printf("| Go | %s | %d |\n", name, rounds[len(rounds)/2])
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
	id, text := batch[0], []byte(batch[0].String())
	var reading spanclock.Reading
	row("`NowMonotonic`", func() error { _, err := clock.NowMonotonic(); return err })
	row("`NextSpan`", func() error { _, _, err := ids.NextSpan(); return err })
	row("`Read`", func() (err error) { reading, err = clock.Read(); return err })
	row("`ReadAll`", func() error { _, err := clock.ReadAll(); return err })
	row("`UntilPast`", func() error { _, err := clock.UntilPast(0); return err })
	row("`WaitPast`, already past", func() error { return clock.WaitPast(context.Background(), 0) })
	row("`Doubtful`", func() error { _, _, err := clock.Doubtful(); return err })
	row("`ScopeName`", func() error { _, err := clock.ScopeName(spanclock.Site); return err })
	site, err := spanclock.OpenScope("", "site")
	if err != nil {
		panic(err)
	}
	token, _ := ids.NextToken()
	row("`NextTokenAfter`", func() error { _, err := ids.NextTokenAfter(token.Text); return err })
	row("`Convert`", func() error { _, err := site.Convert(token.Text); return err })
	row("`ID.MarshalText`", func() error { _, err := id.MarshalText(); return err })
	row("`ID.UnmarshalText`", func() error { return id.UnmarshalText(text) })
	row("`ID.UUID`", func() error { _, err := id.UUID(); return err })
	row("`Timescale.String`", func() error { _ = reading.Timescale.String(); return nil })
	remote, err := spanclock.OpenRemote(os.Getenv("AGENT_CONFIG"))
	if err != nil {
		panic(err)
	}
	rowOf(200, "a remote `Now`", func() error { _, err := remote.Now(time.Second); return err })
}

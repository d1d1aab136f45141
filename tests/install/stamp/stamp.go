// As examples/stamp.c.
package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	spanclock "spanclock.example/spanclock.git/bindings/go"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	clock, err := spanclock.Open("")
	must(err)
	must(clock.WaitReady(ctx))
	span, err := clock.Now()
	must(err)
	must(clock.WaitPast(ctx, span.Latest))
	must(json.NewEncoder(os.Stdout).Encode(span))
}

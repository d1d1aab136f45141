package spanclock

// These need a live cluster, which tests/bindings/run.py starts.

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func open(t testing.TB, page string) *Clock {
	clock := must(Open(page))
	t.Cleanup(func() { clock.Close() })
	return clock
}

func TestCommitWaitOrdersReadsOnTwoHosts(t *testing.T) {
	here, there := open(t, ""), open(t, os.Getenv("OTHER_PAGE"))
	var group sync.WaitGroup
	for i := 0; i < 8; i++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for round := 0; round < 50; round++ {
				stamp := must(here.Now())
				if must(there.Now()).Before(stamp) {
					t.Error("a later read came out before an earlier one")
				}
				expectError(t, here.WaitPast(context.Background(), stamp.Latest), nil)
				if !must(here.Now()).After(stamp) || must(there.Now()).Latest <= stamp.Latest {
					t.Error("the stamp was not past")
				}
			}
		}()
	}
	group.Wait()
}

func TestALongWaitEndsAndAnEndlessOneIsCancelled(t *testing.T) {
	clock := open(t, "")
	soon := must(clock.NowMonotonic()).Latest + Time(30*time.Millisecond)
	expectError(t, clock.WaitPast(context.Background(), soon), nil)
	if left := must(clock.UntilPast(soon)); left != 0 {
		t.Errorf("%v is left", left)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
	defer cancel()
	expectError(t, clock.WaitPast(ctx, math.MaxInt64), context.DeadlineExceeded)
	expectError(t, open(t, filepath.Join(t.TempDir(), "page")).WaitReady(ctx), context.DeadlineExceeded)
	expectError(t, clock.WaitReady(ctx), nil)
}

func TestErrors(t *testing.T) {
	_, err := Open(t.TempDir())
	expectError(t, err, ErrBadPage)
	clock := open(t, "")
	if _, count, err := clock.Doubtful(); count != 0 || err != nil {
		t.Errorf("%d doubtful windows, %v", count, err)
	}
	expectError(t, clock.SetLimit(time.Microsecond), nil)
	_, err = clock.Now()
	expectError(t, err, ErrTooWide)
	clock.Close()
	expectError(t, clock.WaitReady(context.Background()), ErrArgument)

	_, err = OpenRemote(filepath.Join(t.TempDir(), "absent.toml"))
	expectError(t, err, ErrConfig)
	if !strings.Contains(err.Error(), "absent.toml") {
		t.Errorf("%q doesn't name the file", err)
	}
}

func TestRemoteReadsAgreeWithLocalOnes(t *testing.T) {
	clock := open(t, "")
	remote := must(OpenRemote(os.Getenv("AGENT_CONFIG")))
	defer remote.Close()
	for i := 0; i < 20; i++ {
		before, span, after := must(clock.Now()), must(remote.Now(30*time.Second)), must(clock.Now())
		if span.Before(before) || span.After(after) {
			t.Errorf("%v is not between %v and %v", span, before, after)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	clock := open(b, "")
	b.ReportAllocs()
	for i := 0; i < b.N; i++ {
		must(clock.Now())
	}
}

func BenchmarkTimeNow(b *testing.B) {
	for i := 0; i < b.N; i++ {
		time.Now()
	}
}

func BenchmarkWaitPast(b *testing.B) {
	clock := open(b, "")
	excess := make([]time.Duration, b.N)
	for i := range excess {
		start := time.Now()
		stamp := must(clock.Now()).Earliest + Time(8*time.Millisecond)
		must(0, clock.WaitPast(context.Background(), stamp))
		excess[i] = time.Since(start) - 8*time.Millisecond
	}
	sort.Slice(excess, func(i, j int) bool { return excess[i] < excess[j] })
	b.ReportMetric(float64(excess[b.N/2]), "ns-excess-p50")
	b.ReportMetric(float64(excess[b.N*99/100]), "ns-excess-p99")
}

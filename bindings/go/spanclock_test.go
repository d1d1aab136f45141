package spanclock

// These need a live cluster, which tests/bindings/run.py starts.

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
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

// waitsOn starts that many, and returns once all are in the queue.
func waitsOn(ctx context.Context, clock *Clock, count int, at func(int) Time) chan error {
	results := make(chan error, count)
	for i := 0; i < count; i++ {
		go func(t Time) {
			err := clock.WaitPast(ctx, t)
			if err == nil && must(clock.Now()).Earliest <= t {
				err = errors.New("a wait ended early")
			}
			results <- err
		}(at(i))
	}
	for queued(clock) < count {
		time.Sleep(time.Millisecond)
	}
	return results
}

func queued(clock *Clock) (count int) {
	for i := range clock.waits.lanes {
		lane := &clock.waits.lanes[i]
		lane.Lock()
		for _, group := range lane.groups {
			count += group.members
		}
		lane.Unlock()
	}
	return count
}

func TestManyWaitsRideOutARefusal(t *testing.T) {
	clock := open(t, "")
	start := must(clock.Now()).Latest
	expectError(t, clock.SetLimit(1), nil)
	results := waitsOn(context.Background(), clock, 5000, func(i int) Time { return start + Time(i)*20_000 })
	expectError(t, clock.SetLimit(time.Second), nil)
	for i := 0; i < 5000; i++ {
		expectError(t, <-results, nil)
	}
}

func TestWaitsEndOnACancelAnErrorOrAClose(t *testing.T) {
	page := filepath.Join(t.TempDir(), "page")
	clock := open(t, page)
	endAll := func(ctx context.Context, end func(), want error) {
		results := waitsOn(ctx, clock, 100, func(int) Time { return math.MaxInt64 })
		end()
		for i := 0; i < 100; i++ {
			expectError(t, <-results, want)
		}
		if left := queued(clock); left != 0 {
			t.Errorf("%d waits are left", left)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	endAll(ctx, cancel, context.Canceled)
	endAll(context.Background(), func() { must(0, os.Mkdir(page, 0o700)) }, ErrBadPage)
	must(0, os.Remove(page))
	must(0, os.Symlink(os.Getenv("OTHER_PAGE"), page))
	expectError(t, clock.WaitPast(context.Background(), must(clock.Now()).Latest), nil)
	endAll(context.Background(), func() { clock.Close() }, ErrClosed)
}

// Groups are used again, so a value that a cancelled member left behind would end another's wait.
func TestCancelsThatRaceWithReleasesEndNoWaitEarly(t *testing.T) {
	clock := open(t, "")
	var group sync.WaitGroup
	for i := 0; i < 200; i++ {
		group.Add(1)
		go func(i int) {
			defer group.Done()
			for round := 0; round < 200; round++ {
				span := must(clock.Now())
				at := span.Earliest + Time(time.Millisecond)*Time(1+i%2*20)
				ctx, cancel := context.WithTimeout(context.Background(), time.Duration(at-span.Earliest))
				err := clock.WaitPast(ctx, at)
				cancel()
				if err != nil {
					expectError(t, err, context.DeadlineExceeded)
				} else if must(clock.Now()).Latest <= at {
					t.Error("a wait ended early")
				}
			}
		}(i)
	}
	group.Wait()
	if left := queued(clock); left != 0 {
		t.Errorf("%d waits are left", left)
	}
}

func TestAWaitAllocatesNothing(t *testing.T) {
	clock := open(t, "")
	wait := func() { must(0, clock.WaitPast(context.Background(), must(clock.Now()).Latest)) }
	if each := testing.AllocsPerRun(200, wait); each > 0 {
		t.Errorf("%v allocations for each", each)
	}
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

func TestUTCIsThatOfTheReference(t *testing.T) {
	remote := must(OpenRemote(os.Getenv("AGENT_CONFIG")))
	defer remote.Close()
	ahead := must(time.ParseDuration(os.Getenv("UTC_AHEAD_S") + "s"))
	before := time.Now().Add(ahead)
	for _, utc := range []UTC{must(open(t, "").NowUTC()), must(remote.NowUTC(30 * time.Second))} {
		if utc.Latest.Before(before) || utc.Earliest.After(time.Now().Add(ahead)) || utc.HalfWidth() <= 0 {
			t.Errorf("%v is not just after %v", utc, before)
		}
	}
}

func TestIDsRiseInEachGoroutineAndNeverRepeat(t *testing.T) {
	clock := open(t, "")
	var seen sync.Map
	var group sync.WaitGroup
	for i := 0; i < 8; i++ {
		group.Add(1)
		go func() {
			defer group.Done()
			ids, last := clock.NewSequence(), ID{}
			for round := 0; round < 2000; round++ {
				batch := [4]ID{must(ids.Next())}
				expectError(t, ids.Fill(batch[1:]), nil)
				for _, id := range batch {
					if _, repeated := seen.LoadOrStore(id, true); repeated || !last.Less(id) {
						t.Errorf("%v came after %v", id, last)
					}
					last = id
				}
				runtime.Gosched()
			}
		}()
	}
	group.Wait()

	// As if the goroutine had come from a thread whose ids were ahead.
	ahead := must(clock.Now()).Latest + Time(50*time.Millisecond)
	if id := must((&Sequence{clock, ahead}).Next()); id.Time <= ahead {
		t.Errorf("%v is not above %d", id, ahead)
	}
}

func TestAnIDComesWithItsSpan(t *testing.T) {
	clock := open(t, "")
	before := must(clock.Now())
	id, span, err := clock.NewSequence().NextSpan()
	if err != nil || id.Time < span.Latest || span.Before(before) || span.After(must(clock.Now())) {
		t.Errorf("got %v in %v after %v: %v", id, span, before, err)
	}
}

func TestIDsHaveTextAndUUIDs(t *testing.T) {
	id := ID{1_645_557_742_000_999_999, 0xabc}
	text, uuid := must(json.Marshal(id)), must(id.UUID())
	if string(text) != `"2022-02-22T19:22:22.000999999Z-00000000000abc"` ||
		hex.EncodeToString(uuid[:]) != "017f22e279b07f428fc0000000000abc" {
		t.Errorf("got %s and %x", text, uuid)
	}
	var parsed ID
	if json.Unmarshal(text, &parsed) != nil || parsed != id || must(IDFromUUID(uuid)) != id {
		t.Errorf("%v did not come back", id)
	}
	expectError(t, parsed.UnmarshalText([]byte(id.String()+"0")), ErrArgument)
}

func TestReadingsNameTheirTimescales(t *testing.T) {
	site := must(OpenScope("", "site"))
	defer site.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	expectError(t, site.WaitReady(ctx), nil)
	all := must(site.ReadAll())
	if len(all) != 2 || !strings.HasSuffix(all[0].Timescale.String(), "/cluster") || all[1].Timescale.Scope != Site {
		t.Fatalf("got %v", all)
	}
	expectError(t, site.WaitPast(ctx, all[1].Span.Latest+Time(20*time.Millisecond)), nil)
	if later := must(site.Read()); !all[1].Before(later) || all[0].Before(later) {
		t.Errorf("%v is wrongly ordered against %v", later, all)
	}
	if name := must(site.ScopeName(Site)); name != os.Getenv("SITE") {
		t.Errorf("the site is %q", name)
	}
	remote := must(OpenRemoteScope(os.Getenv("AGENT_CONFIG"), "site"))
	defer remote.Close()
	if timescale := must(remote.Read(30 * time.Second)).Timescale; timescale != all[1].Timescale {
		t.Errorf("a remote read is in %v", timescale)
	}
	_, err := OpenScope("", "nowhere")
	expectError(t, err, ErrNoScope)
}

func TestCloseFreesAClockAtOnceBesideReadsOnThreadsThatEnd(t *testing.T) {
	mappings := func() int {
		return bytes.Count(must(os.ReadFile("/proc/self/maps")), []byte(os.Getenv("SPANCLOCK_PAGE")))
	}
	before := mappings()
	for round := 0; round < 200; round++ {
		clock := must(Open(""))
		var started, ended sync.WaitGroup
		for i := 0; i < 4; i++ {
			started.Add(1)
			ended.Add(1)
			go func() {
				defer ended.Done()
				runtime.LockOSThread() // so the thread ends with the goroutine
				_, err := clock.Now()
				started.Done()
				for ; err != ErrArgument; _, err = clock.Now() {
				}
			}()
		}
		started.Wait()
		open := mappings()
		clock.Close()
		if left := mappings(); open <= before || left != before {
			t.Fatalf("%d mappings before, %d while open, and %d after Close", before, open, left)
		}
		ended.Wait()
	}
}

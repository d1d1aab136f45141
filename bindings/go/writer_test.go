package spanclock

import (
	"math/rand"
	"sync/atomic"
	"testing"
	"time"
)

const start = Time(1000 * time.Second)

func fakeWriter(t *testing.T, halfWidth time.Duration) (*FakeClock, *Writer) {
	fake := must(OpenFake(start, halfWidth))
	t.Cleanup(func() { fake.Close() })
	return fake, must(fake.NewWriter())
}

func TestTheWatermarkStaysJustBelowTheLowestIDInFlight(t *testing.T) {
	fake, writer := fakeWriter(t, 0)
	var begun []ID
	for round := 0; round < 2000 || len(begun) > 0; round++ {
		if round < 2000 && (len(begun) == 0 || rand.Intn(3) > 0) {
			id, _, err := writer.Begin(0)
			begun = append(begun, must(id, err))
		} else {
			at := rand.Intn(len(begun)) * rand.Intn(2)
			expectError(t, writer.End(begun[at]), nil)
			expectError(t, writer.End(begun[at]), ErrArgument)
			begun = append(begun[:at], begun[at+1:]...)
		}
		fake.Advance(time.Microsecond)
		want := must(fake.Now()).Earliest - 1
		if len(begun) > 0 {
			want = begun[0].Time - 1
		}
		if got := must(writer.Watermark()); got != want {
			t.Fatalf("round %d: got %d, want %d", round, got, want)
		}
	}
}

// Threads that share a lane may reach it in any order.
func TestALaneSortsItsIDs(t *testing.T) {
	var lane inFlight
	for _, n := range rand.Perm(100) {
		lane.add(ID{Time: Time(n)})
	}
	for id := (ID{}); id.Time < 100; id.Time++ {
		if lane.entries[lane.first].ID != id || !lane.remove(id) {
			t.Fatalf("%d is not the lowest", id.Time)
		}
	}
}

func TestTheWatermarkHoldsWhenTheClockStepsBack(t *testing.T) {
	fake, writer := fakeWriter(t, time.Millisecond)
	mark := must(writer.Watermark())
	fake.Set(start - Time(10*time.Second))
	_, _, err := writer.Begin(0)
	expectError(t, err, ErrTooWide)
	fake.Set(start - Time(100*time.Millisecond))
	later := must(writer.Watermark())
	if id, _, err := writer.Begin(0); id.Time != mark+1 || later != mark {
		t.Errorf("after %d came the watermark %d, and the ID %d (%v)", mark, later, id.Time, err)
	}
}

// With no width and a clock that leaps, a watermark overtakes any ID that is not yet in its lane.
func TestTheWatermarkNeverReachesAnIDThatIsBeingBegun(t *testing.T) {
	fake, writer := fakeWriter(t, 0)
	var published, running, late atomic.Int64
	for i := 0; i < 3; i++ {
		running.Add(1)
		go func() {
			defer running.Add(-1)
			for round := 0; round < 100_000; round++ {
				id, _, err := writer.Begin(0)
				if must(id, err).Time <= Time(published.Load()) {
					late.Add(1)
				}
				must(0, writer.End(id))
			}
		}()
	}
	for running.Load() > 0 {
		fake.Advance(time.Millisecond)
		if mark := int64(must(writer.Watermark())); mark < published.Swap(mark) {
			late.Add(1)
		}
	}
	if late.Load() > 0 {
		t.Errorf("%d IDs or watermarks came below a watermark", late.Load())
	}
}

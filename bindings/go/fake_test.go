package spanclock

import (
	"context"
	"testing"
	"time"
)

func TestAWriterAndAWaitFollowAFakeClock(t *testing.T) {
	fake := must(OpenFake(1000, 5))
	writer := must(fake.NewWriter())
	defer writer.Close()
	expect := func(got, want any) {
		t.Helper()
		if got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	expect(fake.Widen(10), nil)
	id, span, _ := writer.Begin(0)
	expect(span, Span{990, 1010})
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	time.AfterFunc(5*time.Millisecond, func() { fake.Advance(21) })
	expect(fake.WaitPast(ctx, id.Time), nil)
	expect(must(writer.Watermark()), Time(1009))
	expect(writer.End(id), nil)
	expect(writer.End(id), ErrArgument)
	expect(fake.Set(2000), nil)
	expect(must(writer.Watermark()), Time(1989))
	expect(fake.BeginEra(), nil)
	expect(must(fake.Read()).Timescale.Era, uint64(2))
	expect(fake.Refuse(ErrClockBreak), nil)
	_, err := writer.Watermark()
	expect(err, ErrClockBreak)
	fake.Close()
	_, err = writer.Watermark()
	expect(err, ErrArgument)
}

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

func TestTokensRiseAndConvertBetweenAFakeClocksScopes(t *testing.T) {
	const start = 1_000_000_000
	cluster := must(OpenFake(start, 50))
	east := must(cluster.AddScope(Region, "east", -1000, 10))
	first := must(cluster.NewSequence().NextToken())
	if next := must(must(OpenFake(start, 0)).NewSequence().NextTokenAfter(first.Text)); next.ID.Time != start+51 {
		t.Errorf("%v is not just above %v", next, first)
	}
	if b := must(east.Convert(first.Text)); b.Earliest > start-1010 || b.Latest < start-890 || b.HalfWidth() > 70 {
		t.Errorf("the bounds are %v", b)
	}
	for token, want := range map[string]error{first.Text: ErrForeignToken, "": ErrBadToken,
		first.Text + "\x00": ErrBadToken, first.Text + "." + first.Text: ErrBadToken} {
		if _, err := east.NewSequence().NextTokenAfter(token); err != want {
			t.Errorf("%q gives %v, and not %v", token, err, want)
		}
	}
}

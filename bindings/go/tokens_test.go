package spanclock

import (
	"os"
	"testing"
	"time"
)

func TestRemoteIDsAndWaitsKeepOrderWithLocalOnes(t *testing.T) {
	const long, later = 30 * time.Second, 20_000_000
	clock, remote := must(Open("")), must(OpenRemote(os.Getenv("AGENT_CONFIG")))
	defer clock.Close()
	defer remote.Close()
	local := must(clock.NewSequence().NextToken())
	far := must(remote.NextTokenAfter(local.Text, long)).ID
	if !local.ID.Less(far) || !far.Less(must(remote.NextID(long))) {
		t.Errorf("ids don't rise through %v", far)
	}
	if err := remote.WaitPast(far.Time+later, long); err != nil || must(clock.Now()).Latest <= far.Time+later {
		t.Errorf("the wait ended early, with %v", err)
	}
	if _, err := remote.NextTokenAfter("", long); err != ErrBadToken {
		t.Errorf("an empty token gives %v", err)
	}
	if err := remote.WaitPast(1<<62, 10*time.Millisecond); err != ErrTimeout {
		t.Errorf("an endless wait gives %v", err)
	}
}

func TestCloseEndsARemoteWaitAndIsSafeBesideAnyCall(t *testing.T) {
	clock, remote := must(Open("")), must(OpenRemote(os.Getenv("AGENT_CONFIG")))
	ended := make(chan error)
	go func() { ended <- remote.WaitPast(1<<62, time.Hour) }()
	go func() {
		for ids := clock.NewSequence(); ; {
			if _, err := ids.Next(); err != nil {
				ended <- err
				return
			}
		}
	}()
	time.Sleep(100 * time.Millisecond)
	remote.Close()
	// A goroutine that has yet to run makes a later call.
	if err := <-ended; err != ErrClosed && err != ErrArgument {
		t.Errorf("the wait gives %v", err)
	}
	clock.Close()
	expectError(t, <-ended, ErrArgument)
}

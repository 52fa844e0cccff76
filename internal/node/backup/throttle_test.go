package backup

import (
	"testing"
	"testing/synctest"
	"time"
)

// slowWriter waits for a client.
type slowWriter struct{ delay time.Duration }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return len(data), nil
}

func TestThrottleLeavesThreeQuartersOfTheCoresAndDoesNotChargeASlowClient(t *testing.T) {
	for _, testCase := range []struct {
		coreCount       int
		delay, expected time.Duration
	}{{1, 0, 4 * time.Second}, {2, 0, 2 * time.Second}, {4, 0, time.Second}, {1, 10 * time.Millisecond, 14 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			output, start := newThrottle(t.Context(), slowWriter{testCase.delay}, testCase.coreCount), time.Now()
			for range 1000 {
				time.Sleep(time.Millisecond) // the work
				if _, err := output.Write([]byte{0}); err != nil {
					t.Fatal(err)
				}
			}
			if elapsed := time.Since(start); (elapsed - testCase.expected).Abs() > 2*minPause {
				t.Errorf("%+v takes %v", testCase, elapsed)
			}
		})
	}
}

package latency

import (
	"fmt"
	"time"
)

// Format returns a duration with two or three significant digits, such as "0.62 ms", "690 ms" or "2.3 s".
func Format(duration time.Duration) string {
	switch milliseconds := float64(duration) / float64(time.Millisecond); {
	case milliseconds < 1:
		return fmt.Sprintf("%.2f ms", milliseconds)
	case milliseconds < 10:
		return fmt.Sprintf("%.1f ms", milliseconds)
	case milliseconds < 1000:
		return fmt.Sprintf("%.0f ms", milliseconds)
	case duration < time.Minute:
		return fmt.Sprintf("%.1f s", duration.Seconds())
	}
	return duration.Round(time.Second).String()
}

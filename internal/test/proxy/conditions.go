package proxy

import (
	"context"
	"sync"
	"time"
)

// Conditions are the state of one direction of a link at one time.
type Conditions struct {
	Delay time.Duration
	// IsPartitioned holds back all data and the close of a connection, without
	// notice to either end. Like TCP, the link delivers them when it heals.
	IsPartitioned bool
	// Limiters are the bandwidth caps that the data passes.
	Limiters []*Limiter
	// Only a Router drops each packet with the probability LossRate, and delays it by up to Jitter more.
	LossRate float64
	Jitter   time.Duration
}

// transmit returns when byteCount bytes that are sent at now have passed the limiters.
func (c *Conditions) transmit(now time.Time, byteCount int) (sentAt time.Time) {
	sentAt = now
	for _, limiter := range c.Limiters {
		if transmittedAt := limiter.reserve(now, byteCount); transmittedAt.After(sentAt) {
			sentAt = transmittedAt
		}
	}
	return sentAt
}

const (
	// quantumDuration is the transmission time of the largest reservation.
	quantumDuration = time.Millisecond
	// burstDuration is the unused time that a limiter makes up for, which
	// compensates for late timers.
	burstDuration   = 5 * time.Millisecond
	minQuantumBytes = 1500
)

// Limiter caps the bandwidth of the connections that share it. Each connection
// has at most one small reservation outstanding, so busy ones take equal turns.
type Limiter struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	idleAt         time.Time
}

// NewLimiter returns a limiter for the rate in megabits per second.
func NewLimiter(mbitPerSecond float64) *Limiter {
	return &Limiter{bytesPerSecond: mbitPerSecond * 1e6 / 8}
}

func (l *Limiter) getQuantumBytes() int {
	return max(minQuantumBytes, int(l.bytesPerSecond*quantumDuration.Seconds()))
}

// reserve returns the time at which byteCount more bytes have been transmitted.
func (l *Limiter) reserve(now time.Time, byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earliest := now.Add(-burstDuration); l.idleAt.Before(earliest) {
		l.idleAt = earliest
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(byteCount) / l.bytesPerSecond * float64(time.Second)))
	return l.idleAt
}

// sleeper waits on one reusable timer.
type sleeper struct{ timer *time.Timer }

// sleepUntil returns false if ctx is canceled before the deadline.
func (s *sleeper) sleepUntil(ctx context.Context, deadline time.Time) bool {
	duration := time.Until(deadline)
	if duration <= 0 {
		return true
	}
	if s.timer == nil {
		s.timer = time.NewTimer(duration)
	} else {
		s.timer.Reset(duration)
	}
	select {
	case <-s.timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

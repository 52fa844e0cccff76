package diagnosis

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
)

const (
	keepaliveInterval = time.Second
	// maxSilence is the time without a keepalive from which a link counts as silent.
	maxSilence = 2 * keepaliveInterval
	// A link's current round trip is the mean of the samples of currentPeriod.
	currentPeriod = 5 * time.Second
	// A link is slow with minSlowSampleCount slow samples in the window, of which one is in currentPeriod.
	minSlowSampleCount = 3
	// A sample is slow above 1.5 usual round trips and a margin. That of peers includes the ticks of both ends.
	siblingMargin, peerMargin = 50 * time.Millisecond, 150 * time.Millisecond
	// The usual round trip is the lowest of the last one or two usualPeriod, so distance is no slowdown.
	usualPeriod = 12 * time.Hour
	// maxUsualRoundTrip is what no distance explains. It covers a link that has been slow since the start.
	maxUsualRoundTrip = 400 * time.Millisecond
	// reportLifetime keeps a sibling's symptoms while it pauses again.
	reportLifetime = 5 * time.Second
)

type linkKey struct {
	peer    network.Peer
	channel transport.Channel
}

// linkHistory outlasts the connections to a neighbor, since a long stall closes one.
type linkHistory struct {
	heardAt time.Time
	// samples is not empty, and covers the window before heardAt.
	samples []sample
	// lowest has the lowest round trip of the current usualPeriod and of the previous one.
	lowest          [2]time.Duration
	periodStartedAt time.Time
	// reported are the symptoms of the last keepalive.
	reported []symptom
}

// LinkDelay describes the links to a neighbor. For a sibling, it is the worse of its two channels.
type LinkDelay struct {
	// Current includes a keepalive that is overdue.
	Current, Usual time.Duration
	IsSlow         bool
}

// RecordKeepalive implements transport.Monitor.
func (m *Monitor) RecordKeepalive(
	peer network.Peer,
	channel transport.Channel,
	roundTrip time.Duration,
	report []byte,
) {
	// A peer chooses how many keepalives it sends.
	const maxSampleCount = 4 * int(window/keepaliveInterval)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, key := time.Now(), linkKey{peer, channel}
	link := m.links[key]
	if link == nil {
		link = &linkHistory{lowest: [2]time.Duration{roundTrip, roundTrip}, periodStartedAt: now}
		m.links[key] = link
	}
	link.heardAt, link.reported = now, decodeReport(report, peer.NodeIndex)
	if roundTrip == 0 && len(link.samples) > 0 {
		return
	}
	kept := link.samples[max(len(link.samples)+1-maxSampleCount, 0):]
	link.samples = append(dropSamplesBefore(kept, now.Add(-window)), sample{now, roundTrip})
	if now.Sub(link.periodStartedAt) >= usualPeriod {
		link.lowest, link.periodStartedAt = [2]time.Duration{roundTrip, link.lowest[0]}, now
	}
	link.lowest[0] = min(link.lowest[0], roundTrip)
}

// AppendReport implements transport.Monitor. A node without symptoms appends nothing.
func (m *Monitor) AppendReport(frame []byte) []byte {
	state := m.options.GetState()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, symptoms := m.evaluateLocked(&state, time.Now())
	return append(frame, encodeReport(symptoms)...)
}

// listReportedLocked takes the reports of both channels, since a stalled one delivers outdated reports.
func (m *Monitor) listReportedLocked(now time.Time) (symptoms []symptom) {
	for _, link := range m.links {
		if now.Sub(link.heardAt) < reportLifetime {
			symptoms = append(symptoms, link.reported...)
		}
	}
	return symptoms
}

// evaluateLinksLocked fills result.Links. A closed link to a peer is down and not slow, but one to a sibling stays silent.
func (m *Monitor) evaluateLinksLocked(result *Diagnosis, open []network.Peer, now time.Time) (symptoms []symptom) {
	result.Links = make(map[network.Peer]LinkDelay, len(m.links))
	for key, link := range m.links {
		margin, kind := siblingMargin, symptomSiblingLink
		if key.peer.Member != m.options.Self.Member {
			if margin, kind = peerMargin, symptomPeerLink; !slices.Contains(open, key.peer) {
				continue
			}
		}
		delay, found := link.evaluate(margin, now)
		if delay.IsSlow {
			found.kind, found.peer = kind, key.peer
			symptoms = append(symptoms, found)
		}
		other := result.Links[key.peer]
		result.Links[key.peer] = LinkDelay{
			max(delay.Current, other.Current), max(delay.Usual, other.Usual), delay.IsSlow || other.IsSlow,
		}
	}
	return symptoms
}

// evaluate returns the durations of a symptom, which apply if the link is slow.
func (l *linkHistory) evaluate(margin time.Duration, now time.Time) (LinkDelay, symptom) {
	usual := min(l.lowest[0], l.lowest[1])
	limit := min(usual, maxUsualRoundTrip)*3/2 + margin
	var current, slow mean
	isStillSlow := false
	for _, measured := range l.samples {
		isCurrent := now.Sub(measured.at) < currentPeriod
		if isCurrent {
			current.add(measured.duration)
		}
		if measured.duration > limit && now.Sub(measured.at) < window {
			slow.add(measured.duration)
			isStillSlow = isStillSlow || isCurrent
		}
	}
	delay := LinkDelay{
		Current: cmp.Or(current.get(), l.samples[len(l.samples)-1].duration), Usual: usual,
		IsSlow: isStillSlow && slow.count >= minSlowSampleCount,
	}
	if silence := now.Sub(l.heardAt); silence > maxSilence {
		delay.Current, delay.IsSlow = max(delay.Current, usual+silence-keepaliveInterval), true
		return delay, symptom{duration: silence, usual: usual, isUnfinished: true}
	}
	return delay, symptom{duration: slow.get(), usual: usual, total: slow.sum - time.Duration(slow.count)*usual}
}

type mean struct {
	sum   time.Duration
	count int
}

func (m *mean) add(duration time.Duration) { m.sum, m.count = m.sum+duration, m.count+1 }

func (m *mean) get() time.Duration { return m.sum / time.Duration(max(m.count, 1)) }

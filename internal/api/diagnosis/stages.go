package diagnosis

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/stagetrace"
)

// The stages are the spans of package stagetrace, and ownSyncStage.
const (
	ownSyncStage = int(stagetrace.SpanCount)
	stageCount   = ownSyncStage + 1
	// minSlowTime is what the slow operations of a stage must add up to, or an unfinished one must have lasted.
	minSlowTime = time.Second
)

type stage struct {
	name string
	// An operation is slow above limit, plus roundTripCount usual round trips to the farthest sibling.
	limit          time.Duration
	roundTripCount int
	// A sentence is "<subject> at node 0 wait 690 ms <awaited>". The advice follows unless a cause is known. A stage
	// without a subject is reported as its parts, or as a slow disk.
	subject, awaited, advice string
}

const (
	cpuAdvice     = "Give the node more CPU time, or reduce its load."
	siblingAdvice = "Compare the fsync times and the round trips of the three nodes."
)

var stages = [stageCount]stage{
	stagetrace.AppendTotal: {name: "append", limit: 200 * time.Millisecond, roundTripCount: 3},
	stagetrace.AppendQueue: {
		"append_queue", 100 * time.Millisecond, 0, "Appends", "for the own chain's event loop",
		"Look for a blocking step in the node's log. Otherwise give it more CPU time.",
	},
	stagetrace.AppendReferences: {
		"append_references", 500 * time.Millisecond, 2, "Appends", "for the check of their references",
		"A sibling may lack the referenced blocks; compare the lag of the three nodes.",
	},
	stagetrace.AppendCommit: {
		"append_commit", 100 * time.Millisecond, 2, "Appends", "for their commit on two nodes",
		"Check for a change of the leader and for large records. " + siblingAdvice,
	},
	stagetrace.AppendAgreement: {
		"append_agreement", 100 * time.Millisecond, 2, "Appends", "for a sibling to derive the same blocks",
		"Check the siblings' CPU time.",
	},
	stagetrace.AppendSigning: {
		"append_signing", 100 * time.Millisecond, 0, "Appends", "for their signatures",
		"Check the hardware module or the CPU time, or set omit_signature in large batches.",
	},
	stagetrace.AppendPublication: {
		"append_publication", time.Second, 0, "Own blocks", "for their publication",
		"Check the signing key, its hardware module and signing.publish_interval.",
	},
	stagetrace.BlockVerification: {
		"block_verification", 250 * time.Millisecond, 0, "Received blocks", "for their verification", cpuAdvice,
	},
	stagetrace.BlockPredecessors: {
		"block_predecessors", time.Second, 0, "Received blocks", "for the blocks that they point to",
		"Look for a member that lags or is unreachable.",
	},
	stagetrace.BlockSyncQueue: {
		"block_sync_queue", 500 * time.Millisecond, 0, "Received blocks", "for the start of their fsync",
		"Check the node's disk and CPU time.",
	},
	stagetrace.BlockSync: {name: "block_sync", limit: 100 * time.Millisecond},
	stagetrace.BlockSecondHolder: {
		"block_second_holder", 500 * time.Millisecond, 2, "Stored blocks", "for a sibling to store them too", siblingAdvice,
	},
	ownSyncStage: {name: "own_sync", limit: 50 * time.Millisecond},
}

func isSyncStage(index int) bool { return index == ownSyncStage || index == int(stagetrace.BlockSync) }

// findSlowDuration returns the age of a long unfinished operation, or else the mean of the slow ones, or 0. Those count
// if they take half of the stage's time. A percentile would miss a client that waits for each append in turn, since
// one stall then delays only one of its appends.
func (t *Timing) findSlowDuration(limit time.Duration) (duration time.Duration, isUnfinished bool) {
	if count, sum := t.Recent.SumAbove(limit); sum >= minSlowTime && 2*sum >= t.Recent.Sum {
		duration = sum / time.Duration(count)
	}
	if t.Wait > max(limit, minSlowTime, duration) {
		return t.Wait, true
	}
	return duration, false
}

// evaluateStagesLocked fills result.Stages. It needs result.Links.
func (m *Monitor) evaluateStagesLocked(result *Diagnosis, state *State, now time.Time) (symptoms []symptom) {
	var waits [stageCount]time.Duration
	for span, wait := range m.options.Stages.GetWaits() {
		waits[span] = max(wait, state.AppendWaits[span])
	}
	waits[ownSyncStage] = m.OwnSyncs.GetWait()
	if !state.BlockWait.Since.IsZero() {
		waits[stagetrace.BlockPredecessors] = now.Sub(state.BlockWait.Since)
	}
	if waits[stagetrace.BlockPredecessors] > stages[stagetrace.BlockPredecessors].limit {
		m.blockWait = state.BlockWait
	}
	var siblingRoundTrip time.Duration
	for peer, link := range result.Links {
		if peer.Member == m.options.Self.Member {
			siblingRoundTrip = max(siblingRoundTrip, min(link.Usual, maxUsualRoundTrip))
		}
	}
	result.Stages = make([]Timing, stageCount)
	for index := range stages {
		stage, timing := &stages[index], &result.Stages[index]
		*timing = m.getTimingLocked(stage.name, index)
		timing.Wait = waits[index]
		found := symptom{kind: symptomStage, stage: index}
		found.duration, found.isUnfinished = timing.findSlowDuration(
			stage.limit + time.Duration(stage.roundTripCount)*siblingRoundTrip,
		)
		if index == int(stagetrace.BlockPredecessors) && now.Sub(m.blockWait.Since) < 2*window {
			found.peer.Member = m.blockWait.MissingCreator
		}
		if timing.IsSlow = found.duration > 0; timing.IsSlow && index != int(stagetrace.AppendTotal) {
			symptoms = append(symptoms, found)
		}
	}
	return symptoms
}

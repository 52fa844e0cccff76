package observer

import (
	"context"
	"fmt"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// A missing proof is polled at 10% of its age, within these bounds.
	minProofPollInterval = 20 * time.Millisecond
	maxProofPollInterval = 250 * time.Millisecond
)

// watchProofs polls the node from the start of each equivocation until it serves the proof.
func (o *Observer) watchProofs(ctx context.Context) {
	for {
		since, isMissing := o.FindMissingProof()
		if !isMissing || !o.trial.Clock.SleepUntil(ctx, since) {
			return
		}
		_, _ = o.readEvidence(ctx) // a node that is down serves no proof
		if !trial.Sleep(ctx, min(max((o.trial.Clock.Now()-since)/10, minProofPollInterval), maxProofPollInterval)) {
			return
		}
	}
}

// FindMissingProof returns the start of the earliest equivocation whose proof the node has not served.
func (o *Observer) FindMissingProof() (since time.Duration, isMissing bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, fault := range o.trial.Workload.Faults {
		for _, offender := range fault.Organizations {
			_, isProved := o.record.ProofTimes[offender]
			if fault.Action == workload.Equivocate && !isProved && (!isMissing || fault.At.Duration() < since) {
				since, isMissing = fault.At.Duration(), true
			}
		}
	}
	return since, isMissing
}

// readEvidence verifies the node's proofs, records the new ones, and returns the offenders.
func (o *Observer) readEvidence(ctx context.Context) (isConvicted map[int]bool, err error) {
	response, err := o.service.ListEvidence(ctx, &lacev1.ListEvidenceRequest{})
	if err != nil {
		return nil, fmt.Errorf("list evidence: %w", err)
	}
	servedAt := o.trial.Clock.Now()
	isConvicted = map[int]bool{}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, evidence := range response.GetEvidence() {
		proof, err := block.DecodeEquivocationProof(evidence.GetProof())
		if err == nil {
			err = o.trial.Roster.VerifyEquivocation(proof)
		}
		if err != nil {
			o.trial.Findings.AddViolation(
				"node %v serves an invalid proof against %s: %v",
				o.record.ID,
				evidence.GetOffender(),
				err,
			)
			continue
		}
		offender := o.trial.Organizations[proof.Offender()]
		if o.trial.Workload.IsHonest(offender) {
			o.trial.Findings.AddViolation("node %v accuses the honest organization %d", o.record.ID, offender)
		}
		isConvicted[offender] = true
		if _, isKnown := o.record.ProofTimes[offender]; !isKnown && servedAt <= o.trial.GetDeadline() {
			o.record.ProofTimes[offender] = servedAt
		}
	}
	return isConvicted, nil
}

// AuditEvidence checks, after the run, that the node accuses no honest
// organization and still serves every proof that it served before.
func (o *Observer) AuditEvidence(ctx context.Context) error {
	isConvicted, err := o.readEvidence(ctx)
	if err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for offender := range o.record.ProofTimes {
		if !isConvicted[offender] {
			o.trial.Findings.AddViolation("node %v has lost the proof against organization %d", o.record.ID, offender)
		}
	}
	return nil
}

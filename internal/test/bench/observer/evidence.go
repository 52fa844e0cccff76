package observer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	// A missing proof is polled at 10% of its age, within these bounds.
	minProofPollInterval = 20 * time.Millisecond
	maxProofPollInterval = 250 * time.Millisecond
)

// watchProofs polls the node from the start of each equivocation until it serves the proof, and reads the proofs
// again whenever the node may have restarted.
func (o *Observer) watchProofs(ctx context.Context) {
	for {
		since, isMissing := o.FindMissingProof()
		age := o.trial.Clock.Now() - since
		var due <-chan time.Time
		switch {
		case isMissing && age < 0:
			due = time.After(-age)
		case isMissing:
			due = time.After(min(max(age/10, minProofPollInterval), maxProofPollInterval))
		}
		select {
		case <-ctx.Done():
			return
		case <-o.streamChanged:
		case <-due:
		}
		// A node that is down serves no proof.
		for o.readEvidence(ctx, !o.mayLoseData()) != nil && ctxtime.Sleep(ctx, minProofPollInterval) {
		}
	}
}

// mayLoseData reports whether a fault has destroyed data of the node, which then takes a while to regain its proofs.
func (o *Observer) mayLoseData() bool {
	return slices.ContainsFunc(o.trial.Workload.Faults, func(fault workload.Fault) bool {
		return fault.Action.DestroysData() && fault.At.Duration() <= o.trial.Clock.Now() &&
			fault.Organizations.Contains(o.record.ID.Organization) && fault.Nodes.MayContain(o.record.ID.Index)
	})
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

// readEvidence verifies the node's proofs and records the new ones. With mustKeepProofs, a proof that it served
// before and lacks now is a violation, and counts as not served until it is back.
func (o *Observer) readEvidence(ctx context.Context, mustKeepProofs bool) error {
	response, err := o.service.ListEvidence(ctx, &lacev1.ListEvidenceRequest{})
	if err != nil {
		return fmt.Errorf("list evidence: %w", err)
	}
	servedAt := o.trial.Clock.Now()
	isConvicted := map[int]bool{}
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
		if o.isAttackSpoiled(offender) {
			o.trial.Findings.AddInvalid("organization %d was convicted, which ends its flood or its import of forks", offender)
		}
		isConvicted[offender] = true
		if _, isKnown := o.record.ProofTimes[offender]; !isKnown && servedAt <= o.trial.GetDeadline() {
			o.record.ProofTimes[offender] = servedAt
		}
	}
	for offender := range o.record.ProofTimes {
		if mustKeepProofs && !isConvicted[offender] {
			o.trial.Findings.AddViolation("node %v has lost the proof against organization %d", o.record.ID, offender)
			delete(o.record.ProofTimes, offender)
		}
	}
	return nil
}

// isAttackSpoiled reports whether a conviction of the organization means that a fault was not applied as written.
func (o *Observer) isAttackSpoiled(convicted int) bool {
	w := o.trial.Workload
	extendsOwnChain := func(fault workload.Fault) bool {
		return fault.Action.ExtendsOwnChain() && fault.Organizations.Contains(convicted)
	}
	return slices.ContainsFunc(w.Faults, extendsOwnChain) && w.FindFault(workload.Equivocate, convicted) == nil
}

// AuditEvidence checks, after the run, that the node accuses no honest
// organization and still serves every proof that it served before.
func (o *Observer) AuditEvidence(ctx context.Context) error { return o.readEvidence(ctx, true) }

package promises

import (
	"bytes"
	"slices"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// addExport verifies a bundle with the genesis file alone, and compares it with the request and with the other calls.
func (c *checker) addExport(at call, event trace.Event, export trace.Export, bundle spec.Bundle) error {
	first, last := export.FirstSequence, position{c.getMember(at.node), export.LastSequence}
	var proposal *spec.Disclosure
	if export.Proposal != nil {
		var err error
		if proposal, err = parseProposal(*export.Proposal); err != nil {
			return err
		}
		export.Decision = &proposal.Block
	}
	if export.Decision != nil {
		first, last = export.Decision.Sequence, getPosition(*export.Decision)
	}
	if event.Code == "not_found" {
		c.addAbsence(at, last)
	}
	if event.Code != "" {
		return nil
	}
	attested, claimed, err := c.network.VerifyBundle(&bundle)
	if !c.assert(Exports, err == nil, "%s returned an invalid bundle: %v", at, err) {
		return nil
	}
	c.assert(
		Exports,
		(bundle.Decision == nil) == (export.Decision == nil) && getPosition(claimed[0]) == last &&
			claimed[len(claimed)-1].Sequence == first,
		"%s claims %d blocks up to %s, but the request was %s",
		at,
		len(claimed),
		claimed[0],
		event.Request,
	)
	for id := range attested {
		c.addID(at, id)
	}
	c.hasFinalExport[at.node] = c.loadEnd > 0
	if proposal != nil {
		c.assert(
			Exports,
			len(bundle.Disclosures) == 1 && bytes.Equal(trace.Encode(bundle.Disclosures[0]), trace.Encode(proposal)),
			"%s does not have exactly the given disclosure of %s",
			at,
			proposal.Block,
		)
	} else {
		c.checkExportedRecords(at, export.Parts, &bundle, attested, claimed)
	}
	// Only the terms salt tells which blocks are verdicts.
	opensTerms := func(disclosure spec.Disclosure) bool {
		return disclosure.Block == *export.Decision && disclosure.Terms != nil
	}
	if export.Decision != nil {
		isReadable := slices.ContainsFunc(bundle.Disclosures, opensTerms)
		c.deferred = append(c.deferred, func() { c.checkExportedVerdicts(at, *export.Decision, isReadable, attested) })
	}
	if claimed[0].Creator == c.getMember(at.node) {
		c.deferred = append(c.deferred, func() { c.checkReplicated(at, claimed[0]) })
	}
	return nil
}

// checkExportedVerdicts checks that a bundle has the exposed verdicts on proposal if it opens the terms.
// Otherwise it must have none.
func (c *checker) checkExportedVerdicts(at call, proposal spec.ID, isReadable bool, attested map[spec.ID]*spec.Header) {
	d := c.decisions[proposal]
	if d == nil {
		return
	}
	for _, entry := range d.verdicts {
		isAttested := attested[entry.id] != nil
		if isReadable {
			c.assert(
				Exports,
				isAttested || !c.isShown(at, entry.id),
				"%s omits the verdict %s, which its organization had shown",
				at,
				entry.id,
			)
		} else {
			c.assert(Privacy, !isAttested, "%s has the verdict %s without the terms of %s", at, entry.id, proposal)
		}
	}
}

// checkReplicated checks that the exported own block can have reached another organization.
func (c *checker) checkReplicated(at call, id spec.ID) {
	r := c.records[id]
	if r == nil {
		return
	}
	isCutOff := len(c.setup.Members) > 1
	for peer := range c.setup.Members {
		isCutOff = isCutOff && (peer == at.node.Organization || c.isCutOff(at.node.Organization, peer, r.firstSent, at.end))
	}
	// The dishonest member is a peer until it is barred.
	mayHaveOtherPeer := c.setup.Dishonest != nil && !c.hasShownBarring(at)
	c.assert(Exports, !isCutOff || mayHaveOtherPeer, "%s has %s, which no other organization can hold", at, id)
}

// checkExportedRecords checks that a bundle opens exactly parts of the claimed own records, except what it proves to
// be erased.
func (c *checker) checkExportedRecords(
	at call,
	parts trace.Parts,
	bundle *spec.Bundle,
	attested map[spec.ID]*spec.Header,
	claimed []spec.ID,
) {
	opened, isShownErased := map[spec.ID]trace.Parts{}, map[spec.ID]bool{}
	for _, disclosure := range bundle.Disclosures {
		opened[disclosure.Block] = getOpenedParts(&disclosure)
		if !slices.Contains(claimed, disclosure.Block) {
			isAllowed := bundle.Interval != nil && parts.Terms && opened[disclosure.Block] == trace.Parts{Terms: true}
			c.deferred = append(c.deferred, func() {
				c.assert(Privacy, isAllowed && c.isAnsweredBy(at, disclosure.Block, claimed),
					"%s opens %s, which was not requested", at, disclosure.Block)
			})
			if disclosure.Block.Creator != c.getMember(at.node) {
				continue // The exporter has a copy, which its creator's erasure does not reach.
			}
		}
		c.addParts(at, disclosure.Block, nil, disclosure.Terms, disclosure.Payload) // The commitment covers the kind.
	}
	for _, erasure := range bundle.Erasures {
		isShownErased[erasure.Block] = true
	}
	for _, id := range claimed {
		if attested[id].Empty {
			continue
		}
		expected := parts
		if attested[id].IsInboxKey() {
			expected.Payload = false
		}
		if c.mayBeLost(id, at.end) && opened[id] == (trace.Parts{}) {
			continue
		}
		c.assert(Exports, !slices.Contains(bundle.Lost, id), "%s shows %s as lost", at, id)
		if isShownErased[id] {
			expected.Terms, expected.Payload = false, false
			c.addErasedAnswer(at, id)
		} else if erased, ok := c.erasedBy[id]; ok {
			c.assert(
				Exports,
				erased > at.start,
				"%s does not show the erasure of %s, which was erased by %.3f s",
				at,
				id,
				erased.Seconds(),
			)
		}
		c.assert(Exports, opened[id] == expected, "%s opens %+v of %s, expected %+v", at, opened[id], id, expected)
	}
}

// isAnsweredBy reports whether claimed has a verdict on proposal and the record in which the exporter still kept its terms.
func (c *observations) isAnsweredBy(at call, proposal spec.ID, claimed []spec.ID) bool {
	d := c.decisions[proposal]
	if d == nil {
		return c.isOfAnotherRun(proposal)
	}
	record, _ := d.getKeepingRecord(c.getMember(at.node))
	erased, isErased := c.erasedBy[record]
	isClaimed := func(entry verdict) bool { return slices.Contains(claimed, entry.id) }
	mayBeImported := d.isTrade && c.mayBeLost(record, at.end)
	return slices.ContainsFunc(d.verdicts, isClaimed) && (slices.Contains(claimed, record) || mayBeImported) &&
		(!isErased || erased > at.start)
}

func (c *checker) checkFinalExports() {
	for organization := range c.setup.Members {
		for _, node := range listNodes(organization) {
			c.assert(Exports, c.hasFinalExport[node], "%s exported no bundle after the faults had ended", node)
		}
	}
}

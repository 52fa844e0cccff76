package promises

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

type recordAtNode struct {
	id   spec.ID
	node trace.Node
}

type contentState struct {
	erasureSent    map[spec.ID]time.Duration // The start of the first erasure that may have taken effect.
	erasedBy       map[spec.ID]time.Duration // The end of the first call that showed the erasure.
	metadataSalts  map[spec.ID]spec.Hash
	salts          map[spec.Hash]spec.ID // Of terms and payloads.
	audited        map[recordAtNode]bool // Disclosed after the end of the load.
	hasFinalExport map[trace.Node]bool
	diskScans      map[trace.Node][]spec.Hash
}

func newContentState() contentState {
	return contentState{
		erasureSent:    map[spec.ID]time.Duration{},
		erasedBy:       map[spec.ID]time.Duration{},
		metadataSalts:  map[spec.ID]spec.Hash{},
		salts:          map[spec.Hash]spec.ID{},
		audited:        map[recordAtNode]bool{},
		diskScans:      map[trace.Node][]spec.Hash{},
		hasFinalExport: map[trace.Node]bool{},
	}
}

func storeMinimum(times map[spec.ID]time.Duration, id spec.ID, value time.Duration) {
	if previous, ok := times[id]; !ok || value < previous {
		times[id] = value
	}
}

func (c *checker) addErasure(at call, event trace.Event, erasure trace.Erasure, _ struct{}) error {
	if event.Session == trace.SessionOpenProposal {
		c.assert(Decisions, event.Code != "", "%s succeeded for the open proposal %v", at, erasure.IDs)
		return nil
	}
	if slices.ContainsFunc(erasure.IDs, func(id spec.ID) bool { return id.Creator != c.getMember(at.node) }) {
		c.assert(Erasure, event.Code != "", "%s succeeded for %v, which includes another member's block", at, erasure.IDs)
		return nil
	}
	if event.Code == "failed_precondition" {
		c.deferred = append(c.deferred, func() {
			isAnswered := func(id spec.ID) bool {
				return strings.Contains(event.Message, id.String()) && (c.mayBeOpen(at, id) || c.mayAwaitOutcome(at, id))
			}
			c.assert(
				ErrorCodes,
				slices.ContainsFunc(erasure.IDs, isAnswered),
				"%s refused to erase the own records %v, and names none that an open decision needs: %s",
				at,
				erasure.IDs,
				event.Message,
			)
		})
		return nil
	}
	if !c.assert(
		ErrorCodes,
		event.Code == "" || trace.IsRetryable(event.Code),
		"%s refused to erase the own records %v: %s",
		at,
		erasure.IDs,
		event.Message,
	) {
		return nil
	}
	for _, id := range erasure.IDs {
		storeMinimum(c.erasureSent, id, at.start)
		if event.Code == "" {
			storeMinimum(c.erasedBy, id, at.end)
		}
	}
	return nil
}

// mayBeOpen reports whether id is a record that was made with Append, had been answered by the end of at, and has
// no closing.
func (c *observations) mayBeOpen(at call, id spec.ID) bool {
	d := c.decisions[id]
	return d != nil && !d.isProposed &&
		slices.ContainsFunc(d.verdicts, func(entry verdict) bool { return c.wasSent(d, entry, at.end) }) &&
		!slices.ContainsFunc(d.verdicts, func(entry verdict) bool { return isClosing(entry.name) })
}

// mayAwaitOutcome reports whether id is the member's copy of another member's proposal that it has approved or still
// may, and that the node had not shown to be closed or rejected before at.
func (c *observations) mayAwaitOutcome(at call, id spec.ID) bool {
	for _, d := range c.decisions {
		isApproval := slices.Contains(d.verdicts, verdict{id, trace.VerdictApprove})
		if d.id.Creator == id.Creator || !isApproval && d.imports[id.Creator] != id {
			continue
		}
		state := d.computeHonestState(func(entry verdict) bool { return c.isExposed(at, entry.id) })
		return c.involvesDishonest(d) ||
			(state == trace.DecisionPending || state == trace.DecisionApproved) && c.mayApprove(at, d, id.Creator)
	}
	return false
}

// mayApprove reports whether member had approved d by the end of at, or is a party whose rejection was not exposed.
func (c *observations) mayApprove(at call, d *decision, member spec.Member) bool {
	isParty := slices.Contains(d.parties, member)
	for _, entry := range d.verdicts {
		if entry.id.Creator == member && entry.name == trace.VerdictApprove {
			return isParty || c.wasSent(d, entry, at.end)
		} else if entry.id.Creator == member {
			return isParty && !c.isExposed(at, entry.id)
		}
	}
	return isParty
}

// addErasedAnswer checks an answer which says that id is erased.
func (c *checker) addErasedAnswer(at call, id spec.ID) {
	c.deferred = append(c.deferred, func() {
		if sent, ok := c.erasureSent[id]; c.records[id] != nil {
			c.assert(Content, ok && sent < at.end, "%s reports %s as erased, but no valid erasure had been sent", at, id)
		}
	})
	if _, ok := c.erasureSent[id]; ok {
		storeMinimum(c.erasedBy, id, at.end)
	}
}

// addParts checks the parts of id that a call returned. A nil part was not requested.
func (c *checker) addParts(at call, id spec.ID, kind *string, terms, payload *spec.Part) {
	if terms != nil || payload != nil {
		erased, ok := c.erasedBy[id]
		c.assert(
			Erasure,
			!ok || erased > at.start,
			"%s returned content of %s, which was erased by %.3f s",
			at,
			id,
			erased.Seconds(),
		)
	}
	computeDigest := func(part *spec.Part) *spec.Hash {
		if part == nil {
			return nil
		}
		return new(spec.Hash(sha256.Sum256(part.Content)))
	}
	termsDigest, payloadDigest := computeDigest(terms), computeDigest(payload)
	// The terms of a proposal or a verdict are wrapped in an envelope.
	wrappedDigest := termsDigest
	if terms != nil {
		if envelope, err := spec.DecodeEnvelope(id.Creator, terms.Content); err == nil {
			wrappedDigest = computeDigest(&spec.Part{Content: envelope.Terms})
			if at.method != "GetContent" { // That call returns the terms without their envelope.
				c.namedApprovals[id] = envelope.Approvals
			}
			if envelope.Copy != nil {
				c.checkCommitment(at, envelope.Copy)
			}
		}
	}
	c.deferred = append(c.deferred, func() {
		if r := c.records[id]; r != nil {
			if r.isDecision {
				termsDigest = wrappedDigest
			}
			c.assert(
				Content,
				(kind == nil || *kind == r.kind) && (termsDigest == nil || *termsDigest == r.terms) &&
					(payloadDigest == nil || *payloadDigest == r.payload),
				"%s returned a kind, terms or payload for %s that differs from the appended one",
				at,
				id,
			)
		}
	})
}

func (c *checker) addContent(at call, event trace.Event, lookup trace.Lookup, content trace.Content) error {
	id, byteCount := lookup.ID, len(content.Terms)+len(content.Payload)
	isOwn := id.Creator == c.getMember(at.node)
	if isOwn && event.Code == "" && content.State != trace.StateEmpty {
		c.addOwnChainAnswer(at)
	}
	switch {
	case event.Code == "not_found" && !isOwn:
		c.addNotFound(at, id)
	case event.Code != "" && event.Code != "not_found":
	case content.State == trace.StateEmpty:
		c.deferred = append(c.deferred, func() {
			header := c.getHeader(id)
			c.assert(
				Content,
				header != nil && header.Empty && byteCount == 0,
				"%s reports %s as empty, but its header is not",
				at,
				id,
			)
		})
	case !isOwn:
		c.assert(Privacy, content.State == trace.StateHeldElsewhere && byteCount == 0 && content.Metadata.Kind == "",
			"%s returned %s and %d bytes for another member's block %s", at, content.State, byteCount, id)
	case content.State == trace.StateAvailable:
		c.addParts(at, id, &content.Metadata.Kind, &spec.Part{Content: content.Terms}, &spec.Part{Content: content.Payload})
	case content.State == trace.StateErased:
		c.assert(Erasure, byteCount == 0, "%s returned %d bytes of the erased %s", at, byteCount, id)
		c.addParts(at, id, &content.Metadata.Kind, nil, nil)
		c.addErasedAnswer(at, id)
	case content.State == trace.StateLost && c.mayBeLost(id, at.end):
	default:
		c.deferred = append(c.deferred, func() {
			c.assert(
				Durability,
				c.records[id] == nil && event.Code == "",
				"%s returned %s%s for the existing record %s",
				at,
				content.State,
				event.Code,
				id,
			)
		})
	}
	return nil
}

func getOpenedParts(disclosure *spec.Disclosure) trace.Parts {
	return trace.Parts{
		Metadata: disclosure.Metadata != nil,
		Terms:    disclosure.Terms != nil,
		Payload:  disclosure.Payload != nil,
	}
}

func (c *checker) addDisclosure(at call, event trace.Event, lookup trace.Lookup, response trace.Disclosed) error {
	id, parts := lookup.ID, lookup.Parts
	if event.Code == "failed_precondition" && c.mayBeLost(id, at.end) {
		c.audited[recordAtNode{id, at.node}] = c.loadEnd > 0
		return nil
	}
	if event.Code == "failed_precondition" &&
		c.assert(Erasure, parts.Terms || parts.Payload, "%s refused to open the metadata of %s: %s", at, id, event.Message) {
		c.addErasedAnswer(at, id)
	}
	if event.Code != "" {
		return nil
	}
	var disclosure spec.Disclosure
	err := json.Unmarshal(response.Disclosure, &disclosure)
	var kind *string
	if err == nil {
		_, err = disclosure.ComputeCommitment()
	}
	if err == nil && disclosure.Metadata != nil {
		kind = new(string)
		*kind, err = spec.DecodeKind(disclosure.Metadata.Content)
		c.metadataSalts[id] = disclosure.Metadata.Salt
	}
	if !c.assert(
		Commitments,
		err == nil && disclosure.Block == id,
		"%s returned an invalid disclosure for %s: block %s, error %v",
		at,
		id,
		disclosure.Block,
		err,
	) {
		return nil
	}
	if disclosure.Metadata != nil {
		c.recordTimes[id] = spec.DecodeRecordedAt(disclosure.Metadata.Content)
	}
	opened := getOpenedParts(&disclosure)
	c.assert(Privacy, opened == *parts, "%s opened %+v of %s, expected %+v", at, opened, id, *parts)
	c.addParts(at, id, kind, disclosure.Terms, disclosure.Payload)
	for _, part := range []*spec.Part{disclosure.Terms, disclosure.Payload} {
		if part != nil {
			owner, isKnown := c.salts[part.Salt]
			c.assert(Commitments, !isKnown || owner == id, "%s and %s have the same salt", id, owner)
			c.salts[part.Salt] = id
		}
	}
	if c.loadEnd > 0 {
		c.audited[recordAtNode{id, at.node}] = true
	}
	c.checkCommitment(at, &disclosure)
	return nil
}

// checkCommitment compares a disclosure, or the copy of one in an envelope, with the header of its block.
func (c *checker) checkCommitment(at call, disclosure *spec.Disclosure) {
	id := disclosure.Block
	commitment, err := disclosure.ComputeCommitment()
	c.deferred = append(c.deferred, func() {
		if header := c.getHeader(id); header != nil {
			c.assert(Commitments, err == nil && header.Commitment == commitment,
				"the disclosure from %s does not yield the commitment of %s", at, id)
		}
	})
}

func (c *observations) addDiskScan(at call, _ trace.Event, _ struct{}, scan trace.DiskScan) error {
	c.diskScans[at.node] = scan.Found
	return nil
}

// getSecretOwners returns the record of each salt and content prefix. It needs the whole trace.
func (c *observations) getSecretOwners() map[spec.Hash]spec.ID {
	owners := maps.Clone(c.salts)
	for id, r := range c.records {
		for _, secret := range r.secrets {
			owners[secret] = id
		}
	}
	return owners
}

// listKeptSecrets returns, by member, the secrets in other members' terms that it keeps in a record
// that it had not erased by limit.
func (c *observations) listKeptSecrets(limit time.Duration) map[spec.Member]map[spec.Hash]bool {
	kept := map[spec.Member]map[spec.Hash]bool{}
	for _, member := range c.setup.Members {
		kept[member] = map[spec.Hash]bool{}
		for _, d := range c.decisions {
			record, isKept := d.getKeepingRecord(member)
			erased, isErased := c.erasedBy[record]
			if !isKept || isErased && erased < limit || member == d.id.Creator {
				continue
			}
			// The terms of a verdict hold a copy of other terms, so a secret can be at any offset.
			kept[member][d.terms.Salt] = true
			for content := d.terms.Content; len(content) >= len(spec.Hash{}); content = content[1:] {
				kept[member][spec.Hash(content)] = true
			}
		}
	}
	return kept
}

// checkRecords checks the final state of each acknowledged record: readable at all three nodes, and on the right disks
// only.
func (c *checker) checkRecords() {
	tagPositions := map[spec.Hash]position{}
	for at, header := range c.headers {
		for _, tag := range header.Tags {
			tagPositions[tag] = at
		}
	}
	owners, keptSecrets := c.getSecretOwners(), c.listKeptSecrets(math.MaxInt64)
	diskCounts := map[spec.Hash]int{}
	for node, secrets := range c.diskScans {
		for _, secret := range secrets {
			id := owners[secret]
			_, isErased := c.erasedBy[id]
			if (isErased || id.Creator != c.getMember(node)) && keptSecrets[c.getMember(node)][secret] {
				continue
			}
			c.assert(
				Privacy,
				id.Creator == c.getMember(node),
				"the files of %s hold the secret %x of another member's record %s",
				node,
				secret,
				id,
			)
			c.assert(Erasure, !isErased, "the files of %s hold the secret %x of the erased %s", node, secret, id)
			diskCounts[secret]++
		}
	}
	for id, r := range c.records {
		for _, node := range listNodes(slices.Index(c.setup.Members, id.Creator)) {
			c.assert(
				Durability,
				c.audited[recordAtNode{id, node}],
				"%s did not disclose %s after the faults had ended",
				node,
				id,
			)
		}
		if c.mayBeLost(id, math.MaxInt64) {
			continue
		}
		if _, isErased := c.erasedBy[id]; isErased {
			at := tagPositions[spec.ComputeErasureTag(c.metadataSalts[id], id.Sequence)]
			c.assert(
				Erasure,
				at.creator == id.Creator && at.sequence > id.Sequence,
				"no later block of the chain has the erasure tag of %s",
				id,
			)
		} else if _, mayBeErased := c.erasureSent[id]; !mayBeErased && len(c.diskScans) > 0 {
			for _, secret := range r.secrets {
				c.assert(
					Durability,
					diskCounts[secret] >= 2,
					"the content %x of %s is on %d disks, expected at least 2",
					secret,
					id,
					diskCounts[secret],
				)
			}
		}
	}
}

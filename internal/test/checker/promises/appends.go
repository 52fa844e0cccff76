package promises

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// request is the content of an append, without its bytes.
type request struct {
	kind           string
	terms, payload spec.Hash // Digests.
	sizes          [2]int    // Of the terms and the payload.
	references     []spec.ID
	verdict        string
	verdictTag     spec.Hash
	secrets        []spec.Hash
}

func newRequest(record trace.Record) *request {
	r := &request{
		kind:       record.Kind,
		terms:      sha256.Sum256(record.Terms),
		payload:    sha256.Sum256(record.Payload),
		references: record.References,
	}
	for index, content := range [][]byte{record.Terms, record.Payload} {
		r.sizes[index] = len(content)
		if len(content) >= len(spec.Hash{}) {
			r.secrets = append(r.secrets, spec.Hash(content))
		}
	}
	return r
}

func (r *request) equals(other *request) bool {
	return r.terms == other.terms && r.payload == other.payload && r.equalsAfterErasure(other)
}

// equalsAfterErasure compares what an erasure keeps.
func (r *request) equalsAfterErasure(other *request) bool {
	return r.kind == other.kind && r.sizes == other.sizes && r.verdict == other.verdict &&
		slices.Equal(r.references, other.references)
}

// attempt is one call's outcome for one record. It has a receipt or an error code.
type attempt struct {
	call
	request *request
	receipt *trace.Receipt
	code    string
	// message is the text of the error.
	message string
}

// record is an acknowledged append.
type record struct {
	*request
	key                     string
	firstSent, acknowledged time.Duration
}

type appendState struct {
	attempts map[string][]attempt // By idempotency key, in the order of their ends.
	records  map[spec.ID]*record
}

func newAppendState() appendState {
	return appendState{attempts: map[string][]attempt{}, records: map[spec.ID]*record{}}
}

func (c *checker) addAttempt(key string, entry attempt) {
	if entry.code != "" {
		entry.receipt = nil
	} else {
		c.addID(entry.call, entry.receipt.ID)
		if organization := entry.node.Organization; !entry.receipt.Duplicate {
			c.receiptTimes[organization] = append(c.receiptTimes[organization], entry.end)
		}
	}
	c.attempts[key] = append(c.attempts[key], entry)
}

func (c *checker) addAppend(at call, event trace.Event, sent trace.Record, receipt trace.Receipt) error {
	c.addAttempt(sent.IdempotencyKey, attempt{at, newRequest(sent), &receipt, event.Code, event.Message})
	return nil
}

func (c *checker) addBatch(at call, event trace.Event, batch trace.Batch, response trace.BatchResults) error {
	if event.Code == "" &&
		!c.assert(
			Receipts,
			len(response.Results) == len(batch.Records),
			"%s has %d results for %d records",
			at,
			len(response.Results),
			len(batch.Records),
		) {
		return nil
	}
	var previous uint64
	for index, sent := range batch.Records {
		entry := attempt{call: at, request: newRequest(sent), code: event.Code, message: event.Message}
		if event.Code == "" {
			result := response.Results[index]
			if !c.assert(
				Receipts,
				(result.Receipt == nil) != (result.Error == nil),
				"result %d of %s has not exactly one of receipt and error",
				index,
				at,
			) {
				continue
			}
			if entry.receipt = result.Receipt; result.Error != nil {
				entry.code, entry.message = result.Error.Code, result.Error.Message
				c.assert(
					ErrorCodes,
					trace.IsRetryable(entry.code) || slices.Contains(expectedCodes["Append"], entry.code),
					"result %d of %s is %v",
					index,
					at,
					*result.Error,
				)
			} else if !result.Receipt.Duplicate {
				c.assert(
					AppendOrder,
					result.Receipt.ID.Sequence > previous,
					"result %d of %s is %s, after sequence %d",
					index,
					at,
					result.Receipt.ID,
					previous,
				)
				previous = result.Receipt.ID.Sequence
			}
		}
		c.addAttempt(sent.IdempotencyKey, entry)
	}
	return nil
}

func parseProposal(proposal trace.Proposal) (*spec.Disclosure, error) {
	var disclosure spec.Disclosure
	if err := json.Unmarshal(proposal.Disclosure, &disclosure); err != nil {
		return nil, err
	}
	if disclosure.Terms == nil {
		return nil, fmt.Errorf("disclosure of %s does not open the terms", disclosure.Block)
	}
	return &disclosure, nil
}

// addVerdict treats a verdict as an append whose idempotency key is the member and the proposal.
func (c *checker) addVerdict(at call, event trace.Event, sent trace.VerdictRequest, result trace.Result) error {
	proposal, err := parseProposal(sent.Proposal)
	if err != nil {
		return err
	}
	if event.Code == "not_found" {
		c.addNotFound(at, proposal.Block)
		return nil
	}
	if event.Code == "" && !c.assert(Receipts, result.Receipt != nil, "%s has no receipt", at) {
		return nil
	}
	member, r := c.getMember(at.node), newRequest(*sent.Record)
	r.verdict = sent.Verdict
	r.verdictTag = spec.ComputeVerdictTag(proposal.Terms.Salt, proposal.Block, member, trace.VerdictValues[sent.Verdict])
	key := formatVerdictKey(member, proposal.Block)
	c.proposalCopies[member] = append(c.proposalCopies[member], proposalCopy{key, proposal.Terms})
	c.addAttempt(key, attempt{at, r, result.Receipt, event.Code, event.Message})
	return nil
}

func formatVerdictKey(member spec.Member, proposal spec.ID) string {
	return fmt.Sprintf("verdict of %s on %s", member, proposal)
}

// addVerdictList checks that a list has only recorded verdicts, and all that its node had exposed.
func (c *checker) addVerdictList(at call, event trace.Event, sent trace.VerdictRequest, response trace.Verdicts) error {
	proposal, err := parseProposal(sent.Proposal)
	if err != nil {
		return err
	}
	if event.Code == "not_found" {
		c.addNotFound(at, proposal.Block)
	}
	if event.Code != "" {
		return nil
	}
	c.deferred = append(c.deferred, func() {
		listed := map[spec.ID]bool{}
		for _, verdict := range response.Verdicts {
			r := c.records[verdict.BlockID]
			c.assert(
				Verdicts,
				r != nil && r.key == formatVerdictKey(verdict.Member, proposal.Block) && r.verdict == verdict.Verdict &&
					!listed[verdict.BlockID],
				"%s lists %v on %s, which was not recorded",
				at,
				verdict,
				proposal.Block,
			)
			listed[verdict.BlockID] = true
			c.assert(
				NoFraming,
				!verdict.MemberConvicted && !verdict.Revoked,
				"%s marks the verdict %s of an honest member as convicted or revoked",
				at,
				verdict.BlockID,
			)
		}
		for _, verdict := range c.listExposedVerdicts(at, proposal.Block) {
			c.assert(Verdicts, listed[verdict], "%s omits the verdict %s, which that node had exposed", at, verdict)
		}
	})
	return nil
}

// listExposedVerdicts returns the verdicts on proposal that the node of at had exposed before that call. It needs the whole trace.
func (c *checker) listExposedVerdicts(at call, proposal spec.ID) (verdicts []spec.ID) {
	for _, member := range c.setup.Members {
		for _, entry := range c.attempts[formatVerdictKey(member, proposal)] {
			if entry.receipt != nil && entry.receipt.ID.Sequence <= c.getExposedSequence(at.node, member, at.start) {
				verdicts = append(verdicts, entry.receipt.ID)
			}
		}
	}
	return verdicts
}

func (c *checker) checkAppends() {
	for _, key := range slices.Sorted(maps.Keys(c.attempts)) {
		c.checkKey(key, c.attempts[key])
	}
	ids := slices.SortedFunc(maps.Keys(c.records), func(a, b spec.ID) int { return cmp.Compare(a.Sequence, b.Sequence) })
	latestSent := map[spec.Member]*record{}
	for _, id := range ids {
		r, earlier := c.records[id], latestSent[id.Creator]
		if earlier != nil {
			c.assert(
				AppendOrder,
				earlier.firstSent < r.acknowledged,
				"%s was acknowledged before key %q was sent, but follows it in the chain",
				id,
				earlier.key,
			)
		}
		if earlier == nil || r.firstSent > earlier.firstSent {
			latestSent[id.Creator] = r
		}
		header := c.getHeader(id)
		if !c.assert(Durability, header != nil, "no node exposes %s, acknowledged at %.3f s", id, r.acknowledged.Seconds()) {
			continue
		}
		references := header.GetReferences()
		c.assert(Receipts, !header.Empty && len(references) == len(r.references) &&
			!slices.ContainsFunc(r.references, func(target spec.ID) bool { return !slices.Contains(references, target) }),
			"%s has empty %t and the references %v, expected %v", id, header.Empty, references, r.references)
		if r.verdict != "" {
			c.assert(Verdicts, slices.Contains(header.Tags, r.verdictTag), "%s lacks the tag of %s", id, r.verdict)
		}
	}
	if !c.setup.Exclusive {
		return // The audit's listing by kind finds this run's extra blocks.
	}
	for at, header := range c.headers {
		id := spec.ID{Creator: at.creator, Sequence: at.sequence, Hash: c.hashes[at]}
		c.assert(
			Idempotency,
			header.Empty || c.records[id] != nil,
			"%s has a record but no receipt: it repeats an append or comes from a refused one",
			id,
		)
	}
}

// checkKey checks all attempts with one idempotency key against the first receipt.
func (c *checker) checkKey(key string, attempts []attempt) {
	winnerIndex := slices.IndexFunc(attempts, func(entry attempt) bool { return entry.receipt != nil })
	for _, entry := range attempts {
		switch {
		case entry.code == "not_found":
			c.assert(
				ErrorCodes,
				!c.holdsReferences(entry),
				"%s failed with not_found for key %q, but the organization had exposed all of %v",
				entry.call,
				key,
				entry.request.references,
			)
		case entry.code == "already_exists":
			c.assert(
				Idempotency,
				winnerIndex >= 0 && !entry.request.equals(attempts[winnerIndex].request),
				"%s failed with already_exists, but no other content has key %q",
				entry.call,
				key,
			)
		case entry.code == "failed_precondition":
			c.assert(Idempotency, winnerIndex >= 0 && c.isRefusedAsErased(entry, attempts[winnerIndex]),
				"%s failed with %q, but key %q has no such erased record", entry.call, entry.message, key)
		case trace.IsRetryable(entry.code) && c.holdsReferences(entry):
			c.assert(Recovery, winnerIndex >= 0, "key %q, sent in %s, was never acknowledged", key, entry.call)
		}
	}
	if winnerIndex < 0 {
		return
	}
	winner := attempts[winnerIndex]
	id := winner.receipt.ID
	r := &record{request: winner.request, key: key, firstSent: winner.start, acknowledged: winner.end}
	c.assert(Idempotency, c.records[id] == nil, "key %q and another key both got %s", key, id)
	c.records[id] = r
	originalCount, unknownCount := 0, 0
	for _, entry := range attempts {
		if entry.request.equals(r.request) {
			r.firstSent = min(r.firstSent, entry.start)
		}
		if trace.IsRetryable(entry.code) {
			unknownCount++
		}
		if erased, ok := c.erasedBy[id]; ok && erased < entry.start {
			c.assert(
				Erasure,
				entry.code != "already_exists" || !entry.request.equalsAfterErasure(r.request),
				"%s compared a request with the erased content of %s",
				entry.call,
				id,
			)
			c.assert(Erasure, entry.receipt == nil, "%s returned a receipt for the erased %s", entry.call, id)
		}
		if entry.receipt == nil {
			continue
		}
		isSame := entry.request.equals(r.request)
		c.assert(
			Idempotency,
			entry.receipt.ID == id && isSame,
			"%s returned %s for key %q, which has %s; same content: %t",
			entry.call,
			entry.receipt.ID,
			key,
			id,
			isSame,
		)
		if !entry.receipt.Duplicate {
			originalCount++
			c.assert(
				Idempotency,
				entry.start < winner.end,
				"%s repeats the acknowledged key %q, but duplicate is not set",
				entry.call,
				key,
			)
		}
		if credential, ok := c.credentials[getPosition(entry.receipt.ID)]; ok {
			c.assert(
				Receipts,
				entry.receipt.ID.Creator == c.getMember(entry.node) &&
					c.network.VerifySignature(credential, entry.receipt.ID, entry.receipt.Signature),
				"%s returned a receipt for %s that the organization did not sign",
				entry.call,
				entry.receipt.ID,
			)
		}
	}
	c.assert(
		Idempotency,
		originalCount == 1 || originalCount == 0 && unknownCount > 0,
		"key %q of %s has %d receipts without duplicate and %d calls of unknown outcome; the first receipt is from %s",
		key,
		id,
		originalCount,
		unknownCount,
		winner.call,
	)
}

// isRefusedAsErased reports whether entry's error names the block of winner, which may have been erased by then and may equal entry.
func (c *checker) isRefusedAsErased(entry, winner attempt) bool {
	erasureSent, mayBeErased := c.erasureSent[winner.receipt.ID]
	// A repeated verdict is refused without a comparison of its record.
	isSameVerdict := entry.request.verdict != "" && entry.request.verdict == winner.request.verdict
	mayEqual := isSameVerdict || entry.request.equalsAfterErasure(winner.request)
	return mayBeErased && erasureSent < entry.end && mayEqual &&
		strings.Contains(entry.message, winner.receipt.ID.String())
}

// holdsReferences reports whether nodes of the organization had exposed all references before the attempt.
func (c *checker) holdsReferences(entry attempt) bool {
	for _, target := range entry.request.references {
		var exposed uint64
		for _, node := range listNodes(entry.node.Organization) {
			exposed = max(exposed, c.getExposedSequence(node, target.Creator, entry.start))
		}
		if exposed < target.Sequence || c.hashes[getPosition(target)] != target.Hash {
			return false
		}
	}
	return true
}

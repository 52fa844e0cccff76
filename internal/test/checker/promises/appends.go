package promises

import (
	"cmp"
	"crypto/sha256"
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
	// isDecision marks a proposal or a verdict, whose terms are in an envelope.
	isDecision bool
	// mayBeRefused marks a verdict on a proposal with a rule, which can be closed before a retry.
	mayBeRefused bool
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
	// pinnedKeys are the idempotency keys of trace.SessionPinned.
	pinnedKeys map[string]bool
}

func newAppendState() appendState {
	return appendState{attempts: map[string][]attempt{}, records: map[spec.ID]*record{}, pinnedKeys: map[string]bool{}}
}

func (c *checker) addAttempt(key string, entry attempt) {
	if entry.code != "" {
		entry.receipt = nil
	} else {
		c.addID(entry.call, entry.receipt.ID)
		if organization := entry.node.Organization; !entry.receipt.Duplicate {
			c.receiptTimes[organization] = append(c.receiptTimes[organization], entry.end)
			c.addOwnChainAnswer(entry.call)
		}
	}
	c.attempts[key] = append(c.attempts[key], entry)
}

func (c *checker) addAppend(at call, event trace.Event, sent trace.Record, receipt trace.Receipt) error {
	if event.Session == trace.SessionPinned {
		c.pinnedKeys[sent.IdempotencyKey] = true
	}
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
		if r.isDecision {
			c.assert(
				Privacy,
				len(header.Tags) == 1,
				"%s has %d tags, expected 1 like any block of a decision",
				id,
				len(header.Tags),
			)
		}
	}
	if !c.setup.Exclusive {
		return // The audit's listing by kind finds this run's extra blocks.
	}
	for at, header := range c.headers {
		id := spec.ID{Creator: at.creator, Sequence: at.sequence, Hash: c.hashes[at]}
		isUnconfirmed := len(header.Tags) == 1 && c.unconfirmedTags[header.Tags[0]]
		c.assert(
			Idempotency,
			header.Empty || c.records[id] != nil || c.importRecords[id] || isUnconfirmed ||
				c.tradeRecords[id] || header.IsInboxKey(),
			"%s has a record but no receipt: it repeats an append or comes from a refused one",
			id,
		)
	}
}

// checkKey checks all attempts with one idempotency key against the first receipt.
func (c *checker) checkKey(key string, attempts []attempt) {
	winnerIndex := slices.IndexFunc(attempts, func(entry attempt) bool { return entry.receipt != nil })
	if winnerIndex < 0 && attempts[0].request.mayBeRefused {
		return
	}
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
		case entry.code == "failed_precondition" && c.referencesDishonest(entry.request):
			return // It may be barred or flooding. An earlier attempt can have succeeded, but checkAppends finds that.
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
				entry.code != "already_exists" || !entry.request.equalsAfterErasure(r.request) || c.mayBeLost(id, entry.end),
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
		credential, ok := c.credentials[getPosition(entry.receipt.ID)]
		if ok && (len(entry.receipt.Signature) > 0 || !c.mayLackSignature(entry, credential)) {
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
	if c.referencesDishonest(r.request) {
		c.checkBarredReference(winner, r.firstSent)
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

// isRefusedAsErased reports whether entry's error names the block of winner, and that block may equal entry
// and may have been erased or, for a verdict, lost by then.
func (c *observations) isRefusedAsErased(entry, winner attempt) bool {
	id := winner.receipt.ID
	erasureSent, isErasureSent := c.erasureSent[id]
	isErased := isErasureSent && erasureSent < entry.end && entry.request.equalsAfterErasure(winner.request)
	isLost := c.mayBeLost(id, entry.end) && entry.request.verdict != "" && entry.request.verdict == winner.request.verdict
	return (isErased || isLost) && strings.Contains(entry.message, id.String())
}

// holdsReferences reports whether nodes of the organization had exposed all references before the attempt.
func (c *observations) holdsReferences(entry attempt) bool {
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

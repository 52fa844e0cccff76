// Package promises checks a trace against the promises in docs/promises.md.
package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// Check is the name of one checked property.
type Check string

// The checks. docs/promises.md states each one.
const (
	Durability   Check = "durability"
	NoFork       Check = "no-fork"
	Idempotency  Check = "idempotency"
	Receipts     Check = "receipts"
	AppendOrder  Check = "append-order"
	Hashes       Check = "hashes"
	Signatures   Check = "signatures"
	Closure      Check = "closure"
	NoRetraction Check = "no-retraction"
	CatchUp      Check = "catch-up"
	Cursors      Check = "cursors"
	Visibility   Check = "visibility"
	Availability Check = "availability"
	Convergence  Check = "convergence"
	NoFraming    Check = "no-framing"
	Content      Check = "content"
	Commitments  Check = "commitments"
	Erasure      Check = "erasure"
	Privacy      Check = "privacy"
	Verdicts     Check = "verdicts"
	Witnesses    Check = "witnesses"
	Exports      Check = "exports"
	Periods      Check = "periods"
	Rotation     Check = "rotation"
	Backups      Check = "backups"
	Overload     Check = "overload"
	Freshness    Check = "freshness"
	Fencing      Check = "fencing"
	Restore      Check = "restore"
	Evidence     Check = "evidence"
	Revocation   Check = "revocation"
	Quota        Check = "quota"
	Decisions    Check = "decisions"
	Changes      Check = "changes"
	Trades       Check = "trades"
	ErrorCodes   Check = "error-codes"
	Recovery     Check = "recovery"
)

// Checks lists every check.
var Checks = []Check{
	Durability,
	NoFork,
	Idempotency,
	Receipts,
	AppendOrder,
	Hashes,
	Signatures,
	Closure,
	NoRetraction,
	CatchUp,
	Cursors,
	Visibility,
	Availability,
	Convergence,
	NoFraming,
	Content,
	Commitments,
	Erasure,
	Privacy,
	Verdicts,
	Witnesses,
	Exports,
	Periods,
	Rotation,
	Backups,
	Overload,
	Freshness,
	Fencing,
	Restore,
	Evidence,
	Revocation,
	Quota,
	Decisions,
	Changes,
	Trades,
	ErrorCodes,
	Recovery,
}

// maxExamples applies to each kind of message, so that a frequent violation does not hide another.
const maxExamples = 3

// Outcome counts the evaluations of one check.
type Outcome struct {
	AssertionCount, ViolationCount int
	Examples                       []string // The first violations.
}

// Report is the result of Verify.
type Report struct {
	Outcomes                                                      map[Check]*Outcome
	EventCount, FaultCount, BlockCount, RecordCount, ErasureCount int
	// MaxVisibilityDelay is the longest time for which one answering node was seen to lack a block of another.
	MaxVisibilityDelay time.Duration
	// MaxAppendGap is the longest time for which an organization with a fault and a quorum acknowledged no new record.
	MaxAppendGap time.Duration
	// MaxAppendWait is the longest time from an append's first attempt to its receipt during planned work.
	MaxAppendWait time.Duration
	// MaxQuotaShare is the largest share of its quota that the bodies of a chain of the dishonest member took.
	MaxQuotaShare float64
	MaxHostStalls map[string]time.Duration // By kind of stall.
}

// CountViolations returns the number of violations of all checks.
func (r *Report) CountViolations() int {
	count := 0
	for _, outcome := range r.Outcomes {
		count += outcome.ViolationCount
	}
	return count
}

// call is the part of an event that the checks retain.
type call struct {
	method     string
	node       trace.Node
	start, end time.Duration
	isGRPC     bool
}

func (c call) String() string {
	method := c.method
	if c.isGRPC {
		method += " (gRPC)"
	}
	return fmt.Sprintf("%s at %s from %.3f s to %.3f s", method, c.node, c.start.Seconds(), c.end.Seconds())
}

// checker checks the promises on an organization's own records and decisions.
type checker struct{ graphChecker }

// graphChecker checks the promises on blocks, their exposure, and barred members.
type graphChecker struct{ observations }

// observations is what the trace has shown so far. Its methods record and query that, and assert nothing.
type observations struct {
	report  *Report
	setup   trace.Setup
	network *spec.Network
	// honestCreators also has the members that the run does not use.
	honestCreators []spec.Member
	loadEnd        time.Duration
	isDone         bool
	messageCounts  map[string]int // The violations, by the format of their message.
	// deferred holds assertions that need the whole trace.
	deferred []func()

	graphState
	exposureState
	appendState
	contentState
	networkState
	machineState
	evidenceState
	revocationState
	decisionState
	tradeState
	periodState
	rotations []rotation
}

func newChecker() *checker {
	c := &checker{}
	c.observations = observations{
		report: &Report{
			Outcomes:      map[Check]*Outcome{},
			MaxHostStalls: map[string]time.Duration{},
		},
		messageCounts:   map[string]int{},
		networkState:    newNetworkState(),
		machineState:    newMachineState(),
		evidenceState:   newEvidenceState(),
		revocationState: newRevocationState(),
		decisionState:   newDecisionState(),
		tradeState:      newTradeState(),
		graphState:      newGraphState(),
		exposureState:   newExposureState(),
		appendState:     newAppendState(),
		contentState:    newContentState(),
		periodState:     periodState{recordTimes: map[spec.ID]time.Time{}},
	}
	for _, check := range Checks {
		c.report.Outcomes[check] = &Outcome{}
	}
	return c
}

// Verify checks the events of one trace. It returns an error if the trace is unreadable or incomplete.
func Verify(events iter.Seq2[trace.Event, error]) (*Report, error) {
	c := newChecker()
	for event, err := range events {
		if err != nil {
			return nil, err
		}
		c.report.EventCount++
		if err := c.addEvent(event); err != nil {
			return nil, fmt.Errorf("event %d (%s): %w", c.report.EventCount, event.Method, err)
		}
	}
	if !c.isDone {
		return nil, errors.New("the trace ends before its audit does")
	}
	c.checkGraph()
	c.deriveVerdicts()
	c.checkTrades()
	c.checkAppends()
	c.checkRotations()
	c.checkCommits()
	c.checkFinalDecisions()
	c.checkSessions()
	c.checkFinalExports()
	for _, assertion := range c.deferred {
		assertion()
	}
	c.checkRecords()
	c.report.BlockCount, c.report.RecordCount, c.report.ErasureCount = len(c.headers), len(c.records), len(c.erasedBy)
	return c.report, nil
}

// assert counts one evaluation of check, reports a violation unless holds is true, and returns holds.
func (c *graphChecker) assert(check Check, holds bool, format string, arguments ...any) bool {
	outcome := c.report.Outcomes[check]
	outcome.AssertionCount++
	if !holds {
		outcome.ViolationCount++
		c.messageCounts[format]++
		if c.messageCounts[format] <= maxExamples {
			outcome.Examples = append(outcome.Examples, fmt.Sprintf(format, arguments...))
		}
	}
	return holds
}

// expectedCodes lists the errors, apart from retryable ones, that some request of the workload may get.
// The handler of each method checks the precondition of the error.
var expectedCodes = map[string][]string{
	"Append":         {"already_exists", "failed_precondition", "not_found"},
	"RecordVerdict":  {"already_exists", "failed_precondition", "not_found"},
	"ListVerdicts":   {"not_found"},
	"GetDecision":    {"not_found"},
	"ImportDecision": {"not_found"},
	"GetBlock":       {"not_found"},
	"GetContent":     {"not_found"},
	"GetWitnesses":   {"not_found"},
	"Export":         {"not_found"},
	"ExportPeriod":   {"failed_precondition"},
	"Disclose":       {"failed_precondition"},
	"Erase":          {"failed_precondition"},
	"EnableInbox":    {"failed_precondition"}, // Before the upgrade is finalized.
}

// dispatch decodes the request and the response of event, and passes them to handle. The response of a failed call is
// zero.
func dispatch[Request, Response any](event trace.Event, handle func(call, trace.Event, Request, Response) error) error {
	var request Request
	var response Response
	if event.Request != nil {
		if err := json.Unmarshal(event.Request, &request); err != nil {
			return fmt.Errorf("decode request: %w", err)
		}
	}
	if event.Response != nil {
		if err := json.Unmarshal(event.Response, &response); err != nil {
			return fmt.Errorf("decode response: %w", err)
		}
	}
	return handle(call{event.Method, event.Node, event.Start, event.End, event.GRPC}, event, request, response)
}

func (c *checker) addEvent(event trace.Event) error {
	if c.network == nil && event.Method != trace.MethodSetup {
		return nil // Calls that wait for the network to start.
	}
	isCall := event.Method != strings.ToLower(event.Method)
	if isCall && event.Node.Organization == len(c.setup.Members) {
		return nil // The dishonest member's answers promise nothing.
	}
	if event.Code != "" {
		c.assert(ErrorCodes, trace.IsRetryable(event.Code) || slices.Contains(expectedCodes[event.Method], event.Code),
			"%s at %s failed at %.3f s with %s: %s", event.Method, event.Node, event.End.Seconds(), event.Code, event.Message)
	}
	switch event.Method {
	case trace.MethodSetup:
		return dispatch(event, c.addSetup)
	case trace.MethodFault:
		c.report.FaultCount++
	case trace.MethodStep, "EnableInbox":
	case trace.MethodStart:
		c.addStart(event)
	case trace.MethodSuspend:
		c.suspendedSpans[event.Node] = c.suspendedSpans[event.Node].open(event.End)
	case trace.MethodResume:
		c.suspendedSpans[event.Node].close(event.End)
	case trace.MethodClone, trace.MethodReturn:
		c.addSecondProcess(event)
	case trace.MethodBackup:
		return dispatch(event, c.addBackup)
	case trace.MethodContinuousBackup:
		c.backupStarts[event.Node.Organization] = event.Start
	case trace.MethodRestore:
		return dispatch(event, c.addRestore)
	case trace.MethodRotate:
		return dispatch(event, c.addRotation)
	case trace.MethodForked:
		c.forkedAt = event.End
	case trace.MethodRevoke:
		return dispatch(event, c.addRevocation)
	case trace.MethodRevoked:
		c.revokedAt = event.End
	case trace.MethodCut, trace.MethodHeal:
		return dispatch(event, c.addLinkChange)
	case trace.MethodQuorum:
		c.addQuorum(event)
	case trace.MethodPlanned:
		c.deferred = append(c.deferred, func() { c.checkPlannedWork(event) })
	case trace.MethodOverload:
		return dispatch(event, c.addOverload)
	case trace.MethodHostStall:
		c.addHostStall(event)
	case trace.MethodFailure:
		c.assert(Recovery, false, "at %.3f s: %s", event.End.Seconds(), event.Message)
	case trace.MethodLoadEnd:
		c.loadEnd, c.finalSequences = event.End, c.copyHighestSequences()
	case trace.MethodAuditDone:
		c.isDone = true
	case trace.MethodScanDisk:
		return dispatch(event, c.addDiskScan)
	case "Append":
		return dispatch(event, c.addAppend)
	case "BatchAppend", "StreamAppend":
		return dispatch(event, c.addBatch)
	case "RecordVerdict":
		return dispatch(event, c.addVerdict)
	case "ListVerdicts":
		return dispatch(event, c.addVerdictList)
	case "RecordProposal":
		return dispatch(event, c.addProposal)
	case "ImportDecision":
		return dispatch(event, c.addImport)
	case "GetDecision":
		return dispatch(event, c.addDecision)
	case "ListDecisions":
		return dispatch(event, c.addDecisionList)
	case "WatchDecisions":
		return dispatch(event, c.addChanges)
	case "SubmitTrade":
		return dispatch(event, c.addTradeAnswer)
	case "OpenProposal":
		return dispatch(event, c.addOpenedProposal)
	case "ListInbox":
		return dispatch(event, c.addInboxPage)
	case "GetContent":
		return dispatch(event, c.addContent)
	case "Disclose":
		return dispatch(event, c.addDisclosure)
	case "Export":
		return dispatch(event, c.addExport)
	case "ExportPeriod":
		return dispatch(event, c.addPeriod)
	case "Erase":
		return dispatch(event, c.addErasure)
	case "GetBlock":
		return dispatch(event, c.addBlock)
	case "ListBlocks", "WatchBlocks", "ListEvidence":
		return dispatch(event, c.addPage)
	case "GetFrontier":
		return dispatch(event, c.addFrontier)
	case "WatchFrontier":
		return dispatch(event, c.addFrontierUpdate)
	case "GetWitnesses":
		return dispatch(event, c.addWitnesses)
	case "GetRoster":
		return dispatch(event, c.addRoster)
	case "GetStatus":
		return dispatch(event, c.addStatus)
	default:
		return errors.New("unknown method")
	}
	return nil
}

func (c *observations) addSetup(_ call, _ trace.Event, setup trace.Setup, _ struct{}) (err error) {
	c.setup = setup
	if c.network, err = spec.ParseGenesis(setup.Genesis); err != nil {
		return err
	}
	c.honestCreators = slices.DeleteFunc(slices.Collect(maps.Keys(c.network.RootKeys)), c.isDishonest)
	return nil
}

func (c *checker) addStatus(at call, _ trace.Event, _ struct{}, status trace.Status) error {
	c.assert(
		Recovery,
		status.Cluster.Alarm == "" || c.mayBeSuperseded(at),
		"%s reports the signing alarm %q",
		at,
		status.Cluster.Alarm,
	)
	return nil
}

func (c *observations) getMember(node trace.Node) spec.Member {
	return c.setup.Members[node.Organization]
}

func listNodes(organization int) (nodes [trace.NodesPerOrganization]trace.Node) {
	for index := range nodes {
		nodes[index] = trace.Node{Organization: organization, Index: index}
	}
	return nodes
}

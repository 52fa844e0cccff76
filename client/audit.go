package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/jsonfile"
)

const (
	// precedingWindow is how many own blocks the first search for the record before a period covers.
	precedingWindow = 256
	// maxClockSkew is how far ahead of the client's clock a record may be, and still prove that a period is over.
	maxClockSkew = time.Minute
	// settlingTime is how long after a period one of its appends can be acknowledged. A record has the time at which its call arrived.
	settlingTime = lacev1.WriteTimeout + time.Second
)

// auditSection is a run of own blocks whose records are all inside a period, or all outside it.
type auditSection struct {
	first, last uint64
	isInPeriod  bool
}

// ExportAudit passes the files of an audit directory to writeFile, the manifest last. They hold every own
// record from the time from until before, with the given parts, wherever a wrong clock has put it in the chain.
// Of the two adjacent records, and of others between them, they hold only the metadata. A verdict on a proposal
// that was kept before the period is therefore unreadable. If the period has just ended, the call waits up to 6 s.
func (c *Client) ExportAudit(
	ctx context.Context,
	from, before time.Time,
	parts *lacev1.Parts,
	writeFile func(name string, content []byte) error,
) error {
	return c.ExportAuditWithOptions(ctx, from, before, AuditOptions{Parts: parts}, writeFile)
}

// AuditOptions has the fields of lacev1.ExportRequest that apply to a period.
type AuditOptions struct {
	Parts             *lacev1.Parts
	AllowUnreplicated bool
	// Kind, unless it is empty, limits Parts to the records of that kind, and opens their metadata too.
	Kind string
	// OpensOtherMetadata opens the metadata of the other records, which proves that none of Kind is withheld. Without it
	// nothing of them is opened, so the two adjacent records must be of Kind.
	OpensOtherMetadata bool
}

// ApplyTo sets the parts of the request for an interval.
func (o *AuditOptions) ApplyTo(request *lacev1.ExportRequest) {
	request.Parts, request.AllowUnreplicated = o.Parts, o.AllowUnreplicated
	if o.Kind != "" {
		request.Kind, request.Parts = o.Kind, &lacev1.Parts{Metadata: o.OpensOtherMetadata}
		request.KindParts = &lacev1.Parts{Metadata: true, Terms: o.Parts.GetTerms(), Payload: o.Parts.GetPayload()}
	}
}

// ExportAuditWithOptions is ExportAudit with further options.
func (c *Client) ExportAuditWithOptions(
	ctx context.Context,
	from, before time.Time,
	options AuditOptions,
	writeFile func(name string, content []byte) error,
) error {
	manifest := bundle.Manifest{
		From:   from.UTC().Truncate(time.Microsecond),
		Before: before.UTC().Truncate(time.Microsecond),
	}
	if !manifest.From.Before(manifest.Before) {
		return connect.Errorf(
			connect.CodeInvalidArgument,
			"period from %v before %v is empty",
			manifest.From,
			manifest.Before,
		)
	}
	outside := options
	if outside.Parts = (&lacev1.Parts{Metadata: true}); options.OpensOtherMetadata {
		outside.Kind = ""
	}
	sections, err := c.findSettledSections(ctx, manifest.From, manifest.Before, outside.Kind)
	if err != nil {
		return err
	}
	for _, section := range sections {
		request := &lacev1.ExportRequest{
			PeriodFrom:   timestamppb.New(manifest.From),
			PeriodBefore: timestamppb.New(manifest.Before),
		}
		if section.isInPeriod {
			options.ApplyTo(request)
		} else {
			outside.ApplyTo(request)
		}
		err := c.exportIntervals(ctx, section.first, section.last, request, func(file []byte) error {
			manifest.BundleCount++
			return writeFile(bundle.GetBundleName(manifest.BundleCount), file)
		})
		if err != nil {
			return err
		}
	}
	file, err := jsonfile.Encode(manifest)
	if err != nil {
		return err
	}
	return writeFile(bundle.ManifestName, file)
}

// findSettledSections is findSections once no append of the period is in progress. It fails without that wait.
func (c *Client) findSettledSections(ctx context.Context, from, before time.Time, kind string) ([]auditSection, error) {
	settledAt := before.Add(settlingTime)
	isSettled := time.Now().After(settledAt)
	sections, err := c.findSections(ctx, from, before, kind)
	if err != nil || isSettled {
		return sections, err
	}
	if !ctxtime.Sleep(ctx, time.Until(settledAt)) {
		return nil, ctx.Err()
	}
	return c.findSections(ctx, from, before, kind)
}

// recordSearch finds own records by their time. After its first error it finds none.
type recordSearch struct {
	client *Client
	// kind, unless it is empty, is that of all records that it finds.
	kind string
	err  error
}

// findSections returns consecutive sections from the record before a period to the record after it.
func (c *Client) findSections(
	ctx context.Context,
	fromTime, beforeTime time.Time,
	kind string,
) ([]auditSection, error) {
	now, search := time.Now(), recordSearch{client: c, kind: kind}
	from, before, latest := timestamppb.New(fromTime), timestamppb.New(beforeTime), timestamppb.New(now.Add(maxClockSkew))
	findInside := func(first uint64) uint64 {
		return search.findFirst(ctx, &lacev1.Filter{FirstSequence: first, RecordedFrom: from, RecordedBefore: before})
	}
	findFollowing := func(first uint64) uint64 {
		return search.findFirst(ctx, &lacev1.Filter{FirstSequence: first, RecordedFrom: before, RecordedBefore: latest})
	}
	inside := findInside(1)
	start := inside
	if inside == 0 {
		start = findFollowing(1)
	}
	var sections []auditSection
	outside := max(search.findLast(ctx, max(start, 1)-1, from), 1)
	for inside != 0 && outside != 0 {
		sections = append(sections, auditSection{outside, inside - 1, false})
		later := search.findFirst(ctx, &lacev1.Filter{FirstSequence: inside, RecordedFrom: before})
		if later == 0 {
			outside = 0
			break
		}
		earlier := search.findFirst(ctx, &lacev1.Filter{FirstSequence: inside, LastSequence: later, RecordedBefore: from})
		outside = cmp.Or(earlier, later)
		sections = append(sections, auditSection{inside, outside - 1, true})
		inside = findInside(outside)
	}
	if outside != 0 && !now.Before(beforeTime) {
		if following := findFollowing(outside); following != 0 {
			return append(sections, auditSection{outside, following, false}), nil
		}
	}
	if search.err != nil {
		return nil, search.err
	}
	remedy := "any record"
	if kind != "" {
		remedy = fmt.Sprintf("a record of kind %q, or open the metadata of the other kinds", kind)
	}
	return nil, connect.Errorf(connect.CodeFailedPrecondition,
		"no own record has a time from %s on that has passed and follows all records of the period, "+
			"so nothing proves where the period ends; once it is over, append %s",
		beforeTime.Format(time.RFC3339), remedy)
}

// findFirst returns the sequence of the first record that filter selects, or 0.
func (s *recordSearch) findFirst(ctx context.Context, filter *lacev1.Filter) uint64 {
	if filter.Kind = s.kind; s.err == nil {
		for found, err := range s.client.List(ctx, &lacev1.ListBlocksRequest{Filter: filter, Limit: 1}) {
			s.err = err
			return found.GetSequence()
		}
	}
	return 0
}

// findLast returns the highest sequence up to last of a record with a time before the given one, or 0.
func (s *recordSearch) findLast(ctx context.Context, last uint64, before *timestamppb.Timestamp) (sequence uint64) {
	for window := uint64(precedingWindow); last > 0 && sequence == 0 && s.err == nil; window *= 2 {
		filter := &lacev1.Filter{Kind: s.kind, RecordedBefore: before, LastSequence: last}
		last -= min(last, window)
		filter.FirstSequence = last + 1
		for found, err := range s.client.List(ctx, &lacev1.ListBlocksRequest{Filter: filter}) {
			sequence, s.err = found.GetSequence(), err
		}
	}
	return sequence
}

// exportIntervals covers the sequences from first to last with bundles that stay within the limits of an export.
func (c *Client) exportIntervals(
	ctx context.Context,
	first, last uint64,
	template *lacev1.ExportRequest,
	write func(file []byte) error,
) error {
	for blockCount := uint64(lacev1.MaxExportBlocks); first <= last; {
		end := min(last, first+blockCount-1)
		request := proto.CloneOf(template)
		request.FirstSequence, request.LastSequence = first, end
		file, err := c.ExportBundle(ctx, request)
		if err != nil && connect.CodeOf(err) == connect.CodeResourceExhausted && end > first {
			blockCount = (end - first + 1) / 2
			continue
		}
		if err != nil {
			return err
		}
		if err := write(file); err != nil {
			return err
		}
		first = end + 1
	}
	return nil
}

package load

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// periodEndDelay is how long after the end of a period "lace export" starts.
const periodEndDelay = 6 * time.Second

// exportPeriod exports the metadata of a short period around the time of a record, which a wrong clock may have set.
func (a *actor) exportPeriod(ctx context.Context) {
	id, ok := a.selectID(a.acknowledged, a.organization)
	var content trace.Content
	if !ok || a.callOnce(ctx, "GetContent", trace.Lookup{ID: id}, &content) != "" || content.State == trace.StateLost {
		return
	}
	selectMargin := func() time.Duration { return time.Duration(a.random.IntN(4)) * 50 * time.Millisecond }
	recordedAt := content.Metadata.RecordedAt
	period := trace.Period{
		From:   recordedAt.Add(-selectMargin()),
		Before: recordedAt.Add(selectMargin() + time.Microsecond),
	}
	ctx, cancel := context.WithTimeout(ctx, periodEndDelay+callTimeout)
	defer cancel()
	event := a.newEvent("ExportPeriod")
	event.GRPC, event.Request, event.Start = false, trace.Encode(period), a.Client.Trace.Now()
	err := a.Client.withNodeProfile(event.Node, func(directory string, run commandRunner) error {
		output := filepath.Join(directory, "audit")
		_, err := run(ctx, "export", "--from", period.From.Format(time.RFC3339Nano),
			"--before", period.Before.Format(time.RFC3339Nano), "--parts", "metadata", "--output", output)
		if err != nil {
			return err
		}
		paths, err := filepath.Glob(filepath.Join(output, "[0-9]*.json"))
		var bundles []json.RawMessage
		for _, path := range paths {
			bundle, readErr := os.ReadFile(path)
			bundles, err = append(bundles, bundle), errors.Join(err, readErr)
		}
		response, encodeErr := json.Marshal(bundles)
		if err = errors.Join(err, encodeErr); err == nil {
			event.Response = response
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		err = parseCommandError(err)
	}
	a.Client.addOutcome(ctx, event, err)
}

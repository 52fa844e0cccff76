package node

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/salvora/blocklace/internal/node/config"
)

func TestBlockedLogOutputBlocksNoCallerAndReportsDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger := newLogger(config.Log{}, writer)
		const lineCount = 2 * maxQueuedLogBytes >> 10
		for range lineCount {
			logger.Info(strings.Repeat("x", 1<<10))
		}
		lines, keptCount := bufio.NewScanner(reader), 0
		for lines.Scan() && strings.Contains(lines.Text(), "xxx") {
			keptCount++
		}
		if expected := fmt.Sprintf(`"line_count":%d}`, lineCount-keptCount); !strings.HasSuffix(lines.Text(), expected) {
			t.Errorf("%d lines are followed by %s, expected a notice with %s", keptCount, lines.Text(), expected)
		}
		go logger.Info("resumed")
		if !lines.Scan() || !strings.Contains(lines.Text(), "resumed") {
			t.Errorf("the next line is %s, expected the one logged afterwards", lines.Text())
		}
	})
}

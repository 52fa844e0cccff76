package apiserver

import (
	"errors"
	"net"

	"github.com/salvora/blocklace/internal/api/statecopy"
)

// ServeStates answers a sibling's statecopy.Fetcher.
func (s *Server) ServeStates(connection net.Conn) {
	err := statecopy.Serve(connection, map[statecopy.Name]statecopy.Exporter{
		statecopy.Decisions: s.backend.decisions.ExportStates, statecopy.Inbox: s.backend.inbox.ExportSnapshot,
	})
	if err != nil && !errors.Is(err, statecopy.ErrNotCurrent) {
		s.backend.Logger.Info("a sibling's copy of a derived state has ended early", "error", err)
	}
}

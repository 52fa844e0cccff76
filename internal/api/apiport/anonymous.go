package apiport

import (
	"net"
	"net/http"
	"time"

	"github.com/salvora/blocklace/internal/api/admission"
)

// anonymousTimeout is how long a call without an accepted token may take to send its request and to read its response.
const anonymousTimeout = 5 * time.Second

// maxSparedCalls is how much of the budget a connection may hold while its authorized calls keep it from being closed.
const maxSparedCalls = admission.MaxAnonymousCalls / 8

// ServeAnonymous passes a request that needs no token, or whose token is refused, to handler. All such requests of
// a port share admission.MaxAnonymousCalls, and each has anonymousTimeout.
func ServeAnonymous(w http.ResponseWriter, request *http.Request, handler http.HandlerFunc) {
	if current := getConnection(request.Context()); current != nil {
		current.recordServedStream()
		if !current.port.addAnonymousCall(current) {
			panic(http.ErrAbortHandler) // The write of a refusal could block.
		}
		defer current.port.removeAnonymousCall(current)
	}
	controller, deadline := http.NewResponseController(w), time.Now().Add(anonymousTimeout)
	_ = controller.SetReadDeadline(deadline)
	_ = controller.SetWriteDeadline(deadline)
	handler(w, request)
	// The server would write the buffered end after the call has left the budget.
	_ = controller.Flush()
}

// addAnonymousCall makes room in a full budget by closing the connection that holds the most of it, since a deadline
// does not end a call whose client has stopped reading its socket. It spares a connection with authorized calls.
func (p *Port) addAnonymousCall(caller *connection) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if caller.anonymousCount >= maxSparedCalls && caller.authorizedCount.Load() > 0 {
		return false
	}
	if p.anonymousCount >= admission.MaxAnonymousCalls {
		var largest net.Conn
		for socket, open := range p.connections {
			if largest == nil || open.anonymousCount > p.connections[largest].anonymousCount {
				largest = socket
			}
		}
		if p.connections[largest].authorizedCount.Load() > 0 {
			return false
		}
		p.closeConnection(largest)
	}
	if caller.isClosed {
		return false
	}
	caller.anonymousCount++
	p.anonymousCount++
	return true
}

func (p *Port) removeAnonymousCall(caller *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !caller.isClosed {
		caller.anonymousCount--
		p.anonymousCount--
	}
}

package apiserver

import "sync"

// uploadCounter counts the request messages that each connection is sending. It is safe for concurrent use.
//
// The unread data of a call that waits for memory fills the receive window of its HTTP/2 connection. That
// stalls the connection's admitted calls, whose memory it waits for. So only a connection's sole upload may wait.
type uploadCounter struct {
	mutex           sync.Mutex
	countsByAddress map[string]int
}

// addCount changes the count of the connection from remoteAddress, and returns the result.
func (c *uploadCounter) addCount(remoteAddress string, change int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.countsByAddress[remoteAddress] + change
	if c.countsByAddress[remoteAddress] = count; count == 0 {
		delete(c.countsByAddress, remoteAddress)
	}
	return count
}

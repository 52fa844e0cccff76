package simnet

import "fmt"

// certificateFormat stands for a signed certificate, with the node index and the generation.
const certificateFormat = "node %d, generation %d"

// Certificate returns the certificate of the remote node.
func (l *link) Certificate() string {
	return fmt.Sprintf(certificateFormat, l.Peer().NodeIndex, l.Generation())
}

// VerifySiblingCertificate returns the generation of a result of Certificate.
func (l *link) VerifySiblingCertificate(nodeIndex int, encoding string) (generation uint64, err error) {
	var actualIndex int
	_, err = fmt.Sscanf(encoding, certificateFormat, &actualIndex, &generation)
	if err == nil && actualIndex != nodeIndex {
		err = fmt.Errorf("certificate names node %d, expected %d", actualIndex, nodeIndex)
	}
	return generation, err
}

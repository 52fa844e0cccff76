package node

import (
	"crypto"
	"fmt"
	"os"
	"os/signal"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/generation"
	"github.com/salvora/blocklace/roster"
)

// reload reads certificates, signing keys and tokens again. After an error all
// previous ones stay in effect.
func (n *node) reload() error {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	setup, err := LoadSetup(n.config)
	if err == nil {
		err = checkNewCertificates(n.setup.Load(), setup)
	}
	if opened := n.instance.Load(); err == nil && opened != nil {
		err = checkVoteIsKept(opened.Replica.Roster(), n.setup.Load(), setup, opened.HasLostVotingKey)
	}
	// A key that is missing already must not also prevent the revocation of a token.
	if opened := n.instance.Load(); err == nil && opened != nil && opened.checkCurrentKey(n.setup.Load()) == nil {
		err = opened.checkCurrentKey(setup)
	}
	if err == nil {
		err = n.applySetup(setup)
	}
	if err != nil {
		n.reloadFailure.Store(&err)
		n.logger.Error("reload failed", "error", err)
		return err
	}
	n.reloadFailure.Store(nil)
	if n.tokens.Provider != nil {
		n.tokens.Provider.RequestKeys()
	}
	n.logger.Info("reloaded credentials", "mesh_certificate_expiry", setup.MeshCertificate.Leaf.NotAfter,
		"api_certificate_expiry", setup.GetAPICertificateExpiry(),
		"signing_key_count", len(setup.Keyring.Credentials()), "token_count", len(setup.Tokens))
	if opened := n.instance.Load(); opened != nil {
		opened.logSetupProblems()
	}
	return nil
}

// checkNewCertificates refuses a replacement that nobody would accept now. An unchanged certificate passes, so that
// its expiry does not also prevent the revocation of a token.
func checkNewCertificates(current, next *Setup) error {
	if err := checkExpiry(
		next.MeshCertificate,
	); err != nil &&
		!next.MeshCertificate.Leaf.Equal(current.MeshCertificate.Leaf) {
		return fmt.Errorf("the new mesh.certificate %w", err)
	}
	if err := checkValidity(
		next.APICertificate,
	); err != nil &&
		!next.APICertificate.Leaf.Equal(current.APICertificate.Leaf) {
		return fmt.Errorf("the new api.certificate %w", err)
	}
	return nil
}

// checkVoteIsKept refuses to drop the last credential of a root key before the node has accepted the next
// root key with it. The member could no longer vote against the governors who replaced the key.
func checkVoteIsKept(members *roster.Roster, current, next *Setup, isLost func(rootKey block.PublicKey) bool) error {
	kept := next.Keyring.Credentials()
	all := slices.Concat(current.Keyring.Credentials(), kept)
	for _, rootKey := range slices.DeleteFunc(members.ListAcceptingRootKeys(next.Self.Member, all), isLost) {
		if !slices.ContainsFunc(kept, func(credential block.Credential) bool { return credential.RootKey == rootKey }) {
			return fmt.Errorf("signing.key_directory has no credential of root key %s, which has yet to accept the new one; "+
				"reload with the old and a new signing key, and remove the old one after 'lace status --wait'", rootKey)
		}
	}
	return nil
}

func (n *node) applySetup(setup *Setup) error {
	if current := n.setup.Load(); current != nil &&
		(setup.Self != current.Self || setup.Roster.NetworkID() != current.Roster.NetworkID()) {
		return fmt.Errorf("the files describe node %s of network %s, but this is node %s of network %s",
			setup.Self, setup.Roster.NetworkID(), current.Self, current.Roster.NetworkID())
	}
	certificateGeneration := generation.Get(setup.MeshCertificate.Leaf)
	inUse := n.process.Generation.Load()
	// An unchanged certificate passes at a superseded node, so that its tokens can be revoked.
	if successor := n.process.GetSuccessorGeneration(); successor != 0 && certificateGeneration != inUse {
		if certificateGeneration == successor {
			return fmt.Errorf("mesh.certificate is the one that has fenced this process; restart the node, unless another "+
				"machine uses that certificate, or issue a new one with --later-than %s", generation.Format(successor))
		}
		inUse = max(inUse, successor)
	}
	if certificateGeneration < inUse {
		return fmt.Errorf("mesh.certificate was issued before the one in use, so other nodes would refuse it; "+
			"issue it again with --later-than %s", generation.Format(inUse))
	}
	if err := n.tokens.Replace(setup.Tokens); err != nil {
		return err
	}
	n.tokens.ClientAuthorities.Store(setup.clientAuthorities)
	n.process.Generation.Store(certificateGeneration)
	n.setup.Store(setup)
	return nil
}

func (i *instance) logSetupProblems() {
	if err := i.node.setup.Load().Check(i.Replica.Roster()); err != nil {
		i.node.logger.Warn("the configuration has problems", "error", err)
	}
}

func (n *node) reloadOnSignal(signals chan os.Signal) (stop func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range signals {
			_ = n.reload() // logs its error
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
		<-done
	}
}

// currentKeyring is the sequencer's view of the latest Setup's signing keys.
type currentKeyring node

func (k *currentKeyring) Credentials() []block.Credential {
	return k.setup.Load().Keyring.Credentials()
}

func (k *currentKeyring) Signer(key block.PublicKey) (crypto.Signer, bool) {
	if failure := (*node)(k).getKeyFailure(); failure != nil && failure.key == key {
		return nil, false
	}
	return k.setup.Load().Keyring.Signer(key)
}

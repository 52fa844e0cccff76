package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// keyProbeInterval finds a failed token on an idle node, and a recovered one on a node that gets no calls.
const keyProbeInterval = time.Second

// probeSigningKeys runs until ctx ends.
func (n *node) probeSigningKeys(ctx context.Context) {
	for {
		opened := n.instance.Load()
		if opened != nil {
			opened.probeSigningKey()
		}
		if !ctxtime.Sleep(ctx, keyProbeInterval) {
			return
		}
	}
}

// probeSigningKey records whether the current key can sign, if it is in a hardware security module.
func (i *instance) probeSigningKey() {
	n, keyring := i.node, i.node.setup.Load().Keyring
	key := i.Sequencer.Status().SigningKey
	if key == (block.PublicKey{}) {
		key = keyring.Credentials()[0].Key
	}
	var err error
	signer, _ := keyring.Signer(key)
	if token, isToken := signer.(interface{ Probe() error }); isToken {
		err = token.Probe()
	}
	switch previous := n.getSigningKeyError(); {
	case err != nil && previous == nil:
		n.logger.Error("cannot sign", "error", err)
	case err == nil && previous != nil:
		n.logger.Info("signing works again")
	}
	if err != nil {
		err = &keyFailure{err, key}
	}
	n.signingKeyError.Store(&err)
}

// keyFailure is why key cannot sign. The sequencer then refuses appends before it commits them, and yields leadership.
type keyFailure struct {
	error
	key block.PublicKey
}

func (n *node) getSigningKeyError() error {
	if err := n.signingKeyError.Load(); err != nil {
		return *err
	}
	return nil
}

func (n *node) getKeyFailure() *keyFailure {
	failure, _ := errors.AsType[*keyFailure](n.getSigningKeyError())
	return failure
}

// checkCurrentKey returns an error if setup lacks the key that signs the next own block. A node that waits for
// anything else may not know that key yet.
func (i *instance) checkCurrentKey(setup *Setup) error {
	status := i.Sequencer.Status()
	if status.WaitingFor != "" {
		return nil
	}
	if status.Head.Sequence == 0 {
		isFirst := func(credential block.Credential) bool { return credential.FirstSequence == 1 }
		if !slices.ContainsFunc(setup.Keyring.Credentials(), isFirst) {
			return errors.New("signing.key_directory has no key with a credential from sequence 1")
		}
	} else if _, isHeld := setup.Keyring.Signer(status.SigningKey); !isHeld {
		return fmt.Errorf("signing.key_directory lacks key %s, which signs the own chain since sequence %d",
			status.SigningKey, status.SigningKeySequence)
	}
	return nil
}

// checkSigning returns why the node cannot sign with the current key, or nil.
func (i *instance) checkSigning() error {
	return cmp.Or(i.checkCurrentKey(i.node.setup.Load()), i.node.getSigningKeyError())
}

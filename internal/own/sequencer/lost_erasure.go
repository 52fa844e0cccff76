package sequencer

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/recovery"
)

// errKeySecretRequired asks for a retry with the result of recovery.DeriveKeySecret.
var errKeySecretRequired = errors.New("the erasure of a lost record needs the secret of the signing key")

// withKeySecret calls next with the secret of the current signing key, or fails request.
func (s *Sequencer) withKeySecret(request *operation, next func(*block.Salt) error) error {
	keys, sequence := s.publisher.keys, s.chain.Head().Sequence+1
	publicKey := s.chain.GetSigningKey(sequence).Key
	if cached := keys.secrets[publicKey]; cached != nil {
		return next(cached)
	}
	key, err := keys.getSigner(sequence)
	if err != nil {
		request.fail(err)
		return nil
	}
	var secret *block.Salt
	s.executor.Offload(func() error {
		secret, err = recovery.DeriveKeySecret(key)
		return nil
	}, func() error {
		if err != nil {
			request.fail(fmt.Errorf("%w: %w", ErrUnavailable, err))
		} else {
			keys.secrets = map[block.PublicKey]*block.Salt{publicKey: secret}
		}
		if request.IsFinished() {
			return nil
		}
		return next(secret)
	})
	return nil
}

// listLostErasureSecrets returns the secrets for the tags of lost records. A barred member publishes none.
func (s *Sequencer) listLostErasureSecrets(keySecret *block.Salt) ([]*block.Salt, error) {
	if s.confirmer.IsBarred() {
		return nil, nil
	}
	if keySecret == nil {
		return nil, errKeySecretRequired
	}
	firstSalt, err := recovery.FindFirstSalt(s.chain)
	if firstSalt == nil {
		return []*block.Salt{keySecret}, err
	}
	return []*block.Salt{keySecret, firstSalt}, nil
}

// CheckLostErasures reports whether the erasure of a record that a restore has lost is recorded in a way that outlives
// the signing key.
func (s *Sequencer) CheckLostErasures(done func(areRecorded bool, err error)) {
	s.startOperation(0, func(err error) { done(false, err) }, func(request *operation) error {
		return s.checkLostErasures(request, done)
	})
}

func (s *Sequencer) checkLostErasures(request *operation, done func(bool, error)) error {
	firstSalt, err := recovery.FindFirstSalt(s.chain)
	if err != nil {
		return s.handleReadError(err, request, func() error { return s.checkLostErasures(request, done) })
	}
	if request.finish() {
		done(firstSalt != nil && !s.confirmer.IsBarred(), nil)
	}
	return nil
}

package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// runOperatorCommand runs lace with the organization's profile. If it fails, the trace has a failure.
func (s *scenario) runOperatorCommand(arguments ...string) (ok bool) {
	profile := s.devnet.Organizations[s.nodes[0].Organization].Profile
	err := s.devnet.runCommand(s.ctx, append([]string{"--profile", profile}, arguments...)...)
	if err != nil {
		s.recordFailure(s.nodes[0], "in %s: %v", s.name, err)
	}
	return err == nil
}

func (p *process) getKeyDirectory() string { return filepath.Join(filepath.Dir(p.Config), "signing") }

func (d *Devnet) getRootKeyPath(organization int) string {
	return filepath.Join(filepath.Dir(d.Organizations[organization].Profile), "root.key")
}

func (d *Devnet) certifyKey(ctx context.Context, organization int, keyPath, credentialPath string) error {
	return d.runCommand(ctx, "signing-key", "certify", keyPath, "--genesis", d.Genesis,
		"--root-key", d.getRootKeyPath(organization), "--output", credentialPath)
}

// rotateKey follows the operator's guide to replace the signing key and destroy the old one. interrupt, unless it is
// nil, runs at the same time as the activation.
func (s *scenario) rotateKey(interrupt func()) {
	var oldPaths []string
	for _, node := range s.nodes {
		paths, _ := filepath.Glob(filepath.Join(s.devnet.getProcess(node).getKeyDirectory(), "*")) // The pattern is valid.
		oldPaths = append(oldPaths, paths...)
	}
	var credentialPath string
	var rotation trace.Rotation
	s.runStep(func() (err error) { credentialPath, rotation, err = s.installKey(); return err })
	if s.err != nil || !s.runOperatorCommand("reload") {
		return
	}
	isActive := make(chan bool)
	go func() {
		event := trace.Event{Method: trace.MethodRotate, Node: s.nodes[0], Start: s.devnet.trace.Now()}
		ok := s.runOperatorCommand("signing-key", "activate", credentialPath)
		event.Request = trace.Encode(rotation)
		s.devnet.trace.Add(event)
		isActive <- ok
	}()
	if interrupt != nil {
		s.sleep(100 * time.Millisecond)
		interrupt()
	}
	if !<-isActive || !s.runOperatorCommand("status", "--wait", s.recoveryTimeout.String()) {
		return
	}
	for _, path := range oldPaths {
		s.runStep(func() error { return os.Remove(path) })
	}
	s.recordStep(s.nodes[0], "retired signing key destroyed")
	s.runOperatorCommand("reload")
}

// installKey generates and certifies a signing key, and copies it to the three nodes.
func (s *scenario) installKey() (credentialPath string, rotation trace.Rotation, _ error) {
	directory := filepath.Dir(s.devnet.Organizations[s.nodes[0].Organization].Profile)
	name := fmt.Sprintf("rotated-%016x", s.random.Uint64())
	keyPath, credentialPath := filepath.Join(directory, name+".key"), filepath.Join(directory, name+".credential")
	err := errors.Join(
		s.devnet.runCommand(s.ctx, "key", "generate", keyPath),
		s.devnet.certifyKey(s.ctx, s.nodes[0].Organization, keyPath, credentialPath),
	)
	if err != nil {
		return "", rotation, err
	}
	key, keyErr := os.ReadFile(keyPath)
	credential, credentialErr := os.ReadFile(credentialPath)
	err = errors.Join(keyErr, credentialErr, json.Unmarshal(credential, &rotation))
	for _, node := range s.nodes {
		prefix := filepath.Join(s.devnet.getProcess(node).getKeyDirectory(), name)
		err = errors.Join(err, os.WriteFile(prefix+".key", key, 0o600), os.WriteFile(prefix+".credential", credential, 0o600))
	}
	return credentialPath, rotation, err
}

// rotateKeyAndRollBack rolls one disk back to before a rotation, whose old key is destroyed, and restarts all nodes.
func (s *scenario) rotateKeyAndRollBack() {
	restore := s.takeSnapshot()
	s.rotateKey(nil)
	s.restart(3, syscall.SIGKILL, restore)
}

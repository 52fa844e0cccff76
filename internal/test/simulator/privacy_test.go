package simulator

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestErasureReachesOfflineNodesAndLeavesNoRequests(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, Absent: []int{2}})
	organization := s.Organizations[0]
	offline := organization.Nodes[(organization.FindLeader().peer.NodeIndex+1)%3]
	// The offline node holds the first half of the records and never sees the second.
	records := organization.appendAndWait(500)
	s.WaitForSync()
	beforeErasure := organization.SnapshotDisks()
	offline.PowerOff()
	records = append(records, organization.appendAndWait(500)...)
	var erased []*Record
	for index := 0; index < len(records); index += 20 {
		organization.Read(records[index])
		erased = append(erased, records[index])
	}
	s.WaitForClients()
	organization.Erase(erased...)
	s.WaitForClients()
	offline.Start()
	s.Organizations[2].Start()
	s.CheckFinalState()

	countRequests := func() (count uint64) {
		for _, node := range s.ListHonestNodes() {
			count += node.Core().Sequencer.Status().Counters.RepairRequests + node.Core().Replica.Status().Counters.Fetches
		}
		return count
	}
	startCount := countRequests()
	s.Clock.RunFor(ErasureTimeout)
	expectAtMost(t, "requests in the minute after convergence", countRequests()-startCount, 0)

	// Neither one stale disk nor three bring the content back.
	offline.RollBack(beforeErasure.Disks[offline.peer.NodeIndex])
	offline.Start()
	s.CheckFinalState()
	organization.RestoreAll(beforeErasure)
	for _, record := range erased {
		if !record.isErased {
			t.Fatalf("no published block records the erasure of %v", record.ID)
		}
	}
	organization.Start()
	s.CheckFinalState()
}

func TestNoSecretLeavesTheOrganizationOrReachesALog(t *testing.T) {
	t.Parallel()
	var captured bytes.Buffer
	s := New(t, Config{Seed: *firstSeed, OrganizationCount: 3, Degree: 2, Log: &captured})
	s.ObserveFrame = func(_, _ *Node, frame []byte) { captured.Write(frame) }
	organization := s.Organizations[0]
	records := make([]*Record, 20)
	for index := range records {
		records[index] = organization.NewRecord(0)
		records[index].Request.Payload, records[index].Request.Terms = []byte(privateMarker+"yes"), nil
		organization.Append(records[index])
	}
	s.WaitForClients()
	for _, record := range records {
		organization.Read(record)
	}
	s.WaitForClients()

	// Errors and recovery paths are the likeliest to leak.
	leader := organization.FindLeader()
	conflicting := records[0].Request
	conflicting.Payload = []byte(privateMarker + "no")
	leader.Core().Sequencer.Append([]sequencer.AppendRequest{conflicting}, func(results []sequencer.AppendResult) {
		fmt.Fprintln(&captured, results[0].Err)
	})
	s.Organizations[1].Nodes[0].Core().Sequencer.ReadContent(records[0].ID, func(_ sequencer.Content, err error) {
		if err == nil {
			t.Error("another organization has returned content")
		}
	})
	s.Clock.RunFor(time.Second)
	leader.Corrupt(50, nil)
	leader.PowerOff()
	leader.Start()
	s.CheckFinalState()
	leader.Wipe()
	leader.Start()
	s.CheckFinalState()

	payloadDigest := sha256.Sum256(records[0].Request.Payload)
	secrets, commitments := [][]byte{records[0].Request.Payload, payloadDigest[:]}, map[block.Hash]bool{}
	for _, record := range records {
		secrets = append(
			secrets,
			record.Content.Metadata.Salt[:],
			record.Content.Terms.Salt[:],
			record.Content.Payload.Salt[:],
		)
		commitment := s.checker.FindBlock(record.ID).Commitment
		commitments[commitment] = true
		if !bytes.Contains(captured.Bytes(), commitment[:]) {
			t.Errorf("the capture lacks the commitment of %v, so it is incomplete", record.ID)
		}
	}
	if len(commitments) != len(records) {
		t.Errorf("%d equal payloads have %d commitments, expected all to differ", len(records), len(commitments))
	}
	for _, secret := range secrets {
		for _, encoded := range []string{
			string(secret), hex.EncodeToString(secret), base64.StdEncoding.EncodeToString(secret[:len(secret)/3*3]),
		} {
			if bytes.Contains(captured.Bytes(), []byte(encoded)) {
				t.Errorf("the traffic or a log contains the secret %q", encoded)
			}
		}
	}
}

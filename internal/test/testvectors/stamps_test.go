package testvectors

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestMinuteTags(t *testing.T) {
	type minuteVector struct {
		Name    string       `json:"name"`
		Tag     block.Tag    `json:"tag"`
		IsValid bool         `json:"valid"`
		Minute  block.Minute `json:"minute"`
	}
	var vectors []minuteVector
	for _, minute := range []block.Minute{0, block.GetMinute(recordTime), block.MaxMinute, block.MaxMinute + 1} {
		vectors = append(vectors, minuteVector{fmt.Sprint(minute), minute.ComputeTag(), minute <= block.MaxMinute, minute})
	}
	tag, other := block.Minute(1).ComputeTag(), block.Minute(2).ComputeTag()
	vectors = append(vectors,
		minuteVector{Name: "changed hash", Tag: block.Tag(flipBit(tag[:], 15))},
		minuteVector{Name: "changed digit", Tag: block.Tag(flipBit(tag[:], -1))},
		minuteVector{Name: "digits of another minute", Tag: block.Tag(slices.Concat(tag[:16], other[16:]))})
	for _, vector := range syncVectors(t, "minutes.json", vectors) {
		if minute, isValid := block.ParseMinuteTag(
			&vector.Tag,
		); isValid != vector.IsValid ||
			isValid && minute != vector.Minute {
			t.Errorf("%s: the tag has minute %d and valid=%t", vector.Name, minute, isValid)
		}
	}
	for value := range block.Minute(256) {
		if minute, isValid := block.ParseMinuteTag(new(value.ComputeTag())); !isValid || minute != value {
			t.Errorf("the tag of minute %d has minute %d and valid=%t", value, minute, isValid)
		}
	}
}

func appendStamp(
	chain *testnetwork.Chain,
	kind block.PointerKind,
	target block.ID,
	tags ...block.Tag,
) block.Attestation {
	tags = append(block.NewStampTags(), tags...)
	chain.AppendHeader(
		block.Header{Commitment: block.Hash{1}, Pointers: []block.Pointer{{ID: target, Kind: kind}}, Tags: tags},
	)
	return chain.Attest(chain.Head().Sequence, chain.Head().Sequence)
}

func TestDates(t *testing.T) {
	network, minute := newNetwork(), block.GetMinute(recordTime)
	creator, first, second := network.Members[0].NewChain(), network.Members[1].NewChain(), network.Members[2].NewChain()
	creator.Extend(5)
	target, tag, later := creator.IDAt(2), minute.ComputeTag(), (minute + 1).ComputeTag()
	stamp := func(chain *testnetwork.Chain, target block.ID, tags ...block.Tag) block.Attestation {
		return appendStamp(chain, block.PointerReference, target, tags...)
	}
	encode := func(claim *bundle.Bundle, attestations ...block.Attestation) []byte {
		for i := range attestations {
			claim.AddAttestation(&attestations[i])
		}
		return must(claim.Encode())
	}
	encodeBlock := func(attestations ...block.Attestation) []byte {
		return encode(bundle.NewDecision(network.Roster, target), attestations...)
	}
	chain, direct, indirect := creator.Attest(2, 4), stamp(first, target, tag), stamp(second, creator.IDAt(4), later)
	revocation := network.Amend(network.Roster, roster.Change{Revoke: &roster.Revocation{LastGood: first.Head()}})
	fork := creator.Fork(2)
	fork.Append()

	unmarked := second.Fork(1)
	unmarked.AppendHeader(
		block.Header{Pointers: []block.Pointer{{ID: target, Kind: block.PointerReference}}, Tags: []block.Tag{tag, tag}},
	)

	var vectors []bundleVector
	for _, c := range []struct {
		name string
		file []byte
		// expected has MEMBER_INDEX+MINUTES for each stamp, with the minutes from recordTime to its end.
		expected string
	}{
		{"two-notaries", encodeBlock(chain, direct, indirect), "1+1 2+2"},
		{"interval", encode(bundle.NewInterval(network.Roster, 2, creator.IDAt(3)), chain, direct, indirect), "2+2"},
		{"interval-of-stamps", encode(bundle.NewInterval(network.Roster, 1, first.Head()), direct), ""},
		{"gap", encodeBlock(creator.Attest(2, 2), creator.Attest(4, 4), indirect), ""},
		{"earlier-block", encodeBlock(creator.Attest(1, 2), stamp(first, creator.IDAt(1), tag)), ""},
		{"other-branch", encodeBlock(chain, stamp(first, fork.Head(), tag)), ""},
		{"tip", encodeBlock(chain, appendStamp(first, block.PointerTip, target, tag)), ""},
		{"other-tag", encodeBlock(chain, stamp(first, target, tag, block.Tag{1})), ""},
		{"no-marker", encodeBlock(chain, unmarked.Attest(2, 2)), ""},
		{"no-minute", encodeBlock(chain, stamp(first, target)), ""},
		{"highest-minute", encodeBlock(chain, stamp(first, target, tag, later, tag)), "1+2"},
		{"first-stamp", encodeBlock(chain, stamp(first, target, later), stamp(first, target, tag)), "1+2"},
		{"own-stamp", encodeBlock(chain, stamp(creator, target, tag)), ""},
		{
			"revoked-notary",
			encode(bundle.NewDecision(must(network.Roster.Apply(revocation)), target), chain, direct, indirect), "2+2",
		},
	} {
		entry := bundleVector{Name: c.name, File: "dates/" + c.name + ".json", IsValid: true}
		entry.Report = must(must(bundle.Parse(syncFile(t, entry.File, c.file))).Verify(network.Roster))
		var stamps []string
		for _, stamp := range entry.Report.Stamps {
			stamps = append(stamps,
				fmt.Sprintf("%d+%v", findMemberIndex(network, stamp.ID), stamp.Before.Sub(minute.GetStart()).Minutes()))
		}
		if slices.Sort(stamps); strings.Join(stamps, " ") != c.expected {
			t.Errorf("%s: stamps are %q, expected %q", c.name, stamps, c.expected)
		}
		if isUnreadable := strings.Contains(summarizeNotes(network, entry.Report.Notes), "unreadable_tag"); isUnreadable !=
			slices.Contains([]string{"other-tag", "no-marker", "no-minute"}, c.name) {
			t.Errorf("%s: unreadable_tag is %t, expected it only for a block that is no stamp", c.name, isUnreadable)
		}
		vectors = append(vectors, entry)
	}
	syncVectors(t, "dates.json", vectors)
}

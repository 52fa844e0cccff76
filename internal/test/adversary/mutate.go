package adversary

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	mutationPeriod        = 4
	maxRememberedMessages = 256
)

// rememberMessage keeps a sample of the traffic as material for MutateMessages.
func (a *Adversary) rememberMessage(message wire.Message) {
	if a.behaviors&MutateMessages == 0 {
		return
	}
	if encoding := wire.Append(nil, protocol.Current, message); len(a.remembered) < maxRememberedMessages {
		a.remembered = append(a.remembered, encoding)
	} else {
		a.remembered[a.random.IntN(maxRememberedMessages)] = encoding
	}
}

// drawMutatedMessage returns a variation of original, of an earlier message of
// either direction, or of a request or reply that honest traffic rarely has.
func (a *Adversary) drawMutatedMessage(original wire.Message) []byte {
	encoding := wire.Append(nil, protocol.Current, original)
	if a.random.IntN(2) == 0 {
		encoding = slices.Clone(a.remembered[a.random.IntN(len(a.remembered))])
	}
	message, _, err := wire.Decode(encoding, protocol.Current)
	if err != nil {
		return encoding
	}
	if carried, isRange := message.(*wire.Range); isRange && a.random.IntN(2) == 0 {
		message = a.repackageRange(carried.Range)
	}
	if pack, isPack := message.(*wire.Pack); isPack {
		pack.Data = mutatePack(a.random, pack.Data)
	} else if a.random.IntN(4) > 0 {
		mutateValue(a.random, reflect.ValueOf(message).Elem())
	}
	return wire.Append(nil, protocol.Current, message)
}

func (a *Adversary) repackageRange(signed block.Range) wire.Message {
	parent := signed.ParentID()
	request := wire.RestoreRequest{First: parent.Sequence, Last: parent}
	choices := []wire.Message{
		&request,
		&wire.AncestorRequest{Blocks: []block.ID{parent, a.getOwnHead()}, Depth: math.MaxUint64},
		&wire.RestoreReply{Request: request, Ranges: []block.Range{signed}},
		&wire.Conflict{Attestation: block.Attestation{Range: signed, Credential: a.options.Identity.Credential}},
		&wire.FetchRequest{
			Credit: math.MaxUint64,
			Held:   []block.ID{parent, a.getOwnHead()},
			Forked: []block.MemberID{parent.Creator},
		},
	}
	return choices[a.random.IntN(len(choices))]
}

// mutatePack drops, repeats or reorders a range and leaves every signature valid.
func mutatePack(random *rand.Rand, data []byte) (mutated []byte) {
	var ranges []block.Range
	for len(data) > 0 {
		signed, rest, err := block.DecodeRange(data)
		if err != nil {
			return data
		}
		ranges, data = append(ranges, signed), rest
	}
	mutateSlice(random, reflect.ValueOf(&ranges).Elem())
	for _, signed := range ranges {
		mutated = signed.AppendEncoding(mutated)
	}
	return mutated
}

// mutateValue changes one random field or element of value.
func mutateValue(random *rand.Rand, value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		if value.NumField() > 0 {
			mutateValue(random, value.Field(random.IntN(value.NumField())))
		}
	case reflect.Array, reflect.Slice:
		if value.Kind() == reflect.Slice && random.IntN(2) == 0 {
			mutateSlice(random, value)
		} else if value.Len() > 0 {
			mutateValue(random, value.Index(random.IntN(value.Len())))
		}
	case reflect.Bool:
		value.SetBool(!value.Bool())
	case reflect.Int:
		value.SetInt(max(value.Int()+random.Int64N(3)-1, 0))
	default:
		choices := []uint64{0, 1, value.Uint() - 1, value.Uint() + 1, block.MaxSequence, math.MaxInt64, math.MaxUint64}
		value.SetUint(choices[random.IntN(len(choices))])
	}
}

func mutateSlice(random *rand.Rand, slice reflect.Value) {
	if slice.Len() == 0 {
		return
	}
	first, second := random.IntN(slice.Len()), random.IntN(slice.Len())
	switch random.IntN(3) {
	case 0:
		slice.Set(reflect.AppendSlice(slice.Slice3(0, first, first), slice.Slice(first+1, slice.Len())))
	case 1:
		slice.Set(reflect.Append(slice, slice.Index(first)))
	default:
		reflect.Swapper(slice.Interface())(first, second)
	}
}

package matching

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// keyPollInterval is how often a node reads the keys again, and unusedKeyPollInterval that of a member without any.
	keyPollInterval, unusedKeyPollInterval = time.Second, 5 * time.Second
	privateKeyBytes                        = 32
)

// ownKey is an inbox key that is not erased. The payload of its record is the private key and the floor, so it is
// replicated, backed up and erased like any other content.
type ownKey struct {
	record     block.ID
	recordedAt time.Time
	private    *ecdh.PrivateKey
	// floor has heads from before the key existed, up to which no block can be addressed to it.
	floor chainPositions
}

// ownKeys is what the own chain says of the inbox. It is immutable, and replaced only if that has changed.
type ownKeys struct {
	chainHistory
	// keyCount counts the key records, including the erased ones, and lastKeySequence is that of the last.
	keyCount        int
	lastKeySequence uint64
	// live is in the order of the chain.
	live []ownKey
}

// chainHistory changes whenever the own chain may have lost records.
type chainHistory struct{ clusterTime, lastLostSequence uint64 }

func (k *ownKeys) getNewest() *ownKey { return &k.live[len(k.live)-1] }

// hasPublishedKey reports whether the key that other members use is live. A restore can have lost a later one.
func (k *ownKeys) hasPublishedKey() bool {
	return len(k.live) > 0 && k.getNewest().record.Sequence >= max(k.lastKeySequence, k.lastLostSequence)
}

// hasLostUnderLiveKey reports whether a restore may have lost a proposal or a verdict that a live key finds.
func (k *ownKeys) hasLostUnderLiveKey() bool {
	return len(k.live) > 0 && k.lastLostSequence >= k.live[0].record.Sequence
}

// isRotationDue also holds for a key from the far future, which a wrong clock has dated.
func (k *ownKeys) isRotationDue(now time.Time, interval time.Duration) bool {
	return !k.hasPublishedKey() || now.Sub(k.getNewest().recordedAt).Abs() >= interval
}

// listExpired returns the records of the keys that a later one has replaced at least interval ago.
func (k *ownKeys) listExpired(now time.Time, interval time.Duration) (expired []block.ID) {
	for index, successor := range k.live {
		if now.Sub(successor.recordedAt) >= interval {
			expired = listRecords(k.live[:index])
		}
	}
	return expired
}

// getOverdueTime returns for how long a rotation or an erasure has been due by age.
func (k *ownKeys) getOverdueTime(now time.Time, interval time.Duration) time.Duration {
	if len(k.live) == 0 {
		return 0
	}
	return max(now.Sub(k.live[min(1, len(k.live)-1)].recordedAt)-interval, 0)
}

func listRecords(keys []ownKey) (records []block.ID) {
	for i := range keys {
		records = append(records, keys[i].record)
	}
	return records
}

// keyring reads, rotates and erases the member's inbox keys. It is safe for concurrent use.
type keyring struct {
	options *Options
	keys    atomic.Pointer[ownKeys]
	// isUnused is set if the last maintenance has found no key.
	isUnused atomic.Bool
	// updateLock serializes the replacements of keys, and guards searchedHistory.
	updateLock *semaphore.Weighted
	// searchedHistory is one in which the graph has no own key.
	searchedHistory chainHistory
}

func newKeyring(options *Options) *keyring {
	k := &keyring{options: options, updateLock: semaphore.NewWeighted(1)}
	k.keys.Store(new(ownKeys))
	return k
}

// formatIdempotencyKey numbers the key records, so that the nodes agree on each and need no search for them.
func formatIdempotencyKey(index int) string { return fmt.Sprintf("inbox-key/%d", index) }

func (k *keyring) getKeys() *ownKeys { return k.keys.Load() }

func (k *keyring) getPollInterval() time.Duration {
	if k.isUnused.Load() && k.getKeys().keyCount == 0 {
		return ctxtime.Coalesce(unusedKeyPollInterval)
	}
	return ctxtime.Coalesce(keyPollInterval)
}

// update passes change the keys after every acknowledged append and erasure, and returns those after change.
func (k *keyring) update(ctx context.Context, change func(*ownKeys) (hasChanged bool, _ error)) (*ownKeys, error) {
	if k.options.Finalized.Get() < protocol.V5 {
		return nil, errNotFinalized
	}
	if err := k.updateLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer k.updateLock.Release(1)
	keys, err := k.readKeys(ctx)
	if err != nil {
		return nil, err
	}
	if hasChanged, err := change(keys); !hasChanged || err != nil {
		return keys, err
	}
	return k.readKeys(ctx)
}

func (k *keyring) refresh(ctx context.Context) (*ownKeys, error) {
	return k.update(ctx, func(*ownKeys) (bool, error) { return false, nil })
}

// requireKeys fails unless the member has a live key.
func (k *keyring) requireKeys(ctx context.Context) error {
	if len(k.getKeys().live) > 0 {
		return nil
	}
	keys, err := k.refresh(ctx)
	if err == nil && len(keys.live) == 0 {
		return errNotEnabled
	}
	return err
}

// ensureKey returns keys with a published one.
func (k *keyring) ensureKey(ctx context.Context, replacesKey bool) (*ownKeys, error) {
	if keys := k.getKeys(); keys.hasPublishedKey() && !replacesKey {
		return keys, nil
	}
	keys, err := k.update(ctx, func(keys *ownKeys) (bool, error) {
		if keys.hasPublishedKey() && !replacesKey {
			return false, nil
		}
		return true, k.appendKey(ctx, keys)
	})
	if err == nil && len(keys.live) == 0 {
		return nil, errNotEnabled // A concurrent call has erased it.
	}
	return keys, err
}

// maintain rotates and erases the keys at the leader. Any node could, but two would append two erasures.
func (k *keyring) maintain(ctx context.Context) error {
	keys, err := k.update(ctx, func(keys *ownKeys) (hasChanged bool, err error) {
		status, now := k.options.Chain.Status(), time.Now()
		if status.Role != sequencer.RoleLeader {
			return false, nil
		}
		expired := keys.listExpired(now, k.options.RotationInterval)
		if status.IsReadOnly { // A barred member can append no successor, and answer no proposal.
			expired = listRecords(keys.live)
		} else if keys.isRotationDue(now, k.options.RotationInterval) {
			if hasChanged, err = k.wasEnabled(ctx, keys); hasChanged {
				err = k.appendKey(ctx, keys)
			}
		}
		if len(expired) == 0 {
			return hasChanged, err
		}
		eraseErr := k.options.Chain.EraseRecords(ctx, expired)
		if eraseErr == nil {
			k.options.Logger.Info("erased expired inbox keys", "blocks", expired)
		}
		return true, errors.Join(err, eraseErr)
	})
	if k.isUnused.Store(err == nil && keys.keyCount == 0 && keys.lastLostSequence == 0); errors.Is(err, errNotFinalized) {
		return nil
	}
	return err
}

// wasEnabled reports whether the member has ever published a key, even if a restore has lost the records of all.
func (k *keyring) wasEnabled(ctx context.Context, keys *ownKeys) (bool, error) {
	self := k.options.Self
	if keys.keyCount > 0 || keys.lastLostSequence == 0 || keys.chainHistory == k.searchedHistory ||
		k.options.View.Head(self).Sequence < keys.lastLostSequence {
		return keys.keyCount > 0, nil
	}
	found, err := findKeyBlocks(ctx, k.options.Index, chainPositions{self: keys.lastLostSequence})
	if err == nil && len(found) == 0 {
		k.searchedHistory = keys.chainHistory
	}
	return len(found) > 0, err
}

// appendKey appends the key that follows keys, unless a sibling has.
func (k *keyring) appendKey(ctx context.Context, keys *ownKeys) error {
	floor := chainPositions{}
	for _, head := range k.options.View.MainHeads() {
		floor[head.Creator] = head.Sequence
	}
	private, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	result := k.options.Chain.Append(ctx, sequencer.AppendRequest{
		Kind: inbox.KeyKind, Payload: floor.appendEncoding(private.Bytes()), Tags: inbox.NewKeyTags(private.PublicKey()),
		IdempotencyKey: formatIdempotencyKey(keys.keyCount), OmitsSignature: true,
	})
	if result.Err == nil {
		k.options.Logger.Info("appended an inbox key", "block", result.ID)
	} else if errors.Is(result.Err, sequencer.ErrKeyConflict) {
		return nil
	}
	return result.Err
}

// readKeys needs updateLock.
func (k *keyring) readKeys(ctx context.Context) (*ownKeys, error) {
	chain, previous := k.options.Chain, k.getKeys()
	lost, err := chain.ListLostAround(ctx, block.MaxSequence) // Its barrier covers the following reads.
	if err != nil {
		return nil, err
	}
	keys, history := *previous, chainHistory{clusterTime: chain.Status().ClusterID.Time}
	if len(lost) > 0 {
		history.lastLostSequence = lost[0].Sequence
	}
	if history != keys.chainHistory {
		keys = ownKeys{chainHistory: history}
	}
	if keys.live, err = k.removeErased(ctx, keys.live); err != nil {
		return nil, err
	}
	for {
		page, err := chain.ListRecords(ctx, sequencer.RecordFilter{
			IdempotencyKey: formatIdempotencyKey(keys.keyCount), IncludesContent: true, SkipsBarrier: true,
		})
		if err != nil {
			return nil, err
		}
		if len(page.Records) == 0 {
			break
		}
		stored := &page.Records[0]
		if keys.keyCount, keys.lastKeySequence = keys.keyCount+1, stored.ID.Sequence; stored.State == sequencer.ContentAvailable {
			key, err := decodeKey(stored)
			if err != nil {
				return nil, fmt.Errorf("inbox key in block %s: %w", stored.ID, err)
			}
			keys.live = append(keys.live, key)
		}
	}
	if history != previous.chainHistory || keys.keyCount != previous.keyCount || len(keys.live) != len(previous.live) {
		k.keys.Store(&keys)
	}
	return k.getKeys(), nil
}

// removeErased returns a copy of keys without the erased ones.
func (k *keyring) removeErased(ctx context.Context, keys []ownKey) (live []ownKey, _ error) {
	for _, key := range keys {
		if isLive, err := k.isLive(ctx, key.record.Sequence, true); err != nil {
			return nil, err
		} else if isLive {
			live = append(live, key)
		}
	}
	return live, nil
}

func (k *keyring) isLive(ctx context.Context, sequence uint64, skipsBarrier bool) (bool, error) {
	page, err := k.options.Chain.ListRecords(ctx,
		sequencer.RecordFilter{FirstSequence: sequence, LastSequence: sequence, SkipsBarrier: skipsBarrier})
	isAvailable := func(stored sequencer.Content) bool { return stored.State == sequencer.ContentAvailable }
	return slices.ContainsFunc(page.Records, isAvailable), err
}

func decodeKey(stored *sequencer.Content) (key ownKey, err error) {
	reader := binenc.NewReader(stored.Record.Payload.Content)
	seed := reader.ReadBytes("private key", privateKeyBytes)
	key = ownKey{record: stored.ID, recordedAt: stored.Metadata.RecordedAt, floor: readPositions(&reader)}
	if err = reader.Finish(); err == nil {
		key.private, err = ecdh.X25519().NewPrivateKey(seed)
	}
	return key, err
}

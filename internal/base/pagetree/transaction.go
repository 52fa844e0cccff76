package pagetree

import (
	"cmp"
	"io"
	"iter"
	"slices"

	"github.com/salvora/blocklace/internal/base/yield"
)

// Transaction keeps its changes in memory. It treats an unreadable node as empty, and then fails as a whole.
// The caller must not modify the keys and values that it passes or receives.
type Transaction struct {
	file io.ReaderAt
	root entry
	err  error
}

func newTransaction(file io.ReaderAt, root pointer) *Transaction {
	t := &Transaction{file: file, root: entry{value: root.encode()}}
	t.root.child = t.readChild(&t.root)
	return t
}

func (t *Transaction) run(access func(*Transaction) error) error {
	if t.err != nil {
		return t.err
	}
	err := access(t)
	return cmp.Or(t.err, err)
}

func (t *Transaction) readChild(parent *entry) *node {
	if parent.child != nil {
		return parent.child
	}
	yield.ToPoller()
	child, err := readNode(t.file, decodePointer(parent.value))
	if err != nil {
		t.err = cmp.Or(t.err, err)
		return new(node)
	}
	return child
}

// findLeaf returns the leaf that covers key. With isChange it marks the path to it as changed.
func (t *Transaction) findLeaf(key []byte, isChange bool) (leaf *node, index int, isFound bool) {
	for parent := &t.root; ; parent = &leaf.entries[index] {
		leaf = t.readChild(parent)
		parent.child, leaf.isChanged = leaf, leaf.isChanged || isChange
		if index, isFound = leaf.findIndex(key); leaf.height == 0 {
			return leaf, index, isFound
		}
	}
}

// Get returns the value of key, or nil if key is absent.
func (t *Transaction) Get(key []byte) []byte {
	if leaf, index, isFound := t.findLeaf(key, false); isFound {
		return leaf.entries[index].value
	}
	return nil
}

// Put sets the value of key.
func (t *Transaction) Put(key, value []byte) {
	leaf, index, isFound := t.findLeaf(key, true)
	if !isFound {
		leaf.entries = slices.Insert(leaf.entries, index, entry{key: key})
	}
	leaf.entries[index].value = value
}

// Delete removes key if it is present.
func (t *Transaction) Delete(key []byte) {
	if leaf, index, isFound := t.findLeaf(key, false); isFound {
		t.findLeaf(key, true)
		leaf.entries = slices.Delete(leaf.entries, index, index+1)
	}
}

// Scan yields the keys from start on, or with isDescending those up to start. The loop must not change the tree.
func (t *Transaction) Scan(start []byte, isDescending bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.scanNode(t.root.child, start, isDescending, yield) }
}

func (t *Transaction) scanNode(n *node, start []byte, isDescending bool, yield func(key, value []byte) bool) bool {
	index, isFound := n.findIndex(start)
	step := 1
	if isDescending {
		if step = -1; n.height == 0 && !isFound {
			index--
		}
	}
	for ; index >= 0 && index < len(n.entries) && t.err == nil; index += step {
		e := &n.entries[index]
		if n.height == 0 && !yield(e.key, e.value) {
			return false
		}
		if n.height > 0 && !t.scanNode(t.readChild(e), start, isDescending, yield) {
			return false
		}
	}
	return t.err == nil
}

package logbackup

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/base/binenc"
)

const (
	// A page has 1<<pageShift references, in 17 kB.
	pageShift = 9
	fanOut    = 1 << pageShift
	// maxLevelCount holds more than every sequence.
	maxLevelCount = 7
)

// tree is a list of references that grows at its end. Only its full pages are objects, so an append leaves no garbage.
type tree struct {
	// edges has the references that are in no page, by level. Each of level n covers fanOut^n elements, and precedes those
	// of the lower levels.
	edges [][]reference
}

func (t *tree) code(c *binenc.Codec) {
	binenc.CodeList(c, &t.edges, maxLevelCount, func(edge *[]reference) { codeReferences(c, edge) })
}

func codeReferences(c *binenc.Codec, list *[]reference) {
	binenc.CodeList(c, list, fanOut, func(element *reference) { element.code(c) })
}

func encodePage(page []reference) []byte {
	var c binenc.Codec
	codeReferences(&c, &page)
	return c.Output
}

func decodePage(data []byte) (page []reference, _ error) {
	c := binenc.Codec{IsDecoding: true, Input: binenc.NewReader(data)}
	codeReferences(&c, &page)
	if err := c.Input.Finish(); err != nil || len(page) != fanOut {
		return nil, fmt.Errorf("%w: a page has %d references, expected %d", ErrDamaged, len(page), fanOut)
	}
	return page, nil
}

func (t *tree) clone() tree {
	edges := slices.Clone(t.edges)
	for level := range edges {
		edges[level] = slices.Clone(edges[level])
	}
	return tree{edges}
}

func (t *tree) count() (count uint64) {
	for level, edge := range t.edges {
		count += uint64(len(edge)) << (pageShift * level)
	}
	return count
}

func (t *tree) append(ctx context.Context, u *update, element reference) {
	for level := 0; ; level++ {
		if level == len(t.edges) {
			t.edges = append(t.edges, nil)
		}
		if t.edges[level] = append(t.edges[level], element); len(t.edges[level]) < fanOut {
			return
		}
		element, t.edges[level] = u.put(ctx, encodePage(t.edges[level])), nil
	}
}

// clear zeroes the elements at the ascending indexes, and replaces the pages above those that were not zero.
func (t *tree) clear(ctx context.Context, u *update, indexes []uint64) error {
	var first uint64
	for level, edge := range slices.Backward(t.edges) {
		if _, err := clearBelow(ctx, u, edge, level, first, indexes); err != nil {
			return err
		}
		first += uint64(len(edge)) << (pageShift * level)
	}
	return nil
}

// clearBelow is clear for references of one level, of which the first covers the elements from the index first.
func clearBelow(
	ctx context.Context, u *update, references []reference, level int, first uint64, indexes []uint64,
) (isChanged bool, _ error) {
	var pages errgroup.Group
	pages.SetLimit(maxRequestCount)
	var hasChange atomic.Bool
	for i := range references {
		start, child := first+uint64(i)<<(pageShift*level), &references[i]
		from, _ := slices.BinarySearch(indexes, start)
		to, _ := slices.BinarySearch(indexes, start+1<<(pageShift*level))
		if from == to || *child == (reference{}) {
			continue
		} else if level == 0 {
			*child, isChanged = reference{}, true
			continue
		}
		pages.Go(func() error {
			page, err := u.getPage(ctx, *child)
			if err != nil {
				return err
			}
			isPageChanged, err := clearBelow(ctx, u, page, level-1, start, indexes[from:to])
			if isPageChanged && err == nil {
				u.supersede(*child)
				*child = u.put(ctx, encodePage(page))
				hasChange.Store(true)
			}
			return err
		})
	}
	err := pages.Wait()
	return isChanged || hasChange.Load(), err
}

func (o objects) getPage(ctx context.Context, page reference) ([]reference, error) {
	data, err := o.get(ctx, page)
	if err != nil {
		return nil, err
	}
	return decodePage(data)
}

// get returns the element at index, which must exist.
func (t *tree) get(ctx context.Context, all objects, index uint64) (reference, error) {
	level := len(t.edges) - 1
	for ; index >= uint64(len(t.edges[level]))<<(pageShift*level); level-- {
		index -= uint64(len(t.edges[level])) << (pageShift * level)
	}
	element := t.edges[level][index>>(pageShift*level)]
	for level--; level >= 0; level-- {
		page, err := all.getPage(ctx, element)
		if err != nil {
			return reference{}, err
		}
		element = page[index>>(pageShift*level)%fanOut]
	}
	return element, nil
}

// list yields the references of a level in order: those in the pages of the next level, and then its edge.
func (t *tree) list(ctx context.Context, all objects, level int) iter.Seq2[reference, error] {
	return func(yield func(reference, error) bool) {
		if level >= len(t.edges) {
			return
		}
		yieldAll := func(references []reference) bool {
			return !slices.ContainsFunc(references, func(each reference) bool { return !yield(each, nil) })
		}
		for data, err := range all.getAll(ctx, t.list(ctx, all, level+1), 2*maxRequestCount) {
			var page []reference
			if err == nil {
				page, err = decodePage(data)
			}
			if err != nil {
				yield(reference{}, err)
				return
			}
			if !yieldAll(page) {
				return
			}
		}
		yieldAll(t.edges[level])
	}
}

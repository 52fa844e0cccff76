package main

import (
	"context"
	"errors"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

const mailboxPollInterval = 50 * time.Millisecond

var errOtherPayee = errors.New("disclosure is for another payee")

// answerProposals answers each disclosure in the mailbox. It then deletes the file, since the nodes keep the terms.
func (a *application) answerProposals(ctx context.Context, limit int64) error {
	// otherPaths has the files that the last pass has left for other payees.
	var otherPaths map[string]bool
	for ; ctx.Err() == nil; time.Sleep(mailboxPollInterval) {
		paths, err := filepath.Glob(filepath.Join(a.mailbox, "*.json"))
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(concurrency)
		isForOther := make([]bool, len(paths))
		for index, path := range paths {
			if isForOther[index] = otherPaths[path]; isForOther[index] {
				continue
			}
			group.Go(func() (err error) {
				isForOther[index], err = a.answerFile(ctx, path, limit)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		otherPaths = make(map[string]bool, len(paths))
		for index, path := range paths {
			otherPaths[path] = isForOther[index]
		}
	}
	return ctx.Err()
}

func (a *application) answerFile(ctx context.Context, path string, limit int64) (isForOther bool, _ error) {
	disclosure, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // Its payee has answered it.
	} else if err != nil {
		return false, err
	}
	err = a.answerProposal(ctx, disclosure, limit)
	switch code := connect.CodeOf(err); {
	case err == nil:
	case errors.Is(err, errOtherPayee):
		return true, nil
	case code == connect.CodeNotFound:
		return false, nil // The disclosure has overtaken its block, so the next pass tries again.
	case code == connect.CodeInvalidArgument, code == connect.CodeFailedPrecondition, code == connect.CodeAlreadyExists:
		log.Printf("%s is not answered: %v", path, err)
	default:
		return false, err
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return false, nil
}

func (a *application) answerProposal(ctx context.Context, disclosure []byte, limit int64) error {
	opened, err := a.api.CheckDisclosure(ctx,
		&lacev1.CheckDisclosureRequest{Disclosure: disclosure, Wait: durationpb.New(time.Second)})
	if err != nil {
		return err
	}
	if !a.isPayee(opened.GetRule()) {
		return errOtherPayee
	}
	if payment := parseOrder(opened.GetTerms()); payment != nil && payment.Cents > 0 && payment.Cents <= limit {
		_, err = a.api.Approve(ctx, disclosure, nil)
	} else {
		_, err = a.api.Reject(ctx, disclosure, nil)
	}
	return err
}

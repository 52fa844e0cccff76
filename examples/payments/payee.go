package main

import (
	"context"
	"encoding/json"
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

// answerProposals answers each disclosure in the mailbox. It then deletes the file, since the nodes keep the terms.
func (a *application) answerProposals(ctx context.Context, limit int64) error {
	for ; ctx.Err() == nil; time.Sleep(mailboxPollInterval) {
		paths, err := filepath.Glob(filepath.Join(a.mailbox, "*.json"))
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(concurrency)
		for _, path := range paths {
			group.Go(func() error { return a.answerFile(ctx, path, limit) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (a *application) answerFile(ctx context.Context, path string, limit int64) error {
	disclosure, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = a.answerProposal(ctx, disclosure, limit)
	switch code := connect.CodeOf(err); {
	case err == nil:
	case code == connect.CodeNotFound:
		return nil // The disclosure has overtaken its block, so the next pass tries again.
	case code == connect.CodeInvalidArgument, code == connect.CodeFailedPrecondition, code == connect.CodeAlreadyExists:
		log.Printf("%s is not answered: %v", path, err)
	default:
		return err
	}
	return os.Remove(path)
}

func (a *application) answerProposal(ctx context.Context, disclosure []byte, limit int64) error {
	opened, err := a.api.CheckDisclosure(ctx,
		&lacev1.CheckDisclosureRequest{Disclosure: disclosure, Wait: durationpb.New(time.Second)})
	if err != nil {
		return err
	}
	var payment order
	// Under any other rule, the payer could commit without this approval.
	isSoleParty := len(opened.GetRule().GetParties()) == 1
	if json.Unmarshal(opened.GetTerms(), &payment) == nil && isSoleParty && payment.Cents > 0 && payment.Cents <= limit {
		_, err = a.api.Approve(ctx, disclosure, nil)
	} else if isSoleParty {
		_, err = a.api.Reject(ctx, disclosure, nil)
	}
	return err
}

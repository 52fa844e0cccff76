package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/salvora/blocklace/settlement"
)

// booking is a payment whose trade is committed.
type booking struct {
	Reference  string `json:"reference"`
	DecisionID string `json:"decision_id"`
	settlement.Payment
}

// transaction is one line of the ledger. A real application would update its accounts and the
// cursor in one database transaction.
type transaction struct {
	Booked []*booking `json:"booked"`
	Cursor string     `json:"cursor"`
}

type ledger struct{ *os.File }

// openLedger returns the ledger and its last cursor. It discards a line that a crash left incomplete.
func openLedger(path string) (book ledger, cursor string, err error) {
	if book.File, err = os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600); err != nil {
		return book, "", err
	}
	data, readError := io.ReadAll(book)
	transactions, size, err := parseLedger(data)
	if err = errors.Join(readError, err); err == nil {
		err = book.Truncate(int64(size))
	}
	if err != nil {
		return book, "", errors.Join(fmt.Errorf("open ledger %s: %w", path, err), book.Close())
	}
	if len(transactions) > 0 {
		cursor = transactions[len(transactions)-1].Cursor
	}
	return book, cursor, nil
}

// parseLedger returns the complete lines of data and their total size.
func parseLedger(data []byte) (transactions []transaction, size int, err error) {
	size = bytes.LastIndexByte(data, '\n') + 1
	for line := range bytes.Lines(data[:size]) {
		var entry transaction
		if err := json.Unmarshal(line, &entry); err != nil {
			return nil, 0, err
		}
		transactions = append(transactions, entry)
	}
	return transactions, size, nil
}

func (l ledger) commit(entry transaction) error {
	if err := json.NewEncoder(l).Encode(entry); err != nil {
		return err
	}
	return l.Sync()
}

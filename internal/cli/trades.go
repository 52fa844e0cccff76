package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/settlement"
)

// tradeFlags describe one trade, whose terms are a file or a payment.
type tradeFlags struct {
	trade     lacev1.Trade
	payment   settlement.Payment
	termsPath string
}

func addTradeFlags(command *cobra.Command) *tradeFlags {
	f, flags := new(tradeFlags), command.Flags()
	flags.StringVar(&f.trade.Reference, "trade-reference", "", "random `UUID` that both sides know, such as the UETR")
	flags.StringVar(&f.trade.Counterparty, "counterparty", "", "the other `member`")
	flags.StringVar(&f.trade.Kind, "kind", settlement.Kind, "private `name` of the trade's type")
	addDeadlineFlags(command, &f.trade.Deadline, &f.trade.Notaries)
	flags.StringVar(&f.termsPath, "terms", "", "`file` with terms other than a payment, which are compared byte for byte")
	flags.StringVar(&f.payment.Amount, "amount", "", "the payment's `amount`")
	flags.StringVar(&f.payment.Currency, "currency", "", "its currency `code`")
	flags.StringVar(&f.payment.DebtorIBAN, "debtor-iban", "", "the `IBAN` that pays")
	flags.StringVar(&f.payment.CreditorIBAN, "creditor-iban", "", "the `IBAN` that is paid")
	flags.StringVar(&f.payment.ValueDate, "value-date", "", "the `date` of the payment")
	requireFlags(command, "trade-reference")
	command.MarkFlagsRequiredTogether("amount", "currency", "debtor-iban", "creditor-iban", "value-date")
	command.MarkFlagsOneRequired("terms", "amount")
	command.MarkFlagsMutuallyExclusive("terms", "amount")
	return f
}

func (f *tradeFlags) loadTrade(env *environment) (_ *lacev1.Trade, err error) {
	if f.termsPath == "" {
		f.trade.Terms, err = f.payment.EncodeTerms()
	} else {
		f.trade.Terms, err = env.readInput(f.termsPath, lacev1.MaxTermsBytes)
	}
	return &f.trade, err
}

func newTradeOpenCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "open ID",
		Short: "Write the disclosure of an addressed proposal, if its terms equal the given ones",
		Args:  cobra.ExactArgs(1),
	}
	flags := addTradeFlags(command)
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) (err error) {
		request := &lacev1.OpenProposalRequest{Id: arguments[0], Wait: durationpb.New(blockWait)}
		if request.Trade, err = flags.loadTrade(env); err != nil {
			return err
		}
		response, err := api.OpenProposal(command.Context(), request)
		if err != nil {
			return err
		}
		return env.printDocument(response.GetDisclosure())
	})
	return command
}

func newTradeSubmitCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "submit",
		Short: "Take the next step of one trade: propose it, approve the counterparty's equal proposal, or commit",
		Args:  cobra.NoArgs,
	}
	flags := addTradeFlags(command)
	requireFlags(command, "counterparty")
	wait := command.Flags().Duration("wait", 0, "take every step for this long, and fail unless the trade is committed")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		trade, err := flags.loadTrade(env)
		if err != nil {
			return err
		}
		if *wait > 0 {
			return env.settleTrades(command.Context(), api, []*lacev1.Trade{trade}, *wait)
		}
		status, err := api.SubmitTrade(command.Context(), &lacev1.SubmitTradeRequest{Trade: trade})
		if err != nil {
			return err
		}
		return env.printTrade(&client.TradeUpdate{Trade: trade, Status: status})
	})
	return command
}

func newTradeSettleCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "settle FILE",
		Short: "Settle the payments of a CSV file, each of which the counterparty submits too",
		Long: `Settle the payments of a CSV file, each of which the counterparty submits too. Its columns are reference,
counterparty, amount, currency, debtor_iban, creditor_iban and value_date. Nothing is submitted if a line is malformed.

The command prints each trade once it is final, and the others at its end. It fails unless all are committed.
Running it again is safe, and continues the open ones.`,
		Args: cobra.ExactArgs(1),
	}
	kind := command.Flags().String("kind", settlement.Kind, "private `name` of the trades' type")
	wait := command.Flags().Duration("wait", time.Minute, "end once no trade has advanced for this long")
	isDryRun := command.Flags().Bool("dry-run", false, "only print the canonical terms of each trade")
	var shared lacev1.Trade
	addDeadlineFlags(command, &shared.Deadline, &shared.Notaries)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		text, err := env.readText(arguments[0], settlement.MaxListBytes)
		if err != nil {
			return err
		}
		trades, err := settlement.ReadTrades(bytes.NewReader(text), *kind)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if *isDryRun {
			return env.printTerms(trades)
		}
		return env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
			for _, trade := range trades {
				trade.Deadline, trade.Notaries = shared.GetDeadline(), shared.GetNotaries()
			}
			return env.settleTrades(command.Context(), api, trades, *wait)
		})(command, arguments)
	}
	return command
}

func (e *environment) printTerms(trades []*lacev1.Trade) (err error) {
	for i := 0; i < len(trades) && err == nil; i++ {
		err = e.printResult(trades[i], func(w io.Writer) {
			fmt.Fprintf(w, "%s  %q  %s\n", trades[i].GetReference(), trades[i].GetCounterparty(), trades[i].GetTerms())
		})
	}
	return err
}

// settleTrades ends once all trades are final, or none has advanced for idleTimeout.
func (e *environment) settleTrades(
	ctx context.Context,
	api *client.Client,
	trades []*lacev1.Trade,
	idleTimeout time.Duration,
) error {
	if idleTimeout <= 0 {
		return fmt.Errorf("--wait is %v, expected a positive duration", idleTimeout)
	}
	// This fails at once for a wrong profile, which SettleTrades would take for an outage.
	if _, err := api.EnableInbox(ctx, &lacev1.EnableInboxRequest{}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := time.AfterFunc(idleTimeout, cancel)
	defer idle.Stop()
	latest, committedCount := map[*lacev1.Trade]*client.TradeUpdate{}, 0
	var failure error
	for update, err := range api.SettleTrades(ctx, slices.Values(trades)) {
		if err != nil {
			if ctx.Err() == nil {
				failure = err
			}
			break
		}
		idle.Reset(idleTimeout)
		if latest[update.Trade] = update; update.Status.GetState() == lacev1.TradeState_TRADE_STATE_COMMITTED {
			committedCount++
		}
		if update.IsFinal() {
			if err := e.printTrade(update); err != nil {
				return err
			}
		}
	}
	for _, trade := range trades {
		if update := cmp.Or(latest[trade], &client.TradeUpdate{Trade: trade}); !update.IsFinal() {
			if err := e.printTrade(update); err != nil {
				return err
			}
		}
	}
	if failure != nil || committedCount == len(trades) {
		return failure
	}
	return withHint(fmt.Errorf("%d of %d trades are not committed", len(trades)-committedCount, len(trades)),
		"'lace inbox' lists the breaks; repeat this command to continue the open trades")
}

// printTrade shows a trade for which no call has returned as "unknown".
func (e *environment) printTrade(update *client.TradeUpdate) error {
	result := struct {
		Reference    string `json:"reference"`
		Counterparty string `json:"counterparty"`
		State        string `json:"state"`
		DecisionID   string `json:"decision_id,omitempty"`
		MismatchID   string `json:"mismatch_id,omitempty"`
		Error        string `json:"error,omitempty"`
	}{
		update.Trade.GetReference(), update.Trade.GetCounterparty(), "unknown",
		update.Status.GetDecisionId(), update.Status.GetMismatchId(), "",
	}
	if update.Err != nil {
		result.State, result.Error = "refused", update.Err.Error()
	} else if update.Status != nil {
		result.State = formatEnum(update.Status.GetState(), "TRADE_STATE_")
	}
	return e.printResult(result, func(w io.Writer) {
		fmt.Fprintln(w, strings.TrimSpace(result.Reference+"  "+result.State+"  "+result.DecisionID+result.Error))
	})
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/base/kindset"
)

func addTokenFileFlag(command *cobra.Command) *string {
	defer requireFlags(command, "file")
	return command.Flags().String("file", "", "the token `file` that api.tokens names")
}

func newTokenCreateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME --rights RIGHTS --file FILE",
		Short: "Add a token and print its secret, which is not stored",
		Long: `Add a token and print its secret, which is not stored. Copy the file to all three nodes and reload them.

With --certificate or --claim there is no secret: the entry gives its rights to the client certificates or the
OIDC access tokens that it selects. A caller gets those of the first such entry.`,
		Args: cobra.ExactArgs(1),
	}
	path := addTokenFileFlag(command)
	rightNames := command.Flags().StringSlice("rights", nil, fmt.Sprintf("all, or any of %v", auth.AllRights()))
	kinds := command.Flags().StringSlice("kinds", nil,
		"limit the rights to the records of these `kinds`; \"all\" rights then exclude administer (default: every kind)")
	days := command.Flags().Uint16("days", 0, "days until the token expires (default: never)")
	keyNamespace := command.Flags().String("key-namespace", "",
		"`name` that keeps the token's idempotency keys apart from those of other applications")
	certificate := command.Flags().String(
		"certificate",
		"",
		"select the client certificates with this `name`: DNS:NAME, URI:URI, email:ADDRESS, or a subject such as CN=app,O=Bank",
	)
	claims := command.Flags().StringArray(
		"claim",
		nil,
		"select the OIDC access tokens with all of these claims, each as `NAME=VALUE`",
	)
	command.MarkFlagsMutuallyExclusive("certificate", "claim")
	requireFlags(command, "rights")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		rights, err := parseRights(*rightNames)
		if err != nil {
			return err
		}
		unlock, err := auth.LockFile(*path)
		if err != nil {
			return err
		}
		defer unlock()
		tokens, err := auth.LoadFile(*path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		secret, token := auth.GenerateToken(arguments[0], rights...)
		if token.KeyNamespace = *keyNamespace; command.Flags().Changed("kinds") {
			token.Kinds = kindset.Set{}
			for _, kind := range *kinds {
				token.Kinds = append(token.Kinds, strings.TrimSpace(kind))
			}
			if isAllRights(*rightNames) {
				token.Rights = slices.DeleteFunc(rights, func(right auth.Right) bool { return right == auth.Administer })
			}
		}
		if *certificate != "" || len(*claims) > 0 {
			secret, token.SHA256, token.Certificate, token.Claims = "", "", *certificate, *claims
		}
		if *days > 0 {
			token.Expires = time.Now().UTC().AddDate(0, 0, int(*days)).Truncate(time.Second)
		}
		if err := auth.SaveFile(*path, append(tokens, token)); err != nil {
			return err
		}
		return env.printResult(
			map[string]string{"id": token.GetID(), "secret": secret},
			func(w io.Writer) { fmt.Fprintln(w, cmp.Or(secret, token.GetID())) },
		)
	}
	return command
}

func isAllRights(names []string) bool { return len(names) == 1 && strings.EqualFold(names[0], "all") }

func parseRights(names []string) ([]auth.Right, error) {
	if len(names) == 0 {
		return nil, errors.New("--rights is empty")
	}
	if isAllRights(names) {
		return auth.AllRights(), nil
	}
	rights := make([]auth.Right, len(names))
	for i, name := range names {
		var err error
		if rights[i], err = auth.ParseRight(name); err != nil {
			return nil, err
		}
	}
	return rights, nil
}

func newTokenListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "list --file FILE", Short: "List the tokens", Args: cobra.NoArgs}
	path := addTokenFileFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		tokens, err := auth.LoadFile(*path)
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"tokens": append([]auth.Token{}, tokens...)}, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tNAME\tRIGHTS\tEXPIRES\tKINDS\tCREDENTIAL")
			for _, token := range tokens {
				expiry := "never"
				if !token.Expires.IsZero() {
					expiry = token.Expires.Format(time.RFC3339)
				}
				kinds := "all"
				if token.Kinds.IsLimited() {
					kinds = fmt.Sprintf("%q", token.Kinds)
				}
				fmt.Fprintf(w, "%s\t%q\t%v\t%s\t%s\t%s\n",
					token.GetID(), token.Name, token.Rights, expiry, kinds, token.DescribeCredential())
			}
		})
	}
	return command
}

func newTokenRevokeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID|NAME --file FILE",
		Short: "Remove a token",
		Long:  "Remove a token. Copy the file to all three nodes and reload them.",
		Args:  cobra.ExactArgs(1),
	}
	path := addTokenFileFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		unlock, err := auth.LockFile(*path)
		if err != nil {
			return err
		}
		defer unlock()
		tokens, err := auth.LoadFile(*path)
		if err != nil {
			return err
		}
		kept := slices.DeleteFunc(slices.Clone(tokens), func(token auth.Token) bool {
			return token.Name == arguments[0] || strings.EqualFold(token.GetID(), arguments[0])
		})
		if matchCount := len(tokens) - len(kept); matchCount != 1 {
			return withHint(
				fmt.Errorf("%d tokens in %s match %q, expected 1", matchCount, *path, arguments[0]),
				"use an ID from 'lace token list'",
			)
		}
		if err := auth.SaveFile(*path, kept); err != nil {
			return err
		}
		return env.printResult(
			map[string]string{"revoked": arguments[0]},
			func(w io.Writer) { fmt.Fprintf(w, "revoked %s\n", arguments[0]) },
		)
	}
	return command
}

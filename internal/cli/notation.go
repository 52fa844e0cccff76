package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/roster"
)

// positionWait covers the time between an append's receipt and the exposure of its block.
const positionWait = time.Second

var (
	positionPattern       = regexp.MustCompile(`^.+:\d+$`)
	positionSuffixPattern = regexp.MustCompile(`:\d+$`)
)

// isPosition reports whether text has the form MEMBER:SEQUENCE.
func isPosition(text string) bool {
	_, err := block.ParseID(text)
	return err != nil && positionPattern.MatchString(text)
}

// resolveID returns the block ID at MEMBER:SEQUENCE, and any other text unchanged.
func resolveID(ctx context.Context, api *client.Client, text string, wait time.Duration) (string, error) {
	if !isPosition(text) {
		return text, nil
	}
	response, err := api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: text, Wait: durationpb.New(wait)})
	if err != nil {
		return "", fmt.Errorf("resolve %q: %w", text, err)
	}
	if found := response.GetBlock(); found.GetCreatorConvicted() {
		return "", withHint(fmt.Errorf("%q may name several blocks, because its creator has equivocated", text),
			"give a full block ID, such as "+found.GetId())
	}
	return response.GetBlock().GetId(), nil
}

// resolveNotation rewrites what people type into what the API takes. The placeholders of the command's help select
// the values, so every command that documents an ID or a list of members accepts the same forms.
func resolveNotation(command *cobra.Command, api *client.Client, arguments []string) error {
	wait := positionWait
	if commandWait, err := command.Flags().GetDuration("wait"); err == nil {
		wait = max(wait, commandWait)
	}
	var errs []error
	resolve := func(text string) string {
		id, err := resolveID(command.Context(), api, text, wait)
		errs = append(errs, err)
		return id
	}
	placeholders := strings.Fields(command.Use)[1:]
	for i := 0; i < len(arguments) && len(placeholders) > 0; i++ {
		alternatives := strings.Split(strings.Trim(placeholders[min(i, len(placeholders)-1)], "[]."), "|")
		_, statErr := os.Stat(arguments[i])
		isFile := len(alternatives) > 1 && statErr == nil
		isResolvedByAPI := slices.Contains(alternatives, "MEMBER:SEQUENCE")
		if slices.Contains(alternatives, "ID") && !isFile && !isResolvedByAPI {
			arguments[i] = resolve(arguments[i])
		}
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		list, isList := flag.Value.(pflag.SliceValue)
		switch {
		case placeholder == "ID" && isList:
			ids := joinPositions(list.GetSlice())
			for i := range ids {
				ids[i] = resolve(ids[i])
			}
			errs = append(errs, list.Replace(ids))
		case placeholder == "ID":
			errs = append(errs, flag.Value.Set(resolve(flag.Value.String())))
		case placeholder == "members" && isList && len(list.GetSlice()) > 1:
			// If the token may not read the roster, the command itself reports a name that it cannot find.
			response, _ := api.GetRoster(command.Context(), &lacev1.GetRosterRequest{})
			errs = append(errs, list.Replace(joinMemberNames(list.GetSlice(), response.GetMembers())))
		}
	})
	return errors.Join(errs...)
}

// joinPositions restores the positions, such as "Alder Bank, N.A.:1", that a list flag has split at their commas.
func joinPositions(parts []string) (texts []string) {
	isComplete := func(part string) bool {
		_, err := block.ParseID(strings.TrimSpace(part))
		return err == nil || positionSuffixPattern.MatchString(part)
	}
	for len(parts) > 0 {
		count := slices.IndexFunc(parts, isComplete) + 1
		if count == 0 || !positionSuffixPattern.MatchString(parts[count-1]) {
			count = 1
		}
		texts, parts = append(texts, strings.Join(parts[:count], ",")), parts[count:]
	}
	return texts
}

// joinMemberNames restores the names, such as "Alder Bank, N.A.", that a list flag has split at their commas.
func joinMemberNames(parts []string, members []*lacev1.Member) (names []string) {
	return joinNames(parts, func(name string) bool {
		return slices.ContainsFunc(members, func(m *lacev1.Member) bool { return roster.EqualNames(m.GetName(), name) })
	})
}

func joinNames(parts []string, isMember func(name string) bool) (names []string) {
	for len(parts) > 0 {
		count := len(parts)
		for count > 1 && !isMember(strings.Join(parts[:count], ",")) {
			count--
		}
		names = append(names, strings.Join(parts[:count], ","))
		parts = parts[count:]
	}
	return names
}

package cli

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/node/rosterfile"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/roster"
)

func newGovernanceCommands(env *environment) []*cobra.Command {
	return []*cobra.Command{
		newKeyCommand(env), newMemberCommand(env), newGenesisCommand(env), newAmendmentCommand(env),
		newMeshCertificateCommand(env), newSigningKeyCommand(env), newVerifyCommand(env),
	}
}

// rosterFlags locates the roster for a command that runs without a node.
type rosterFlags struct {
	genesisPath    string
	amendmentPaths []string
}

func addRosterFlags(command *cobra.Command) *rosterFlags {
	source := &rosterFlags{}
	command.Flags().StringVar(&source.genesisPath, "genesis", "", "the network's genesis `file`")
	command.Flags().StringArrayVar(
		&source.amendmentPaths,
		"amendment",
		nil,
		"signed amendment `file`, or a directory of them (repeatable)",
	)
	requireFlags(command, "genesis")
	return source
}

// loadRoster applies the amendment files, and any further updates, to the genesis.
func (f *rosterFlags) loadRoster(updates ...[]byte) (*roster.Roster, error) {
	members, err := rosterfile.Load(f.genesisPath, f.amendmentPaths, updates...)
	return members, hintMissingAmendments(err)
}

// loadCurrentRoster is loadRoster plus, if a profile is set, the updates that its cluster holds.
func (f *rosterFlags) loadCurrentRoster(ctx context.Context, env *environment) (*roster.Roster, error) {
	if env.profilePath == "" {
		return f.loadRoster()
	}
	api, err := env.newClient()
	if err != nil {
		return nil, err
	}
	defer api.Close()
	response, err := api.GetRoster(ctx, &lacev1.GetRosterRequest{})
	if err != nil {
		return nil, err
	}
	members, err := f.loadRoster(response.GetUpdates()...)
	if err == nil && members.NetworkID().String() != response.GetNetworkId() {
		return nil, fmt.Errorf(
			"%s is of network %s, but the profile's cluster is in network %s",
			f.genesisPath,
			members.NetworkID(),
			response.GetNetworkId(),
		)
	}
	return members, err
}

func hintMissingAmendments(err error) error {
	if errors.Is(err, roster.ErrMissingDependency) {
		return withHint(err, "pass the amendments since the genesis with --amendment; 'lace amendment export' downloads them")
	}
	return err
}

// rootKeyFlags selects the member on whose behalf a root key signs.
type rootKeyFlags struct {
	*rosterFlags
	keyPath, member string
}

// memberRootKey is a root key with its member and that member's roster.
type memberRootKey struct {
	signer crypto.Signer
	member block.MemberID
	roster *roster.Roster
}

func addRootKeyFlags(command *cobra.Command) *rootKeyFlags {
	flags := &rootKeyFlags{rosterFlags: addRosterFlags(command)}
	command.Flags().StringVar(&flags.keyPath, "root-key", "", "the member's root key `file`")
	command.Flags().StringVar(&flags.member, "member", "", "member `ID`, if the roster does not have this root key yet")
	requireFlags(command, "root-key")
	return flags
}

func (f *rootKeyFlags) loadRootKey() (*memberRootKey, error) {
	members, err := f.loadRoster()
	if err != nil {
		return nil, err
	}
	root, key, err := readEd25519Key(f.keyPath)
	if err != nil {
		return nil, err
	}
	if f.member != "" {
		id, err := block.ParseMemberID(f.member)
		return &memberRootKey{root, id, members}, err
	}
	for _, member := range members.Members() {
		if member.CurrentRootKey() == key {
			return &memberRootKey{root, member.ID, members}, nil
		}
	}
	return nil, withHint(fmt.Errorf("%s is not the current root key of any member", f.keyPath),
		"pass the amendment that introduces the key with --amendment, or name the member with --member ID")
}

func readEd25519Key(path string) (crypto.Signer, block.PublicKey, error) {
	signer, err := pki.ReadPrivateKey(path)
	if err != nil {
		return nil, block.PublicKey{}, err
	}
	key, err := block.PublicKeyOf(signer)
	if err != nil {
		return nil, key, fmt.Errorf("%s: %w", path, err)
	}
	return signer, key, nil
}

func addOutputFlag(command *cobra.Command, usage string) *string {
	path := command.Flags().StringP("output", "o", "", usage)
	requireFlags(command, "output")
	return path
}

// createDocument writes a public file, and never replaces one.
func createDocument(path string, encode func() ([]byte, error)) error {
	data, err := encode()
	if err != nil {
		return err
	}
	return durable.CreateFile(path, data, durable.PublicMode)
}

package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node",
		Long:  "Run one node until SIGINT or SIGTERM. SIGHUP reloads its certificates, signing keys and API tokens.",
		Args:  cobra.NoArgs,
	}
	return runWithConfig(command, func(settings *config.Config, _ []string) error {
		return node.Run(command.Context(), settings, node.Options{})
	})
}

func newBootstrapCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap --config FILE",
		Short: "Prepare an empty data directory for an organization's first start",
		Long: `Prepare an empty data directory for an organization's first start. Run it on all three nodes.

Three empty nodes cannot tell a first start from the loss of every disk, so they wait
unless this command has run. A node that replaces a failed one does not need it.
If the organization has run before, also run lace mark-restored.`,
		Args: cobra.NoArgs,
	}
	return runOffline(command, func(directory *datadir.Directory, _ *node.Setup, _ []string) error {
		if err := directory.RequireNoOwnChain(); err != nil {
			return withHint(err, "start the node without this command")
		}
		if err := datadir.MarkBootstrap(directory.Path); err != nil {
			return err
		}
		return env.printResult(map[string]string{"data_directory": directory.Path}, func(w io.Writer) {
			fmt.Fprintf(w, "%s may start a new chain\n", directory.Path)
		})
	})
}

type configReport struct {
	Network               string    `json:"network"`
	Member                string    `json:"member"`
	MemberName            string    `json:"member_name"`
	NodeIndex             int       `json:"node_index"`
	PeerCount             int       `json:"peer_count"`
	SigningKeyCount       int       `json:"signing_key_count"`
	TokenCount            int       `json:"token_count"`
	ProviderKeyCount      int       `json:"oidc_key_count,omitempty"`
	MeshCertificateExpiry time.Time `json:"mesh_certificate_expiry"`
	APICertificateExpiry  time.Time `json:"api_certificate_expiry"`
}

func newConfigCheckCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Validate a configuration and the files that it names",
		Long:  "Validate a configuration and the files that it names. It may run beside the node, and changes\nnothing but a small object that it writes to the archive, reads and deletes. It fetches the keys of the OIDC provider.",
		Args:  cobra.NoArgs,
	}
	return runWithConfig(command, func(settings *config.Config, _ []string) error {
		setup, err := node.LoadSetup(settings)
		if err != nil {
			return err
		}
		if err := setup.Check(setup.Roster); err != nil {
			return withHint(err, "this check knows only the genesis and the files listed in amendments")
		}
		if err := datadir.CheckAccess(settings.DataDirectory); err != nil {
			return withHint(fmt.Errorf("data_directory: %w", err), "run this check as the node's user")
		}
		if err := datadir.CheckNodeIndex(settings.DataDirectory, setup.Self.NodeIndex); err != nil {
			return err
		}
		if err := setup.ProbeArchive(command.Context()); err != nil {
			return err
		}
		providerKeyCount, err := setup.ProbeProvider(command.Context())
		if err != nil {
			return err
		}
		own, _ := setup.Roster.Member(setup.Self.Member)
		report := configReport{
			Network:               setup.Roster.NetworkID().String(),
			Member:                own.ID.String(),
			MemberName:            own.Name,
			NodeIndex:             setup.Self.NodeIndex,
			PeerCount:             setup.CountPeers(),
			SigningKeyCount:       len(setup.Keyring.Credentials()),
			ProviderKeyCount:      providerKeyCount,
			TokenCount:            len(setup.Tokens),
			MeshCertificateExpiry: setup.MeshCertificate.Leaf.NotAfter,
			APICertificateExpiry:  setup.GetAPICertificateExpiry(),
		}
		return env.printResult(report, report.writeText)
	})
}

func (r configReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "node\t%d of %s (%s)\n", r.NodeIndex, r.MemberName, r.Member)
	fmt.Fprintf(w, "network\t%s\n", r.Network)
	fmt.Fprintf(w, "peer organizations\t%d\n", r.PeerCount)
	fmt.Fprintf(w, "signing keys\t%d\n", r.SigningKeyCount)
	fmt.Fprintf(w, "API tokens\t%d\n", r.TokenCount)
	if r.ProviderKeyCount > 0 {
		fmt.Fprintf(w, "OIDC keys\t%d\n", r.ProviderKeyCount)
	}
	fmt.Fprintf(w, "mesh certificate\tvalid until %s\n", r.MeshCertificateExpiry.Format(time.RFC3339))
	fmt.Fprintf(w, "API certificate\tvalid until %s\n", r.APICertificateExpiry.Format(time.RFC3339))
}

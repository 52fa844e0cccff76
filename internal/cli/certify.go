package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/isotime"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/roster"
)

// meshCertificateBackdating must stay that of earlier releases, because the start orders a node's certificates.
const meshCertificateBackdating = time.Hour

var errZeroDays = errors.New("--days is 0, expected at least 1")

func newMeshCertificateCommand(env *environment) *cobra.Command {
	issue := &cobra.Command{
		Use:   "issue KEY",
		Short: "Certify a node's mesh key with the root key",
		Long: "Certify a node's mesh key with the root key.\n\n" +
			"KEY is the node's public key file. To renew a certificate, pass the certificate itself.",
		Args: cobra.ExactArgs(1),
	}
	rootKey := addRootKeyFlags(issue)
	nodeIndex := issue.Flags().Int("node-index", 0, "the node's `index`: 0, 1 or 2")
	dayCount := issue.Flags().Uint16("days", 365, "validity period in days")
	laterThan := issue.Flags().String("later-than", "",
		"start after this `time`, to replace a certificate from a host whose clock was ahead")
	outputPath := addOutputFlag(issue, "certificate `file` to create or replace")
	requireFlags(issue, "node-index")
	issue.RunE = func(_ *cobra.Command, arguments []string) error {
		if *dayCount == 0 {
			return errZeroDays
		}
		root, err := rootKey.loadRootKey()
		if err != nil {
			return err
		}
		key, err := pki.ReadPublicKey(arguments[0])
		if err != nil {
			return err
		}
		issuedAt, err := selectIssueTime(*laterThan)
		if err != nil {
			return err
		}
		node := network.Peer{Member: root.member, NodeIndex: *nodeIndex}
		certificate, err := pki.IssueCertificate(
			root.signer,
			node,
			key,
			issuedAt.Add(-meshCertificateBackdating),
			issuedAt.AddDate(0, 0, int(*dayCount)),
		)
		if err != nil {
			return err
		}
		if err := checkReplaceable(*outputPath, pki.ReadCertificate); err != nil {
			return err
		}
		if err := pki.WriteCertificate(*outputPath, certificate); err != nil {
			return err
		}
		return env.printResult(
			map[string]any{"member": root.member, "node_index": node.NodeIndex, "not_after": certificate.NotAfter},
			func(w io.Writer) {
				fmt.Fprintf(w, "certified node %s until %s\n", node, certificate.NotAfter.Format(time.RFC3339))
			},
		)
	}
	return newParentCommand("certificate", "Issue and renew the certificates of mesh nodes", issue)
}

// selectIssueTime returns the current time, or the earliest whose certificate starts after the second laterThan.
func selectIssueTime(laterThan string) (time.Time, error) {
	now := time.Now()
	if laterThan == "" {
		return now, nil
	}
	previousStart, err := isotime.Parse(laterThan)
	if err != nil {
		return now, fmt.Errorf("--later-than: %w", err)
	}
	if earliest := previousStart.Add(time.Second + meshCertificateBackdating); earliest.After(now) {
		return earliest, nil
	}
	return now, nil
}

func newSigningKeyCommand(env *environment) *cobra.Command {
	certify := &cobra.Command{
		Use:   "certify KEY",
		Short: "Certify a block signing key with the root key",
		Long: "Certify a block signing key with the root key.\n\n" +
			"KEY is the public key file. Put the credential beside NAME.key in each node's key directory, as NAME.credential.",
		Args: cobra.ExactArgs(1),
	}
	rootKey := addRootKeyFlags(certify)
	firstSequence := certify.Flags().Uint64("first-sequence", 1, "the lowest `sequence` at which the key may take effect")
	outputPath := addOutputFlag(certify, "credential `file` to create or replace")
	certify.RunE = func(_ *cobra.Command, arguments []string) error {
		root, err := rootKey.loadRootKey()
		if err != nil {
			return err
		}
		key, err := readEd25519PublicKey(arguments[0])
		if err != nil {
			return err
		}
		credential, err := block.SignCredential(
			root.signer,
			root.roster.NetworkID(),
			root.member,
			block.PublicKey(key),
			*firstSequence,
		)
		if err != nil {
			return err
		}
		if err := checkReplaceable(*outputPath, signer.ReadCredential); err != nil {
			return err
		}
		if err := signer.WriteCredential(*outputPath, credential); err != nil {
			return err
		}
		return env.printResult(credential, func(w io.Writer) {
			fmt.Fprintf(w, "certified signing key %s of member %s\n", key, root.member)
		})
	}
	activate := &cobra.Command{
		Use:   "activate CREDENTIAL",
		Short: "Switch the own chain to a signing key that all three nodes hold",
		Args:  cobra.ExactArgs(1),
		RunE: env.withClient(func(command *cobra.Command, api *client.Client, arguments []string) error {
			credential, err := signer.ReadCredential(arguments[0])
			if err != nil {
				return err
			}
			_, err = api.RotateSigningKey(
				command.Context(),
				&lacev1.RotateSigningKeyRequest{Credential: credential.AppendEncoding(nil)},
			)
			if err != nil {
				return err
			}
			return env.printResult(
				credential,
				func(w io.Writer) { fmt.Fprintf(w, "activated signing key %s\n", roster.Key(credential.Key)) },
			)
		}),
	}
	return newParentCommand("signing-key", "Certify and rotate block signing keys", certify, activate)
}

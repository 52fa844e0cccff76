package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/gateway"
	"github.com/salvora/blocklace/internal/pki"
)

func newGatewayCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the API of all three nodes on one local port",
		Long: `Serve the API of all three nodes on one local port, until SIGINT or SIGTERM.

Each call fails over, is hedged and is repeated safely, as in the Go client. It passes on the caller's
own bearer token, and ignores the profile's credentials. Without --certificate the port has no TLS, and must be on loopback.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	address := flags.String("listen", "127.0.0.1:7410", "`address` to serve")
	certificatePath := flags.String("certificate", "", "PEM `file` with the port's TLS certificate")
	keyPath := flags.String("key", "", "PEM `file` with that certificate's key")
	command.MarkFlagsRequiredTogether("certificate", "key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		profile, err := env.loadProfile()
		if err != nil {
			return err
		}
		profile.CertificateFile, profile.KeyFile = "", "" // No caller may get the rights of that certificate.
		pool, err := client.NewPool(profile, client.Options{})
		if err != nil {
			return err
		}
		defer pool.Close()
		var certificate *tls.Certificate
		scheme := "http"
		if *certificatePath != "" {
			if certificate, err = pki.LoadServerKeyPair(*certificatePath, *keyPath); err != nil {
				return fmt.Errorf("--certificate or --key: %w", err)
			}
			scheme = "https"
		}
		listener, err := gateway.Listen(*address, certificate)
		if errors.Is(err, gateway.ErrNeedsTLS) {
			return withHint(fmt.Errorf("--listen %s: %w", *address, err), "pass --certificate and --key")
		} else if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		url := scheme + "://" + listener.Addr().String()
		err = env.printResult(map[string]string{"url": url}, func(w io.Writer) { fmt.Fprintf(w, "serving %s\n", url) })
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		return gateway.New(pool).Serve(command.Context(), listener, log.New(env.stderr, "lace: ", 0))
	}
	return command
}

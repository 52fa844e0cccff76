package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/pki/apicert"
)

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

func newAPICertificateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "api-certificate HOST... --authority PREFIX --output PREFIX",
		Short: "Issue a TLS certificate for a node's API",
		Long: `Issue a TLS certificate for a node's API, valid for the given DNS names and IP addresses.
An organization that has a certificate authority of its own does not need this command.

Each PREFIX names the two files PREFIX.crt and PREFIX.key. The authority is created if it
does not exist; its PREFIX.crt is the ca_file of client profiles.`,
		Args: cobra.MinimumNArgs(1),
	}
	authorityPrefix := command.Flags().String("authority", "", "path `prefix` of the certificate authority")
	outputPrefix := command.Flags().String("output", "", "path `prefix` of the new certificate and key")
	days := command.Flags().Uint16("days", 365, "days until the certificate expires")
	requireFlags(command, "authority", "output")
	command.RunE = func(_ *cobra.Command, hosts []string) error {
		if *days == 0 {
			return errZeroDays
		}
		for _, host := range hosts {
			if net.ParseIP(host) == nil && !dnsNamePattern.MatchString(host) {
				return fmt.Errorf("host %q is neither an IP address nor a DNS name; give it without a scheme or port", host)
			}
		}
		authority, err := openAuthority(env, *authorityPrefix)
		if err != nil {
			return err
		}
		certificate, err := apicert.Issue(*authority, hosts, time.Duration(*days)*24*time.Hour)
		if err != nil {
			return err
		}
		certificatePath, keyPath := *outputPrefix+".crt", *outputPrefix+".key"
		if err := apicert.WritePair(certificatePath, keyPath, certificate); err != nil {
			return err
		}
		expiry := certificate.Leaf.NotAfter.Format(time.RFC3339)
		return env.printResult(
			map[string]string{"certificate": certificatePath, "key": keyPath, "expiry": expiry},
			func(w io.Writer) {
				fmt.Fprintf(w, "wrote %s and %s, valid until %s\n", certificatePath, keyPath, expiry)
			},
		)
	}
	return command
}

func openAuthority(env *environment, prefix string) (*tls.Certificate, error) {
	certificatePath, keyPath := prefix+".crt", prefix+".key"
	if _, err := os.Stat(certificatePath); !errors.Is(err, fs.ErrNotExist) {
		return pki.LoadKeyPair(certificatePath, keyPath)
	}
	key, err := apicert.GenerateKey()
	if err != nil {
		return nil, err
	}
	authority, err := apicert.NewAuthority("lace API authority", key)
	if err != nil {
		return nil, err
	}
	if err := apicert.WritePair(certificatePath, keyPath, authority); err != nil {
		return nil, err
	}
	env.printNote("created the certificate authority %s", certificatePath)
	return &authority, nil
}

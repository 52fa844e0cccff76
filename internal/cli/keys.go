package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/roster"
)

func newKeyCommand(env *environment) *cobra.Command {
	generate := &cobra.Command{
		Use:   "generate FILE",
		Short: "Create an Ed25519 key in FILE and its public half in FILE.pub",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			path := arguments[0]
			if _, err := os.Lstat(path + ".pub"); err == nil {
				return fmt.Errorf("%s.pub: file exists", path)
			}
			key, err := pki.GenerateKey(rand.Reader)
			if err != nil {
				return err
			}
			if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
				return err
			}
			if err := pki.WritePrivateKey(path, key); err != nil {
				return err
			}
			return exportPublicKey(env, path, path+".pub")
		},
	}
	show := &cobra.Command{
		Use:   "show FILE",
		Short: "Print the public key of a key, certificate or PKCS #11 key file",
		Args:  cobra.ExactArgs(1),
	}
	outputPath := show.Flags().StringP("output", "o", "", "also create this public key `file`")
	show.RunE = func(_ *cobra.Command, arguments []string) error {
		return exportPublicKey(env, arguments[0], *outputPath)
	}
	return newParentCommand("key", "Create root, governor, mesh and signing keys", generate, show)
}

func exportPublicKey(env *environment, keyPath, outputPath string) error {
	key, err := readEd25519PublicKey(keyPath)
	if errors.Is(err, pki.ErrTokenKey) {
		var public block.PublicKey
		_, public, err = readEd25519Key(keyPath)
		key = roster.Key(public)
	}
	if err == nil && outputPath != "" {
		err = pki.WritePublicKey(outputPath, ed25519.PublicKey(key[:]))
	}
	if err != nil {
		return err
	}
	return env.printResult(map[string]any{"key": key}, func(w io.Writer) { fmt.Fprintln(w, key) })
}

// readEd25519PublicKey accepts a key's text form or the path of a key file.
func readEd25519PublicKey(keyOrPath string) (key roster.Key, err error) {
	if strings.HasPrefix(strings.ToLower(keyOrPath), "ed25519:") {
		err := key.UnmarshalText([]byte(keyOrPath))
		return key, err
	}
	public, err := pki.ReadPublicKey(keyOrPath)
	if err != nil {
		return key, err
	}
	if edwards, ok := public.(ed25519.PublicKey); ok {
		return roster.Key(edwards), nil
	}
	return key, fmt.Errorf("%s holds a key of type %T, expected Ed25519", keyOrPath, public)
}

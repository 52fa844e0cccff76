package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/client"
)

// commandRetryTimeout covers a leader election, and is short enough for a person who waits.
const commandRetryTimeout = 10 * time.Second

func (e *environment) loadProfile() (client.Profile, error) {
	if e.profilePath == "" {
		hint := "pass --profile FILE or set $" + profileVariable
		return client.Profile{}, withHint(errors.New("no client profile is set"), hint)
	}
	return client.LoadProfile(e.profilePath)
}

// newClient returns a client for --profile. The caller closes it.
func (e *environment) newClient() (*client.Client, error) {
	profile, err := e.loadProfile()
	if err != nil {
		return nil, err
	}
	return client.New(profile, client.Options{RetryTimeout: commandRetryTimeout})
}

// withClient adapts a function that needs a client to cobra.Command.RunE.
func (e *environment) withClient(
	run func(command *cobra.Command, api *client.Client, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		api, err := e.newClient()
		if err != nil {
			return err
		}
		defer api.Close()
		if err := resolveNotation(command, api, arguments); err != nil {
			return err
		}
		return run(command, api, arguments)
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

const (
	nodeCallTimeout    = 5 * time.Second
	statusPollInterval = 250 * time.Millisecond
)

// nodeStatus is one node's answer, or why there is none.
type nodeStatus struct {
	NodeIndex int                                   `json:"node_index"`
	Status    *protoJSON[*lacev1.GetStatusResponse] `json:"status,omitempty"`
	Error     string                                `json:"error,omitempty"`
}

func (s nodeStatus) getResponse() *lacev1.GetStatusResponse {
	if s.Status == nil {
		return nil
	}
	return s.Status.message
}

type clusterStatus struct {
	// Ready means that every node is ready.
	Ready bool         `json:"ready"`
	Nodes []nodeStatus `json:"nodes"`
}

func newStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of the organization's nodes",
		Long: `Show the state of each node of the profile. It fails if no node answers or, with --wait,
if the nodes are not all ready and caught up in time.`,
		Args: cobra.NoArgs,
	}
	wait := command.Flags().Duration("wait", 0, "wait this long until every node is ready and has caught up")
	showsLinks := command.Flags().Bool("links", false, "list every link")
	command.RunE = env.withClient(func(command *cobra.Command, api *client.Client, _ []string) error {
		var status *clusterStatus
		var err error
		if *wait > 0 {
			status, err = waitForCluster(command.Context(), env, api, *wait)
		} else {
			status, err = getClusterStatus(command.Context(), api)
		}
		if status == nil {
			return err
		}
		return errors.Join(err, env.printResult(status, func(w io.Writer) {
			status.writeNodes(w)
			if *showsLinks {
				status.writeLinks(w)
			}
		}))
	})
	return command
}

// callNodes calls every node at once, without failover, and returns the errors by node index.
func callNodes(ctx context.Context, api *client.Client, call func(ctx context.Context, nodeIndex int) error) []error {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	errs := make([]error, api.NodeCount())
	var calls sync.WaitGroup
	for nodeIndex := range errs {
		calls.Go(func() {
			if err := call(ctx, nodeIndex); err != nil {
				errs[nodeIndex] = fmt.Errorf("node %d: %w", nodeIndex, err)
			}
		})
	}
	calls.Wait()
	return errs
}

// getClusterStatus fails only if no node answers.
func getClusterStatus(ctx context.Context, api *client.Client) (*clusterStatus, error) {
	status := &clusterStatus{Ready: true, Nodes: make([]nodeStatus, api.NodeCount())}
	errs := callNodes(ctx, api, func(ctx context.Context, nodeIndex int) error {
		response, err := api.Node(nodeIndex).GetStatus(ctx, &lacev1.GetStatusRequest{})
		if status.Nodes[nodeIndex].NodeIndex = nodeIndex; err != nil {
			status.Nodes[nodeIndex].Error = err.Error()
		} else {
			status.Nodes[nodeIndex].Status = &protoJSON[*lacev1.GetStatusResponse]{response}
		}
		return err
	})
	if status.findFirstResponse() == nil {
		return nil, errors.Join(errs...)
	}
	for _, node := range status.Nodes {
		status.Ready = status.Ready && node.getResponse().GetReady()
	}
	return status, nil
}

func waitForCluster(
	ctx context.Context,
	env *environment,
	api *client.Client,
	timeout time.Duration,
) (*clusterStatus, error) {
	bar := env.newProgressBar("waiting", -1)
	defer func() { _ = bar.Finish() }()
	for deadline := time.Now().Add(timeout); ; {
		status, err := getClusterStatus(ctx, api)
		if err == nil {
			if err = status.checkReadiness(); err == nil {
				return status, nil
			}
			bar.Describe(err.Error())
		}
		if time.Now().After(deadline) {
			return status, fmt.Errorf("not ready after %s: %w", timeout, err)
		}
		select {
		case <-ctx.Done():
			return status, ctx.Err()
		case <-time.After(statusPollInterval):
		}
	}
}

func (c *clusterStatus) findFirstResponse() *lacev1.GetStatusResponse {
	for _, node := range c.Nodes {
		if node.Status != nil {
			return node.getResponse()
		}
	}
	return nil
}

func (c *clusterStatus) checkReadiness() error {
	for _, node := range c.Nodes {
		if !node.getResponse().GetReady() || node.getResponse().GetCatchUp().GetActive() ||
			isPublishingKey(node.getResponse().GetCluster()) {
			return fmt.Errorf("node %d: %s", node.NodeIndex, node.describeState())
		}
	}
	return nil
}

// isPublishingKey reports that the block with the current signing key is not
// published yet. Until then, earlier blocks may still need the previous key.
func isPublishingKey(cluster *lacev1.ClusterStatus) bool {
	return cluster.GetExposedSequence() < min(cluster.GetSigningKeySequence(), cluster.GetCommittedSequence())
}

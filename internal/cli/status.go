package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// nodeCallTimeout includes the 5 s that each name server which is down adds to a lookup.
	nodeCallTimeout = 15 * time.Second
	// silentNodeTimeout is the further wait for a node that both siblings report as silent.
	silentNodeTimeout  = 3 * time.Second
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
		Long: `Show the state of each of the three nodes, their current times, and what is slow. It fails
if no node answers or, with --wait, if the nodes are not all ready and caught up in time.`,
		Args: cobra.NoArgs,
	}
	wait := command.Flags().Duration("wait", 0, "wait this long until every node is ready and has caught up")
	showsLinks := command.Flags().Bool("links", false, "list every link")
	showsTimes := command.Flags().Bool("times", false, "list the current times of every stage and API call")
	showsMembers := command.Flags().Bool(
		"members",
		false,
		"list every member, and not only those that are unreachable or near their quota",
	)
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
			status.writeSlowdowns(w)
			status.writeTimes(w, *showsTimes)
			status.writeUpgrade(w)
			status.writeDownLinks(w)
			status.writeMembers(w, *showsMembers)
			status.writeVoidAmendments(w)
			if *showsLinks {
				status.writeLinks(w)
			}
		}))
	})
	return command
}

// nodeResponse is a response that names the node that sent it.
type nodeResponse interface {
	comparable
	GetNodeIndex() uint32
}

// callNodes calls every endpoint at once, without failover. It returns a response or an error for each of the
// organization's nodes, by the index that the node itself reports: two endpoints can lead to one node.
func callNodes[Response nodeResponse](
	ctx context.Context,
	api *client.Client,
	call func(context.Context, lacev1.LaceServiceClient) (Response, error),
) (responses []Response, errs []error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	responses, errs = make([]Response, network.NodeCount), make([]error, network.NodeCount)
	endpointErrors := make([]error, max(api.NodeCount(), network.NodeCount))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for endpointIndex := range api.NodeCount() {
		calls.Go(func() {
			response, err := call(ctx, api.Node(endpointIndex))
			mutex.Lock()
			defer mutex.Unlock()
			endpointErrors[endpointIndex] = err
			if err == nil && response.GetNodeIndex() < network.NodeCount {
				responses[response.GetNodeIndex()] = response
			}
		})
	}
	calls.Wait()
	var absent Response
	for nodeIndex, response := range responses {
		if response == absent {
			errs[nodeIndex] = cmp.Or(endpointErrors[nodeIndex], errNodeNotReached)
		}
	}
	return responses, errs
}

var (
	errNodeNotReached = errors.New("no endpoint of the profile reached this node; list each node's own address")
	errNodeSilent     = fmt.Errorf("timeout %s after a sibling's answer", silentNodeTimeout)
)

// joinNodeErrors joins errors by node index.
func joinNodeErrors(errs []error) error {
	var named []error
	for nodeIndex, err := range errs {
		if err != nil {
			named = append(named, fmt.Errorf("node %d: %w", nodeIndex, err))
		}
	}
	return errors.Join(named...)
}

// getClusterStatus fails only if no node answers.
func getClusterStatus(ctx context.Context, api *client.Client) (*clusterStatus, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	responses, errs := callNodes(ctx, api,
		func(ctx context.Context, node lacev1.LaceServiceClient) (*lacev1.GetStatusResponse, error) {
			response, err := node.GetStatus(ctx, &lacev1.GetStatusRequest{})
			if reportsSilentSibling(response) {
				time.AfterFunc(silentNodeTimeout, func() { cancel(errNodeSilent) })
			}
			if err != nil && errors.Is(context.Cause(ctx), errNodeSilent) {
				return nil, errNodeSilent
			}
			return response, err
		})
	status := &clusterStatus{Ready: true}
	for nodeIndex, response := range responses {
		node := nodeStatus{NodeIndex: nodeIndex}
		if response == nil {
			node.Error = errs[nodeIndex].Error()
		} else {
			node.Status = &protoJSON[*lacev1.GetStatusResponse]{response}
		}
		status.Nodes = append(status.Nodes, node)
		status.Ready = status.Ready && response.GetReady()
	}
	if status.findFirstResponse() == nil {
		return nil, joinNodeErrors(errs)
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
		if !ctxtime.Sleep(ctx, statusPollInterval) {
			return status, ctx.Err()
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
		response := node.getResponse()
		needsRetiredKey := slices.ContainsFunc(response.GetRetiredKeys(), func(key *lacev1.RetiredKey) bool {
			return !key.GetRemovable()
		})
		// A barred member publishes and fetches nothing more.
		isBusy := response.GetBarredReason() == "" &&
			(response.GetCatchUp().GetActive() || isPublishingKey(response.GetCluster()) || needsRetiredKey)
		if !response.GetReady() || isBusy {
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

# Retiring governors without an order of amendments

## Problem

Amendments merge by union ([design-roster.md](design-roster.md)), and nothing says when one was signed. Under a pure union, a majority of
former governors keeps its power forever, so changing governors would achieve nothing.

## Options

No figures were involved.

| Option | Result |
|---|---|
| Pure union | Independent of order, but retired governors can still give any member a new root key and frame it |
| A change voids the outgoing set's amendments that it does not list | Independent of order, but one forgotten admission removes a member whose blocks are already exposed. Retired governors can also sign a competing change |
| A change lists the outgoing set's amendments as dependencies, and a node accepts no others from that set afterwards | Never retracts anything. Depends on order only for an amendment that the change omits |

## Decision

The third. To keep the omitted case rare, the proposal takes its list from the cluster, and the node that receives a submission refuses an incomplete list.
If it happens anyway, the new governors sign the content again; every kind of amendment except a change of governors is idempotent. Two competing changes of
governors split the network for good, and need at least one governor to sign both. A property test applies conflicting updates of every kind in random orders and subsets.

A node that starts from the genesis alone remains open to a history invented by retired governors. Only a later trusted starting point helps, which is
why new members receive the exported amendments.

# Deriving peers from the roster

## Problem

Each member must compute the same mesh of degree 20 with no coordination. It must be connected, spread a member's links over its three nodes, and change little
when a member joins or leaves.

## Options

| Option | Result |
|---|---|
| A random regular graph seeded by the roster | Every amendment replaces nearly all links (not built) |
| Ten hash rings | Moves the fewest links, but rings repeat edges: 30 members get 14.8 distinct peers instead of 20 (calculated) |
| One ring, then all pairs in a fixed pseudorandom order, each taken while both ends have room | Chosen |

## Measurements

With 300 members and degree 20, five admissions and five revocations closed 35 to 58 of the 3,000 links between remaining members each, and at most 4 of one
member (`TestMembershipChangeMovesFewLinks`). The diameter is at most 3. Building the mesh takes 17 ms for 300 members and 257 ms for 1,000 on a shared AMD EPYC VM,
once per amendment.

The greedy pass leaves a few members short because they are already linked with each other. Splitting an existing link between two of them fixes that. The first version tried
one orientation of the link, and left 22 members of degree 20 one link short. In the tested sizes a node holds at most one link more than an even share.

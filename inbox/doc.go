// Package inbox defines how a proposal is addressed to one counterparty, which then opens it with its own copy of the
// terms. Nothing but the block's two tags passes between the members. docs/format.md specifies the construction, which
// no cryptographer has reviewed.
package inbox

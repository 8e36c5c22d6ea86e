package backfill

import (
	"crypto/sha256"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// claimEndpoint is that of the directory, on the primary's agent.
	claimEndpoint rpc.Endpoint[claimRequest, claimResponse] = "/backfill/claim"
	// relayReadEndpoint is that of a target's relay. It sends the messages of readEndpoint.
	relayReadEndpoint rpc.StreamEndpoint[relayReadRequest] = "/backfill/relay/read"
)

const (
	// codeRelayFailed reports that the relay could not reach the donor.
	codeRelayFailed rpc.Code = "relay_failed"
	// codeChunkEvicted reports that the relay no longer has an offered chunk.
	codeChunkEvicted rpc.Code = "chunk_evicted"
)

// claimRequest asks for the chunks that the directory has not yet offered to Site, and proposes further ones. Without
// MaxChunkBytes it only renews the site's membership.
type claimRequest struct {
	Site  string `json:"site"`
	Epoch uint64 `json:"epoch"`
	// IsPreparing is true while the site cannot load, because it restores the schema, ends a round or replays DDL.
	IsPreparing bool `json:"is_preparing"`
	// Floor is the latest barrier that the site has received.
	Floor change.Position `json:"floor"`
	// The site accepts only chunks of at most MaxChunkBytes, with a floor of at least MinFloor or an exported snapshot,
	// and from no relay of AvoidedSites.
	MinFloor      change.Position `json:"min_floor"`
	MaxChunkBytes int64           `json:"max_chunk_bytes"`
	AvoidedSites  []string        `json:"avoided_sites"`
	Proposals     []proposal      `json:"proposals"`
	// Loaded are the ranges that the site has committed since its previous claim.
	Loaded []tableRange `json:"loaded"`
}

type claimResponse struct {
	Offers []offer `json:"offers"`
	// IsBehind is true if a site that the request does not avoid has loaded the start of a proposal.
	IsBehind bool `json:"is_behind"`
	// HasPreparingMember is true if another site will soon be able to share chunks.
	HasPreparingMember bool `json:"has_preparing_member"`
	// DelaysProposals is true if the directory has ignored the proposals without an exported snapshot for that site's sake.
	DelaysProposals bool `json:"delays_proposals"`
}

// tableRange is a range of the primary's tuple IDs. Layout is the result of readRequest.getLayout.
type tableRange struct {
	Table  change.TableName  `json:"table"`
	Layout [sha256.Size]byte `json:"layout"`
	Range  snapshot.Range    `json:"range"`
}

// proposal describes a chunk that a site needs.
type proposal struct {
	tableRange
	// NeedsDonor forbids a catch-up read.
	NeedsDonor    bool              `json:"needs_donor"`
	ProposerSite  string            `json:"proposer_site"`
	ExpectedBytes int64             `json:"expected_bytes"`
	Exported      *exportedSnapshot `json:"exported"`
}

// offer is a proposal that the directory has assigned to the relay of RelaySite.
type offer struct {
	proposal
	ID string `json:"id"`
	// Floor is the position of a barrier whose snapshot precedes the chunk's.
	Floor     change.Position `json:"floor"`
	RelaySite string          `json:"relay_site"`
	// IsCatchUp is true if RelaySite has loaded the range, and should supply its own rows.
	IsCatchUp bool `json:"is_catch_up"`
	// ReaderSites may read the chunk.
	ReaderSites []string `json:"reader_sites"`
}

// relayReadRequest asks for the chunk of Offer. The first request for it makes the relay perform Read.
type relayReadRequest struct {
	Offer offer       `json:"offer"`
	Epoch uint64      `json:"epoch"`
	Read  readRequest `json:"read"`
}

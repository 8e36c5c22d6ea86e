package localize

import (
	"context"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// The endpoints of a replica's agent, in the order of the descent.
const (
	tablesEndpoint   rpc.Endpoint[tablesRequest, map[change.TableName]tableResponse] = "/localize/tables"
	childrenEndpoint rpc.Endpoint[childrenRequest, [][]rangeChange]                  = "/localize/children"
	// keysEndpoint streams compressed values of keysResponse, each for a whole number of ranges.
	keysEndpoint    rpc.StreamEndpoint[keysRequest]       = "/localize/keys"
	entriesEndpoint rpc.Endpoint[entriesRequest, []entry] = "/localize/entries"
)

// minResponseEntries is the number of entries from which a keysResponse is sent.
const minResponseEntries = 2048

type tablesRequest struct {
	Interval Interval                         `json:"Interval"`
	Tables   map[change.TableName]tableStates `json:"Tables"`
}

// tableResponse is sent for each table whose outcome is not OutcomeEqual.
type tableResponse struct {
	Outcome Outcome      `json:"Outcome"`
	Root    hashtree.Sum `json:"Root"`
	// Children are the changed ranges of the first level.
	Children []rangeChange `json:"Children"`
}

type childrenRequest struct {
	Interval  tableInterval    `json:"Interval"`
	Parents   []hashtree.Range `json:"Parents"`
	ChildBits uint8            `json:"ChildBits"`
}

type keysRequest struct {
	Interval tableInterval       `json:"Interval"`
	Ranges   []rangeFingerprints `json:"Ranges"`
	// KeysByFingerprint is sent if it is small, which saves the round trip of entriesEndpoint.
	KeysByFingerprint map[uint64]change.Tuple `json:"KeysByFingerprint"`
}

type rangeFingerprints struct {
	Range        hashtree.Range `json:"Range"`
	Fingerprints []uint64       `json:"Fingerprints"`
}

type keysResponse struct {
	// Entries are the changed keys of the replica that match no fingerprint of the request.
	Entries               []entry  `json:"Entries"`
	UnmatchedFingerprints []uint64 `json:"UnmatchedFingerprints"`
}

type entriesRequest struct {
	Interval tableInterval  `json:"Interval"`
	Keys     []change.Tuple `json:"Keys"`
}

type responder struct{ index Index }

// boundIndex refuses the views of an index with another instanceID.
type boundIndex struct {
	index      Index
	instanceID uint64
}

func (r responder) bindIndex(interval Interval) Index {
	return boundIndex{r.index, interval.InstanceID}
}

func (b boundIndex) OpenView(position change.Position) (*digestindex.View, error) {
	view, err := b.index.OpenView(position)
	if err == nil && view.GetInstanceID() != b.instanceID {
		view.Close()
		return nil, rpc.Errorf(rpc.CodeUnavailable, "another digest index has sealed position %d", position)
	}
	return view, err
}

// RegisterEndpoints lets the primary's agent compare its copy with index.
func RegisterEndpoints(server *rpc.Server, index Index) {
	handlers := responder{index}
	tablesEndpoint.Handle(server, handlers.compareTables)
	childrenEndpoint.Handle(server, handlers.listChildren)
	keysEndpoint.Handle(server, handlers.compareKeys)
	scanEndpoint.Handle(server, handlers.scanEntries)
	sketchEndpoint.Handle(server, handlers.compareSketch)
	entriesEndpoint.Handle(server, handlers.listEntries)
}

// getTableInterval returns the changes to compare for outcome.
func getTableInterval(table change.TableName, interval Interval, outcome Outcome) tableInterval {
	if outcome == OutcomeFull {
		interval.Base = 0
	}
	return tableInterval{Table: table, Interval: interval}
}

func (r responder) compareTables(_ context.Context, request tablesRequest) (map[change.TableName]tableResponse, error) {
	states, err := loadTableStates(r.bindIndex(request.Interval), request.Interval)
	if err != nil {
		return nil, err
	}
	for name := range request.Tables {
		if _, isFound := states[name]; !isFound {
			states[name] = tableStates{}
		}
	}
	responses := map[change.TableName]tableResponse{}
	for name, state := range states {
		response := tableResponse{Outcome: planTable(request.Tables[name], state)}
		if state.Current != nil {
			response.Root = state.Current.Root
		}
		if response.Outcome.hasChanges() {
			interval := getTableInterval(name, request.Interval, response.Outcome)
			err := readChanges(r.bindIndex(request.Interval), interval, func(view changeView) (err error) {
				response.Children, err = view.getChangedChildren(hashtree.Range{}, firstLevelBits)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
		if response.Outcome != OutcomeEqual {
			responses[name] = response
		}
	}
	return responses, nil
}

func (r responder) listChildren(_ context.Context, request childrenRequest) ([][]rangeChange, error) {
	return readChildren(r.bindIndex(request.Interval.Interval), request)
}

func readChildren(index Index, request childrenRequest) ([][]rangeChange, error) {
	children := make([][]rangeChange, len(request.Parents))
	return children, readChanges(index, request.Interval, func(view changeView) (err error) {
		for parentIndex := 0; parentIndex < len(children) && err == nil; parentIndex++ {
			children[parentIndex], err = view.getChangedChildren(request.Parents[parentIndex], request.ChildBits)
		}
		return err
	})
}

func (r responder) compareKeys(_ context.Context, request keysRequest, send func([]byte) error) error {
	return readChanges(r.bindIndex(request.Interval.Interval), request.Interval, func(view changeView) error {
		for ranges := request.Ranges; len(ranges) > 0; {
			var response keysResponse
			for ; len(ranges) > 0 && len(response.Entries) < minResponseEntries; ranges = ranges[1:] {
				if err := response.addRange(view, ranges[0], request.KeysByFingerprint); err != nil {
					return err
				}
			}
			message, err := compressed.Marshal(response)
			if err != nil {
				return err
			}
			if err := send(message); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *keysResponse) addRange(view changeView, primary rangeFingerprints, primaryKeys map[uint64]change.Tuple) error {
	unmatched := make(map[uint64]bool, len(primary.Fingerprints))
	for _, fingerprint := range primary.Fingerprints {
		unmatched[fingerprint] = true
	}
	var keysToLookUp []change.Tuple
	isChanged := map[string]bool{}
	err := view.scanChangedKeys(primary.Range, func(current digestindex.Entry, fingerprint uint64) {
		if primaryKeys != nil {
			isChanged[string(current.Key)] = true
		}
		switch {
		case unmatched[fingerprint]:
			delete(unmatched, fingerprint)
		case view.base == nil:
			keysToLookUp = append(keysToLookUp, slices.Clone(current.Key))
		default:
			r.Entries = append(r.Entries, newEntry(current))
		}
	})
	if err != nil {
		return err
	}
	for fingerprint := range unmatched {
		if key, isKnown := primaryKeys[fingerprint]; isKnown && !isChanged[string(key)] {
			keysToLookUp = append(keysToLookUp, key)
		}
	}
	entries, err := view.getEntries(keysToLookUp)
	r.Entries, r.UnmatchedFingerprints = append(r.Entries, entries...), slices.AppendSeq(
		r.UnmatchedFingerprints, maps.Keys(unmatched),
	)
	return err
}

func (r responder) listEntries(_ context.Context, request entriesRequest) (entries []entry, err error) {
	request.Interval.Base = 0
	err = readChanges(r.bindIndex(request.Interval.Interval), request.Interval, func(view changeView) (err error) {
		entries, err = view.getEntries(request.Keys)
		return err
	})
	return entries, err
}

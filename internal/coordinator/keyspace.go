package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	stateKey = "state"
	// revisionKey holds State.Revision with a fixed width, so that etcd's byte comparison orders it.
	revisionKey  = "revision"
	recordPrefix = "records/"
	// checksumPrefix precedes the key of a record, whose checksum it holds. Records of earlier releases have none.
	checksumPrefix = "checksums/"
	// tokenCount is how many of the latest swaps are recognized when their request is repeated.
	tokenCount = 1024
)

var errNoState = errors.New("etcd holds no topology yet")

// storedState is the value of stateKey.
type storedState struct {
	FormatVersion int            `json:"format_version"`
	State         topology.State `json:"state"`
	// Checksum covers the other fields as they are encoded, because etcd's database has no checksums.
	// Earlier releases store none.
	Checksum string `json:"checksum,omitempty"`
}

func computeStateChecksum(formatVersion int, encodedState []byte) string {
	return computeChecksum(fmt.Appendf(nil, "%d %s", formatVersion, encodedState))
}

func computeChecksum(value []byte) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(value))
}

// keyspace maps the store's operations to etcd transactions. Each is linearizable and idempotent.
type keyspace struct {
	client *clientv3.Client
}

func (k keyspace) readState(ctx context.Context) (topology.State, error) {
	response, err := k.client.Get(ctx, stateKey)
	if err != nil {
		return topology.State{}, err
	}
	return decodeState(response.Kvs)
}

func (k keyspace) swapState(ctx context.Context, request swapRequest) (swapResponse, error) {
	writes, err := buildStateWrites(request.State)
	if err != nil {
		return swapResponse{}, err
	}
	tokenKey := fmt.Sprintf("tokens/%d", request.State.Revision%tokenCount)
	response, err := k.client.Txn(ctx).
		If(clientv3.Compare(clientv3.Value(revisionKey), "=", formatRevision(request.State.Revision-1))).
		Then(append(writes, clientv3.OpPut(tokenKey, request.Token))...).
		Else(clientv3.OpGet(stateKey), clientv3.OpGet(tokenKey)).
		Commit()
	if err != nil {
		return swapResponse{}, err
	}
	if response.Succeeded {
		return swapResponse{IsSwapped: true, State: request.State}, nil
	}
	state, err := decodeState(response.Responses[0].GetResponseRange().Kvs)
	return swapResponse{
		IsSwapped: hasValue(response.Responses[1].GetResponseRange().Kvs, []byte(request.Token)), State: state,
	}, err
}

// advanceState stores state if it supersedes the stored one. Every state that a node
// knows was once committed, so this initializes a new cluster and repairs one that lost its disks.
// No node has a copy of the records, so a repair adds an audit entry about their loss.
func (k keyspace) advanceState(ctx context.Context, state topology.State) error {
	state.Revision = max(state.Revision, 1)
	for {
		current, err := k.readState(ctx)
		isUnchanged := clientv3.Compare(clientv3.Value(revisionKey), "=", formatRevision(current.Revision))
		if errors.Is(err, errNoState) {
			isUnchanged = clientv3.Compare(clientv3.CreateRevision(stateKey), "=", 0)
		} else if err != nil || !state.Supersedes(current) {
			return err
		}
		// A later epoch can have a lower revision, if an old disk has accepted updates.
		next := state
		next.Revision = max(state.Revision, current.Revision+1)
		writes, err := buildStateWrites(next)
		if err != nil {
			return err
		}
		if state.RunID != "" {
			gap, err := audit.NewRecord(audit.Entry{Action: "audit_entries_lost", Actor: "coordinator", Details: map[string]string{
				"reason": "the coordinator had an old or empty disk; earlier entries and reports may be missing",
			}})
			if err != nil {
				return err
			}
			writes = append(writes, buildRecordWrites(gap)...)
		}
		response, err := k.client.Txn(ctx).If(isUnchanged).Then(writes...).Commit()
		if err != nil || response.Succeeded {
			return err
		}
	}
}

// watchState passes the current state and each later one to publish until ctx ends.
func (k keyspace) watchState(ctx context.Context, publish func(topology.State)) error {
	response, err := k.client.Get(ctx, stateKey)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := k.client.Watch(ctx, stateKey, clientv3.WithRev(response.Header.Revision+1))
	for values := response.Kvs; ; {
		state, err := decodeState(values)
		if err != nil {
			return err
		}
		publish(state)
		update := <-changes
		if len(update.Events) == 0 {
			return errors.Join(errors.New("the etcd watch ended"), update.Err())
		}
		values = []*mvccpb.KeyValue{update.Events[len(update.Events)-1].Kv}
	}
}

func (k keyspace) createRecord(ctx context.Context, record topology.Record) (isStored bool, err error) {
	key := recordPrefix + record.Key
	response, err := k.client.Txn(ctx).
		If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(buildRecordWrites(record)...).
		Else(clientv3.OpGet(key)).
		Commit()
	if err != nil {
		return false, err
	}
	return response.Succeeded || hasValue(response.Responses[0].GetResponseRange().Kvs, record.Value), nil
}

func (k keyspace) listRecords(ctx context.Context, request listRequest) ([]topology.Record, error) {
	firstKey := recordPrefix + max(request.Prefix, request.AfterKey+"\x00")
	response, err := k.client.Get(ctx, firstKey,
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(recordPrefix+request.Prefix)),
		clientv3.WithLimit(int64(request.Limit)))
	if err != nil {
		return nil, err
	}
	var records []topology.Record
	for _, entry := range response.Kvs {
		records = append(records, topology.Record{
			Key: strings.TrimPrefix(string(entry.Key), recordPrefix), Value: entry.Value,
		})
	}
	return records, nil
}

func buildRecordWrites(record topology.Record) []clientv3.Op {
	key := recordPrefix + record.Key
	return []clientv3.Op{
		clientv3.OpPut(key, string(record.Value)), clientv3.OpPut(checksumPrefix+key, computeChecksum(record.Value)),
	}
}

func buildStateWrites(state topology.State) ([]clientv3.Op, error) {
	encodedState, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	value, err := json.Marshal(storedState{
		FormatVersion: topology.FormatVersion, State: state,
		Checksum: computeStateChecksum(topology.FormatVersion, encodedState),
	})
	return []clientv3.Op{
		clientv3.OpPut(stateKey, string(value)), clientv3.OpPut(revisionKey, formatRevision(state.Revision)),
	}, err
}

func decodeState(entries []*mvccpb.KeyValue) (topology.State, error) {
	if len(entries) == 0 {
		return topology.State{}, errNoState
	}
	var stored storedState
	var encoded struct {
		State json.RawMessage `json:"state"`
	}
	if err := errors.Join(json.Unmarshal(entries[0].Value, &stored), json.Unmarshal(entries[0].Value, &encoded)); err != nil {
		return topology.State{}, fmt.Errorf("decode the stored topology: %w", err)
	}
	if stored.Checksum != "" && stored.Checksum != computeStateChecksum(stored.FormatVersion, encoded.State) {
		return topology.State{}, errors.New("the stored topology fails its checksum")
	}
	if stored.FormatVersion != topology.FormatVersion {
		return topology.State{}, version.NewFormatError("the stored topology", stored.FormatVersion,
			topology.FormatVersion)
	}
	return stored.State, nil
}

func formatRevision(revision int64) string {
	return fmt.Sprintf("%019d", revision)
}

func hasValue(entries []*mvccpb.KeyValue, value []byte) bool {
	return len(entries) == 1 && bytes.Equal(entries[0].Value, value)
}

package apply

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// maxSpeculationCount bounds the sessions of large open transactions. A further one waits for its turn.
const maxSpeculationCount = 4

// errSpeculationLost stops a pipeline that has skipped changes in vain. The next one reads the transaction again.
var errSpeculationLost = errors.New("a large transaction that was written before its commit must be written again")

// speculationSet connects the speculations to the pipeline.
type speculationSet struct {
	// tableCount and requiresPglz are those of the pipeline's first tableCache.
	tableCount   int
	requiresPglz bool
	monitorPool  *pgxpool.Pool
	// committedPosition is that of the last commit.
	committedPosition host.Watched[change.Position]
	active            host.Watched[activeSpeculations]

	// matcher belongs to the pipeline's goroutine. It is set while the log repeats the changes of a speculation.
	matcher *chunkMatcher
}

type activeSpeculations struct {
	speculations []*speculation
	// exclusiveXID is the last transaction that the pipeline has begun to write exclusively.
	exclusiveXID change.XID
}

// startSpeculations must precede the first commit.
func (p *Pipeline) startSpeculations() (stop func(), err error) {
	set, onCommit := &p.speculations, p.options.OnCommit
	set.tableCount, set.requiresPglz = p.tableCache.totalCount, p.tableCache.requiresPglz
	set.committedPosition.Update(func(position *change.Position) { *position = p.options.Start.AppliedPosition })
	p.options.OnCommit = func(commit Commit) {
		set.committedPosition.Update(func(position *change.Position) { *position = commit.Row.AppliedPosition })
		if onCommit != nil {
			onCommit(commit)
		}
	}
	set.monitorPool, err = NewPool(p.options.Database, "apply locks", 1)
	return func() { set.monitorPool.Close() }, err
}

func (s *speculationSet) waitForPosition(ctx context.Context, position change.Position) error {
	_, err := s.committedPosition.WaitUntil(ctx, func(committed change.Position) bool { return committed >= position })
	return err
}

// addSpeculation waits until there are fewer than maxSpeculationCount, and no other of the same transaction.
func (s *speculationSet) addSpeculation(ctx context.Context, added *speculation) (err error) {
	xid := added.preview.GetXID()
	isFree := func(active activeSpeculations) bool {
		return len(active.speculations) < maxSpeculationCount && active.findSpeculation(xid) == nil
	}
	for isAdded := false; !isAdded && err == nil; {
		if _, err = s.active.WaitUntil(ctx, isFree); err != nil {
			break
		}
		s.active.Update(func(active *activeSpeculations) {
			if active.exclusiveXID == xid {
				err = errAdopted
			} else if isAdded = isFree(*active); isAdded {
				active.speculations = append(slices.Clip(active.speculations), added)
			}
		})
	}
	return err
}

func (s *speculationSet) removeSpeculation(removed *speculation) {
	s.active.Update(func(active *activeSpeculations) {
		active.speculations = slices.DeleteFunc(slices.Clone(active.speculations), func(other *speculation) bool { return other == removed })
	})
}

func (a activeSpeculations) findSpeculation(xid change.XID) *speculation {
	for _, candidate := range a.speculations {
		if candidate.preview.GetXID() == xid {
			return candidate
		}
	}
	return nil
}

// isSpeculated reports whether fragment may belong to a transaction that a speculation has begun.
func (s *speculationSet) isSpeculated(fragment *change.Transaction) bool {
	if s.matcher != nil || !fragment.HasMore {
		return s.matcher != nil
	}
	active, _ := s.active.Get()
	return active.findSpeculation(fragment.XID) != nil
}

// matchSpeculation removes the changes that a speculation has written from the buffered fragments. If isPending, it needs
// further fragments. Otherwise a result that is not nil has its open transaction in p.idleSessions[0].
func (p *Pipeline) matchSpeculation() (adopted *adoptedWrites, isPending bool, err error) {
	set := &p.speculations
	if set.matcher == nil {
		var found *speculation
		set.active.Update(func(active *activeSpeculations) {
			active.exclusiveXID = p.fragments[0].XID
			found = active.findSpeculation(active.exclusiveXID)
		})
		if found == nil {
			return nil, false, nil
		}
		set.matcher = &chunkMatcher{speculation: found, hasher: newChangeHasher()}
	}
	matcher := set.matcher
	for index, fragment := range p.fragments {
		if p.fragments[index], err = matcher.skipChanges(fragment); err != nil {
			matcher.preview.Abandon()
			return nil, false, fmt.Errorf("%w: transaction %d: %w", errSpeculationLost, uint32(fragment.XID), err)
		}
	}
	if !matcher.isComplete {
		return nil, true, nil
	}
	set.matcher = nil
	<-matcher.finished
	if matcher.err == nil && matcher.session != nil {
		postgres.Close(p.idleSessions[0].conn)
		p.idleSessions[0] = matcher.session
		adopted = &adoptedWrites{counts: matcher.counts, changeCount: matcher.skippedCount}
		return adopted, false, matcher.session.executeSQL(p.ctx, "SET LOCAL lock_timeout = 0")
	}
	if matcher.skippedCount > 0 {
		err = fmt.Errorf("%w: %w", errSpeculationLost, matcher.err)
	}
	return nil, false, err
}

// adoptedWrites describes what a speculation has written.
type adoptedWrites struct {
	counts      RowCounts
	changeCount int
}

// writtenChunk identifies the changes of one chunk.
type writtenChunk struct {
	changeCount int
	digest      [sha256.Size]byte
}

// chunkMatcher compares the log with the chunks of a speculation, which continues to write until the log has overtaken it.
type chunkMatcher struct {
	*speculation
	hasher                   *changeHasher
	expected                 writtenChunk
	chunkCount, skippedCount int
	// isComplete is set once every chunk has matched, and no other will be written.
	isComplete bool
}

// skipChanges returns fragment without the changes that the speculation has written.
func (m *chunkMatcher) skipChanges(fragment *change.Transaction) (*change.Transaction, error) {
	rest := *fragment
	for !m.isComplete {
		if m.hasher.changeCount == 0 && !m.startChunk() {
			break
		}
		count := min(len(rest.Changes), m.expected.changeCount-m.hasher.changeCount)
		m.hasher.addChanges(rest.Changes[:count])
		rest.Changes, rest.StartPosition = rest.Changes[count:], rest.StartPosition+change.Position(count)
		if m.hasher.changeCount < m.expected.changeCount && fragment.HasMore {
			break
		}
		if m.hasher.finishChunk() != m.expected {
			return nil, fmt.Errorf("the log differs from the prediction after change %d", m.skippedCount)
		}
		m.chunkCount, m.skippedCount = m.chunkCount+1, m.skippedCount+m.expected.changeCount
	}
	return &rest, nil
}

// startChunk adopts the speculation if it has no further chunk.
func (m *chunkMatcher) startChunk() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isComplete = m.chunkCount == len(m.chunks); m.isComplete {
		m.isAdopted = true
		m.endInput(errAdopted)
		return false
	}
	m.expected = m.chunks[m.chunkCount]
	return true
}

// hashBufferSize makes the cost of a call of the hash function negligible.
const hashBufferSize = 32 << 10

// changeHasher computes a writtenChunk from everything in a change that a write depends on.
type changeHasher struct {
	hash   hash.Hash
	buffer []byte
	// descriptions has the digest of each relation, which costs more than many rows.
	descriptions map[*change.Relation][sha256.Size]byte
	relation     *change.Relation
	description  [sha256.Size]byte // of relation
	changeCount  int
}

func newChangeHasher() *changeHasher {
	return &changeHasher{hash: sha256.New(), descriptions: map[*change.Relation][sha256.Size]byte{}}
}

func describeChunk(changes []change.Change) writtenChunk {
	hasher := newChangeHasher()
	hasher.addChanges(changes)
	return hasher.finishChunk()
}

func (h *changeHasher) addChanges(changes []change.Change) {
	for index := range changes {
		next := &changes[index]
		if next.Relation != h.relation {
			h.switchRelation(next.Relation)
		}
		h.buffer = binary.AppendUvarint(append(h.buffer, byte(next.Operation)), uint64(len(next.Old)))
		h.buffer = append(append(binary.AppendUvarint(h.buffer, uint64(len(next.New))), next.Old...), next.New...)
		if len(h.buffer) >= hashBufferSize || index == len(changes)-1 {
			h.hash.Write(h.buffer)
			h.buffer = h.buffer[:0]
		}
	}
	h.changeCount += len(changes)
}

// switchRelation adds the description of relation unless it equals the previous one, which can have another pointer.
func (h *changeHasher) switchRelation(relation *change.Relation) {
	description, isKnown := h.descriptions[relation]
	if !isKnown {
		description = sha256.Sum256(fmt.Appendf(nil, "%#v", relation))
		h.descriptions[relation] = description
	}
	if description != h.description {
		h.buffer = append(append(h.buffer, 'R'), description[:]...)
	}
	h.relation, h.description = relation, description
}

func (h *changeHasher) finishChunk() (finished writtenChunk) {
	finished.changeCount = h.changeCount
	h.hash.Sum(finished.digest[:0])
	h.hash.Reset()
	h.relation, h.description, h.changeCount = nil, [sha256.Size]byte{}, 0
	return finished
}

package capture

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/control"
)

const markerColumnCount = 3

var errMessageOrder = errors.New("pgoutput message is out of order")

// relationCache maps a table's OID to the last Relation message for it.
type relationCache map[uint32]*change.Relation

// decoder turns the messages of pgoutput protocol version 2 into committed transactions.
type decoder struct {
	// options.After is the transaction that the current reader must repeat.
	options       Options
	selectAborted func(xids []uint32) ([]uint32, error)
	onDDL         func()
	output        assembler
	relations     relationCache
	spools        spoolSet
	// decodedLSN is a location before which every commit has been decoded.
	decodedLSN change.LSN
	// recentXID is an xid8 within 2^31 of the next transaction. The slot's catalog_xmin keeps the server from assigning
	// one that is further from any transaction that the slot has yet to deliver.
	recentXID uint64

	isContinuous  bool
	inTransaction bool
	// isRepeating is set within the transactions through Options.After, which are not delivered again.
	isRepeating bool
}

func newDecoder(options Options, handler Handler) *decoder {
	return &decoder{
		options: options, onDDL: func() {}, output: assembler{handler: handler},
		relations: relationCache{}, spools: newSpoolSet(options.SpoolDirectory),
	}
}

func (d *decoder) close() { d.spools.discardAll() }

// getResumeCursor returns the last transaction that was delivered, or else Options.After.
func (d *decoder) getResumeCursor() change.Cursor { return cmp.Or(d.output.last, d.options.After) }

// restart prepares for the messages of another reader, which must repeat the transaction of getResumeCursor.
func (d *decoder) restart() {
	d.options.After, d.isContinuous, d.inTransaction = d.getResumeCursor(), false, false
	d.spools.discardAll()
	d.output.discardChanges()
}

// handleStart is called once the server has acquired the slot.
func (d *decoder) handleStart() {
	if d.options.After.XID == 0 {
		d.recordContinuity()
	}
}

func (d *decoder) recordContinuity() {
	d.isContinuous = true
	if d.options.OnContinuity != nil {
		d.options.OnContinuity()
		d.options.OnContinuity = nil
	}
}

// handleProgress is called when the server has sent every transaction that commits before lsn.
func (d *decoder) handleProgress(lsn change.LSN) error {
	if after := d.options.After; !d.isContinuous && lsn > after.CommitLSN {
		return fmt.Errorf("%w: slot %s passed %s without repeating transaction %d",
			ErrContinuity, d.options.Slot, after.CommitLSN, after.XID)
	}
	d.decodedLSN = lsn
	return nil
}

// decodeMessage retains data.
func (d *decoder) decodeMessage(data []byte) error {
	fields := fieldReader{data: data}
	kind := pglogrepl.MessageType(fields.readUint8())
	if kind == messageTypeProgress && len(data) > 0 {
		return d.handleProgress(fields.readLSN())
	}
	if d.spools.isReceiving() {
		return d.spoolMessage(kind, data)
	}
	switch kind {
	case pglogrepl.MessageTypeBegin:
		header := change.Transaction{CommitLSN: fields.readLSN(), CommitTime: fields.readTime()}
		return d.beginTransaction(header, fields.readUint32(), &fields)
	case pglogrepl.MessageTypeCommit:
		return d.commitTransaction(readCommit(&fields).EndLSN, &fields)
	case pglogrepl.MessageTypeStreamStart:
		xid, isFirstBlock := fields.readUint32(), fields.readUint8() == 1
		if fields.err != nil {
			return fields.err
		}
		return d.spools.startBlock(xid, isFirstBlock)
	case pglogrepl.MessageTypeStreamAbort:
		// The abort of a subtransaction is not always sent, so replay asks the server instead.
		if xid, subtransactionXID := fields.readUint32(), fields.readUint32(); xid == subtransactionXID {
			d.spools.discardSpool(xid)
		}
		return fields.err
	case pglogrepl.MessageTypeStreamCommit:
		return d.replayTransaction(&fields)
	default:
		return d.decodeContent(kind, &fields, d.relations)
	}
}

func readCommit(fields *fieldReader) change.Transaction {
	fields.readUint8() // unused flags
	return change.Transaction{CommitLSN: fields.readLSN(), EndLSN: fields.readLSN(), CommitTime: fields.readTime()}
}

func (d *decoder) beginTransaction(header change.Transaction, xid uint32, fields *fieldReader) error {
	if fields.err != nil {
		return fields.err
	}
	if d.inTransaction {
		return errMessageOrder
	}
	d.recentXID = uint64(change.XID(xid).Widen(d.recentXID))
	header.XID = change.NewXID(d.recentXID)
	d.inTransaction, d.isRepeating = true, !d.isContinuous
	// A temporary slot can start before Options.After.
	if after := d.options.After; d.isRepeating && header.CommitLSN >= after.CommitLSN {
		if header.GetCursor() != after {
			return fmt.Errorf("%w: slot %s sent transaction %d at %s instead of repeating transaction %d at %s",
				ErrContinuity, d.options.Slot, xid, header.CommitLSN, after.XID, after.CommitLSN)
		}
		d.recordContinuity()
	}
	d.output.header = header
	return nil
}

func (d *decoder) commitTransaction(endLSN change.LSN, fields *fieldReader) error {
	if fields.err != nil {
		return fields.err
	}
	if !d.inTransaction {
		return errMessageOrder
	}
	d.inTransaction, d.decodedLSN = false, endLSN
	return d.output.endTransaction(endLSN)
}

// spoolMessage handles a message between Stream Start and Stream Stop.
func (d *decoder) spoolMessage(kind pglogrepl.MessageType, data []byte) error {
	switch {
	case kind == pglogrepl.MessageTypeStreamStop:
		return d.spools.stopBlock()
	case kind == pglogrepl.MessageTypeOrigin:
		return nil
	case len(data) < streamedPrefixSize:
		return errTruncatedMessage
	case kind == pglogrepl.MessageTypeRelation:
		// After the commit, the server omits this message from other transactions. Recording it now
		// rather than at replay keeps it from replacing a newer one.
		if err := d.relations.recordRelation(&fieldReader{data: data[streamedPrefixSize:]}); err != nil {
			return err
		}
	}
	return d.spools.appendMessage(data)
}

func (d *decoder) replayTransaction(fields *fieldReader) error {
	xid, header := fields.readUint32(), readCommit(fields)
	endLSN := header.EndLSN
	header.EndLSN = 0
	if err := d.beginTransaction(header, xid, fields); err != nil {
		return err
	}
	defer d.spools.discardSpool(xid)
	relations := relationCache{} // A streamed transaction carries its own Relation messages.
	err := d.spools.replaySpool(xid, d.selectAborted, func(kind pglogrepl.MessageType, body []byte) error {
		return d.decodeContent(kind, &fieldReader{data: body}, relations)
	})
	if err != nil {
		return err
	}
	return d.commitTransaction(endLSN, fields)
}

// decodeContent handles a message inside a transaction.
func (d *decoder) decodeContent(kind pglogrepl.MessageType, fields *fieldReader, relations relationCache) error {
	switch kind {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		oid := fields.readUint32()
		row := change.Change{
			Operation: change.Operation(kind), Old: fields.readTuple('K', 'O'), New: fields.readTuple('N', 'N'),
		}
		if fields.err != nil {
			return fields.err
		}
		return d.addChange(row, oid, relations)
	case pglogrepl.MessageTypeTruncate:
		count, _ := fields.readUint32(), fields.readUint8()
		if fields.err != nil || uint64(len(fields.data)) != 4*uint64(count) {
			return errTruncatedMessage
		}
		for range count {
			err := d.addChange(change.Change{Operation: change.OperationTruncate}, fields.readUint32(), relations)
			if err != nil {
				return err
			}
		}
		return nil
	case pglogrepl.MessageTypeRelation:
		return relations.recordRelation(fields)
	case pglogrepl.MessageTypeType, pglogrepl.MessageTypeOrigin:
		return nil
	default:
		return fmt.Errorf("unknown pgoutput message type %q", byte(kind))
	}
}

func (c relationCache) recordRelation(fields *fieldReader) error {
	relation := fields.readRelation()
	// The server repeats the message after each VACUUM; keeping the pointer preserves consumers' caches.
	if previous := c[relation.OID]; fields.err == nil && (previous == nil || !previous.Equal(relation)) {
		c[relation.OID] = relation
	}
	return fields.err
}

func (d *decoder) addChange(row change.Change, oid uint32, relations relationCache) error {
	row.Relation = relations[oid]
	switch {
	case !d.inTransaction:
		return errMessageOrder
	case row.Relation == nil:
		return fmt.Errorf("pgoutput sent a change of relation %d before its description", oid)
	case d.isRepeating:
		return nil
	}
	if err := row.Validate(); err != nil {
		return err
	}
	if row.Relation.Name != control.MarkerTable {
		return d.output.addChange(row)
	}
	if row.Operation != change.OperationInsert {
		return nil
	}
	values := row.New.AppendValues(nil)
	if len(values) != markerColumnCount {
		return fmt.Errorf("a row of %s has %d columns; expected %d",
			control.MarkerTable, len(values), markerColumnCount)
	}
	marker := &change.Marker{
		Token: string(values[0].Data), Kind: change.MarkerKind(values[1].Data),
		Payload: append([]byte(nil), values[2].Data...),
	}
	if marker.Kind == change.MarkerDDL {
		d.onDDL()
	}
	return d.output.addChange(change.Change{Operation: change.OperationMarker, Marker: marker})
}

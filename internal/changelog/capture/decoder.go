package capture

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	markerColumnCount = 3
	// A message of a streamed transaction starts with its type and the XID of its subtransaction.
	streamedPrefixSize = 5
)

var errMessageOrder = errors.New("pgoutput message is out of order")

// relationCache maps a table's OID to the last Relation message for it.
type relationCache map[uint32]*change.Relation

// decoder turns the messages of pgoutput protocol version 2 into committed transactions.
type decoder struct {
	// options.After is the transaction that the current reader must repeat.
	options   Options
	onDDL     func()
	output    assembler
	relations relationCache
	spools    spoolSet
	// decodedLSN is a location before which every commit has been decoded.
	decodedLSN change.LSN
	// recentXID is an xid8 within 2^31 of the next transaction. The slot's catalog_xmin keeps the server from assigning
	// one that is further from any transaction that the slot has yet to deliver.
	recentXID uint64

	// streamedXID is the transaction or subtransaction of the current message, within a stream block.
	streamedXID uint32

	isContinuous  bool
	inTransaction bool
	// isRepeating is set within the transactions through Options.After, which are not delivered again.
	isRepeating bool
}

func newDecoder(options Options, handler Handler) *decoder {
	d := &decoder{
		options: options, onDDL: func() {}, output: assembler{handler: handler},
		relations: relationCache{},
		spools:    spoolSet{directory: options.SpoolDirectory, spools: map[uint32]*spool{}},
	}
	d.spools.largeSize = largeTransactionSize * options.getSizeFactor()
	d.spools.mayPreview = func() bool { return d.isContinuous }
	return d
}

func (d *decoder) close() {
	_ = d.spools.removeAll() // The owner of the Stream ends the remaining previews.
}

// getResumeCursor returns the last transaction that was delivered, or else Options.After.
func (d *decoder) getResumeCursor() change.Cursor { return cmp.Or(d.output.last, d.options.After) }

// restart prepares for the messages of another reader, which must repeat the transaction of getResumeCursor.
func (d *decoder) restart() error {
	d.options.After, d.isContinuous, d.inTransaction = d.getResumeCursor(), false, false
	d.output.discardChanges()
	return d.spools.removeAll()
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
	if d.spools.current != nil {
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
		return d.spools.startBlock(change.NewXID(uint64(change.XID(xid).Widen(d.recentXID))), isFirstBlock)
	case pglogrepl.MessageTypeStreamAbort:
		return d.abortTransaction(&fields)
	case pglogrepl.MessageTypeStreamCommit:
		return d.replayTransaction(&fields)
	case pglogrepl.MessageTypeRelation:
		_, err := d.relations.recordRelation(&fields)
		return err
	default:
		return d.decodeContent(kind, &fields)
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
	}
	fields := fieldReader{data: data[1:]}
	if d.streamedXID = fields.readUint32(); kind != pglogrepl.MessageTypeRelation {
		return d.decodeContent(kind, &fields)
	}
	// After the commit, the server omits this message from other transactions.
	return d.spoolRelation(&fields)
}

func (d *decoder) spoolRelation(fields *fieldReader) error {
	relation, err := d.relations.recordRelation(fields)
	d.spools.current.relations[relation.OID] = relation
	return err
}

func (d *decoder) abortTransaction(fields *fieldReader) error {
	xid, subtransactionXID := fields.readUint32(), fields.readUint32()
	switch aborted := d.spools.spools[xid]; {
	case fields.err != nil || aborted == nil:
		return fields.err
	case xid == subtransactionXID:
		return d.spools.removeSpool(xid, false)
	default:
		return aborted.abortSubtransaction(subtransactionXID)
	}
}

func (d *decoder) replayTransaction(fields *fieldReader) error {
	xid, header := fields.readUint32(), readCommit(fields)
	endLSN := header.EndLSN
	header.EndLSN = 0
	if err := d.beginTransaction(header, xid, fields); err != nil {
		return err
	}
	replayed := d.spools.spools[xid]
	if replayed == nil {
		return errMessageOrder
	}
	if !d.isRepeating {
		if err := replayed.replayChanges(&d.output); err != nil {
			return err
		}
	}
	if err := d.commitTransaction(endLSN, fields); err != nil {
		return err
	}
	return d.spools.removeSpool(xid, !d.isRepeating)
}

// decodeContent handles a message inside a transaction.
func (d *decoder) decodeContent(kind pglogrepl.MessageType, fields *fieldReader) error {
	switch kind {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		oid := fields.readUint32()
		row := change.Change{
			Operation: change.Operation(kind), Old: fields.readTuple('K', 'O'), New: fields.readTuple('N', 'N'),
		}
		if fields.err != nil {
			return fields.err
		}
		return d.addChange(row, oid)
	case pglogrepl.MessageTypeTruncate:
		count, _ := fields.readUint32(), fields.readUint8()
		if fields.err != nil || uint64(len(fields.data)) != 4*uint64(count) {
			return errTruncatedMessage
		}
		for range count {
			err := d.addChange(change.Change{Operation: change.OperationTruncate}, fields.readUint32())
			if err != nil {
				return err
			}
		}
		return nil
	case pglogrepl.MessageTypeType, pglogrepl.MessageTypeOrigin:
		return nil
	default:
		return fmt.Errorf("unknown pgoutput message type %q", byte(kind))
	}
}

func (c relationCache) recordRelation(fields *fieldReader) (*change.Relation, error) {
	relation := fields.readRelation()
	// The server repeats the message after each VACUUM; keeping the pointer preserves consumers' caches.
	if previous := c[relation.OID]; previous != nil && previous.Equal(relation) {
		relation = previous
	} else if fields.err == nil {
		c[relation.OID] = relation
	}
	return relation, fields.err
}

func (d *decoder) addChange(row change.Change, oid uint32) error {
	if streamed := d.spools.current; streamed != nil {
		isDelivered, err := d.completeChange(&row, oid, streamed.relations)
		if err != nil {
			streamed.invalidChanges[d.streamedXID] = err
		}
		if !isDelivered {
			return nil
		}
		return streamed.addChange(d.streamedXID, row)
	}
	switch {
	case !d.inTransaction:
		return errMessageOrder
	case d.isRepeating:
		return nil
	}
	if isDelivered, err := d.completeChange(&row, oid, d.relations); !isDelivered {
		return err
	}
	return d.output.addChange(row)
}

// completeChange sets the Relation of row, or replaces it with its marker.
func (d *decoder) completeChange(row *change.Change, oid uint32, relations relationCache) (isDelivered bool, err error) {
	if row.Relation = relations[oid]; row.Relation == nil {
		return false, fmt.Errorf("pgoutput sent a change of relation %d before its description", oid)
	}
	if err := row.Validate(); err != nil || row.Relation.Name != control.MarkerTable {
		return err == nil, err
	}
	if row.Operation != change.OperationInsert {
		return false, nil
	}
	values := row.New.AppendValues(nil)
	if len(values) != markerColumnCount {
		return false, fmt.Errorf("a row of %s has %d columns; expected %d",
			control.MarkerTable, len(values), markerColumnCount)
	}
	marker := &change.Marker{
		Token: string(values[0].Data), Kind: change.MarkerKind(values[1].Data),
		Payload: append([]byte(nil), values[2].Data...),
	}
	if marker.Kind == change.MarkerDDL {
		d.onDDL()
	}
	*row = change.Change{Operation: change.OperationMarker, Marker: marker}
	return true, nil
}

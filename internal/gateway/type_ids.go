package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

var errTypeIDsChanged = protocol.NewFatalError(pgerrcode.AdminShutdown,
	"terminating connection because the primary changed and this session has read object IDs of user-defined types "+
		"from the previous one; reconnect")

var errSourceTypesUnknown = errors.New("the types of the previous primary are unknown")

// typeView keeps the IDs of user-defined types that a client has learned. Drivers cache them for the life of a
// connection, so after a cutover the gateway translates them in descriptions, statements and binary results.
// PostgreSQL ignores them inside binary parameters.
type typeView struct {
	// route served the session's latest transaction.
	route *route
	// hasLearnedIDs is set once the client has read pg_type, or used such an ID for a parameter.
	hasLearnedIDs bool
	// hasResultIDs is set once a result had a column of such a type, and hasStaleResultIDs by a later move that
	// translates nothing. Drivers such as JDBC look those IDs up only when they need them.
	hasResultIDs, hasStaleResultIDs bool
	// client and server are the types as the client knows them and as route has them, after the first move that
	// followed.
	client, server *upstream.Types
	isTranslating  bool
	// hasNewIDs is set once the client has seen an ID that client does not describe.
	hasNewIDs bool
	// columnTypes holds the server's ID for each binary column of the current result that may contain IDs, and
	// otherwise 0. It is nil if there is no such column.
	columnTypes []uint32
	// isCopyBinary describes the latest COPY TO STDOUT.
	isCopyBinary bool
	// row holds the frames of an incomplete DataRow or CopyData message.
	row []byte
}

// readTypePair returns the types of both routes. The source may be unreachable by now.
func readTypePair(ctx context.Context, source, target *route) (sourceTypes, targetTypes *upstream.Types, err error) {
	notBefore := *target.catalogTime.Load()
	if sourceTypes, err = source.copy.ReadTypes(ctx, notBefore); sourceTypes == nil {
		return nil, nil, errors.Join(errSourceTypesUnknown, err)
	}
	targetTypes, err = target.copy.ReadTypes(ctx, notBefore)
	return sourceTypes, targetTypes, err
}

// translateTypeIDs replaces an unknown ID with 0, which makes the server infer the type.
func translateTypeIDs(ctx context.Context, ids []uint32, source, target *route) ([]uint32, error) {
	if !slices.ContainsFunc(ids, protocol.IsUserType) {
		return ids, nil
	}
	sourceTypes, targetTypes, err := readTypePair(ctx, source, target)
	if err != nil {
		return nil, err
	}
	translated := slices.Clone(ids)
	for index, id := range ids {
		if targetID, isKnown := sourceTypes.TranslateID(id, targetTypes); isKnown {
			translated[index] = targetID
		} else if protocol.IsUserType(id) {
			translated[index] = 0
		}
	}
	return translated, nil
}

// updateTypeView precedes the session's first use of target.
func (s *session) updateTypeView(target *route) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := &s.types
	if source := view.route; source != target && view.hasLearnedIDs {
		if view.hasNewIDs {
			return errTypeIDsChanged
		}
		var sourceTypes, targetTypes *upstream.Types
		s.socket.Detach()
		if err := s.runUnlocked(func() (err error) {
			sourceTypes, targetTypes, err = readTypePair(s.ctx, source, target)
			return err
		}); errors.Is(err, errSourceTypesUnknown) {
			// No cutover has read them, so that site is lost.
			return errTypeIDsChanged
		} else if err != nil {
			return err
		}
		view.server = targetTypes
		if view.client == nil {
			view.client = sourceTypes
		}
		view.isTranslating, view.columnTypes = !view.client.HasSameIDs(view.server), nil
		translateParameterTypes(&s.machine.Statements, sourceTypes, targetTypes)
	} else if source.copy != target.copy {
		translateParameterTypes(&s.machine.Statements, nil, nil)
		view.hasStaleResultIDs = view.hasResultIDs
	}
	view.route = target
	return nil
}

func (v *typeView) recordResultTypes(description *pgproto3.RowDescription) {
	for _, field := range description.Fields {
		v.hasResultIDs = v.hasResultIDs || protocol.IsUserType(field.DataTypeOID)
	}
}

// recordCatalogRead fails if the result would contradict the IDs that the client already knows.
func (v *typeView) recordCatalogRead() error {
	if v.isTranslating || v.hasStaleResultIDs {
		return errTypeIDsChanged
	}
	v.hasLearnedIDs, v.client = true, nil
	return nil
}

// translateDefinition returns the body of a Parse message after the name, with the server's type IDs.
func (v *typeView) translateDefinition(definition string) string {
	var translated []byte
	start := strings.IndexByte(definition, 0) + 1 + typeCountSize
	for offset := start; offset+typeIDSize <= len(definition); offset += typeIDSize {
		id := binary.BigEndian.Uint32([]byte(definition[offset : offset+typeIDSize]))
		v.hasLearnedIDs = v.hasLearnedIDs || protocol.IsUserType(id)
		if v.client == nil || !protocol.IsUserType(id) {
			continue
		}
		if translated == nil {
			translated = []byte(definition)
		}
		id, _ = v.client.TranslateID(id, v.server)
		binary.BigEndian.PutUint32(translated[offset:], id)
	}
	if translated == nil {
		return definition
	}
	return string(translated)
}

// translateDescription rewrites a RowDescription or ParameterDescription for the client, and notes the result's
// columns.
func (v *typeView) translateDescription(frame *wire.Frame, isInjected bool) (err error) {
	var rows pgproto3.RowDescription
	var parameters pgproto3.ParameterDescription
	var description pgproto3.Message = &rows
	if frame.Type == wire.ParameterDescription {
		description = &parameters
	} else {
		v.columnTypes = nil
		if v.client == nil || frame.Type == wire.NoData {
			return nil
		}
	}
	if err := description.Decode(frame.Body()); err != nil {
		return err
	}
	if v.client == nil {
		v.hasLearnedIDs = v.hasLearnedIDs || !isInjected && slices.ContainsFunc(parameters.ParameterOIDs, protocol.IsUserType)
		return nil
	}
	var ids []*uint32
	for index := range rows.Fields {
		v.recordColumn(rows.Fields, index)
		ids = append(ids, &rows.Fields[index].DataTypeOID)
	}
	for index := range parameters.ParameterOIDs {
		ids = append(ids, &parameters.ParameterOIDs[index])
	}
	for _, id := range ids {
		translated, isKnown := v.server.TranslateID(*id, v.client)
		if isNew := !isKnown && protocol.IsUserType(*id) && !isInjected; isNew && v.client.GetType(*id).Name != "" {
			return newLateError(errTypeIDsChanged)
		} else if isNew && v.isTranslating {
			v.hasNewIDs = true
		}
		*id = translated
	}
	if frame.Type == wire.RowDescription {
		frame.Bytes = wire.AppendMessages(nil, description)
	}
	// pgproto3 cannot encode more than maxParameterCount IDs.
	for index, id := range parameters.ParameterOIDs {
		binary.BigEndian.PutUint32(frame.Body()[typeCountSize+index*typeIDSize:], id)
	}
	return nil
}

func (v *typeView) recordColumn(fields []pgproto3.FieldDescription, index int) {
	id := fields[index].DataTypeOID
	if fields[index].Format == pgproto3.BinaryFormat &&
		(protocol.IsUserType(id) || id == pgtype.RecordOID || id == pgtype.RecordArrayOID) {
		if v.columnTypes == nil {
			v.columnTypes = make([]uint32, len(fields))
		}
		v.columnTypes[index] = id
	}
}

package walscan

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	component = "wal scan"
	serverSQL = `
		SELECT current_setting('server_version_num'), current_setting('wal_block_size'),
			(SELECT setting FROM pg_settings WHERE name = 'wal_segment_size'),
			(SELECT oid FROM pg_database WHERE datname = current_database()), pg_snapshot_xmax(pg_current_snapshot()),
			(current_setting('server_encoding') IN ('UTF8', 'SQL_ASCII'))::int`
)

// Server reads the WAL of the PostgreSQL server that was the copy's primary at the call of Open.
type Server struct {
	config *pgconn.Config
	// connection, unless it is nil, serves every read.
	connection *pgconn.PgConn
	// timelines lists the history of the server, oldest first. The last one is current.
	timelines                                   []timeline
	version, pageSize, segmentSize, databaseOID uint64
	// recentXID supplies the high bits of a transaction ID. isUTF8 is 0 or 1.
	recentXID, isUTF8 uint64
}

type timeline struct {
	id int32
	// end is where the next timeline begins, or the flushed end of the WAL.
	end change.LSN
}

// Open reads the history of the server. It needs only the REPLICATION attribute.
func Open(ctx context.Context, database postgres.Database) (*Server, error) {
	server, err := openConnected(ctx, database)
	if err == nil {
		server.disconnect()
	}
	return server, err
}

func (s *Server) disconnect() {
	if s.connection != nil {
		postgres.Close(s.connection)
		s.connection = nil
	}
}

// refreshEnd needs the connection of openConnected, or else opens one.
func (s *Server) refreshEnd(ctx context.Context) (err error) {
	if s.connection == nil {
		if s.connection, err = s.connect(ctx); err != nil {
			return err
		}
	}
	s.timelines, err = readTimelines(ctx, s.connection)
	return err
}

func (s *Server) connect(ctx context.Context) (*pgconn.PgConn, error) {
	return pgconn.ConnectConfig(ctx, s.config)
}

// openConnected is Open for a Server that keeps its connection until disconnect.
func openConnected(ctx context.Context, database postgres.Database) (_ *Server, err error) {
	config, err := postgres.ParseConfig(database, component)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["replication"], config.RuntimeParams["wal_sender_timeout"] = "database", "0"
	server := &Server{config: &config.Config}
	defer func() {
		if err != nil {
			server.disconnect()
		}
	}()
	if err := server.refreshEnd(ctx); err != nil {
		return nil, err
	}
	results, err := server.connection.Exec(ctx, serverSQL).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("read the WAL settings: %w", err)
	}
	for index, setting := range []*uint64{
		&server.version, &server.pageSize, &server.segmentSize, &server.databaseOID, &server.recentXID, &server.isUTF8,
	} {
		if *setting, err = strconv.ParseUint(string(results[0].Rows[0][index]), 10, 64); err != nil {
			return nil, fmt.Errorf("read the WAL settings: %w", err)
		}
	}
	return server, nil
}

func readTimelines(ctx context.Context, connection *pgconn.PgConn) ([]timeline, error) {
	system, err := pglogrepl.IdentifySystem(ctx, connection)
	if err != nil {
		return nil, fmt.Errorf("identify the server: %w", err)
	}
	var timelines []timeline
	if system.Timeline > 1 {
		history, err := pglogrepl.TimelineHistory(ctx, connection, system.Timeline)
		if err != nil {
			return nil, classifyError(fmt.Errorf("read the history of timeline %d: %w", system.Timeline, err))
		}
		for line := range strings.Lines(string(history.Content)) {
			var id int32
			var high, low uint64
			if _, err := fmt.Sscanf(line, "%d %X/%X", &id, &high, &low); err == nil {
				timelines = append(timelines, timeline{id, change.LSN(high<<32 | low)})
			}
		}
	}
	return append(timelines, timeline{system.Timeline, system.XLogPos}), nil
}

// GetEnd returns the end of the flushed WAL at the call of Open.
func (s *Server) GetEnd() change.LSN { return s.timelines[len(s.timelines)-1].end }

func (s *Server) getTimeline() int32 { return s.timelines[len(s.timelines)-1].id }

func (s *Server) widenXID(xid uint32) uint64 {
	return uint64(int64(s.recentXID) + int64(int32(xid-uint32(s.recentXID))))
}

// GetSegmentSize returns wal_segment_size in bytes.
func (s *Server) GetSegmentSize() change.LSN { return change.LSN(s.segmentSize) }

// HasInherited reports whether the server left the given timeline only after lsn.
func (s *Server) HasInherited(timelineID int32, lsn change.LSN) bool {
	return lsn < s.GetSwitchLSN(timelineID)
}

// GetSwitchLSN returns where the server left the given timeline, or 0 if that is not one of its earlier ones.
func (s *Server) GetSwitchLSN(timelineID int32) change.LSN {
	for _, earlier := range s.timelines[:len(s.timelines)-1] {
		if earlier.id == timelineID {
			return earlier.end
		}
	}
	return 0
}

// FindOldestSegment returns the start of the oldest segment that the server still has, or of the segment of lowerBound
// if that is later.
func (s *Server) FindOldestSegment(ctx context.Context, lowerBound change.LSN) (change.LSN, error) {
	size := s.GetSegmentSize()
	low, high := lowerBound/size, (s.GetEnd()-1)/size
	// The server usually has the lower bound.
	for middle := low; low < high; middle = (low + high) / 2 {
		switch err := s.readBytes(ctx, middle*size, middle*size+1, func([]byte) error { return nil }); {
		case err == nil:
			high = middle
		case errors.Is(err, ErrUnavailable):
			low = middle + 1
		default:
			return 0, err
		}
	}
	return high * size, nil
}

// readBytes passes the WAL in [start, end) to handle, in order.
func (s *Server) readBytes(ctx context.Context, start, end change.LSN, handle func([]byte) error) error {
	if end > s.GetEnd() {
		return fmt.Errorf("%w: it ends at %s, before %s", ErrUnavailable, s.GetEnd(), end)
	}
	for _, part := range s.timelines {
		if partEnd := min(end, part.end); start < partEnd {
			if err := s.readTimeline(ctx, part.id, start, partEnd, handle); err != nil {
				return classifyError(err)
			}
			start = partEnd
		}
	}
	return nil
}

// readTimeline reports no flush position, so the server never counts the connection as a synchronous standby.
func (s *Server) readTimeline(ctx context.Context, id int32, start, end change.LSN, handle func([]byte) error) error {
	if s.connection != nil {
		err := streamWAL(ctx, s.connection, id, start, end, handle)
		if err == nil {
			err = endStream(ctx, s.connection)
		}
		if err != nil {
			s.disconnect()
		}
		return err
	}
	connection, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	return streamWAL(ctx, connection, id, start, end, handle)
}

func streamWAL(
	ctx context.Context, connection *pgconn.PgConn, timelineID int32, start, end change.LSN, handle func([]byte) error,
) error {
	connection.Frontend().SendQuery(&pgproto3.Query{
		String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", start, timelineID),
	})
	err := connection.Frontend().Flush()
	for err == nil && start < end {
		var data []byte
		if data, err = receiveWAL(ctx, connection, start); err == nil {
			data = data[:min(change.LSN(len(data)), end-start)]
			start += change.LSN(len(data))
			err = handle(data)
		}
	}
	return err
}

// receiveWAL returns the WAL in the next message, which must begin at expectedLSN, or nothing for another message.
func receiveWAL(ctx context.Context, connection *pgconn.PgConn, expectedLSN change.LSN) ([]byte, error) {
	message, err := connection.ReceiveMessage(ctx)
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		return nil, pgconn.ErrorResponseToPgError(message)
	case *pgproto3.CopyDone, *pgproto3.ReadyForQuery:
		return nil, fmt.Errorf("the server ended the WAL stream at %s", expectedLSN)
	case *pgproto3.CopyData:
		if len(message.Data) == 0 || message.Data[0] != pglogrepl.XLogDataByteID {
			return nil, nil
		}
		received, err := pglogrepl.ParseXLogData(message.Data[1:])
		if err == nil && received.WALStart != expectedLSN {
			err = fmt.Errorf("%w: received %s, expected %s", ErrUnavailable, received.WALStart, expectedLSN)
		}
		return received.WALData, err
	}
	return nil, err
}

// classifyError marks the refusals of the server that a later attempt would meet again.
func classifyError(err error) error {
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	code := postgres.GetSQLState(err)
	if isConnectError || code == "" || pgerrcode.IsOperatorIntervention(code) ||
		pgerrcode.IsInsufficientResources(code) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

package gateway

import (
	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
)

var (
	errCanceled     = protocol.NewStatementError(pgerrcode.QueryCanceled, "canceling statement due to user request")
	errShuttingDown = protocol.NewFatalError(pgerrcode.AdminShutdown,
		"terminating connection because the lagproof gateway is shutting down")
	errServerLost = protocol.NewFatalError(pgerrcode.ConnectionFailure,
		"the lagproof gateway lost this session's server connection; an open transaction may or may not have committed")
	errCommitUnconfirmed = protocol.NewFatalError(pgerrcode.TransactionResolutionUnknown,
		"the synchronous standby has not confirmed a commit; "+
			"what this transaction wrote or read may not survive a failover")
	errReadOnlyDisabled = protocol.NewFatalError(pgerrcode.ReadOnlySQLTransaction,
		"terminating connection because a function turned default_transaction_read_only off on a read endpoint")
	errInternal = protocol.NewFatalError(pgerrcode.InternalError,
		"terminating connection because of an internal error of the lagproof gateway; see its log")
	errQueueTimeout = protocol.NewStatementError(pgerrcode.CannotConnectNow,
		"no server connection became available within gateway.queue_timeout; the statement was not executed")
)

package verify

import (
	"errors"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// primaryRowReader serves ledger.Comparison.FindPrimaryRow. It is not safe for concurrent use.
type primaryRowReader struct {
	index    localize.Index
	position change.Position
	// view is opened by the first call.
	view   *digestindex.View
	tables map[change.TableName]*digestindex.TableView
}

func (r *primaryRowReader) findRow(row ledger.DivergedRow) (found ledger.PrimaryRow, err error) {
	if r.view == nil {
		if r.view, err = r.index.OpenView(r.position); err != nil {
			return found, err
		}
		r.tables = map[change.TableName]*digestindex.TableView{}
	}
	name := r.view.FindCurrentName(row.Table)
	if r.tables[name] == nil {
		if r.tables[name], err = r.view.OpenTable(name); errors.Is(err, digestindex.ErrTableUnavailable) {
			return found, nil
		} else if err != nil {
			return found, err
		}
	}
	// A table whose key has changed cannot encode the key.
	if entries, err := r.tables[name].GetEntries([]change.Tuple{row.Key}); err == nil {
		sum := hashtree.Sum{Low: entries[0].Sum.Low, Count: entries[0].Sum.Count}
		found = ledger.PrimaryRow{
			IsFromStorage: entries[0].Origin != digestindex.OriginWAL, Sum: sum, IsRenamed: name != row.Table,
		}
	}
	return found, nil
}

func (r *primaryRowReader) close() {
	if r.view != nil {
		r.view.Close()
	}
}

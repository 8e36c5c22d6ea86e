package repair

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	auditOutboxVersion = 1
	// Repairs within auditDelay share an audit entry, and at most one entry is written in auditInterval,
	// so that a continuous fault cannot fill the coordinator.
	auditDelay    = 2 * time.Second
	auditInterval = time.Minute
)

// auditOutbox keeps repairs on disk until the coordinator has their audit entries, so that they are
// audited through a crash, and need no quorum.
type auditOutbox struct {
	env  *host.Environment
	path string

	mutex   sync.Mutex
	repairs []*auditedRepair
	// changed has an element if a repair was added since the last flush began.
	changed chan struct{}
}

type auditedRepair struct {
	Entry     audit.Entry `json:"Entry"`
	DonorSite string      `json:"DonorSite"`
	Tables    []string    `json:"Tables"`
	RowCount  int64       `json:"RowCount"`
	// IsSealed is true once the coordinator may have the entry, which then no longer changes.
	IsSealed bool `json:"IsSealed"`
}

func openAuditOutbox(env *host.Environment) (*auditOutbox, error) {
	outbox := &auditOutbox{
		env: env, path: filepath.Join(env.Node.DataDirectory, component, "audit.json"), changed: make(chan struct{}, 1),
	}
	_, err := statefile.Load(outbox.path, auditOutboxVersion, &outbox.repairs)
	if errors.Is(err, statefile.ErrCorrupt) {
		env.Logger.Error("unwritten audit entries are lost", "error", err)
		err = nil
	}
	if len(outbox.repairs) > 0 {
		outbox.changed <- struct{}{}
	}
	return outbox, err
}

// addRows durably records that rowCount more rows of the tables of parts are about to be written at site.
func (o *auditOutbox) addRows(actor, site, donorSite string, parts batch, rowCount int64) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index := slices.IndexFunc(o.repairs, func(open *auditedRepair) bool {
		return !open.IsSealed && open.Entry.Actor == actor && open.Entry.Site == site && open.DonorSite == donorSite
	})
	if index < 0 {
		entry := audit.FillDefaults(audit.Entry{Action: "repair", Actor: actor, Shard: o.env.Node.Shard, Site: site})
		index, o.repairs = len(o.repairs), append(o.repairs, &auditedRepair{Entry: entry, DonorSite: donorSite})
	}
	open := o.repairs[index]
	open.RowCount += rowCount
	for _, part := range parts {
		if name := part.Table.String(); !slices.Contains(open.Tables, name) {
			open.Tables = append(open.Tables, name)
		}
	}
	if len(o.changed) == 0 {
		o.changed <- struct{}{}
	}
	return statefile.Save(o.path, auditOutboxVersion, o.repairs)
}

// flushPeriodically waits for a repair, and writes it with those that follow it closely.
func (o *auditOutbox) flushPeriodically(ctx context.Context) error {
	select {
	case <-o.changed:
	case <-ctx.Done():
	}
	for host.Sleep(ctx, auditDelay) == nil && o.flushEntries(ctx) != nil {
		o.env.Logger.Debug("audit entries are waiting for the coordinator")
	}
	return host.Sleep(ctx, auditInterval)
}

func (o *auditOutbox) flushEntries(ctx context.Context) error {
	var sealed []*auditedRepair
	err := o.updateRepairs(func() {
		for _, open := range o.repairs {
			open.IsSealed, sealed = true, append(sealed, open)
		}
	})
	for index := 0; index < len(sealed) && err == nil; index++ {
		entry := sealed[index].Entry
		entry.Details = map[string]string{
			"donor": sealed[index].DonorSite, "rows": strconv.FormatInt(sealed[index].RowCount, 10),
			"tables": strings.Join(sealed[index].Tables, ","),
		}
		err = audit.Append(ctx, o.env.Topology, entry)
	}
	if err != nil {
		return err
	}
	return o.updateRepairs(func() {
		o.repairs = slices.DeleteFunc(o.repairs, func(written *auditedRepair) bool {
			return slices.Contains(sealed, written)
		})
	})
}

func (o *auditOutbox) updateRepairs(modify func()) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	modify()
	return statefile.Save(o.path, auditOutboxVersion, o.repairs)
}

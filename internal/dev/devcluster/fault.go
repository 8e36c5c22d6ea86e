package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/faultproxy"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// Values of Fault.Direction.
const (
	directionIn   = "in"
	directionOut  = "out"
	directionBoth = "both"
)

// faultOperands gives the operands of each kind of fault.
var faultOperands = map[string]string{
	"partition": "SITE", "stall": "SITE", "delay": "SITE DURATION", "bandwidth": "SITE BYTES_PER_SECOND", "heal": "",
	"kill": "NODE", "pause": "NODE", "resume": "NODE", "wipe": "NODE", "start": "NODE", "failover": "NODE",
	"snapshot": "NODE", "rewind": "NODE", "fill": "NODE", "recreate": "NODE", "reload": "NODE", "restart": "NODE",
	"restore-dump": "NODE SITE", "restore-backup": "NODE SITE", "restore-standby": "NODE SITE",
	"follow": "NODE SITE",
}

// Fault holds the arguments of `lagproof dev fault`.
type Fault struct {
	Kind     string   `json:"Kind"`
	Operands []string `json:"Operands"`
	// Direction limits a link fault to the traffic into ("in") or out of ("out") the site. The default is
	// "both", except that a delay applies to "in", so that the round trip grows by the stated duration.
	Direction string `json:"Direction"`
	// Peer limits a link fault to the link with one other site.
	Peer string `json:"Peer"`
	// Only limits a node fault to the node's "process" or its "database".
	Only string `json:"Only"`
	// Binary is the absolute path of the executable that a node runs from its restart on. The default is its current
	// one.
	Binary string `json:"binary"`
}

func (f Fault) validate() error {
	operands, isKnown := faultOperands[f.Kind]
	switch {
	case !isKnown:
		return fmt.Errorf("unknown fault %q; expected one of %s",
			f.Kind, strings.Join(slices.Sorted(maps.Keys(faultOperands)), ", "))
	case len(f.Operands) != len(strings.Fields(operands)):
		return fmt.Errorf("expected %q, found operands %q", strings.TrimSpace(f.Kind+" "+operands), f.Operands)
	case !slices.Contains([]string{"", directionIn, directionOut, directionBoth}, f.Direction):
		return fmt.Errorf("--direction is %q; expected in, out or both", f.Direction)
	case !slices.Contains([]string{"", onlyProcess, onlyDatabase}, f.Only):
		return fmt.Errorf("--only is %q; expected process or database", f.Only)
	case f.Only != "" && operands != "NODE", f.Direction+f.Peer != "" && !strings.HasPrefix(operands, "SITE"):
		return fmt.Errorf("--only applies to a NODE, and --direction and --peer to a SITE; fault %s takes %q",
			f.Kind, operands)
	case f.Binary != "" && f.Kind != "restart":
		return fmt.Errorf("--binary applies to the fault restart, not to %s", f.Kind)
	case f.Peer != "":
		return checkSite(f.Peer)
	}
	return nil
}

func (c *cluster) injectFault(ctx context.Context, fault Fault) (rpc.Empty, error) {
	err := fault.validate()
	switch {
	case err != nil:
	case faultOperands[fault.Kind] == "NODE":
		return rpc.Empty{}, c.injectNodeFault(ctx, fault)
	case faultOperands[fault.Kind] == "NODE SITE":
		return rpc.Empty{}, c.seedDatabase(ctx, fault)
	case fault.Kind == "heal":
		for _, link := range c.network {
			link.Update(func(conditions *faultproxy.Conditions) { *conditions = faultproxy.Conditions{} })
		}
	default:
		err = c.network.injectFault(fault)
	}
	if err != nil {
		return rpc.Empty{}, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	return rpc.Empty{}, nil
}

func (n network) injectFault(fault Fault) error {
	site := fault.Operands[0]
	modify, err := parseLinkChange(fault)
	if err = cmp.Or(checkSite(site), err); err != nil {
		return err
	}
	if fault.Kind == "delay" {
		fault.Direction = cmp.Or(fault.Direction, directionIn)
	}
	for _, peer := range Sites {
		if peer == site || peer != cmp.Or(fault.Peer, peer) {
			continue
		}
		if fault.Direction != directionOut {
			n[linkKey{peer, site}].Update(modify)
		}
		if fault.Direction != directionIn {
			n[linkKey{site, peer}].Update(modify)
		}
	}
	return nil
}

func parseLinkChange(fault Fault) (func(*faultproxy.Conditions), error) {
	switch fault.Kind {
	case "partition":
		return func(conditions *faultproxy.Conditions) { conditions.IsCut = true }, nil
	case "stall":
		return func(conditions *faultproxy.Conditions) { conditions.IsStalled = true }, nil
	case "delay":
		delay, err := time.ParseDuration(fault.Operands[1])
		if err != nil || delay < 0 {
			return nil, fmt.Errorf("the delay is %q; expected a duration such as 80ms or 30s", fault.Operands[1])
		}
		return func(conditions *faultproxy.Conditions) { conditions.Delay = delay }, nil
	default:
		var size config.ByteSize
		err := size.UnmarshalText([]byte(fault.Operands[1]))
		return func(conditions *faultproxy.Conditions) { conditions.BytesPerSecond = int64(size) }, err
	}
}

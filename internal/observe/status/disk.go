package status

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
)

// A node of a primary site needs space for the larger of minFreeBytes and the log of minFreeSeconds, but for no more
// than log.max_size.
const (
	minFreeBytes   = 128 << 20
	minFreeSeconds = 60
)

// checkDisk refuses a cutover to the site of an agent or log store whose data directory could not take the log.
func (s *summarizer) checkDisk(node Node) {
	configured, _ := s.config.FindNode(node.Name)
	if node.FreeBytes == nil || !configured.HasRole(config.RoleAgent) && !configured.HasRole(config.RoleLogStore) {
		return
	}
	var logBytesPerSecond float64
	if log := s.findLogStatus(node.Shard); log.RetentionSecondsLeft > 0 && configured.HasRole(config.RoleLogStore) {
		logBytesPerSecond = float64(log.MaxSizeBytes-log.SizeBytes) / log.RetentionSecondsLeft
	}
	requiredBytes := uint64(min(max(minFreeBytes, minFreeSeconds*logBytesPerSecond), float64(s.config.Log.GetMinSizeLimit())))
	if *node.FreeBytes >= requiredBytes {
		return
	}
	condition := readiness.Condition{
		Kind: readiness.KindDisk, Shard: node.Shard, Site: node.Site, IsTargetOnly: true,
		Message: fmt.Sprintf("the disk of node %s has %s of free space in %s, and a primary site needs %s there",
			node.Name, humanize.IBytes(*node.FreeBytes), configured.DataDirectory, humanize.IBytes(requiredBytes)),
		Remedy: "free or add space",
	}
	if node.Site == s.state.PrimarySite {
		s.warnings.add(node.Shard, node.Site, condition.Describe())
	} else {
		s.addConditions(condition)
	}
}

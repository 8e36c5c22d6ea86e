package status

import (
	"fmt"

	"lagproof.dev/lagproof/internal/verify/verdict"
)

const promotionRemedy = ", or run lagproof promote --to SITE if the primary site is lost"

// getCopyBlocker returns the most urgent reason why shardCopy prevents a cutover, with a remedy for that case, or "".
func (s *summarizer) getCopyBlocker(shard Shard, shardCopy Copy) string {
	switch agent := s.nodesByName[shardCopy.Node].Agent; {
	case shardCopy.State == StateUnreachable:
		return s.describeUnreachableCopy(shard, shardCopy)
	case shardCopy.Verdict == verdict.Mismatch && shardCopy.IsPrimary:
		return "diverged, and only you can choose the right version; see lagproof mismatches, " +
			"then run lagproof repair, which lists the choices"
	case shardCopy.Verdict == verdict.Mismatch:
		return "diverged; see lagproof mismatches, then run lagproof repair for rows, " +
			"or correct a table definition with SQL"
	case shardCopy.State == StateIdle:
		return "the agent has not begun its work on this copy yet; wait, or see the warnings"
	case shardCopy.State == StateCopying:
		return "the initial copy is running; " + describeWait(agent, "follow it with lagproof status --watch")
	case shardCopy.State == StateResyncRequired && s.getVerification(shard.Name, shardCopy.Site).OpenMismatchCount > 0:
		return "the resync has an open mismatch; see lagproof mismatches, and correct a table definition with SQL " +
			"under SET lagproof.bypass_fence = on"
	case shardCopy.State == StateResyncRequired:
		return "the copy was adopted or missed part of the log; " +
			describeWait(agent, "wait while its differing rows are repaired")
	case shardCopy.State == StateRebuilding && agent != nil && !agent.Scrub.IsBuilding &&
		agent.Hasher.PendingReason != "":
		return "not comparable: " + agent.Hasher.PendingReason
	case shardCopy.State == StateRebuilding:
		return "the digest index is incomplete; " + describeWait(agent, "wait for the scrub")
	case shardCopy.Verdict == verdict.Match && shardCopy.ScrubbedAt.IsZero():
		return "the server's storage has not been read since its failover; " + describeWait(agent, "wait for the scrub")
	case shardCopy.Verdict == verdict.Match && s.now.Sub(shardCopy.ScrubbedAt) > s.config.Scrub.MaxAge:
		return fmt.Sprintf("the last scrub is older than %s (scrub.max_age); run lagproof scrub", s.config.Scrub.MaxAge)
	}
	return ""
}

func (s *summarizer) describeLag(shardCopy Copy) string {
	remedy := "wait for it to catch up"
	if limit := shardCopy.Bottleneck; limit != nil {
		remedy = limit.Description + "; " + limit.Remedy
	}
	return fmt.Sprintf("more than %s behind the primary (cutover.max_lag); %s", s.config.Cutover.MaxLag, remedy)
}

// describeWait returns remedy unless an error keeps the copy from making progress.
func describeWait(agent *AgentReport, remedy string) string {
	if agent != nil && agent.Replica.LastError+agent.Hasher.LastError+agent.Scrub.LastError != "" {
		return "correct the error that the warnings show for it, if that lasts"
	}
	return remedy
}

// describeUnreachableCopy suggests removing a site only if it may be lost, and the command can succeed.
func (s *summarizer) describeUnreachableCopy(shard Shard, shardCopy Copy) string {
	switch agent := s.nodesByName[shardCopy.Node].Agent; {
	case agent != nil && agent.Cutover.IsDatabaseDown && shardCopy.IsPrimary:
		return "unreachable, because the agent cannot connect to PostgreSQL; " +
			"check the server and its connection string" + promotionRemedy
	case agent != nil && agent.Cutover.IsDatabaseDown:
		return "unreachable, because the agent cannot connect to PostgreSQL; check the server and its connection string"
	case agent != nil:
		return "unreachable from the primary site, although it answers; restore the link between the two sites"
	case shardCopy.IsPrimary:
		return "unreachable; restore the node or its link" + promotionRemedy
	case !s.hasQuorum || s.getAgent(shard.Name, s.state.PrimarySite).Agent == nil:
		return "unreachable; restore the node or its link"
	case s.getVerification(shard.Name, shardCopy.Site).IsConnected:
		return "unreachable from this machine, although the primary reaches it; restore your link to the node"
	default:
		return "unreachable; restore the node or its link, or drop a lost site with lagproof region remove"
	}
}

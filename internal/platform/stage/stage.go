// Package stage accounts for the time of each stage of the pipeline. A goroutine declares its activity through a
// Worker, and the wait events of the stage's PostgreSQL backends are sampled.
package stage

import (
	"fmt"
	"slices"
)

// Name identifies a stage.
type Name string

// The stages. Transfer sends the log or the rows of an initial copy to another site, and Load writes those rows.
const (
	Capture    Name = "capture"
	Transfer   Name = "transfer"
	Load       Name = "load"
	IndexBuild Name = "index_build"
	Apply      Name = "apply"
	Hashing    Name = "hashing"
	Scrub      Name = "scrub"
	Repair     Name = "repair"
)

// Activity is what a worker or a backend does with its time.
type Activity uint8

// The activities.
const (
	// Computing includes the time in the processors' run queue.
	Computing Activity = iota
	// Sending is a write to a socket, which blocks if the link or the receiver is slower.
	Sending
	// Disk is a read, write or sync of a file.
	Disk
	// WaitInput is the wait for work from the application or from an earlier step on this node.
	WaitInput
	// WaitNetwork is the wait for data or a response from another node.
	WaitNetwork
	// WaitOutput is the wait for a later step on this node, such as for space in its queue.
	WaitOutput
	// WaitDatabase is the wait for PostgreSQL. The samples of the stage's backends divide it further.
	WaitDatabase
	// WaitLock is the wait for a lock of another backend.
	WaitLock
	// WaitStandby is the wait for a synchronous standby or a mirror.
	WaitStandby
	// WaitPacing is the wait for a rate limit.
	WaitPacing
	// WaitPause is the wait for lagproof resume.
	WaitPause
	// WaitOther is any other wait, such as for one of PostgreSQL's lightweight locks.
	WaitOther

	activityCount
)

var activityNames = [activityCount]string{
	"computing", "sending", "disk", "wait_input", "wait_network", "wait_output", "wait_database", "wait_lock",
	"wait_standby", "wait_pacing", "wait_pause", "wait_other",
}

// String returns the value of the metric label activity.
func (a Activity) String() string { return activityNames[a] }

// MarshalText implements encoding.TextMarshaler.
func (a Activity) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Activity) UnmarshalText(text []byte) error {
	index := slices.Index(activityNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("activity %q is not one of %v", text, activityNames)
	}
	*a = Activity(index)
	return nil
}

// classifyWaitEvent returns the activity of an active backend. waitEventType is empty if it does not wait.
func classifyWaitEvent(waitEventType, waitEvent string) Activity {
	switch {
	case waitEventType == "":
		return Computing
	case waitEventType == "IO" || slices.Contains([]string{"WALWrite", "BufferIO", "BufferIo"}, waitEvent):
		return Disk
	case waitEventType == "Lock" || waitEventType == "BufferPin":
		return WaitLock
	case waitEvent == "ClientWrite" || waitEvent == "WalSenderWriteData":
		return Sending
	case waitEvent == "SyncRep" || waitEvent == "WaitForStandbyConfirmation":
		return WaitStandby
	case waitEventType == "Client" || waitEventType == "Activity":
		return WaitInput
	}
	return WaitOther
}

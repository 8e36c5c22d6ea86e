package config

import "time"

// Scrub configures the reads of stored rows.
type Scrub struct {
	// MaxAge is the age of the last complete pass beyond which cutover is refused.
	MaxAge time.Duration `yaml:"max_age" validate:"positive"`
	// Interval is the shortest time between the starts of two continuous passes of a table.
	Interval time.Duration `yaml:"interval" validate:"positive"`
	// Rate limits the bytes per second that the continuous scrub reads from each copy. Zero selects
	// the rate that pacing allows, for at most a quarter of the time.
	Rate ByteSize `yaml:"rate"`
	// ForegroundRate limits the bytes per second of an index build and of the scrub command. Zero is unlimited.
	ForegroundRate ByteSize `yaml:"foreground_rate"`
	// Workers is the number of connections on which an index build or the scrub command reads each copy.
	Workers int `yaml:"workers" validate:"positive"`
}

func newDefaultScrub() Scrub {
	return Scrub{MaxAge: 7 * 24 * time.Hour, Interval: time.Minute, Workers: 8}
}

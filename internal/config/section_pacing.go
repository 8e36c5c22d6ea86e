package config

// Pacing configures how the initial copy, the scrub and repair yield to the application.
type Pacing struct {
	// MinRate is the bytes per second that they may always read from a copy together, however that slows the
	// application.
	MinRate ByteSize `yaml:"min_rate" validate:"positive"`
}

func newDefaultPacing() Pacing {
	return Pacing{MinRate: 8 << 20}
}

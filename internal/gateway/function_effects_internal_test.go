package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/upstream"
)

func TestUnknownFunctionTypesEndTheSharingOfConnections(t *testing.T) {
	for _, isKnown := range []bool{false, true} {
		types := upstream.DeclaredTypes{IsKnown: isKnown}
		client, connection := &session{endpoint: &endpoint{}}, &server{declaredTypes: types}
		client.endpoint.functionEffects.Store(&upstream.FunctionEffects{DeclaredTypes: types})
		connection.lastOwner.Store(&session{})
		require.Equal(t, isKnown, client.hasValidFunctionTypesLocked(connection))
	}
}

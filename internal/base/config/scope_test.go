package config_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestScopesAreParsedAsSets(t *testing.T) {
	for text, expected := range map[string]string{
		"read": "read", "freezes,payments,read": "payments,freezes", "payments,funding,freezes": "write", "funding,admin": "admin",
	} {
		var scope config.Scope
		require.NoError(t, scope.UnmarshalText([]byte(text)))
		require.Equal(t, expected, scope.String())
	}
	for _, text := range []string{"", "payments,", "Payments", "payments freezes"} {
		require.ErrorContains(t, new(config.Scope).UnmarshalText([]byte(text)), "expected one or more of")
	}
}

func TestNarrowAndExpiringTokensAreValidated(t *testing.T) {
	expireTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.FixedZone("", 24*3600))
	for _, test := range []struct {
		scope         config.Scope
		expireTime    time.Time
		expectedError string
	}{
		{config.ScopeWrite, time.Time{}, ""},
		{config.ScopePayments, expireTime, ""},
		{config.ScopePayments, expireTime.AddDate(8000, 0, 0), "expire_time"},
	} {
		cluster := configtest.NewCluster(1, 3, 3, "us")
		secret := cluster.AddToken("checkout", test.scope)
		cluster.Tokens[0].ExpireTime = test.expireTime
		if test.expectedError != "" {
			require.ErrorContains(t, cluster.Validate(), test.expectedError)
			continue
		}
		parsed, err := config.Parse(cluster.Encode())
		require.NoError(t, err)
		token, _ := parsed.Authenticate(secret)
		require.True(t, token.ExpireTime.Equal(test.expireTime))
		require.Equal(t, test.scope, token.Scope)
	}
}

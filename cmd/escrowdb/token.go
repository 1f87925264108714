package main

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
)

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

func newTokenCommand() *cobra.Command {
	command := newParentCommand("token", "Create, list and revoke API tokens")
	command.Long = "Changes the tokens of a running cluster, without a restart, with a token of the admin scope.\n" +
		"To rotate a token, create another, switch its clients to that, and revoke the old one."
	command.AddCommand(
		newTokenCreateCommand(),
		newCredentialCommand(&cobra.Command{Use: "list", Short: "List the tokens' names, scopes and expiry times", Args: cobra.NoArgs}, listTokens),
		newCredentialCommand(&cobra.Command{
			Use: "revoke NAME", Short: "Revoke a token, and end its open streams", Args: requireArgumentCount(1),
		}, revokeToken),
	)
	return command
}

// newCredentialCommand is newAdminCommand for a change that is quick and applies to all regions.
func newCredentialCommand(command *cobra.Command, run func(context.Context, *adminSession, []string) error) *cobra.Command {
	flags := newAdminCommand(command, run).Flags()
	timeout := flags.Lookup("timeout")
	timeout.DefValue, flags.Lookup("region").Hidden = time.Minute.String(), true
	cobra.CheckErr(timeout.Value.Set(timeout.DefValue))
	return command
}

func newTokenCreateCommand() *cobra.Command {
	var scopeName, expiry string
	command := &cobra.Command{
		Use:     "create NAME --scope SCOPE",
		Short:   "Create a token and print its secret, which is not stored",
		Example: "  escrowdb token create checkout --scope payments --expires 2160h --endpoints cluster/endpoints.json > checkout.token",
		Args:    requireArgumentCount(1),
	}
	newCredentialCommand(command, func(ctx context.Context, s *adminSession, arguments []string) error {
		// Standard output holds only the secret.
		s.logger.SetOutput(command.ErrOrStderr())
		var scope config.Scope
		if err := scope.UnmarshalText([]byte(scopeName)); err != nil {
			return err
		}
		name := arguments[0]
		if !tokenNamePattern.MatchString(name) {
			return fmt.Errorf("NAME is %q, expected 1 to 64 of A-Za-z0-9._-", name)
		}
		if slices.ContainsFunc(s.Cluster.Tokens, func(token config.Token) bool { return token.Name == name }) {
			return fmt.Errorf("a token named %q exists; choose another name, or revoke it first", name)
		}
		next := s.Cluster.NewSuccessor()
		secret := next.AddToken(name, scope)
		if command.Flags().Changed("expires") {
			var err error
			if next.Tokens[len(next.Tokens)-1].ExpireTime, err = parseExpireTime(expiry, time.Now()); err != nil {
				return err
			}
		}
		if err := s.Apply(ctx, next); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), secret)
		return err
	})
	command.Flags().StringVar(&scopeName, "scope", "", "read, payments, funding or freezes, or several with commas; write for all of those; admin")
	command.Flags().StringVar(&expiry, "expires", "", "a duration such as 720h, or a time such as 2030-01-01T00:00:00Z (default never)")
	cobra.CheckErr(command.MarkFlagRequired("scope"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("scope",
		cobra.FixedCompletions(config.ScopeNames, cobra.ShellCompDirectiveNoFileComp)))
	return command
}

func parseExpireTime(text string, now time.Time) (time.Time, error) {
	expireTime, err := time.Parse(time.RFC3339, text)
	if duration, durationErr := time.ParseDuration(text); durationErr == nil {
		expireTime, err = now.Add(duration).Round(time.Second), nil
	}
	if err != nil || !expireTime.After(now) {
		return time.Time{}, fmt.Errorf("--expires is %q, expected a duration such as 720h, or a future time such as 2030-01-01T00:00:00Z", text)
	}
	return expireTime, nil
}

func listTokens(_ context.Context, s *adminSession, _ []string) error {
	table := outputTable{{"NAME", "SCOPE", "SHA256", "EXPIRES"}}
	for _, token := range s.Cluster.Tokens {
		expiry := "never"
		if !token.ExpireTime.IsZero() {
			expiry = token.ExpireTime.Format(time.RFC3339)
		}
		table.addRow(token.Name, token.Scope, token.SHA256[:config.ShortHashLength], expiry)
	}
	return s.printOutput(s.logger.Writer(), s.Cluster.Tokens, table)
}

func revokeToken(ctx context.Context, s *adminSession, arguments []string) error {
	name, next := arguments[0], s.Cluster.NewSuccessor()
	next.Tokens = slices.DeleteFunc(next.Tokens, func(token config.Token) bool { return token.Name == name })
	if len(next.Tokens) == len(s.Cluster.Tokens) {
		if !s.Cluster.HasRevokedName(name) {
			return fmt.Errorf("no token is named %q; `escrowdb token list` has the names", name)
		}
		next = s.Cluster
	}
	if err := cmp.Or(s.checkOwnToken(next), s.Cluster.CheckAdminRemains(next)); err != nil {
		return err
	}
	if err := s.ApplyDurably(ctx, next); err != nil {
		return err
	}
	return s.reportRevocation(next, "token "+name)
}

// checkOwnToken returns an error unless the token of this command is an admin token in next.
func (s *adminSession) checkOwnToken(next *config.Cluster) error {
	endpoints, err := s.loadEndpoints()
	if err != nil {
		return err
	}
	if kept, _ := next.Authenticate(endpoints.Token); kept.Scope != config.ScopeAdmin {
		own, _ := s.Cluster.Authenticate(endpoints.Token)
		return fmt.Errorf("token %q authenticates this command; create another admin token, and put it in the endpoints file first", own.Name)
	}
	return nil
}

// reportRevocation returns an error if a node did not confirm next, since it may still accept the credential.
func (s *adminSession) reportRevocation(next *config.Cluster, credential string) error {
	s.logger.Printf("Revoked %s in configuration version %d.", credential, next.Version)
	for _, name := range s.UnconfirmedNodes {
		s.logger.Printf("%s has not confirmed it. If it runs, it accepts the credential until it reaches a node that has.", name)
	}
	if len(s.UnconfirmedNodes) > 0 {
		return fmt.Errorf("the revocation of %s is unconfirmed on %v; repeat this command once they answer", credential, s.UnconfirmedNodes)
	}
	return nil
}

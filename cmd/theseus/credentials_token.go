package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

var verbHelp = map[auth.Right]string{
	auth.Read: "get, watch and list names", auth.Write: "put and delete names",
	auth.Own: "take objects, and write those that it owns,", auth.Add: "add to counters", auth.Append: "append to logs",
}

func tokenCommand() *cobra.Command {
	var (
		grant         auth.Grant
		life          time.Duration
		limits, quota map[string]int
	)
	cmd := &cobra.Command{
		Use:   "token DIR",
		Short: "Sign a token, with DIR/token.key",
		Example: `  theseus credentials token creds --subject headset-17 --read plaza/ --write plaza/avatars/17/
  theseus credentials token creds --subject headset-18 --space paris --read '' --write '{plaza}/'
  theseus credentials token creds --subject ada --read-each '{room-*}/' --write-each '{room-*}/players/ada/' --own-each '{room-*}/ball'
  theseus credentials token creds --subject prometheus --monitor --ttl 2160h
  theseus credentials token creds --subject backend --read '' --write '' --limit connections=200`,
		Args: operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(grant.Texts()) == 0 && !grant.Monitor && !grant.Admin {
				return errors.New("the token would grant nothing: give --read, --write, --own, --add, --append, --monitor or --admin")
			}
			if life < time.Second {
				return errors.New("--ttl must be at least 1s")
			}
			if err := cmp.Or(parseAmounts("--limit", limits, &grant.Limits, describeLimits()), parseAmounts("--quota", quota, &grant.Quota, describeAmounts(auth.DefaultQuota))); err != nil {
				return err
			}
			grant.Expires = time.Now().Add(life)
			token, err := credentials.Token(args[0], grant)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), token)
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&grant.Subject, "subject", "", "who it is for; limits count by subject")
	for _, verb := range grant.Verbs() {
		f.StringArrayVar(verb.Prefixes, verb.Name, nil, "may "+verbHelp[verb.Right]+" with this prefix ('' for all); repeatable")
		f.StringArrayVar(verb.Each, verb.Name+"-each", nil, "--"+verb.Name+" in each place whose tag fits, as in '{room-*}/'; repeatable")
	}
	f.StringSliceVar(&grant.Spaces, "space", nil, "the spaces in which the prefixes apply (default: only the one called default); repeatable")
	f.BoolVar(&grant.Monitor, "monitor", false, "may see status and metrics")
	f.BoolVar(&grant.Admin, "admin", false, "may do anything")
	f.DurationVar(&life, "ttl", time.Hour, "how long it lasts")
	f.StringToIntVar(&limits, "limit", nil, "change limits, whose defaults are "+describeLimits())
	f.StringToIntVar(&quota, "quota", nil, "change what each prefix within a place may hold, and take in; the defaults are "+describeAmounts(auth.DefaultQuota))
	_ = cmd.MarkFlagRequired("subject")
	return cmd
}

func describeLimits() string {
	return describeAmounts(auth.DefaultLimits) + ",new_names_per_s=unlimited"
}

func describeAmounts(of any) string {
	text, _ := json.Marshal(of) // it holds only numbers
	return string(bytes.ReplaceAll(bytes.ReplaceAll(bytes.Trim(text, "{}"), []byte(`"`), nil), []byte(":"), []byte("=")))
}

// parseAmounts goes through JSON, so that the names are those in a token.
func parseAmounts(flag string, given map[string]int, into any, defaults string) error {
	for name, value := range given {
		decoder := json.NewDecoder(bytes.NewReader(fmt.Appendf(nil, "{%q:%d}", name, value)))
		decoder.DisallowUnknownFields()
		if decoder.Decode(into) != nil || value < 1 {
			return fmt.Errorf("%s %s=%d: give positive numbers for any of %s", flag, name, value, defaults)
		}
	}
	return nil
}

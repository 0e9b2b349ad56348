package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var parsed api.ParsedCommit
	r.call(&cobra.Command{
		Use:   "commit --space SPACE < TRANSACTION.json",
		Short: "Apply one transaction, given as JSON on standard input",
		Long: `Apply all the steps of a transaction at one moment, or none. The space must have been
made with --transactions, and all the names must have the same {tag}. There may be up to
128 names, and 256 KB of names and values.

Standard input is {"steps": [...]}, as for HTTP. Each step sees what those before it did.
It has an "op", a "name", and:

  "op"        needs        may have
  check       a condition
  put         "value"      a condition; "ttl_ms" or "keep_ttl": true
  delete                   a condition
  add         "delta"      a condition; "ttl_ms"; "min" and "max", which bound the total
  append      "value"      "keep" and "ttl_ms", to retain first
  retain                   "keep" and "ttl_ms": how many entries the log keeps, and for how long
  trim        "through"
  delete_log

A condition is "if_absent": true, "if_present": true, or "if_version" with a version from
'snapshot --json'. What isn't text goes in "value_base64", or percent-encoded in "escaped_name".

It prints the "version" of all that it wrote, and as "totals" the results of the adds and
appends. If a condition or a bound fails, it prints that "step", counting from 0, and the "current"
object, and the exit status is 7. It is 3 if the cluster can't answer, and 4 if the
transaction may have been applied. After any other failure, nothing was changed.`,
		Example: `  theseus commit --space market <<'EOF'
  {"steps": [
    {"op": "delete", "name": "{fair}/ada/sword", "if_present": true},
    {"op": "put",    "name": "{fair}/bob/sword", "value": "sharp", "if_absent": true},
    {"op": "add",    "name": "{fair}/ada/gold",  "delta": 50},
    {"op": "append", "name": "{fair}/news",      "value": "Ada has sold her sword"}
  ]}
EOF`,
		Args: operands(0, 0),
		PreRunE: func(*cobra.Command, []string) (err error) {
			parsed, err = readCommit()
			return err
		},
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		r.json = true // as the input is
		var steps []client.Step
		for _, s := range parsed.Steps {
			steps = append(steps, clientStep(s))
		}
		done, err := c.Commit(ctx, steps...)
		if err == nil {
			return r.report(api.DescribeCommit(done.Version, done.Totals), "")
		}
		step, _ := errors.AsType[*client.StepError](err)
		if step != nil {
			step.Step = parsed.AsWritten[step.Step]
		}
		if failed, ok := errors.AsType[*client.ConditionError](err); ok && step != nil {
			return errors.Join(err, r.report(api.FailedStepJSON{Step: step.Step, Current: describe(step.Name, failed.Current, !failed.Found)}, ""))
		}
		return err
	})
}

func readCommit() (parsed api.ParsedCommit, err error) {
	text, err := readInput("transaction", api.MaxTransactionJSON)
	if err != nil {
		return parsed, err
	} else if len(text) > api.MaxTransactionJSON {
		return parsed, fmt.Errorf("a transaction's JSON is at most %d bytes, and the input is longer", api.MaxTransactionJSON)
	}
	if parsed, err = api.ParseCommit("", text); err != nil {
		err = fmt.Errorf("%w. Nothing was changed; see 'theseus commit --help'", err)
	}
	return parsed, err
}

func clientStep(s api.Step) client.Step {
	opts := []client.WriteOption{map[api.Condition]client.WriteOption{
		api.IfVersion: client.IfVersion(s.Match), api.IfAbsent: client.IfAbsent(), api.IfPresent: client.IfPresent(),
	}[s.If]}
	if s.TTL > 0 {
		opts = append(opts, client.TTL(s.TTL))
	}
	if s.KeepTTL {
		opts = append(opts, client.KeepTTL())
	}
	if s.Bounds.Set {
		opts = append(opts, client.Min(s.Bounds.Min), client.Max(s.Bounds.Max))
	}
	switch s.Op {
	case api.Put:
		return client.Put(s.Name, s.Value, opts...)
	case api.Delete:
		return client.Delete(s.Name, opts...)
	case api.Add:
		return client.Add(s.Name, s.Delta, opts...)
	case api.Append:
		return client.AppendEntry(s.Name, s.Value)
	case api.Retain:
		return client.Retain(s.Name, client.Retention{Keep: s.Keep, TTL: s.TTL})
	case api.Trim:
		return client.Trim(s.Name, s.Through)
	case api.DeleteLog:
		return client.DeleteLog(s.Name)
	}
	return client.Check(s.Name, opts[0])
}

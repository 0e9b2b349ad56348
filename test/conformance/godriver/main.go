// Command godriver is the Go client's driver for the conformance suite: see ../README.md.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
)

var (
	db      *client.Client
	timeout time.Duration
	cancels sync.Map   // the function that ends each call or watch
	owners  sync.Map   // each *client.Ownership
	paused  sync.Mutex // held while the application takes no changes of places
)

func main() {
	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(nil, 4*client.MaxValue); lines.Scan(); {
		words := strings.Split(lines.Text(), " ")
		args, _ := url.ParseQuery(strings.Join(words[2:], "&"))
		start := client.Go
		if !slices.Contains([]string{"get", "get_many", "put", "delete", "add", "expire", "append", "owner_put", "commit", "snapshot", "log_append", "retain", "trim", "delete_log"}, words[1]) {
			start = func(ctx context.Context, f func(context.Context)) { go f(ctx) }
		}
		start(context.Background(), func(ctx context.Context) {
			fields, err := call(ctx, words[0], words[1], args)
			if failed, ok := errors.AsType[*client.ConditionError](err); ok {
				fields = object(failed.Current, failed.Found)
			}
			if failed, ok := errors.AsType[*client.StepError](err); ok {
				fields += fmt.Sprint(" step=", failed.Step) + field("name", failed.Name)
			}
			if trimmed, ok := errors.AsType[*client.TrimmedError](err); ok {
				fields = fmt.Sprint(" next=", trimmed.Next)
			}
			if err != nil {
				fields += field("message", err.Error())
			}
			fmt.Println(words[0], status(err)+fields)
		})
	}
}

func call(ctx context.Context, id, verb string, args url.Values) (fields string, err error) {
	if verb == "connect" {
		return "", connect(args)
	}
	db := db.Space(args.Get("space"))
	name, opts := args.Get("name"), options(args)
	value, _ := hex.DecodeString(args.Get("value"))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cancels.Store(id, cancel)
	defer cancels.Delete(id)
	switch verb {
	case "server":
		return field("id", db.Stats().Server.ID) + fmt.Sprint(" connected=", db.Connected()), nil
	case "refresh_token":
		return "", db.RefreshToken(ctx)
	case "get":
		got, err := db.Get(ctx, name)
		if errors.Is(err, client.ErrNotFound) {
			return "", nil
		}
		return object(got, err == nil), err
	case "put":
		return version(db.Put(ctx, name, value, opts...))
	case "delete":
		return "", db.Delete(ctx, name, opts...)
	case "add":
		total, err := db.Add(ctx, name, number(args, "delta"), opts...)
		return fmt.Sprint(" total=", total), err
	case "expire":
		return version(db.Persist(ctx, name, opts...)) // a TTL among the options makes this Expire
	case "append":
		left, err := db.Update(ctx, name, func(old []byte, _ bool) ([]byte, error) {
			time.Sleep(time.Duration(number(args, "delay")) * time.Millisecond)
			return slices.Concat(old, value), nil
		}, opts...)
		return timeLeft(left), err
	case "get_place":
		return place(db.GetPlace(ctx, name))
	case "get_many":
		return place(db.GetMany(ctx, strings.Split(name, ",")...))
	case "commit":
		return committed(db.Commit(ctx, steps(args)...))
	case "snapshot":
		return place(db.Snapshot(ctx, strings.Split(name, ",")...))
	case "move":
		return committed(db.Transact(ctx, []string{name, args.Get("to")}, func(now map[string]client.Object) ([]client.Step, error) {
			item, there := now[name]
			if _, taken := now[args.Get("to")]; !there || taken {
				return nil, nil
			}
			return append(steps(args), client.Delete(name), client.Put(args.Get("to"), item.Value)), nil
		}))
	case "log_append":
		appended, err := db.Append(ctx, name, value)
		return fmt.Sprint(" number=", appended), err
	case "read_log":
		page, err := db.ReadLog(ctx, name, after(args), int(number(args, "limit")))
		for _, e := range page.Entries {
			fields += field(fmt.Sprint("@", e.Number), hex.EncodeToString(e.Value))
		}
		return fields + fmt.Sprint(" last=", page.Last, " keep=", page.Keep, " ttl=", page.TTL.Milliseconds()), err
	case "follow":
		return "", follow(db, id, name, args)
	case "retain":
		return "", db.Retain(ctx, name, client.Retention{Keep: number(args, "keep"), TTL: time.Duration(number(args, "ttl")) * time.Millisecond})
	case "trim":
		return "", db.Trim(ctx, name, number(args, "through"))
	case "delete_log":
		return "", db.DeleteLog(ctx, name)
	case "list_logs":
		names, err := db.ListLogs(ctx, name)
		return field("names", strings.Join(names, ",")), err
	case "list":
		var names strings.Builder
		for name, err := range db.List(ctx, name) {
			if err != nil {
				return "", err
			}
			names.WriteString(field("@"+name, ""))
		}
		return names.String(), nil
	case "watch", "watch_place":
		if err = watch(db, id, verb, name, args.Get("rate")); errors.Is(err, context.Canceled) {
			return "", nil
		}
	case "own":
		o, err := db.Own(ctx, name, args.Get("label"), time.Duration(number(args, "ttl"))*time.Millisecond)
		if err != nil {
			return "", err
		}
		owners.Store(id, o)
		fmt.Println(id, "event"+field("value", hex.EncodeToString(o.Value)))
		<-o.Lost()
	case "owner_put", "release":
		o, _ := owners.Load(args.Get("id"))
		if verb == "release" {
			return "", o.(*client.Ownership).Release()
		}
		return "", o.(*client.Ownership).Put(ctx, value)
	case "pause":
		paused.Lock()
	case "resume":
		paused.Unlock()
	case "cancel":
		if stop, ok := cancels.Load(args.Get("id")); ok {
			stop.(context.CancelFunc)()
		}
	}
	return fields, err
}

func connect(args url.Values) (err error) {
	warn := func(message string) { fmt.Println("0 warning" + field("message", message)) }
	changed := func(connected bool) { fmt.Printf("1 changed connected=%t\n", connected) }
	opts := []client.Option{client.WithRegion(args.Get("region")), client.WithWarnings(warn), client.WithConnectionChanges(changed)}
	if args.Has("routing") {
		opts = append(opts, client.WithRouting())
	}
	if args.Has("ca_file") {
		opts = append(opts, client.WithCAFile(args.Get("ca_file")))
	}
	if args.Has("token_file") {
		opts = append(opts, client.WithTokenFile(args.Get("token_file")))
	}
	timeout = time.Duration(number(args, "timeout")) * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	db, err = client.Dial(ctx, args.Get("target"), opts...)
	return err
}

func watch(db *client.Client, id, verb, name, rate string) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	cancels.Store(id, stop)
	if verb == "watch" {
		for event, err := range db.Watch(ctx, name) {
			if err != nil {
				return err
			}
			fmt.Println(id, "event"+object(event.Object, !event.Absent))
		}
	}
	perSecond, _ := strconv.Atoi(rate)
	for changes, err := range db.WatchPlace(ctx, name, client.AtMost(perSecond)) {
		if err != nil {
			return err
		}
		fields := ""
		for _, change := range changes {
			if fields += field("@"+change.Name, hex.EncodeToString(change.Value)); change.Absent {
				fields += "-"
			}
		}
		paused.Lock()
		fmt.Println(id, "event"+fields)
		paused.Unlock()
	}
	return nil
}

func after(args url.Values) int64 {
	if args.Has("last") {
		return client.Last(int(number(args, "last")))
	} else if !args.Has("after") {
		return client.Oldest
	}
	return number(args, "after")
}

func follow(db *client.Client, id, log string, args url.Values) error {
	var opts []client.FollowOption
	if args.Has("skip_gaps") {
		opts = append(opts, client.SkipGaps())
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	cancels.Store(id, stop)
	for e, err := range db.Follow(ctx, log, after(args), opts...) {
		if errors.Is(err, context.Canceled) {
			break
		} else if err != nil {
			return err
		}
		paused.Lock()
		fmt.Println(id, "event"+fmt.Sprint(" number=", e.Number, " time=", e.Time.UnixMilli())+field("writer", e.Writer)+field("value", hex.EncodeToString(e.Value)))
		paused.Unlock()
	}
	return nil
}

func options(args url.Values) (opts []client.WriteOption) {
	match, _ := hex.DecodeString(args.Get("if_version"))
	add := func(wanted bool, opt client.WriteOption) {
		if wanted {
			opts = append(opts, opt)
		}
	}
	add(args.Has("if_version"), client.IfVersion(match))
	add(args.Get("if") == "absent", client.IfAbsent())
	add(args.Get("if") == "present", client.IfPresent())
	add(args.Has("ttl"), client.TTL(time.Duration(number(args, "ttl"))*time.Millisecond))
	add(args.Has("keep_ttl"), client.KeepTTL())
	add(args.Has("min"), client.Min(number(args, "min")))
	add(args.Has("max"), client.Max(number(args, "max")))
	return opts
}

func steps(args url.Values) (all []client.Step) {
	for i := 0; args.Has(fmt.Sprint(i, ".op")); i++ {
		step := url.Values{}
		for key, values := range args {
			if own, is := strings.CutPrefix(key, fmt.Sprint(i, ".")); is {
				step[own] = values
			}
		}
		name, opts := step.Get("name"), options(step)
		value, _ := hex.DecodeString(step.Get("value"))
		switch step.Get("op") {
		case "check":
			all = append(all, client.Check(name, append(opts, client.WriteOption{})[0]))
		case "put":
			all = append(all, client.Put(name, value, opts...))
		case "delete":
			all = append(all, client.Delete(name, opts...))
		case "append":
			all = append(all, client.AppendEntry(name, value))
		case "add":
			all = append(all, client.Add(name, number(step, "delta"), opts...))
		}
	}
	return all
}

func committed(done client.Committed, err error) (string, error) {
	if len(done.Version) == 0 {
		return "", err
	}
	return field("version", hex.EncodeToString(done.Version)) + field("totals", strings.Trim(fmt.Sprint(done.Totals), "[]")), err
}

func place(objects map[string]client.Object, err error) (string, error) {
	var fields strings.Builder
	for name, o := range objects {
		fields.WriteString(field("@"+name, hex.EncodeToString(o.Value)))
	}
	return fields.String(), err
}

func number(args url.Values, key string) int64 {
	n, _ := strconv.ParseInt(args.Get(key), 10, 64)
	return n
}

func field(key, text string) string { return " " + url.QueryEscape(key) + "=" + url.QueryEscape(text) }

func version(v client.Version, err error) (string, error) {
	return field("version", hex.EncodeToString(v)), err
}

func object(o client.Object, found bool) string {
	if !found {
		return ""
	}
	return field("value", hex.EncodeToString(o.Value)) + field("version", hex.EncodeToString(o.Version)) + timeLeft(o)
}

func timeLeft(o client.Object) string {
	if o.TTL() == 0 {
		return ""
	}
	return fmt.Sprint(" ttl=", o.TTL().Milliseconds())
}

func status(err error) string {
	for _, kind := range []struct {
		err    error
		status string
	}{
		{nil, "ok"}, {client.ErrUnknown, "unknown"}, {client.ErrUnavailable, "unavailable"},
		{client.ErrConditionFailed, "condition_failed"}, {client.ErrNotANumber, "not_a_number"}, {client.ErrOverflow, "overflow"},
		{client.ErrUnauthenticated, "unauthenticated"}, {client.ErrDenied, "denied"}, {client.ErrFull, "full"},
		{client.ErrNoSuchSpace, "no_such_space"}, {client.ErrTrimmed, "trimmed"}, {client.ErrLogGone, "log_gone"},
		{client.ErrInvalid, "invalid"}, // last, as several others match it too
	} {
		if errors.Is(err, kind.err) {
			return kind.status
		}
	}
	return "crashed"
}

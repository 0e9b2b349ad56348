package conformance

// transactionMutations is the part of mutations that is about transactions and logs.
var transactionMutations = []mutatedRule{
	{"a commit is merged with nothing", [3]mutation{
		{"merge.go", " || r.Op.NeedsTransactions()", ""},
		{"order.ts", "deadline, alone: true }", "deadline }"},
		{"Transaction.cs", "Alone = true;", ""},
	}},
	{"a commit waits for the turn of all its names", [3]mutation{
		{},
		{"transaction.ts", "names.map((name) => this.order", "names.slice(0, 1).map((name) => this.order"},
		{"Transaction.cs", "missing = turns.Count;", "missing = 1;"},
	}},
	{"a commit finishes an unknown put first", [3]mutation{
		{"transactionorder.go", "if err == nil && req.Op == api.Commit {", "if false {"},
		{"retry.ts", "if (this.unsettled.get(other))", "if (false)"},
		{"Unsettled.cs", "write.Steps == null ?", "true ?"},
	}},
	{"an unknown commit is withdrawn, once", [3]mutation{
		{"unsettled.go", "c.unsettled.forgetCommit(w)", ""},
		{"retry.ts", "this.unsettled.forget(request);", ""},
		{"Exchange.cs", "Forget(earlier.Request)", "Forget(earlier.Name)"},
	}},
	{"a read behind a snapshot doesn't go back", [3]mutation{
		{},
		{"order.ts", "this.settle(w, PRESENT, 0)", "this.settle(w, noState(), 0)"},
		{"Transaction.cs", "new State { Version = \"\", Partial = true }", "default(State)"},
	}},
	{"an event waits for a snapshot", [3]mutation{
		{},
		{"transaction.ts", "record.pin(name)", "() => name"},
		{"Transaction.cs", "sightings.Pin(turn.Name);", "{ }"},
	}},
	{"a transaction waits for a GetMany", [3]mutation{
		{"transactionorder.go", "len(t.ahead) > 0", "false"},
		{"transaction.ts", "ahead.length > 0", "false"},
		{},
	}},
	{"a damaged snapshot is not believed", [3]mutation{
		{"retry.go", "api.Checksum(e.Value) != e.Sum", "false"},
		{"failure.ts", "response.receipt?.objects ?? ", ""},
		{"Response.cs", "Receipt?.Objects ?? ", ""},
	}},
	{"a place's pages are brought up to one moment", [3]mutation{
		{},
		{"snapshot.ts", "object.version <=", "\"g\" <="},
		{"PlaceSnapshot.cs", "old.Version) <= 0", "old.Version) == 0"},
	}},
	{"a batch of appends keeps to the limits", [3]mutation{
		{"log.go", " || bytes > api.MaxTransactionBytes", ""},
		{"merge.ts", " || run.length === MAX_TRANSACTION_STEPS", ""},
		{"Appends.cs", "(bytes += ", "(bytes = "},
	}},
	{"waiting appends are sent together", [3]mutation{
		{"merge.go", "final.number - int64(len(group)-1-i)", "final.number - int64(i)"},
		{"merge.ts", "numbers: [number]", "number"},
		{"Appends.cs", "(group.Count - 1 - i)", "i"},
	}},
	{"a log says nothing of the object of its name", [3]mutation{
		{"transactionorder.go", " && !s.Op.OnLog()", ""},
		{"transaction.ts", " && !isOnLog(update!.action)", ""},
		{"Transaction.cs", " && !step.Update.IsOnLog", ""},
	}},
	{"a follower goes on after its last entry", [3]mutation{
		{"logfollow.go", ", Id: f.id", ""},
		{"log.ts", "id: page.id", "id: 0n"},
		{"Logs.cs", "at.Id = page.Id;", ""},
	}},
	{"a follower takes no gap, repeat or damage", [3]mutation{
		{"logfollow.go", "page.First == f.after+1", "page.First > f.after"},
		{"log.ts", "page.first !== after", "page.first < after"},
		{"Logs.cs", "Damaged |=", "Damaged &="},
	}},
	{"a busy follower holds bounded memory", [3]mutation{
		{"logfollow.go", " || earlier.logBytes > maxUntakenLogBytes", ""},
		{"log.ts", "this.bytes > MAX_UNTAKEN_LOG_BYTES", "false"},
		{"Subscription.cs", "> Rules.MaxUntakenLogBytes", "< 0"},
	}},
}

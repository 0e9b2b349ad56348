package conformance

import (
	"bytes"
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// scene is a client that is connected to the first of two scripted servers of its region.
type scene struct {
	*driver
	first, second *fake
	hello         request // to the first
}

const ball = "name={plaza}/ball"

func TestRules(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		for name, rule := range map[string]func(scene){
			"a write in doubt is retried under its id":     retriesUnderItsID,
			"an older server gets no retry":                noRetryWithoutClock,
			"a refusal doesn't clear the doubt":            doubtOutlivesRefusal,
			"a misdated write is not retried":              misdatedIsNotRetried,
			"not being ready doesn't clear the doubt":      notReadyKeepsTheDoubt,
			"a void answer clears the doubt":               voidClearsDoubt,
			"a server that isn't ready is waited for":      waitsForReadiness,
			"a goodbye leaves no doubt":                    goodbyeLeavesNoDoubt,
			"an unknown code is an unknown outcome":        unknownCode,
			"damage is never delivered":                    damage,
			"a silent server is left":                      silentServer,
			"a server that answers only pings is left":     stalledServer,
			"a server that gives a watch up is left":       watchGivenUp,
			"an impaired server is left":                   impairedServer,
			"advice is followed, with its cookie":          followsAdvice,
			"an overtaken event is not delivered":          overtakenEvent,
			"a new state of a place shows only what's new": placeResumes,
			"an absence without a version orders no event": unversionedAbsence,

			"an attempt has its clock, connection and sum": attemptIsComplete,
			"a retry waits out the range in doubt":         retryWaitsOutTheRange,
			"a refused write starts afresh":                refusedWriteStartsAfresh,
			"retries have a budget":                        retriesHaveABudget,
			"a lapsed range needs no budget":               outsideTheBudget(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Earliest: 1}),
			"a write in doubt needs no budget":             outsideTheBudget(&pb.Response{Code: pb.Code_CODE_UNKNOWN}, unavailable()),
			"retries end when servers forget":              doubtEndsWithTheWindow,
			"an update's damaged answer is not believed":   damagedUpdates,

			"a steady client's first range is short":          firstRangeIsShort,
			"a large value's range is long":                   largeValueHasALongRange,
			"ranges are long after one has run out":           rangesAreLongAfterALapse,
			"a retry begins where its server ended the range": retryBeginsWhereHandedBack,

			"a write without retries pings first":          quietConnectionIsPinged,
			"a write without retries waits for its server": silentServerIsAwaited,
			"a failed condition orders events":             failedConditionOrdersEvents,
			"a watch is resumed, and repeats nothing":      watchIsResumed,
			"the deletion of an unknown name is not shown": unshownDeletion,

			"a silent server that answers first is taken back": silentServerIsTakenBack,
			"a ping that raised an alarm is repeated":          latePingIsRepeated,

			"the round trip is measured again": roundTripIsMeasuredAgain,

			"the old connection is closed":          oldConnectionIsClosed,
			"a server that is leaving is left":      leavingServer,
			"a server that keeps failing is left":   failingServer,
			"a busy server is not left":             busyServer,
			"another cluster is not used":           otherCluster,
			"the connection's changes are reported": connectionIsReported,

			"a call in a dark space is excused":  callInADarkSpace,
			"a watch in a dark space is excused": watchInADarkSpace,
			"a refused probe excuses nothing":    refusedProbe,

			"a batch waits for no GetMany that is newer":     batchBesideGetManyBehindPut,
			"a batch waits for no read behind a transaction": batchBesideGetManyBehindSnapshot,
			"calls wait for a watch that GetMany starves":    callsWaitForAStarvedWatch,
			"a barrier gives way to a cycle":                 barrierGivesWayToACycle,

			"waiting puts are merged":                  putsAreMerged,
			"waiting adds are merged":                  addsAreMerged,
			"conditions are not merged":                conditionsAreNotMerged,
			"different expiries are not merged":        expiriesAreNotMerged,
			"only a group's last write is unavailable": unavailableGroup,
			"a refused group is split":                 refusedGroupIsSplit,
			"a group is unknown as a whole":            unknownGroup,
			"a group outlasts its last write":          groupOutlastsItsLastWrite,
			"a cancelled write is not sent":            cancelledWriteIsNotSent,
			"a read follows an earlier write":          readFollowsWrite,
			"a write follows an earlier read":          writeWaitsForRead,
			"overlapping reads don't go back":          readsDoNotGoBack,
			"a read that can't be ordered is repeated": unorderedReadIsRepeated,
			"an owner swaps only under its lock":       ownerIsFenced,
			"an owner that can't renew hears of it":    unrenewedOwner,

			"failing conditions share an answer":    failingConditionsShareAnAnswer,
			"puts that require presence are merged": replacementsAreMerged,
			"updates share a write":                 updatesShareAWrite,
			"refused updates are split":             refusedUpdatesAreSplit,
			"a cancelled update is reported truly":  cancelledUpdateIsReportedTruly,

			"a refused Own names the object and its owner": refusedOwn,

			"large writes are throttled in an overload": largeWritesAreThrottled,
			"writes in doubt are not throttled":         writesInDoubtAreNotThrottled,

			"a backlog is spread over the next server's bytes": backlogOverBytes,
			"a backlog is spread over a token's rate":          backlogOverRate,
			"a crowd of readers shares a place's next state":   crowdSharesAState,
			"readers of a part share the whole place's state":  narrowReadersShareAWideState,
			"an add that was never sent leaves its group":      unsentAddLeavesItsGroup,
			"a refused group drops a write that has ended":     refusedGroupDropsEndedWrite,
			"a group ends with its last caller":                groupEndsWithItsLastCaller,

			"a read between merged writes ends with them":         mergedReadIsPrompt,
			"an event waits for an add's total":                   eventWaitsForAdd,
			"an event waits for a read between merged writes":     eventWaitsForMergedRead,
			"new subscriptions don't keep a silent server":        silentServerIsLeftBy("watch_place", "name={p}"),
			"hasty calls don't keep a silent server":              silentServerIsLeftBy("put", "name=hasty"),
			"an old reading of the clock is ignored":              oldReadingIsIgnored,
			"a write's tags follow an unknown one's":              writeFollowsUnknown,
			"an update finishes an unknown put first":             updateFinishesUnknown,
			"an event waits for a GetMany":                        eventWaitsForGetMany,
			"a GetMany shows what a later get has":                getManyTakesLaterAnswer,
			"later writes return after a GetMany":                 writeWaitsForGetMany,
			"a write that can't wait fails no GetMany":            impatientWriteSparesGetMany,
			"a long listing has a name that its client created":   longListingHasNewName,
			"a listing has a name that is shown during its reads": listingOutlastsItsDoubts,
			"an add after an absence leaves a listing no doubt":   addAfterAbsenceIsNoDoubt,
			"a backlog keeps to the next server's limit":          backlogKeepsToTheLimit,
			"calls don't stay at a server that has been left":     stalledServerThatWasLeft,
			"a slow upload lengthens the next tag range":          slowUpload,
			"a slow upload outlasts a pause":                      uploadOutlastsAPause,
			"an answer that is arriving is waited for":            slowDownload,
			"a server that holds a listing and a read is left":    stalledListing,
			"a client's own writes don't keep a place from it":    busyClientGetsItsPlace,
			"events are acknowledged, and may come in parts":      eventsComeInParts,
			"a watch says which version it holds":                 watchSaysWhatItHolds,
			"a place is sent only what it lacks":                  placeKeepsWhatItHolds,
			"packed entries are unpacked and checked":             packedEntries,
			"a refused add orders events":                         refusedAddOrdersEvents,
			"a state that comes slowly is no batch":               slowStateAfterOvertakenBatch,
			"a release ends in time":                              releaseEndsInTime,
			"a whole batch is never torn":                         wholeBatchIsNeverTorn,
			"new counters don't keep a place from their client":   newCountersLeaveThePlace,
			"a late answer to a put doesn't set a place back":     latePutLeavesThePlace,
			"a place reads a name that was found absent":          placeReadsWhatWasAbsent,
			"a write waits for a place only once":                 heldWriteIsReleased,
			"a held write has a limit of its own":                 heldWriteOutlastsNoHold,
			"a held write returns after its place":                heldWriteFollowsThePlace,
			"a watch doesn't keep a place from its client":        watchLeavesThePlace(0),
			"nor does a watch on a slow link":                     watchLeavesThePlace(1200 * time.Millisecond),
			"merged adds come with their bounds":                  addsHaveBounds,
			"an add without a total is unknown":                   addWithoutTotal,
			"an unknown swap makes Own unknown":                   unknownSwap,
			"a denied swap makes Own denied":                      deniedSwap,
			"Own is refused only once it has unlocked":            refusedSwap,
			"an owner knows its own unanswered renewal":           lostRenewal(12, true),
			"an owner doesn't take a namesake's lock for its own": lostRenewal(13, false),
			"an owner knows its renewal in a sequenced place":     lostSequencedRenewal(true),
			"an owner knows a namesake's in a sequenced place":    lostSequencedRenewal(false),
			"a newer total waits for a whole batch":               newerTotalWaitsForBatch,
			"an overtaken batch waits for the next":               overtakenBatchWaitsForNext,
			"a newer GetMany waits for a whole batch":             getManyAndWholeBatch,
			"an owner that finds a delete orders events":          ownersAbsenceOrdersEvents,
			"a delete ends an ownership":                          deleteEndsOwnership,
			"an owner that created its object looks at its lock":  creatorLooksAtItsLock,
			"a binary name stays in its place":                    binaryNameStaysInItsPlace,
			"a held get gives a GetMany nothing":                  heldGetSharesNothing,
			"a renewal waits for no later GetMany":                renewalWaitsForNoGetMany,
			"a slow upload outlasts a long pause of its link":     uploadOutlastsItsLink,
			"a listing gives no name of another space":            listingGivesNoOtherSpacesName,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				fakes := newFakes(t, nil, "a", "a")
				rule(scene{l.start(t).connect(fakes[0].target(l)), fakes[0], fakes[1], fakes[0].helloInUse()})
			})
		}
		for name, rule := range map[string]func(*testing.T, *language){
			"a fallback to another region is reported":               fallback,
			"a watcher leaves a dead server in about a second":       watcherOfDeadServer,
			"an application that stops reading holds bounded memory": busyApplication,
			"alarms leave a call time to finish elsewhere":           alarmsLeaveTimeForACall,
			"one slow hello is forgotten":                            slowHelloIsForgotten,
			"a token is renewed on its connection":                   renewal,
			"a client of a region that is cut off settles down":      cutOffRegion,
			"the stable name is used again":                          stableName,
			"a greeting without checksums is refused":                plainGreeting,
			"slow handshakes are not multiplied":                     slowHandshakes,
			"a denied withdrawal settles nothing":                    chained(deniedWithdrawal),
			"Own ends with its lock":                                 ownEndsWithItsLock,
			"a backlog behind an unknown write drains":               backlogDrains,
			"Own and an owner's put keep their deadlines":            ownerHasDeadlines,
			"an update withdraws a put that is too old to finish":    updateWithdrawsOldUnknown,
			"a TLS session is resumed at the next server":            resumption,

			"a time limit covers a whole update":       updateEndsInTime,
			"updates recover from a backlog":           updatesRecoverFromABacklog,
			"a renewal goes ahead of a burst":          renewalGoesAheadOfABurst,
			"a write in doubt goes ahead of a burst":   writeInDoubtGoesAheadOfABurst,
			"reads refused for their size are retried": readsRefusedForTheirSizeAreRetried,
			"a burst keeps to the requests under way":  burstKeepsToTheRequestsUnderWay,
			"a burst keeps to its token's rate":        burstKeepsToTheRate,

			"a slow upload outlasts another server's answer": uploadOutlastsAnotherServersAnswer,
			"a slow server is kept if none is quicker":       slowServerIsKeptIfNoneIsQuicker,
			"a slow server is left after a take-back":        slowServerIsLeftAfterATakeBack,
			"a slow server is left by the stable name":       slowServerIsLeftByName,
			"a silent link is left once another answers":     routed(silentLinkIsLeft),
			"a link outlasts its client's own silence":       routed(linkOutlastsASilentClient),

			"a client goes home however often that has failed":    goesHome,
			"a far server's quicker hello keeps no client abroad": outrunServerIsTriedAgain,
			"a very slow server is left, but only one":            slowServers,
			"a slow link is not blamed on the server":             slowLinkStays,
			"a very slow server is not left for another region":   slowServerAlone,
			"an owner's put that has timed out is not sent":       ownersLatePut,
			"calls without a server are unavailable":              offlineCalls,

			"a lookup that hangs holds up no failover":           failoverBesideHungLookup,
			"a lookup that hangs holds up no escape":             escapeBesideHungLookup,
			"a region that serves nothing is left":               regionThatServesNothing,
			"a balancer is dialled again beside a late hello":    frozenBehindBalancer,
			"the followers of all chains are bounded together":   chained(followersAreBoundedTogether),
			"a put of 4 KiB may follow":                          chained(putOfFourKiBFollows),
			"a quick answer makes room for followers":            chained(quickAnswerMakesRoom),
			"a slow answer makes no room for followers":          chained(slowAnswerMakesNoRoom),
			"a chained add goes to no server without chains":     chained(chainedAddAvoidsOldServer),
			"a server from before spaces has none":               oldServerHasNoSpaces,
			"an expiry is dated by when its answer was made":     chained(expiryIgnoresTheWait),
			"no unknown write is forgotten":                      chained(noUnknownWriteIsForgotten),
			"old unknown puts take no room":                      chained(oldUnknownPutsTakeNoRoom),
			"updates that can't be withdrawn take no room":       chained(deniedUnknownUpdatesTakeNoRoom),
			"short deadlines leave a cut-off region":             hastyCallsLeaveTheirRegion(false),
			"cancelled calls leave a cut-off region":             hastyCallsLeaveTheirRegion(true),
			"the last lookup stands in for a late one":           fleeBesideHungLookup,
			"a server that was lost is better than none":         returnsToAServerThatWasLost,
			"a listing hides nothing in another space":           chained(listingHidesNoOtherSpace),
			"a shared read of a place keeps its space":           chained(sharedPlaceReadsKeepTheirSpace),
			"puts overlap, and end in order":                     chained(putsOverlap),
			"other calls wait for a chain":                       chained(othersWaitForAChain),
			"a follower that is given up fails no earlier put":   chained(followerThatIsGivenUpFailsNoPut),
			"a retry after an upgrade is in no chain":            retryAfterAnUpgradeIsInNoChain,
			"only a chain's last put may take a new version":     chained(followedPutsKeepTheirVersions),
			"a refused put succeeds with its follower":           chained(refusedPutSucceedsWithItsFollower),
			"a put whose followers did nothing is retried whole": chained(putWithIdleFollowersIsRetriedWhole),
			"a standby that is answered first takes over":        standbyTakesOver,
			"a standby is closed if the server answers":          standbyIsClosed,
			"refused followers wait for their turn":              chained(refusedFollowersWait),
			"a put with an unknown follower is not retried":      chained(unknownFollowerEndsAPut),
			"no put before an unknown one is sent again":         chained(unknownFollowerEndsEveryEarlierPut),
			"a void put undoes no later one":                     chained(voidPutStaysBehind),
			"a release behind a put ends in time":                releaseBehindAPutEndsInTime,
			"a follower settles an unknown put":                  chained(followerSettlesAnUnknownPut),
			"every add of a chain is retried":                    chained(everyAddIsRetried),
			"void adds are merged anew":                          chained(voidAddsAreMergedAnew),
			"every unknown add is withdrawn":                     chained(everyUnknownAddIsWithdrawn),
			"an owner's chain is fenced":                         chained(ownersChainIsFenced),
			"an owner's chain goes on in order":                  chained(ownersChainGoesOn),
		} {
			t.Run(name, func(t *testing.T) { t.Parallel(); rule(t, l) })
		}
		transactionRules(t, l)
	})
}

// loseAdd starts an add, and closes its connection before it is answered.
func (s scene) loseAdd() (*call, request) {
	c := s.send("add", ball, "delta=1")
	lost := s.first.next(pb.Op_OP_UPDATE)
	lost.conn.Close()
	return c, lost
}

func retriesUnderItsID(s scene) {
	c, lost := s.loseAdd()
	again := s.second.next(pb.Op_OP_UPDATE)
	was, is := lost.Retry, again.Retry
	if len(was.GetId()) != 16 || was.From != 0 || !bytes.Equal(is.GetId(), was.Id) || is.Born != was.Born || is.From != was.Until || is.Until <= is.From {
		s.t.Errorf("after %v came %v", was, is)
	}
	again.reply(found("7", 1))
	c.want("ok", "total=7")
}

func noRetryWithoutClock(s scene) {
	s.second.old.Store(true)
	c, _ := s.loseAdd()
	c.want("unknown")
	s.first.silent.Store(true)

	c = s.send("put", ball, value("1")) // which also shows that the add wasn't sent again
	put := s.second.next(pb.Op_OP_PUT)
	if put.Retry != nil {
		s.t.Errorf("a server without a clock was sent %v", put.Retry)
	}
	put.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN})
	c.want("unknown")
}

func doubtOutlivesRefusal(s scene) {
	c, _ := s.loseAdd()
	s.second.next(pb.Op_OP_UPDATE).reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE})
	s.second.next(pb.Op_OP_UPDATE).reply(&pb.Response{Code: pb.Code_CODE_INVALID, Full: true})
	c.want("unknown")
}

func notReadyKeepsTheDoubt(s scene) {
	_, lost := s.loseAdd()
	s.second.next(pb.Op_OP_UPDATE).reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, NotReady: true})
	if again := s.second.next(pb.Op_OP_UPDATE); !bytes.Equal(again.Retry.Id, lost.Retry.Id) || again.Retry.From != lost.Retry.Until {
		s.t.Errorf("after %v was in doubt came %v", lost.Retry, again.Retry)
	}
}

func misdatedIsNotRetried(s scene) {
	c := s.send("add", ball, "delta=1")
	add := s.first.next(pb.Op_OP_UPDATE)
	add.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN, Misdated: true})
	s.send("add", ball, "delta=2")
	if next := s.first.next(pb.Op_OP_UPDATE); bytes.Equal(next.Retry.Id, add.Retry.Id) && !next.Retry.Withdraw {
		s.t.Fatalf("after %v was misdated came %v", add.Retry, next.Retry)
	}
	c.want("unknown")
}

func voidClearsDoubt(s scene) {
	c, lost := s.loseAdd()
	s.second.next(pb.Op_OP_UPDATE).reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Void: true})
	again := s.second.next(pb.Op_OP_UPDATE)
	if again.Retry.From != 0 || bytes.Equal(again.Retry.Id, lost.Retry.Id) {
		s.t.Errorf("after %v was void came %v", lost.Retry, again.Retry)
	}
	again.reply(&pb.Response{Code: pb.Code_CODE_INVALID, Full: true})
	c.want("full")
}

// The calls are refused more often than a client's retry budget allows.
func waitsForReadiness(s scene) {
	for range 30 {
		c := s.send("get", ball)
		s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, NotReady: true})
		s.first.next(pb.Op_OP_GET).reply(found("here", 1))
		c.want("ok", value("here"))
	}
}

func goodbyeLeavesNoDoubt(s scene) {
	s.second.old.Store(true)
	c := s.send("put", ball, value("1"))
	s.first.next(pb.Op_OP_PUT).push(&pb.Response{Goodbye: true, Code: pb.Code_CODE_UNAVAILABLE})
	s.second.next(pb.Op_OP_PUT).reply(&pb.Response{Version: []byte{1}})
	c.want("ok", "version=01")
}

func unknownCode(s scene) {
	c := s.send("put", ball, value("1"))
	s.first.next(pb.Op_OP_PUT).reply(&pb.Response{Code: 99})
	again := s.first.next(pb.Op_OP_PUT)
	if again.Retry.From == 0 {
		s.t.Errorf("the write was sent again as if it had done nothing: %v", again.Retry)
	}
	again.reply(&pb.Response{Version: []byte{1}})
	c.want("ok")
}

func damage(s scene) {
	c := s.send("get", ball)
	wrongSum := found("bad value", 1)
	wrongSum.Sum++
	s.first.next(pb.Op_OP_GET).reply(wrongSum)

	get := s.first.next(pb.Op_OP_GET)
	frame := get.encode(&pb.Response{Id: get.Id, Code: pb.Code_CODE_NOT_FOUND})
	frame[len(frame)-1] ^= 2
	get.conn.Write(frame)

	s.second.next(pb.Op_OP_GET).reply(found("good", 1))
	c.want("ok", value("good"))
}

func silentServer(s scene) {
	w := s.send("watch", ball)
	s.first.next(pb.Op_OP_WATCH).reply(found("1", 1))
	w.want("event", value("1"))
	s.first.silent.Store(true)
	s.second.next(pb.Op_OP_WATCH).reply(found("2", 2))
	w.want("event", value("2"))
}

func stalledServer(s scene) {
	c := s.send("get", ball)
	s.first.next(pb.Op_OP_GET)
	s.second.next(pb.Op_OP_GET).reply(found("1", 1))
	c.want("ok", value("1"))
}

func watchGivenUp(s scene) {
	s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	time.Sleep(700 * time.Millisecond)
	subscription.reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE})
	s.second.next(pb.Op_OP_WATCH)
}

func impairedServer(s scene) {
	advice := s.first.advice()
	advice.Impaired = true
	s.hello.push(&pb.Response{Advice: advice})
	eventually(s.t, "the client has moved", func() bool { return s.do("server").Get("id") == s.second.self.Id })
}

func followsAdvice(s scene) {
	c := s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	s.second.ranking.Store(&[]*pb.Server{s.second.self, s.first.self})
	s.hello.push(&pb.Response{Advice: &pb.Advice{Cluster: "fakes", Server: s.first.self, Servers: *s.second.ranking.Load(), Cookie: []byte("plaza"), Hurry: true}})
	if hello := s.second.hello().Hello; string(hello.Cookie) != "plaza" || !hello.FollowPlaces || hello.Cluster != "fakes" || hello.Region != "a" || hello.Key != s.hello.Hello.Key {
		s.t.Errorf("after %v came %v", s.hello.Hello, hello)
	}
	put.reply(&pb.Response{Version: []byte{1}}) // the old connection must still be open
	c.want("ok", "version=01")
}

// overtakenEvent lets a client read the object or subscribe again, as it prefers.
func overtakenEvent(s scene) {
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	w.want("event", value("1"))
	c := s.send("get", ball)
	s.first.next(pb.Op_OP_GET).reply(found("3", 3))
	c.want("ok", value("3"))
	subscription.reply(found("2", 2))
	select {
	case fresh := <-s.first.requests:
		fresh.reply(found("4", 4))
		w.want("event", value("4"))
	case a := <-w.lines:
		s.t.Errorf("after a read of 3, the watch gave %v", a)
	case <-time.After(waitLimit):
		s.t.Error("the client didn't look again")
	}
}

func placeResumes(s scene) {
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}same", "1", 1), entry("{p}gone", "1", 1)}, More: true})
	s.nothingElse() // so that the client has time to show half a state
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}changed", "1", 1)}})
	w.want("event", "@{p}same=31", "@{p}gone=31", "@{p}changed=31")

	damaged := entry("{p}changed", "9", 2)
	damaged.Sum++
	subscription.reply(&pb.Response{Entries: []*pb.Entry{damaged}})
	subscription = s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}changed", "2", 2)}, More: true})
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{p}same", "1", 1)}})
	w.want("event", "-@{p}same", "@{p}gone=-", "@{p}changed=32")
}

// fallback advertises the home region's server at addresses that don't work, as a wrong certificate or firewall would.
func fallback(t *testing.T, l *language) {
	far := newFakes(t, nil, "b")[0]
	far.ranking.Store(&[]*pb.Server{{Id: "home", Region: "a", Address: "127.0.0.1:1", Http: "127.0.0.1:1"}, far.self})
	message := l.start(t).connect(far.target(l), "region=a").warnings.want("warning").Get("message")
	for _, part := range []string{`region "a" has no usable server`, "127.0.0.1:1", `using a server in region "b"`} {
		if !strings.Contains(message, part) {
			t.Errorf("the warning %q lacks %q", message, part)
		}
	}
}

func renewal(t *testing.T, l *language) {
	ca, token, issuer := filepath.Join(t.TempDir(), "ca.pem"), filepath.Join(t.TempDir(), "token"), newAuthority(t)
	check(t, os.WriteFile(ca, issuer.pem(authorityName), 0o600))
	check(t, os.WriteFile(token, []byte("brief"), 0o600))
	f := newFakes(t, &tls.Config{Certificates: []tls.Certificate{issuer.issue(t, tlsconn.ServerName, time.Now().Add(time.Hour))}}, "a")[0]
	l.trusting(t, ca).connect(f.target(l), "ca_file="+ca, "token_file="+token)
	if auth := f.next(pb.Op_OP_AUTH); auth.Hello.GetToken() != "brief" {
		t.Errorf("the renewal was %v", auth.Request)
	}
}

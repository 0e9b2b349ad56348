package security

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestRightsInTransactionsOverRedisAndHTTP(t *testing.T) {
	t.Parallel()
	s := visit(t, clustertest.Start(t, options()))
	market := must(s.admin.CreateSpace(bounded(s.t), space.Space{Name: "market", Shards: 1, Transactions: true}))(s.t)
	token := s.token(auth.Grant{Subject: "trader", Read: under("{t}/both", "{t}/read"), Write: under("{t}/both", "{t}/write"), Spaces: []string{"market"}})
	r := s.redis()
	r.do("AUTH " + token)
	r.do("SELECT " + strconv.Itoa(market.Number))
	for command, want := range map[string]string{
		"GET {t}/read": "*2", "SET {t}/write v": "*2", "DEL {t}/write {t}/both/2": "*2",
		"GET {t}/write": "-EXECABORT", "SET {t}/read v XX": "-EXECABORT", "MSET {t}/write v {t}/read v": "-EXECABORT",
		"INCR {t}/write": "-NOPERM", "SETNX {t}/write v": "-NOPERM", "GETDEL {t}/write": "-NOPERM",
	} {
		r.do("MULTI")
		r.do("INCR {t}/both")
		r.do(command)
		if got := r.do("EXEC"); !strings.HasPrefix(got, want) {
			s.t.Errorf("a transaction with %s: %s", command, got)
		}
	}
	if got := r.do("WATCH {t}/write"); !strings.HasPrefix(got, "-NOPERM") {
		s.t.Errorf("WATCH without the right to read: %s", got)
	}
	commit := func(step string) string {
		return `POST commit {"steps":[{"op":"add","name":"{t}/both","delta":1},` + step + `]}`
	}
	for request, want := range map[string]int{
		commit(`{"op":"check","name":"{t}/read","if_absent":true}`):  200,
		commit(`{"op":"check","name":"{t}/write","if_absent":true}`): 403,
		commit(`{"op":"append","name":"{t}/read","value":""}`):       403,

		"GET snapshot?name={t}/read": 200, "GET snapshot?name={t}/read&name={t}/write": 403, `POST snapshot {"names":["{t}/write"]}`: 403,
		"POST logs/{t}/both": 200, "POST logs/{t}/write": 200, "POST logs/{t}/read": 403, "PUT logs/{t}/read?keep=1": 403, "DELETE logs/{t}/read": 403,
		"GET logs/{t}/read": 200, "GET logs/{t}/write": 403, "GET logs?prefix={t}/read": 200, "GET logs": 403,
	} {
		words := append(strings.Fields(request), "")
		for token, want := range map[string]int{token: want, "": 401} {
			req := must(http.NewRequestWithContext(bounded(s.t), words[0], "https://"+s.HTTP+"/v1/spaces/market/"+words[1], strings.NewReader(words[2])))(s.t)
			req.Header.Set("Authorization", "Bearer "+token)
			req.Close = true
			res := must(s.web().Do(req))(s.t)
			if res.Body.Close(); res.StatusCode != want {
				s.t.Errorf("%s: status %d, not %d", request, res.StatusCode, want)
			}
		}
	}
	if got := s.call("GET", "/v1/spaces/market/logs/{t}/write?access_token="+token, "", "Accept", "text/event-stream").StatusCode; got != 403 {
		s.t.Errorf("following without the right to read: status %d", got)
	}
	if got := must(s.admin.Space("market").Get(bounded(s.t), "{t}/both"))(s.t); string(got.Value) != "4" {
		s.t.Errorf("%s transactions were applied, and 4 allowed", got.Value)
	}
}

func TestRefusedJSONIsPaidForBeforeItIsParsed(t *testing.T) {
	t.Parallel()
	s := visit(t, clustertest.Start(t, options()))
	s.market()
	padding := strings.Repeat(" ", 1<<20) // which takes minutes to pay for
	for path, body := range map[string]string{"commit": `{"steps":[{"op":"delete","name":"{t}/hat"}]}`, "snapshot": `{"names":["{t}/hat"]}`} {
		token := s.token(auth.Grant{Subject: path, Read: under("{other}/"), Spaces: []string{"market"}, Limits: auth.Limits{RequestsPerSecond: 1, BytesPerSecond: 1000}})
		for _, want := range []int{http.StatusForbidden, http.StatusServiceUnavailable} {
			req := must(http.NewRequestWithContext(bounded(t), "POST", "https://"+s.HTTP+"/v1/spaces/market/"+path, strings.NewReader(body+padding)))(t)
			req.Header, req.Close = http.Header{"Authorization": {"Bearer " + token}}, true
			res := must(s.web().Do(req))(t)
			if res.Body.Close(); res.StatusCode != want {
				t.Errorf("%s: status %d, not %d", path, res.StatusCode, want)
			}
		}
	}
}

// The check of a new name reads it first, and that read must not be taken for the key's write.
func TestAHeadsetsKeyedWritesOverHTTP(t *testing.T) {
	t.Parallel()
	s := visit(t, clustertest.Start(t, options()))
	market := s.market()
	token := s.token(auth.Grant{Subject: "ada", Read: under("{t}/"), Write: under("{t}/"), Spaces: []string{"market"}, Limits: auth.Limits{NewNamesPerSecond: 100}})
	for _, request := range []string{`PUT objects/{t}/hat red`, `POST commit {"steps":[{"op":"add","name":"{t}/gold","delta":1}]}`, `POST logs/{t}/chat hello`} {
		for words := range slices.Values(slices.Repeat([][]string{strings.Fields(request)}, 2)) {
			req := must(http.NewRequestWithContext(bounded(t), words[0], "https://"+s.HTTP+"/v1/spaces/market/"+words[1], strings.NewReader(words[2])))(t)
			req.Header, req.Close = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"one"}}, true
			res := must(s.web().Do(req))(t)
			if res.Body.Close(); res.StatusCode >= 300 {
				t.Errorf("%s: status %d", request, res.StatusCode)
			}
		}
	}
	gold, page := must(market.Get(bounded(t), "{t}/gold"))(t), must(market.ReadLog(bounded(t), "{t}/chat", 0, 0))(t)
	if string(gold.Value) != "1" || len(page.Entries) != 1 || page.Entries[0].Writer != "ada" {
		t.Errorf("the gold is %s, and the chat %v", gold.Value, page)
	}
}

// The withdrawal is made at another name than the commit's first, which its token may not touch.
func TestANarrowedTokensWithdrawalStopsItsCommit(t *testing.T) {
	t.Parallel()
	s := visitGame(t)
	commit := withSteps(pb.Op_OP_COMMIT, &pb.Update{Action: pb.Action_ACTION_ADD, Delta: 1}, space.Qualify(game, "{room}/bank"), space.Qualify(game, "{room}/eve/gold"))
	commit.TimeoutMs = uint32(waitLimit.Milliseconds())
	must(s.admin.Space(game).Put(bounded(t), "{room}/door", []byte("open")))(t)
	born := s.admin.Clock()
	attempt := func(prefix string, withdraw bool) pb.Code {
		conn := s.frames(s.native())
		conn.send(hello(s.token(auth.Grant{Spaces: []string{game}, Read: under(prefix), Write: under(prefix)})))
		commit.Retry = &pb.Retry{Id: make([]byte, api.WriteIDSize), Born: born, Until: born + 10_000_000, Withdraw: withdraw, Connection: conn.next().Connection}
		conn.send(commit)
		return conn.next().Code
	}
	eventually(t, "the withdrawal", func() bool { return attempt("{room}/eve/", true) == ok })
	code := attempt("{room}/", false)
	if _, err := s.admin.Space(game).Get(bounded(t), "{room}/bank"); code == ok || !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the withdrawn commit ended with %v, and a get of its object with %v", code, err)
	}
}

// Its checks find more than a snapshot can carry, so they are made by a commit.
func TestAReadersKeyIsNotStored(t *testing.T) {
	t.Parallel()
	s := visitGame(t)
	s.fillRoom(3)
	reader := s.token(auth.Grant{Spaces: []string{game}, Read: under("{room}/")})
	for _, other := range []int{1, 2} { // only a record could tell that the key has had other steps
		body := fmt.Sprintf(`{"steps": [{"op": "check", "name": "{room}/0", "if_present": true}, {"op": "check", "name": "{room}/%d", "if_present": true}]}`, other)
		req := must(http.NewRequestWithContext(bounded(t), "POST", "https://"+s.HTTP+"/v1/spaces/"+game+"/commit", strings.NewReader(body)))(t)
		req.Header.Set("Authorization", "Bearer "+reader)
		req.Header.Set("Idempotency-Key", "again")
		res := must(s.web().Do(req))(t)
		if res.Body.Close(); res.StatusCode != http.StatusOK {
			t.Errorf("the checks of 0 and %d: %s", other, res.Status)
		}
	}
}

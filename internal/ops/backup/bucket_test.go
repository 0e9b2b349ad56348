package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// fault answers a request, with or without the help of the storage behind it.
type fault func(w http.ResponseWriter, r *http.Request, storage http.Handler)

// startStorage serves the bucket "b", and leaves none of AWS's settings but those that lead to it. The metadata service is off.
func startStorage(t *testing.T, answer fault) (address string) {
	buckets := s3mem.New()
	if err := buckets.CreateBucket("b"); err != nil {
		t.Fatal(err)
	}
	storage := gofakes3.New(buckets).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { answer(w, r, storage) }))
	t.Cleanup(server.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			setenv(t, name+"=")
		}
	}
	none := filepath.Join(t.TempDir(), "none")
	setenv(t, "AWS_EC2_METADATA_DISABLED=true", "AWS_EC2_METADATA_SERVICE_ENDPOINT="+server.URL, "AWS_CONFIG_FILE="+none, "AWS_SHARED_CREDENTIALS_FILE="+none,
		"AWS_ENDPOINT_URL="+server.URL, "AWS_ENDPOINT_URL_STS="+server.URL, "AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret")
	return server.URL
}

// setenv takes NAME=VALUE, and unsets a variable that has no value.
func setenv(t *testing.T, variables ...string) {
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		if t.Setenv(name, value); value == "" {
			os.Unsetenv(name)
		}
	}
}

func healthy(w http.ResponseWriter, r *http.Request, storage http.Handler) { storage.ServeHTTP(w, r) }

func refuse(status int, code string) fault {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		io.Copy(io.Discard, r.Body)
		http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
	}
}

func loseReply(_ http.ResponseWriter, r *http.Request, storage http.Handler) {
	storage.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

func sendHalf(w http.ResponseWriter, r *http.Request, storage http.Handler) {
	reply := httptest.NewRecorder()
	storage.ServeHTTP(reply, r)
	w.Header().Set("Content-Length", fmt.Sprint(reply.Body.Len()))
	w.WriteHeader(reply.Code)
	w.Write(reply.Body.Next(reply.Body.Len() / 2))
	w.(http.Flusher).Flush()
}

// atFirst strikes the first few times that each request is made.
func atFirst(times int, strike, otherwise fault) fault {
	var mu sync.Mutex
	seen := map[string]int{}
	return func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		mu.Lock()
		seen[r.Method+r.RequestURI]++
		early := seen[r.Method+r.RequestURI] <= times
		if mu.Unlock(); early {
			strike(w, r, storage)
		} else {
			otherwise(w, r, storage)
		}
	}
}

func backUpAndVerify(t *testing.T) error {
	if _, err := Take(t.Context(), holding(map[string][]byte{"k": bytes.Repeat([]byte("v"), 100_000)}), "s3://b/monday", "", Options{Timeout: time.Minute}); err != nil {
		return err
	}
	b, err := Open(t.Context(), "s3://b/monday", nil)
	if err == nil && b.Tally != (Tally{1, 100_000}) {
		err = fmt.Errorf("the backup has %+v", b.Tally)
	}
	return err
}

func TestABackupSurvivesWhatStorageOrdinarilyDoes(t *testing.T) {
	encrypted := func(w http.ResponseWriter, r *http.Request, storage http.Handler) { // so no ETag is an MD5
		reply := httptest.NewRecorder()
		storage.ServeHTTP(reply, r)
		w.WriteHeader(reply.Code)
		w.Write(regexp.MustCompile(`<ETag>.*</ETag>`).ReplaceAll(reply.Body.Bytes(), []byte(`<ETag>"0"</ETag>`)))
	}
	for name, answer := range map[string]fault{
		"lost replies":            atFirst(2, loseReply, healthy),
		"lost replies, encrypted": atFirst(2, loseReply, encrypted),
		"conflicts":               atFirst(1, refuse(http.StatusConflict, "ConditionalRequestConflict"), healthy),
		"SlowDown":                atFirst(3, refuse(http.StatusServiceUnavailable, "SlowDown"), healthy),
		"too many requests":       atFirst(1, refuse(http.StatusTooManyRequests, "TooManyRequests"), healthy),
		"internal errors":         atFirst(1, refuse(http.StatusInternalServerError, "InternalError"), healthy),
		"cut uploads":             atFirst(1, refuse(http.StatusBadRequest, "IncompleteBody"), healthy),
		"damaged uploads":         atFirst(1, refuse(http.StatusBadRequest, "BadDigest"), healthy),
		"a gateway's disconnect":  atFirst(1, refuse(499, "ClientDisconnect"), healthy),
		"a gateway's timeout":     atFirst(1, refuse(524, ""), healthy),
		"cut replies":             atFirst(1, sendHalf, healthy),
	} {
		t.Run(name, func(t *testing.T) {
			startStorage(t, answer)
			if err := backUpAndVerify(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func open(t *testing.T) *bucket {
	b, err := openBucket(t.Context(), "b/monday")
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestALostReplyNeedsNoRightToRead(t *testing.T) {
	startStorage(t, atFirst(1, loseReply, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if r.Method == http.MethodGet && !r.URL.Query().Has("list-type") {
			refuse(http.StatusForbidden, "AccessDenied")(w, r, storage)
		} else {
			storage.ServeHTTP(w, r)
		}
	}))
	if err := open(t).write(t.Context(), "part", []byte("ours")); err != nil {
		t.Error(err)
	}
}

func TestAnotherBackupsFileIsNeitherReplacedNorAdopted(t *testing.T) {
	startStorage(t, healthy)
	b := open(t)
	theirs, ours := b.write(t.Context(), "part", []byte("theirs")), b.write(t.Context(), "part", []byte("ours"))
	if stored, _ := b.read(t.Context(), "part"); theirs != nil || !errors.Is(ours, errTaken) || string(stored) != "theirs" {
		t.Errorf("the writes ended with %v and %v, and left %q", theirs, ours, stored)
	}
}

func TestAStallEndsWithAnError(t *testing.T) {
	var stalling atomic.Bool
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if !stalling.Load() {
			storage.ServeHTTP(w, r)
			return
		}
		if r.Method == http.MethodGet {
			sendHalf(w, r, storage)
		}
		<-t.Context().Done()
	})
	b := open(t)
	if err := b.write(t.Context(), "small", []byte("content")); err != nil {
		t.Fatal(err)
	}
	stalling.Store(true)
	b.patience.stall, b.patience.repeat = 100*time.Millisecond, 300*time.Millisecond
	if err := b.write(t.Context(), "large", make([]byte, partBytes)); !errors.Is(err, errStalled) {
		t.Errorf("the upload ended with %v", err)
	}
	if _, err := b.read(t.Context(), "small"); !errors.Is(err, errStalled) {
		t.Errorf("the download ended with %v", err)
	}
}

func writeSettings(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "config")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAProfileGivesTheRegionTheKeyAndAnEndpointWithAPath(t *testing.T) {
	address := startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if signed := r.Header.Get("Authorization"); !strings.Contains(signed, "Credential=nightly/") || !strings.Contains(signed, "/eu-north-1/") {
			t.Errorf("a request was signed with %q", signed)
		}
		http.StripPrefix("/storage/v1", storage).ServeHTTP(w, r)
	})
	setenv(t, "AWS_ENDPOINT_URL=", "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_PROFILE=p", "AWS_CONFIG_FILE="+writeSettings(t,
		"[profile p]\r\nregion = eu-north-1\r\naws_access_key_id = nightly\r\naws_secret_access_key = s\r\nendpoint_url = "+address+"/storage/v1/\r\n"))
	if got := open(t).client.Options().BaseEndpoint; got == nil {
		t.Fatal("the endpoint was ignored") // before anything is sent
	}
	if err := backUpAndVerify(t); err != nil {
		t.Error(err)
	}
}

func TestABucketIsFollowedToItsRegion(t *testing.T) {
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if w.Header().Set("X-Amz-Bucket-Region", "eu-north-1"); strings.Contains(r.Header.Get("Authorization"), "/eu-north-1/") {
			storage.ServeHTTP(w, r)
		} else {
			refuse(http.StatusMovedPermanently, "PermanentRedirect")(w, r, storage)
		}
	})
	if err := backUpAndVerify(t); err != nil {
		t.Error(err)
	}
}

func TestBrokenCredentialsAreAnError(t *testing.T) {
	for says, variables := range map[string][]string{
		"disabled":        nil,
		"only one of":     {"AWS_ACCESS_KEY_ID=key"},
		"line ending":     {"AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret\n"},
		"byte order mark": {"AWS_SHARED_CREDENTIALS_FILE=" + writeSettings(t, "\ufeff[default]\naws_access_key_id = key\naws_secret_access_key = secret\n")},
		"misspelt":        {"AWS_PROFILE=misspelt"},
		"process":         {"AWS_CONFIG_FILE=" + writeSettings(t, "[default]\ncredential_process = false\n")},
		"no-such-file":    {"AWS_ROLE_ARN=arn:aws:iam::1:role/backup", "AWS_WEB_IDENTITY_TOKEN_FILE=no-such-file"},
		"RoleIsNotYours":  {"AWS_ROLE_ARN=arn:aws:iam::1:role/backup", "AWS_WEB_IDENTITY_TOKEN_FILE=" + writeSettings(t, "token")},
	} {
		t.Run(says, func(t *testing.T) {
			startStorage(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				if r.FormValue("Action") != "AssumeRoleWithWebIdentity" {
					t.Errorf("%s %s was sent", r.Method, r.URL)
				}
				http.Error(w, "<ErrorResponse><Error><Code>RoleIsNotYours</Code></Error></ErrorResponse>", http.StatusForbidden)
			})
			setenv(t, append([]string{"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY="}, variables...)...)
			if err := backUpAndVerify(t); err == nil || !strings.Contains(err.Error(), says) {
				t.Errorf("the backup ended with %v", err)
			}
		})
	}
}

// Google's storage, and many a proxy, alter Accept-Encoding before the signature is checked.
func TestAHeaderThatProxiesAlterIsNotSigned(t *testing.T) {
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if strings.Contains(r.Header.Get("Authorization"), "accept-encoding") {
			refuse(http.StatusForbidden, "SignatureDoesNotMatch")(w, r, storage)
		} else {
			storage.ServeHTTP(w, r)
		}
	})
	if err := backUpAndVerify(t); err != nil {
		t.Error(err)
	}
}

// The endpoint is a web server that says OK to everything, such as a console's or a proxy's default page.
func TestABackupToWhatIsNoStorageFails(t *testing.T) {
	for _, page := range []string{"", "ok", "<!doctype html><html><body>Welcome</body></html>"} {
		startStorage(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			io.Copy(io.Discard, r.Body)
			io.WriteString(w, page)
		})
		if _, err := Take(t.Context(), holding(map[string][]byte{"k": nil}), "s3://b/monday", "", Options{Timeout: time.Minute}); err == nil || !strings.Contains(err.Error(), "not as S3 does") {
			t.Errorf("with the page %q, the backup ended with %v", page, err)
		}
	}
}

// Both found the path empty. The other has finished by the time of this one's first upload.
func TestTheLoserOfARaceDoesNotAdviseRemovingTheWinner(t *testing.T) {
	t.Run("with conditions", func(t *testing.T) { loseARace(t, healthy) })
	t.Run("without", func(t *testing.T) { loseARace(t, refuseConditions) })
}

func loseARace(t *testing.T, answer fault) {
	var overtaken atomic.Bool
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if r.Method == http.MethodPut && !overtaken.Swap(true) {
			if err := backUpAndVerify(t); err != nil {
				t.Error(err)
			}
		}
		answer(w, r, storage)
	})
	if err := backUpAndVerify(t); !errors.Is(err, errTaken) || strings.Contains(err.Error(), "removed") {
		t.Errorf("the loser ended with %v", err)
	}
	if _, err := Open(t.Context(), "s3://b/monday", nil); err != nil {
		t.Errorf("the winner: %v", err)
	}
}

func TestAnUploadThatIsDamagedOnItsWayFails(t *testing.T) {
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		r.Body = io.NopCloser(strings.NewReader("oars"))
		storage.ServeHTTP(w, r)
	})
	b := open(t)
	b.patience.repeat = 300 * time.Millisecond
	if err := b.write(t.Context(), "part", []byte("ours")); status(err) != http.StatusBadRequest {
		t.Errorf("the upload ended with %v", err)
	}
}

func TestASlowDownloadIsNoStall(t *testing.T) {
	const size = 100
	startStorage(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		for range size {
			time.Sleep(20 * time.Millisecond)
			w.Write([]byte("x"))
			w.(http.Flusher).Flush()
		}
	})
	b := open(t)
	b.patience.stall = time.Second // half of the whole. If a busy machine does stall it, it is repeated
	if content, err := b.read(t.Context(), "part"); len(content) != size {
		t.Errorf("got %d bytes: %v", len(content), err)
	}
}

func TestAnEmptyPageIsNoEmptyPath(t *testing.T) {
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		r.Header.Del("If-None-Match")
		query := r.URL.Query()
		if query.Has("list-type") && !query.Has("continuation-token") {
			io.WriteString(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>")
			return
		}
		query.Del("continuation-token")
		r.URL.RawQuery = query.Encode()
		storage.ServeHTTP(w, r)
	})
	if first, second := backUpAndVerify(t), backUpAndVerify(t); first != nil || !errors.Is(second, errTaken) {
		t.Errorf("the first backup: %v; the second: %v", first, second)
	}
}

func refuseConditions(w http.ResponseWriter, r *http.Request, storage http.Handler) {
	if r.Header.Get("If-None-Match") != "" {
		refuse(http.StatusNotImplemented, "NotImplemented")(w, r, storage)
	} else {
		storage.ServeHTTP(w, r)
	}
}

func TestABackupGoesToStorageThatRefusesConditions(t *testing.T) {
	startStorage(t, refuseConditions)
	if first, second := backUpAndVerify(t), backUpAndVerify(t); first != nil || !errors.Is(second, errTaken) {
		t.Errorf("the first backup: %v; the second: %v", first, second)
	}
}

func TestTwoBackupsDoNotMixInStorageThatRefusesConditions(t *testing.T) {
	startStorage(t, refuseConditions)
	first, second := open(t), open(t)
	if err := errors.Join(first.claim(t.Context()), second.claim(t.Context()), first.write(t.Context(), "part", []byte("first"))); err != nil {
		t.Fatal(err)
	}
	if err := second.write(t.Context(), "part", []byte("second")); !errors.Is(err, errTaken) {
		t.Errorf("the second backup's upload ended with %v", err)
	}
	if content, err := first.read(t.Context(), "part"); string(content) != "first" {
		t.Errorf("the part has %q: %v", content, err)
	}
}

func TestABackupRefusesStorageThatHasNeitherConditionsNorFreshListings(t *testing.T) {
	startStorage(t, func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
		if r.URL.Query().Has("list-type") {
			io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
			return
		}
		refuseConditions(w, r, storage)
	})
	if err := backUpAndVerify(t); err == nil || !strings.Contains(err.Error(), "back up to a folder") {
		t.Errorf("the backup ended with %v", err)
	}
}

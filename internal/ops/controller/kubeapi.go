package controller

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
)

// API makes the few requests that the controller needs. Kubernetes' own client would be larger than the rest of the program.
type API struct {
	address, tokenFile string
	http               *http.Client
}

// maxResponse is room for a list of some thousand pods.
const maxResponse = 64 << 20

var (
	errNoSuchObject = errors.New("there is no such object")
	errCannotResume = errors.New("changes may have been missed")
)

// InCluster finds the API server as any pod does. The folder has its service account's token, ca.crt and namespace.
func InCluster(folder, release string) (*Kubernetes, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return nil, errors.New("this is no pod: KUBERNETES_SERVICE_HOST and KUBERNETES_SERVICE_PORT are not both set")
	}
	authority, err := os.ReadFile(filepath.Join(folder, "ca.crt"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s has no certificate", filepath.Join(folder, "ca.crt"))
	}
	namespace, err := os.ReadFile(filepath.Join(folder, "namespace"))
	if err != nil {
		return nil, err
	}
	api := &API{address: net.JoinHostPort(host, port), tokenFile: filepath.Join(folder, "token"), http: &http.Client{
		Transport:     &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	return &Kubernetes{API: api, Namespace: strings.TrimSpace(string(namespace)), Release: release}, nil
}

func (a *API) get(ctx context.Context, resource string, object any) error {
	return a.do(ctx, http.MethodGet, resource, nil, func(answer *json.Decoder) error { return answer.Decode(object) })
}

func (a *API) patch(ctx context.Context, resource string, operations any) error {
	body, err := json.Marshal(operations)
	if err != nil {
		return err
	}
	return a.do(ctx, http.MethodPatch, resource, body, func(answer *json.Decoder) error { return answer.Decode(&struct{}{}) })
}

// watchFor is how long one watch lasts. A connection that has died unnoticed is given up a little later.
const watchFor = time.Minute

// watch shows each state of the objects that a query selects, down to the last of one that is deleted. It goes on from
// the resource version in *after, and keeps that up to date, so nothing is missed between two calls. With none, it lists the objects first.
func watch[T any](ctx context.Context, a *API, query string, after *string, see func(T)) error {
	ctx, cancel := context.WithTimeout(ctx, watchFor+watchFor/4)
	defer cancel()
	if *after == "" {
		var list struct {
			Metadata metadata
			Items    []T
		}
		if err := a.get(ctx, query, &list); err != nil {
			return err
		}
		for _, object := range list.Items {
			see(object)
		}
		*after = list.Metadata.ResourceVersion
	}
	resource := fmt.Sprintf("%s&watch=true&allowWatchBookmarks=true&resourceVersion=%s&timeoutSeconds=%.0f", query, url.QueryEscape(*after), watchFor.Seconds())
	err := a.do(ctx, http.MethodGet, resource, nil, func(events *json.Decoder) error {
		for {
			var event struct {
				Type   string
				Object json.RawMessage
			}
			if err := events.Decode(&event); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			var object T
			var its struct{ Metadata metadata }
			if event.Type == "ERROR" || errors.Join(json.Unmarshal(event.Object, &object), json.Unmarshal(event.Object, &its)) != nil {
				return fmt.Errorf("%w: the watch of %s gave %.300q", errCannotResume, query, event.Object)
			}
			if *after = its.Metadata.ResourceVersion; event.Type != "BOOKMARK" {
				see(object)
			}
		}
	})
	if errors.Is(err, errCannotResume) {
		*after = ""
	}
	return err
}

func (a *API) do(ctx context.Context, method, resource string, body []byte, read func(*json.Decoder) error) error {
	token, err := os.ReadFile(a.tokenFile) // the kubelet renews it
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+a.address+resource, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Content-Type", "application/json-patch+json")
	response, err := a.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxResponse))
	if response.StatusCode == http.StatusOK {
		return read(decoder)
	}
	// A proxy, or a path that the API doesn't serve, gives 404 too. Only a Status that names the object says that it has gone.
	var status struct {
		Kind, Reason, Message string
		Details               struct{ Name string }
	}
	if decoder.Decode(&status) == nil && response.StatusCode == http.StatusNotFound && status.Kind == "Status" &&
		status.Reason == "NotFound" && status.Details.Name == path.Base(resource) {
		return fmt.Errorf("%s: %w", resource, errNoSuchObject)
	}
	if response.StatusCode == http.StatusGone {
		return fmt.Errorf("%w: %s: %.300q", errCannotResume, resource, status.Message)
	}
	return fmt.Errorf("%s %s: %s: %.300q", method, resource, response.Status, status.Message)
}

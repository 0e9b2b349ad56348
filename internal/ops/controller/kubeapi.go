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
	"os"
	"path"
	"path/filepath"
	"strings"
)

// API makes the few requests that the controller needs. Kubernetes' own client would be larger than the rest of the program.
type API struct {
	address, tokenFile string
	http               *http.Client
}

// maxResponse is room for a list of some thousand pods.
const maxResponse = 64 << 20

var errNoSuchObject = errors.New("there is no such object")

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
	return a.do(ctx, http.MethodGet, resource, nil, object)
}

func (a *API) patch(ctx context.Context, resource string, operations any) error {
	body, err := json.Marshal(operations)
	if err != nil {
		return err
	}
	return a.do(ctx, http.MethodPatch, resource, body, &struct{}{})
}

func (a *API) do(ctx context.Context, method, resource string, body []byte, object any) error {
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
		return decoder.Decode(object)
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
	return fmt.Errorf("%s %s: %s: %.300q", method, resource, response.Status, status.Message)
}

# One Kubernetes cluster, as one region. Headsets begin at theseus.xr.example.com.
#
#   helm install theseus deploy/helm/theseus -f deploy/helm/examples/one-cluster.yaml --set image=...
region: a
servers: 6
public:
  domain: xr.example.com
  certificateSecret: theseus-wildcard
backup:
  schedule: "17 3 * * *"
  url: s3://example-backups/theseus

# Three regions, each in a Kubernetes cluster of its own. Headsets begin at the nearest of
# theseus-a, theseus-b and theseus-c.xr.example.com. In each cluster, with its own letter:
#
#   helm install theseus-a deploy/helm/theseus -f deploy/helm/examples/three-clusters.yaml --set image=...,region=a
#
# In one of them, add --set backup.schedule='17 3 * * *'.
#
# Servers find each other through the public names below, and then talk to pods' own addresses.
# So the three pod networks must be routed to each other, as by VPC peering.
servers: 4
join:
  - theseus-a-0.xr.example.com:7400
  - theseus-a-1.xr.example.com:7400
  - theseus-b-0.xr.example.com:7400
  - theseus-b-1.xr.example.com:7400
  - theseus-c-0.xr.example.com:7400
  - theseus-c-1.xr.example.com:7400
public:
  domain: xr.example.com
  certificateSecret: theseus-wildcard
backup:
  url: s3://example-backups/theseus

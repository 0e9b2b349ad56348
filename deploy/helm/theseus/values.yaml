# Install one release in each region. docs/operating.md has the steps.

image: ""  # required: built from deploy/Dockerfile
region: "" # required
# By default a server's zone is its pod's label topology.kubernetes.io/zone, which Kubernetes copies from the node if
# PodTopologyLabelsAdmission is on. Without that label each server is a zone of its own. You can then install one
# release in each zone: name the zone here, and in nodeSelector.
zone: ""

# A pod's successor starts only once it has gone, so its shards drain to the
# region's other pods. They need room for that. Lower this by one at a time, with
# helm upgrade, which refuses more: pods that are scaled away all stop at once.
servers: 3

# HOST:PORT of servers in other regions, or DNS names for them. This release's own
# headless service is always included. Pods of all regions must reach each other's
# addresses, in IPv4 or IPv6, on port 7400, over TCP and UDP.
join: []

# A Secret with the key keys.pem, from the folder named server that
# `theseus credentials new` made. Changes to it are taken in without a restart.
credentialsSecret: theseus-server
# No TLS and no tokens. That saves making keys, and at most 8% of CPU in the calmest runs. It is off because whoever
# reaches a pod could destroy everything. Turn it on only for a trial on a private network. See journal/security.md.
insecure: false

# The way in for headsets. With a domain, the release NAME gets a load balancer at NAME.DOMAIN, where
# clients begin, and one at NAME-0.DOMAIN, NAME-1.DOMAIN ... for each server, to which they are advised
# to move. external-dns makes those names; without it, make them yourself. Servers end TLS themselves.
public:
  domain: ""
  # For browsers: a kubernetes.io/tls Secret for *.DOMAIN, as cert-manager makes. Other clients use ca.pem.
  certificateSecret: ""
  annotations: {} # for your provider's load balancers, which must pass TCP through
  sourceRanges: []

backup:
  schedule: "" # as for cron; set it in one region only
  url: "" # s3://BUCKET/PATH; each backup goes in a path below it, and none is ever deleted
  deadlineSeconds: 21600 # a backup that takes longer is ended, as no other starts while it runs
  storageSecret: theseus-storage # its keys become variables: AWS_REGION, AWS_ACCESS_KEY_ID and so on
  loginSecret: theseus-backup # with the keys ca.pem and token; the token must be able to read everything
  serviceAccount: default

# The time that a drain counts on. If it isn't done by two thirds of that, its votes go to stand-ins.
# A reclaimed node gives a pod 15 s on GKE, at most 30 s on AKS, and 120 s on EKS, less any wait for its eviction.
# Raise it only if no pod can get less. A large drain is then gentler on clients.
noticeSeconds: 12
# How long a pod may take to drain when nothing takes its node away, as in an upgrade.
gracePeriodSeconds: 120
# How many pods may be evicted at once. A budget can't hold a reclaim back: a pod that waits for it only loses its notice.
# So by default it is half of them. Without join, it is also few enough to leave five pods, or else one.
maxUnavailable: ""

persistence:
  # Without it, a pod's disk goes with it, and an upgrade drains each in turn. A new pod
  # is then ready only once every shard has all its copies, so none is while a region is dark.
  enabled: true
  size: 20Gi
  storageClass: ""

# Runs `theseus forget` when Kubernetes says that a server is destroyed, so that a rebooted one waits for it for seconds, and not
# until somebody comes. It is off because it needs an administrator's token, and roles outside the namespace, which the chart can't
# assume. Turn it on wherever you can give it those, and above all on spot nodes. See journal/forget.md.
controller:
  enabled: false
  loginSecret: theseus-controller # with the keys ca.pem and token
  nodeSelector: {} # best kept off the spot nodes

# A tmpfs folder of the node that user 10001 can write, such as /dev/shm, for the witness and the vote file.
# With it, a pod that is made again on the same node votes at once, even beside a dead server. Without it,
# only a restarted container does, and a new pod first catches up from every member of its shards.
# It is off because it is a hostPath, which the baseline Pod Security Standard forbids. Turn it on
# wherever that is allowed (journal/old-disks.md).
nodeMemory: ""

# Serves Redis clients, on port 6380; there is no gain to measure. It is off because it is one more
# port to guard. Turn it on if an application has only a Redis library. See journal/redis.md.
redis: false

# No CPU limit: throttling stops the whole process, and shows in every tail.
resources:
  requests: {cpu: "2", memory: 2Gi}
  limits: {memory: 2Gi}

# Pods don't inherit most of deploy/sysctl.conf from their node. Those that the
# kubelet allows go here, as {name: net.ipv4.tcp_slow_start_after_idle, value: "0"}.
sysctls: []

env: [] # any other flag, as {name: THESEUS_ALLOW_ORIGIN, value: app.example.com}
podAnnotations: {}
nodeSelector: {}
tolerations: []

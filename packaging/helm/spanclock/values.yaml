image:
  repository: spanclock  # built from packaging/Containerfile
  tag: ""                # default: the chart's appVersion
  pullPolicy: IfNotPresent
  pullSecrets: []

# Your word that this cluster has never run. Give it to the first `helm install` only.
found: false

# Each site gets a StatefulSet of servers, named RELEASE-SITE-0 and up, and a DaemonSet of agents.
# A site of one server only votes, unless `spanclock init --unmasked-site` has declared it.
# With several sites, each needs a nodeSelector, since a host's site must be true.
sites:
  - name: main
    servers: 3
    nodeSelector: {}

# Each of these gets a claim named RELEASE-page, which application pods mount. Helm never deletes it.
readerNamespaces: []

clusterDomain: cluster.local

server:
  # Servers on one node share its clocks, and so can't outvote them. Turn this off only to try it.
  onePerNode: true
  http: "0.0.0.0:7342"  # "[::]:7342" where pods have IPv6
  # For UTC: lines of chrony.conf, such as "server ntp1.example.com iburst". With any, each server
  # gets a chronyd beside it, which sets no clock. `utc_references` says which of them vote.
  chronySources: []
  # The text of a leap-seconds.list that is newer than the image's: give it with --set-file. Or "none",
  # if those sources never smear.
  leapList: ""
  storageClassName: ""
  storage: 1Gi  # the log of UTC takes up to 5Gi a year
  priorityClassName: ""
  tolerations: []
  # No limit on CPU: a throttled server widens spans, and loses the steering.
  resources:
    requests: {cpu: 500m, memory: 128Mi}

agent:
  pageFolder: /run/spanclock  # on the node, memory-backed. It can't be changed later
  priorityClassName: system-node-critical
  tolerations:
    - operator: Exists
  resources:
    requests: {cpu: 10m, memory: 16Mi}

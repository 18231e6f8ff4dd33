# The number of voters. It cannot be changed after the installation.
voterCount: 5

image:
  # Required. Build the image from deploy/Dockerfile.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  # The names of secrets.
  pullSecrets: []

tls:
  # One certificate with the role `node` that names every pod. Default: RELEASE-node.
  nodeSecret: ""
  # A certificate with the role `admin`, for the chart's jobs. Default: RELEASE-admin.
  adminSecret: ""
  # The keys of both secrets. Those of type kubernetes.io/tls use ca.crt, tls.crt and tls.key.
  keys:
    ca: ca.pem
    cert: cert.pem
    key: key.pem

init:
  # Whether `helm install` starts a job that runs `revmirror init`. Disable it to restore a backup.
  enabled: true
  timeoutSeconds: 600

# The only cluster that the nodes may belong to. With it, `init` never forms a new one.
clusterId: ""

storage:
  # Cannot be changed with `helm upgrade`; resize the claims instead.
  size: 100Gi
  # Default: the default storage class.
  className: ""

# The memory limit determines the heap and the memory quota. A CPU limit would stall commits.
resources:
  requests:
    cpu: "4"
    memory: 16Gi
  limits:
    memory: 16Gi

# The etcd API uses port + 10, and the probes and metrics port + 20.
port: 7400
# Use "[::]" for IPv6.
listenHost: 0.0.0.0
clusterDomain: cluster.local

# Further options of `revmirror server`, such as --max-history-bytes=4000000000.
extraArgs: []
# JVM options of the nodes, separated by spaces. Commands that run in a pod do not get them.
javaOptions: ""

# How long a new pod stays unready after it has caught up, while DNS caches expire and it warms up.
# It is the pause between two pods of a rollout or a drain.
minReadySeconds: 30

# Whether each pod needs a machine of its own. Disable it only for a trial.
requireSeparateHosts: true
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
podSecurityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault

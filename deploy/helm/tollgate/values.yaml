# One region of a cluster. docs/kubernetes.md goes from nothing to a running cluster.

region: us-east

# Every keeper of the cluster, as `tollgate init` was given them. The first of each region votes, and any other stands by.
# This region's run here. They must be called keeper-0, keeper-1 and so on, and need no address.
# Gates turn to the others in this order, so put the nearest first.
keepers:
  - name: us-east/keeper-0
  # - {name: us-west/keeper-0, address: "10.2.0.10:7400"}

# A place that has gates and no keeper. It has no vote, and its gates follow the keepers of other regions.
# Calls are then decided near their callers without another voter. It is off because sessions made there, and the gates' leases,
# then depend on a link to another region. Turn it on for a small site. See journal/decisions/off-by-default.md and regions.md.
# Run `tollgate region put NAME --weight 0` first, unless it takes about as many calls as the others.
gatesOnly: false

image:
  repository: tollgate # where you pushed the image from `make release`
  tag: "" # the chart's appVersion, if empty
  pullPolicy: IfNotPresent
  pullSecrets: []

# The Secrets, which you create first. A certificate's has ca.pem, cert.pem and key.pem.
secrets:
  keeperPrefix: tollgate-keeper- # and then the keeper's number
  gates: tollgate-gates # from `tollgate init --gate 'REGION/*'`
  fronts: tollgate-fronts # from `tollgate init --front 'REGION/*'`; needed only with front.enabled
  admin: tollgate-admin # has token-sha256, the hash of the root token

# Keeps each keeper off the machines of the gates and of the other keepers. A gate that dies together with
# its region's keeper loses quota. Turn this off only to try the chart on one machine.
separateMachines: true

keeper:
  # More settings, as in docs/config.md, such as admin_oidc.
  config: {}
  # Runs `tollgate migrate` before each keeper starts. It is off because a migrated keeper cannot rejoin the old ones, so
  # set it only for an upgrade that takes a stop: see docs/kubernetes.md and journal/decisions/format-11.md.
  migrate: false
  env: []
  storage:
    size: 50Gi
    className: "" # the default class, if empty; its disks must honour fsync
  # Each keeper has a Service of its own, which must be reached at the address that other regions list for it.
  service:
    type: ClusterIP # LoadBalancer, unless regions reach each other's Services already
    annotations: {} # make the load balancer an internal one here
    annotationsByKeeper: {} # as in keeper-0: {example.com/address: 10.1.0.10}, or us-east/keeper-0 for one region's
    loadBalancerIP: "" # for a region with one keeper
    loadBalancerIPByKeeper: {} # as in us-east/keeper-0: 10.1.0.10
    loadBalancerSourceRanges: [] # required with LoadBalancer: the other regions' networks and the operators', since this Service has the admin port too
    loadBalancerClass: ""
    externalTrafficPolicy: ""
  # There is no limit on CPU, here or for gates. A throttled node misses its leases.
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  podLabels: {}
  podAnnotations: {}
  extraVolumes: []
  extraVolumeMounts: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

gate:
  # More settings, as in docs/config.md, such as trusted_proxies.
  config:
    drain_delay: 5s # for the Service to stop sending it calls
  env: []
  replicas: 2 # unless autoscaling is on
  # Autoscaling adds and removes gates as their CPU use changes. That gain was not measured. It is off because it needs
  # the cluster's metrics server. Turn it on if a region's load varies by more than a fixed number of gates should carry.
  # See journal/decisions/shared-certificates.md for how such gates are named, and docs/kubernetes.md.
  autoscaling:
    enabled: false
    minReplicas: 2
    maxReplicas: 16 # at most 128, which is how many names one certificate may have
    cpuPercent: 50 # low, so that the others can take the calls of a region that is lost
  # For the copy of the policy, and for the quota that a gate hands over when it stops with no keeper in reach.
  # Without a volume, that quota is lost, and so are the counts for bills.
  storage:
    enabled: true
    size: 8Gi
    spareSize: 1Gi # of a second volume, which takes those counts if the first has failed; none, if empty
    className: ""
  # A stopping gate drains for drain_delay, and then needs up to about 30 s to hand its quota back.
  terminationGracePeriodSeconds: 60
  # A Secret of type kubernetes.io/tls, for the HTTP, gRPC and SPOE ports. Without one they are plain, and
  # a Service that is not a ClusterIP needs `plaintext: true` under config.
  # With one, keys do not cross the network in the clear. Neither its gain nor its cost was measured. It is off
  # because you must supply the certificate. Set it if the pods' network is not yours alone. See
  # journal/decisions/off-by-default.md and SECURITY.md.
  publicTLSSecret: ""
  service:
    type: ClusterIP
    annotations: {}
    loadBalancerIP: ""
    loadBalancerSourceRanges: []
    loadBalancerClass: ""
    externalTrafficPolicy: ""
  # For the gates' own reverse proxy. It exists once config has, say, proxy: {listen: ":8080", upstream: "http://my-api:3000"}.
  proxyService:
    type: ClusterIP
    port: 0 # the one that the proxy listens on, if 0
    annotations: {}
    loadBalancerIP: ""
    loadBalancerSourceRanges: []
    loadBalancerClass: ""
    externalTrafficPolicy: "" # Local lets rules see the caller's address
  resources:
    requests: {cpu: "1", memory: 3Gi} # enough for 40M keys
    limits: {memory: 3Gi}
  podLabels: {}
  podAnnotations: {}
  extraVolumes: []
  extraVolumeMounts: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# Fronts are gates that hold no quota, so they can be added and killed at no cost in units. They have all of gate's values but these, and
# Services of their own, with "front" in their names. They are off because every limited call at a front takes a hop to the bank, which
# costs CPU. Turn them on to autoscale quickly, or to use machines that may vanish. See docs/gates.md.
front:
  enabled: false
  replicas: 2 # unless autoscaling is on
  autoscaling:
    enabled: false # as for gates
    minReplicas: 2
    maxReplicas: 64 # at most 128
    cpuPercent: 50

# With neither create nor a name, pods have the namespace's default account. No node calls the Kubernetes API, so one of their own
# gains nothing unless a mesh or an admission policy knows pods by it: turn it on then. See journal/bugs/chart-dropped-values.md.
serviceAccount:
  create: false
  name: "" # the release's, if empty and created
  annotations: {}

# Has the Prometheus Operator scrape every pod, with the labels that the alerts and the dashboard need. It is off because it cannot
# be installed without that operator. Turn it on if you run it, and let Prometheus in below. See journal/bugs/chart-dropped-values.md.
podMonitor:
  enabled: false
  labels: {} # by which your Prometheus selects it
  interval: 10s
  gateTLSConfig: {} # with gate.publicTLSSecret, as in {serverName: gates.example.com}

# Who may connect. Each list is the "from" of a NetworkPolicy, and an empty one admits nobody.
networkPolicy:
  enabled: true
  # To a gate's checks and metrics. A gate believes what these say of a call, so name only your proxies and Prometheus.
  # By default it is the pods of this namespace that have this label:
  # clients: [{podSelector: {matchLabels: {tollgate/client: "true"}}}]
  # To the gates' own reverse proxy, if it is on.
  callers:
    - podSelector: {}
  # To a keeper's admin API, console and metrics.
  operators:
    - podSelector: {}
  # To a keeper's port for other nodes, which takes only the cluster's certificates. Name the other regions' networks if you can.
  otherRegions:
    - ipBlock: {cidr: 0.0.0.0/0}
    - ipBlock: {cidr: "::/0"}

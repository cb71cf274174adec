# The text of cluster.toml: --set-file clusterFile=prod/cluster.toml
# Each node whose address is NAME.tidemark.NAMESPACE.svc.DOMAIN gets a pod.
clusterFile: ""
clusterDomain: cluster.local

image:
  # Build it from the release's Containerfile, and push it. There is no public one.
  repository: ""
  # By default, the chart's version.
  tag: ""
  pullSecrets: []

# Where each region's nodes and gateways run. With nodes of several regions, each needs a nodeSelector.
#   london:
#     nodeSelector: {topology.kubernetes.io/zone: eu-west-2a}
#     tolerations: []
regions: {}

nodes:
  # A Secret with ca.pem, and each node's NAME.pem and NAME.key.
  secret: tidemark-tls
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  storage: {size: 100Gi, className: ""}
  # A second volume, if the cluster file has a mark_dir.
  markStorage: {size: 1Gi, className: ""}
  # Such as TIDEMARK_JAVA_OPTS, or the credentials of a cold store.
  env: []
  podAnnotations: {}
  # For a cold store on EKS: {eks.amazonaws.com/role-arn: ARN}
  serviceAccountAnnotations: {}
  # Under SELinux, a fixed level such as "s0:c26,c5". A new label would make each folder a copy.
  seLinuxLevel: ""

gateways:
  # How many each region has, such as {london: 4}. Their names are REGION-g0, REGION-g1 and so on.
  replicas: {}
  # In place of image.tag, to keep them on their version until the nodes have been upgraded.
  tag: ""
  # A Secret with each gateway's NAME.pem and NAME.key.
  secret: tidemark-gateway-tls
  resources:
    requests: {cpu: "1", memory: 512Mi}
    limits: {memory: 512Mi}
  env: []
  podAnnotations: {}
  # Each region's Service, REGION-ingest. A load balancer must pass TCP through.
  service: {type: ClusterIP, annotations: {}}

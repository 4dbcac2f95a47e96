# Required. An image built from deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []

# Required. A Secret with the keys cluster-secret, catalog-secret and admin-token, and optionally
# store-access-key-id and store-secret-access-key.
secretName: ""

# A Secret with tls.crt, tls.key (PKCS #8) and ca.crt turns on TLS. The certificate must be valid for
# *.RELEASE-pods.NAMESPACE.svc and for the names that clients use.
tlsSecretName: ""

# Options of "lockstep node" for all nodes. "store" is required.
settings:
  store: ""

# Each group is a StatefulSet. Its keys replace those of nodeDefaults.
nodeGroups:
  node:
    replicas: 3

nodeDefaults:
  # Further options, such as "duties: query" or "zone: eu-west-1a".
  settings: {}
  javaOptions: ""
  # The heap is 3/8 of the memory limit. DuckDB and resident rows use much of the rest.
  resources:
    limits: {cpu: 2, memory: 8Gi}
    # The 8 GiB of cache-size, with uploads and spilled results.
    requests: {ephemeral-storage: 20Gi}
  nodeSelector: {}
  tolerations: []

catalog:
  # The host:port,.../chroot of an existing ZooKeeper replaces the members below.
  externalAddress: ""
  # 1, 3 or 5. It cannot change after the installation.
  replicas: 3
  storageSize: 20Gi
  storageClassName: ""
  resources:
    limits: {cpu: 1, memory: 2Gi}
  nodeSelector: {}
  tolerations: []

service:
  type: ClusterIP
  annotations: {}

serviceAccount:
  # For example eks.amazonaws.com/role-arn, which replaces the access key.
  annotations: {}

# For the Prometheus Operator. The Secret needs the key metrics-token, a token that reads all datasets.
podMonitor:
  enabled: false
  labels: {}

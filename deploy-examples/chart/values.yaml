# Built from ../Containerfile, and pushed to a registry of your own.
image: ""
imagePullSecrets: []
# The Secret that holds hosts.tar.gz. By default it is named after the release.
secret: ""
# The label of the machines that pods are spread by. Without zones, use kubernetes.io/hostname.
spreadBy: topology.kubernetes.io/zone
service:
  type: ClusterIP
  port: 443
  annotations: {}

node:
  replicas: 3
  # Added to every node.toml that does not set the same key. Keep `threads` at the cores that a pod gets.
  settings: |
    threads = 4
  resources:
    requests: {cpu: 4, memory: 16Gi}
    limits: {memory: 16Gi}
  storage: 200Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []

ledger:
  # As many as were given to `cluster init` with --ledger-host.
  replicas: 3
  # Added to every ledger.toml.
  settings: ""
  resources:
    requests: {cpu: 1, memory: 4Gi}
    limits: {memory: 4Gi}
  storage: 20Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []

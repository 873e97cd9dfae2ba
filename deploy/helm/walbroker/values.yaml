# Required: an image built from deploy/Containerfile, and s3://BUCKET/PREFIX.
image: ""
store: ""
# The URL of a service other than AWS.
storeEndpoint: ""
# A Secret with the AWS_* variables. Leave it empty if the service account has the credentials.
storeSecret: ""
serviceAccountName: ""

# Each role's `settings` are further keys of its configuration file: see docs/configuration.md.
logNode:
  count: 3
  # A pod's node id is its ordinal. A removed id cannot return, so give that ordinal a new one, as in {4: 104}.
  ids: {}
  storageClassName: ""
  storage: 600Gi
  resources: {}
  settings:
    disk_budget: 500GiB
pageServer:
  count: 3
  ids: {}
  resources: {}
  settings: {}
broker:
  count: 2
  resources: {}
  settings: {}
gateway:
  count: 3
  resources: {}
  settings: {}

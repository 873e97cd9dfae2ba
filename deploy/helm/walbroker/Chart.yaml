apiVersion: v2
name: walbroker
description: Log nodes, page servers, brokers and gateways of one walbroker cluster
version: 0.6.0
appVersion: 0.6.0
# From this release on, a pod has the zone label of its machine.
kubeVersion: ">=1.35.0-0"

{{- if lt (int .Values.logNode.count) 3 }}{{ fail "logNode.count must be at least 3" }}{{ end }}
{{- range list
  (dict "root" . "role" "broker" "port" 7400 "values" .Values.broker "identity" "broker")
  (dict "root" . "role" "log-node" "port" 7410 "values" .Values.logNode "firstId" 1)
  (dict "root" . "role" "page-server" "port" 7420 "values" .Values.pageServer "firstId" 1001)
  (dict "root" . "role" "gateway" "port" 7430 "values" .Values.gateway "identity" "gateway-1") }}
{{- $name := printf "%s-%s" $.Release.Name .role }}
{{- $isStateful := ne .role "gateway" }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}}
data:
  {{ .role }}.toml: |
    {{- include "walbroker.settings" . | trim | nindent 4 }}
  {{- $role := . }}
  {{- range $ordinal, $id := include "walbroker.ids" . | fromJson }}
  {{ $role.role }}-{{ $ordinal }}.toml: |
    id = {{ $id }}
    {{- include "walbroker.settings" $role | trim | nindent 4 }}
  {{- end }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  {{- if $isStateful }}
  clusterIP: None
  # A node needs its peers in order to become ready.
  publishNotReadyAddresses: true
  {{- else }}
  trafficDistribution: PreferSameZone
  {{- end }}
  selector: {{- include "walbroker.labels" . | nindent 4 }}
  ports:
    - {name: grpc, port: {{ .port }}}
    {{- with .values.settings.pg_listen }}
    - {name: postgres, port: {{ splitList ":" . | last }}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "walbroker.labels" . | nindent 6 }}
---
# One set spans all zones, because a set for each zone would restart three replicas at once.
apiVersion: apps/v1
kind: {{ $isStateful | ternary "StatefulSet" "Deployment" }}
metadata: {name: {{ $name }}}
spec:
  replicas: {{ .values.count }}
  # Streams return to a restarted node meanwhile.
  minReadySeconds: 10
  {{- if $isStateful }}
  serviceName: {{ $name }}
  # No node is ready without its peers, so they cannot start in turn.
  podManagementPolicy: Parallel
  # With that policy, a rolling update would stop a pod beside an unready one: see rollout.yaml.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  ordinals: {start: {{ .firstId | default 1 }}}
  {{- end }}
  selector:
    matchLabels: {{- include "walbroker.labels" . | nindent 6 }}
  template: {{- include "walbroker.pod" . | nindent 4 }}
  {{- if eq .role "log-node" }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        {{- with .values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ .values.storage }}}}
  {{- end }}
{{- end }}

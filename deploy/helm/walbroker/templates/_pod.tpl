{{/* Each template takes one of the dictionaries of roles.yaml. */}}

{{- define "walbroker.labels" -}}
app.kubernetes.io/name: walbroker
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The comma-separated addresses of the first `count` pods of a StatefulSet. */}}
{{- define "walbroker.addresses" -}}
{{- $name := printf "%s-%s" .root.Release.Name .role }}
{{- range $index := until (int .count) }}
{{- if $index }},{{ end }}{{ printf "%s-%d.%s.%s.svc:%d" $name (add1 $index) $name $.root.Release.Namespace $.port }}
{{- end }}
{{- end }}

{{- define "walbroker.containerSecurity" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{/* toToml would write each number of a values file as a float, which no setting accepts. */}}
{{- define "walbroker.settings" -}}
{{- range $key, $value := .values.settings }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}

{{/* A JSON object with the node id of each pod's ordinal. It is empty for a role without `firstId`. */}}
{{- define "walbroker.ids" -}}
{{- $ids := dict }}
{{- if .firstId }}
{{- range $index := until (int .values.count) }}
{{- $ordinal := add $.firstId $index | toString }}
{{- $id := get ($.values.ids | default dict) $ordinal | default $ordinal | int64 | toString }}
{{- if or (eq $id "0") (has $id (values $ids)) }}
{{- fail (printf "ids of %s: the id of ordinal %s must be a positive number that no other pod has" $.role $ordinal) }}
{{- end }}
{{- $_ := set $ids $ordinal $id }}
{{- end }}
{{- end }}
{{- toJson $ids }}
{{- end }}

{{/* A role with `firstId` is in the catalog, and has one identity for each pod. Any other has `identity`. */}}
{{- define "walbroker.pod" -}}
{{- $release := .root.Release }}
{{- $chartValues := .root.Values }}
{{- /* The identity in each directory of the volume of Secrets. */}}
{{- $identities := dict }}
{{- range $ordinal, $id := include "walbroker.ids" . | fromJson }}
{{- $_ := set $identities (printf "%s/" $ordinal) (printf "%s-%s" $.role $id) }}
{{- end }}
{{- with .identity }}{{ $identities = dict "" . }}{{ end -}}
metadata:
  labels: {{- include "walbroker.labels" . | nindent 4 }}
  annotations:
    checksum/settings: {{ toToml .values.settings | sha256sum }}
spec:
  {{- with $chartValues.serviceAccountName }}
  serviceAccountName: {{ quote . }}
  {{- end }}
  # A service named walbroker-* would otherwise set variables that look like settings.
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    fsGroup: 10001
    # A recursive change at each mount would make the disk look like a copy.
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      {{- if eq .role "log-node" }}
      minDomains: 3
      whenUnsatisfiable: DoNotSchedule
      {{- else }}
      whenUnsatisfiable: ScheduleAnyway
      {{- end }}
      labelSelector:
        matchLabels: {{- include "walbroker.labels" . | nindent 10 }}
  {{- if .firstId }}
  # All pods have one template, and so the Secrets of the whole role. A mount with subPathExpr would miss renewals.
  initContainers:
    - name: copy-tls
      restartPolicy: Always
      image: {{ quote $chartValues.image }}
      command: [sh, -c, {{ .root.Files.Get "files/copy-tls.sh" | quote }}, copy-tls]
      args: [/etc/walbroker/secrets/$(POD_INDEX), /etc/walbroker/tls]
      env:
        - name: POD_INDEX
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
      startupProbe:
        exec: {command: [test, -e, /etc/walbroker/tls/key.pem]}
        periodSeconds: 1
        failureThreshold: 60
      # Equal values keep a pod's Guaranteed class.
      resources:
        requests: {cpu: 50m, memory: 32Mi}
        limits: {cpu: 50m, memory: 32Mi}
      securityContext: {{- include "walbroker.containerSecurity" . | nindent 8 }}
      volumeMounts:
        - {name: secrets, mountPath: /etc/walbroker/secrets}
        - {name: tls, mountPath: /etc/walbroker/tls}
  {{- end }}
  containers:
    - name: {{ .role }}
      image: {{ required "set image" $chartValues.image | quote }}
      args:
        - {{ .role }}
        - --config=/etc/walbroker/settings/{{ .role }}{{ if .firstId }}-$(POD_INDEX){{ end }}.toml
        {{- if not .values.settings.listen }}
        - --listen=0.0.0.0:{{ .port }}
        {{- end }}
        {{- if not .values.settings.metrics_listen }}
        - --metrics-listen=0.0.0.0:{{ add1 .port }}
        {{- end }}
        - --tls-directory=/etc/walbroker/tls
        - --log-format=json
        {{- if ne .role "broker" }}
        - --broker={{ include "walbroker.addresses" (dict "root" .root "role" "broker" "port" 7400 "count" $chartValues.broker.count) }}
        {{- end }}
        {{- if eq .role "gateway" }}
        - --id=1
        - --nodes={{ include "walbroker.addresses" (dict "root" .root "role" "log-node" "port" 7410 "count" 3) }}
        {{- end }}
        {{- if eq .role "log-node" }}
        - --data-directory=/var/lib/walbroker/log
        - --runtime-directory=/run/walbroker/log
        {{- end }}
        {{- if .firstId }}
        - --rack=$(ZONE)
        - --advertise={{ $release.Name }}-{{ .role }}-$(POD_INDEX).{{ $release.Name }}-{{ .role }}.{{ $release.Namespace }}.svc:{{ .port }}
        - {{ printf "--store=%s" (required "set store" $chartValues.store) | quote }}
        {{- with $chartValues.storeEndpoint }}
        - {{ printf "--store-endpoint=%s" . | quote }}
        {{- end }}
      env:
        - name: POD_INDEX
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
        - name: ZONE
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
      {{- with $chartValues.storeSecret }}
      envFrom:
        - secretRef: {name: {{ quote . }}}
      {{- end }}
        {{- end }}
      ports:
        - {name: grpc, containerPort: {{ .port }}}
        - {name: metrics, containerPort: {{ add1 .port }}}
      readinessProbe:
        httpGet: {path: /rolloutz, port: metrics}
        periodSeconds: 2
      livenessProbe:
        httpGet: {path: /healthz, port: metrics}
      resources: {{- toYaml .values.resources | nindent 8 }}
      securityContext: {{- include "walbroker.containerSecurity" . | nindent 8 }}
      volumeMounts:
        - {name: settings, mountPath: /etc/walbroker/settings}
        - {name: {{ empty .firstId | ternary "secrets" "tls" }}, mountPath: /etc/walbroker/tls, readOnly: true}
        {{- if eq .role "gateway" }}
        - {name: postgres, mountPath: /etc/walbroker/postgres}
        {{- end }}
        {{- if eq .role "log-node" }}
        - {name: data, mountPath: /var/lib/walbroker}
        - {name: runtime, mountPath: /run/walbroker}
        {{- end }}
  volumes:
    - name: settings
      configMap: {name: {{ $release.Name }}-{{ .role }}}
    - name: secrets
      projected:
        defaultMode: 0440
        sources:
          {{- range $directory, $identity := $identities }}
          - secret:
              name: {{ $release.Name }}-tls-{{ $identity }}
              items:
                {{- range list "ca.pem" "cert.pem" "key.pem" }}
                - {key: {{ . }}, path: {{ $directory }}{{ . }}}
                {{- end }}
          - secret:
              name: {{ $release.Name }}-tls-{{ $identity }}
              optional: true
              items:
                - {key: revoked.txt, path: {{ $directory }}revoked.txt}
          {{- end }}
    {{- if .firstId }}
    - name: tls
      emptyDir: {medium: Memory, sizeLimit: 16Mi}
    {{- end }}
    {{- if eq .role "gateway" }}
    - name: postgres
      secret: {secretName: {{ $release.Name }}-postgres, optional: true, defaultMode: 0440}
    {{- end }}
    {{- if eq .role "log-node" }}
    # It outlives the container, but neither the pod nor the machine, so it never vouches for an old disk.
    - name: runtime
      emptyDir: {medium: Memory, sizeLimit: 16Mi}
    {{- end }}
{{- end }}

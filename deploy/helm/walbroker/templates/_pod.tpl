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

{{/* A role with `firstId` is in the catalog, and has one identity for each pod. Any other has `identity`. */}}
{{- define "walbroker.pod" -}}
{{- $release := .root.Release }}
{{- $chartValues := .root.Values }}
{{- $identities := list .identity }}
{{- if .firstId }}
{{- $identities = list }}
{{- range $index := until (int .values.count) }}
{{- $identities = append $identities (printf "%s-%d" $.role (add $.firstId $index)) }}
{{- end }}
{{- end -}}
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
  containers:
    - name: {{ .role }}
      image: {{ required "set image" $chartValues.image | quote }}
      args:
        - {{ .role }}
        - --config=/etc/walbroker/settings/{{ .role }}.toml
        - --listen=0.0.0.0:{{ .port }}
        - --metrics-listen=0.0.0.0:{{ add1 .port }}
        - --tls-directory=/etc/walbroker/tls/{{ .identity | default (printf "%s-$(NODE_ID)" .role) }}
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
        - --id=$(NODE_ID)
        - --rack=$(ZONE)
        - --advertise={{ $release.Name }}-{{ .role }}-$(NODE_ID).{{ $release.Name }}-{{ .role }}.{{ $release.Namespace }}.svc:{{ .port }}
        - {{ printf "--store=%s" (required "set store" $chartValues.store) | quote }}
        {{- with $chartValues.storeEndpoint }}
        - {{ printf "--store-endpoint=%s" . | quote }}
        {{- end }}
      env:
        - name: NODE_ID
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
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: settings, mountPath: /etc/walbroker/settings}
        - {name: tls, mountPath: /etc/walbroker/tls}
        {{- if eq .role "log-node" }}
        - {name: data, mountPath: /var/lib/walbroker}
        - {name: runtime, mountPath: /run/walbroker}
        {{- end }}
  volumes:
    - name: settings
      configMap: {name: {{ $release.Name }}-{{ .role }}}
    - name: tls
      projected:
        defaultMode: 0440
        sources:
          {{- range $identity := $identities }}
          - secret:
              name: {{ $release.Name }}-tls-{{ $identity }}
              items:
                {{- range list "ca.pem" "cert.pem" "key.pem" }}
                - {key: {{ . }}, path: {{ $identity }}/{{ . }}}
                {{- end }}
          - secret:
              name: {{ $release.Name }}-tls-{{ $identity }}
              optional: true
              items:
                - {key: revoked.txt, path: {{ $identity }}/revoked.txt}
          {{- end }}
    {{- if eq .role "log-node" }}
    # It outlives the container, but neither the pod nor the machine, so it never vouches for an old disk.
    - name: runtime
      emptyDir: {medium: Memory, sizeLimit: 16Mi}
    {{- end }}
{{- end }}

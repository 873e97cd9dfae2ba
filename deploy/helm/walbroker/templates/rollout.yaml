{{- $name := printf "%s-rollout" .Release.Name }}
{{- $labels := dict "root" . "role" "rollout" }}
{{- $sets := list }}
{{- range list "broker" "log-node" "page-server" }}
{{- $sets = append $sets (printf "%s-%s" $.Release.Name .) }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}}
rules:
  - {apiGroups: [apps], resources: [statefulsets], verbs: [get], resourceNames: {{ toJson $sets }}}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}
---
# Replaces the outdated pods of the StatefulSets. It has no state, and two of its pods may overlap.
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  selector:
    matchLabels: {{- include "walbroker.labels" $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- include "walbroker.labels" $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: 1
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: rollout
          image: {{ quote .Values.image }}
          command: [sh, -c, 'while sleep 5; do sh -c "$SCRIPT" rollout {{ join " " $sets }}; done']
          env:
            - name: SCRIPT
              value: {{ .Files.Get "files/evict-outdated-pods.sh" | quote }}
          resources: {requests: {cpu: 50m, memory: 64Mi}}
          securityContext: {{- include "walbroker.containerSecurity" . | nindent 12 }}
